package io.probekv.protocol.peer;

import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Since;
import io.probekv.protocol.wire.Tag;

/** Marks the next message of its connection as urgent. It affects only latency. */
@Tag(209)
@Since(ClusterVersions.THIRD)
public record UrgencyMarker() implements PeerMessage {
  public static final UrgencyMarker INSTANCE = new UrgencyMarker();

  /** Returns whether {@code message} can be a step of a transaction, and so be urgent. */
  public static boolean appliesTo(PeerMessage message) {
    return message instanceof ShardMessage
        || message instanceof CoordinatorMessage
        || message instanceof DetectorMessage;
  }

  /** The transport handles it on the loop that receives it. */
  @Override
  public int getRoutingKey() {
    return 0;
  }
}
