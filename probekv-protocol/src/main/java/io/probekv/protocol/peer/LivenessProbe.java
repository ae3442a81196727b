package io.probekv.protocol.peer;

import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Since;
import io.probekv.protocol.wire.Tag;

/** Asks a server for any message to the sender's loop {@code loopIndex}, or is that message. */
@Tag(210)
@Since(ClusterVersions.THIRD)
public record LivenessProbe(int loopIndex, boolean isReply) implements PeerMessage {
  @Override
  public int getRoutingKey() {
    return loopIndex;
  }
}
