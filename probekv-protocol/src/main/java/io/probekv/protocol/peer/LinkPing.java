package io.probekv.protocol.peer;

import io.probekv.protocol.wire.Tag;

/** Asks the other end of a connection for a reply on the same connection, or is that reply. */
@Tag(201)
public record LinkPing(boolean isReply) implements PeerMessage {
  /** The transport handles it on the loop that receives it. */
  @Override
  public int getRoutingKey() {
    return 0;
  }
}
