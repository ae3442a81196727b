package io.probekv.sim;

import io.probekv.protocol.peer.PeerMessage;

/** A message with the ids of its sending and receiving servers. */
public record Envelope(int from, int to, PeerMessage message) {
  @Override
  public String toString() {
    return from + "->" + to + " " + message;
  }
}
