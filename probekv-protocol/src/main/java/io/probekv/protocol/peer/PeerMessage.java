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

  /**
   * Returns whether {@code message} is one of the five that most transactions consist of. Test this
   * before any interface. In JDK 17, that test searches a list and then writes to a field of the
   * message's class, which all loops share.
   */
  static boolean isTransactionStep(Object message) {
    return message instanceof ShardMessage.Prepare
        || message instanceof CoordinatorMessage.Voted
        || message instanceof ShardMessage.Acquire
        || message instanceof CoordinatorMessage.Granted
        || message instanceof ShardMessage.Decide;
  }
}
