package io.probekv.server.net;

import io.probekv.server.security.Authenticator;

/**
 * What all connections of a server share.
 *
 * @param address the advertised {@code host:port}
 * @param zoneDelayNanos added to every message to another zone
 */
public record NetworkSettings(
    String zone,
    String address,
    long zoneDelayNanos,
    BlockedPeers blockedPeers,
    Authenticator authenticator,
    PeerDirectory directory) {
  public NetworkSettings(
      String zone,
      String address,
      long zoneDelayNanos,
      BlockedPeers blockedPeers,
      Authenticator authenticator) {
    this(zone, address, zoneDelayNanos, blockedPeers, authenticator, new PeerDirectory());
  }
}
