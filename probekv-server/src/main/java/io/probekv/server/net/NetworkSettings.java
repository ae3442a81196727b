package io.probekv.server.net;

import io.netty.handler.ssl.SslContext;
import io.probekv.server.security.Authenticator;
import org.jspecify.annotations.Nullable;

/**
 * What all connections of a server share.
 *
 * @param address the advertised {@code host:port}
 * @param zoneDelayNanos added to every message to another zone
 * @param dialSslContext secures outgoing connections; null without TLS
 */
public record NetworkSettings(
    String zone,
    String address,
    long zoneDelayNanos,
    BlockedPeers blockedPeers,
    Authenticator authenticator,
    @Nullable SslContext dialSslContext,
    PeerDirectory directory) {
  public NetworkSettings(
      String zone,
      String address,
      long zoneDelayNanos,
      BlockedPeers blockedPeers,
      Authenticator authenticator,
      @Nullable SslContext dialSslContext) {
    this(
        zone,
        address,
        zoneDelayNanos,
        blockedPeers,
        authenticator,
        dialSslContext,
        new PeerDirectory());
  }
}
