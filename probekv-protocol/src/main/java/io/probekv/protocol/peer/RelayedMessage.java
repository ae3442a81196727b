package io.probekv.protocol.peer;

import io.probekv.protocol.wire.Tag;

/**
 * A message from {@code sourceId} to {@code targetId} on its way through a third server.
 *
 * @param payload an encoded {@link PeerMessage}
 */
@Tag(200)
public record RelayedMessage(int sourceId, int targetId, byte[] payload) implements PeerMessage {
  /** The transport handles it on the loop that receives it. */
  @Override
  public int getRoutingKey() {
    return 0;
  }
}
