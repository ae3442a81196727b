package io.probekv.server.net;

import io.probekv.protocol.peer.PeerMessage;

/** Gives the simulator access to the production {@link LinkMonitor}. */
public final class SimLinkMonitor {
  private final LinkMonitor monitor = new LinkMonitor();

  public boolean tryStartPing(PeerMessage message, long nowMs) {
    return monitor.tryStartPing(message, nowMs);
  }

  public void recordReply() {
    monitor.recordReply();
  }

  public void recordInput(long nowMs) {
    monitor.recordInput(nowMs);
  }
}
