package io.probekv.sim;

import io.probekv.protocol.peer.PeerMessage;

/** A message with the ids of its sending and receiving servers, and of the sender's epoch. */
public record Envelope(int from, int to, PeerMessage message, long epochId) {
  /** The {@code epochId} of an injected message, which every cluster epoch receives. */
  static final long ANY_EPOCH_ID = -1;

  public Envelope(int from, int to, PeerMessage message) {
    this(from, to, message, ANY_EPOCH_ID);
  }

  @Override
  public String toString() {
    return from + "->" + to + " " + message;
  }
}
