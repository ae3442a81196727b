package io.probekv.protocol.wire;

/**
 * The only message in the first frame of a connection, sent by the side that connects.
 *
 * <p>An accepted handshake has no reply, so further frames may follow at once. A server refuses a
 * client by sending a failure with {@link #REFUSAL_REQUEST_ID} and closing the connection.
 */
public sealed interface Handshake {
  /** The ASCII bytes "PBKV". */
  int MAGIC = 0x50424B56;

  /** Neither version changes again: later releases extend messages through {@link Since}. */
  int CLIENT_VERSION = 2;

  int PEER_VERSION = 6;

  /** Bounds the first frame, which arrives before the sender is authenticated. */
  int MAX_FRAME_BYTES = 4 << 10;

  long REFUSAL_REQUEST_ID = 0;

  /** Starts the refusal of another version, in every release. */
  String VERSION_ERROR_PREFIX = "protocol version ";

  Codec<Handshake> CODEC = Codec.of(Handshake.class);

  /**
   * Starts a connection whose messages are a varlong request id and a request or a reply.
   *
   * @param clusterId the cluster that the client expects, or 0 for any
   * @param routingKey not negative; the serving loop is this value modulo the loop count
   */
  @Tag(0)
  record Client(@Fixed long clusterId, int routingKey) implements Handshake {}

  /**
   * Starts a one-way stream of peer messages from one loop of {@code serverId}, which is in {@code
   * zone}.
   */
  @Tag(1)
  record Peer(
      @Fixed long clusterId,
      int serverId,
      int loopIndex,
      String zone,
      int targetServerId,
      String address)
      implements Handshake {}

  private int getVersion() {
    return this instanceof Peer ? PEER_VERSION : CLIENT_VERSION;
  }

  static void write(WireWriter output, Handshake handshake) {
    output.writeFixedInt(MAGIC);
    output.writeVarInt(handshake.getVersion());
    CODEC.write(output, handshake);
  }

  /** Reads a handshake. Another protocol or version throws {@link MalformedMessageException}. */
  static Handshake read(WireReader input) {
    if (input.readFixedInt() != MAGIC) {
      throw new MalformedMessageException("the first frame is not a probekv handshake");
    }
    int version = input.readVarInt();
    if (version < 1 || version > PEER_VERSION) {
      throw createVersionError(version);
    }
    Handshake handshake = CODEC.read(input);
    if (version != handshake.getVersion()) {
      throw handshake instanceof Peer peer
          ? new PeerVersionException(peer.serverId(), version)
          : createVersionError(version);
    }
    return handshake;
  }

  private static MalformedMessageException createVersionError(int version) {
    return new MalformedMessageException(
        VERSION_ERROR_PREFIX
            + version
            + " is not supported; expected "
            + CLIENT_VERSION
            + " from a client or "
            + PEER_VERSION
            + " from a server");
  }
}
