package io.probekv.protocol.cluster;

/**
 * A member of the cluster.
 *
 * @param id positive and never reused; 0 means no server everywhere
 * @param address the advertised {@code host:port} for peers and Java clients
 */
public record ServerInfo(int id, String zone, String address, ServerState state) {
  public ServerInfo(int id, String zone, String address) {
    this(id, zone, address, ServerState.ACTIVE);
  }

  public ServerInfo withState(ServerState newState) {
    return new ServerInfo(id, zone, address, newState);
  }
}
