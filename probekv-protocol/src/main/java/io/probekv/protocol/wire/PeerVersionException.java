package io.probekv.protocol.wire;

/**
 * The handshake of a server of an older release. It must get no reply, which it would decode as
 * peer messages.
 */
public final class PeerVersionException extends MalformedMessageException {
  private static final long serialVersionUID = 1;

  PeerVersionException(int serverId, int version) {
    super(
        "server "
            + serverId
            + " runs another release, with peer protocol "
            + version
            + "; this server needs "
            + Handshake.PEER_VERSION);
  }
}
