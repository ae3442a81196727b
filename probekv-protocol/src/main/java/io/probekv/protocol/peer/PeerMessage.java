package io.probekv.protocol.peer;

/**
 * A one-way message between servers. It may be lost, duplicated, delayed or reordered, and is
 * immutable once sent.
 */
public sealed interface PeerMessage
    permits RaftMessage,
        ShardMessage,
        CoordinatorMessage,
        DetectorMessage,
        PlacementMessage,
        TokenMessage,
        RelayedMessage,
        LinkPing,
        UrgencyMarker,
        LivenessProbe,
        EpochMessage {
  /** Returns a group id or a loop index. The receiving loop is this value modulo the loop count. */
  int getRoutingKey();
}
