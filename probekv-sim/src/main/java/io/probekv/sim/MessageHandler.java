package io.probekv.sim;

import io.probekv.protocol.peer.PeerMessage;

/** Receives the messages of one simulated loop. */
@FunctionalInterface
public interface MessageHandler {
  void handleMessage(int from, PeerMessage message);
}
