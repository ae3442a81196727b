package io.probekv.client;

import io.probekv.protocol.wire.Handshake;
import io.probekv.transport.ClientRuntime;
import io.probekv.transport.Connection;
import io.probekv.transport.ConnectionOptions;
import io.probekv.transport.KnownEpoch;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One client loop's connections to one server, opened on demand, one per event loop of the server.
 * A transaction is coordinated on the loop that hosts its first shard, which saves two thread hops
 * per round trip.
 */
final class ServerEndpoint {
  private final ClientRuntime runtime;
  private final String address;
  private final ConnectionOptions options;
  private final long clusterId;
  private final KnownEpoch knownEpoch;
  private final Map<Integer, Connection> connectionsByLoopIndex = new HashMap<>();
  private final BitSet recentlyReconnectedLoops = new BitSet();

  ServerEndpoint(
      ClientRuntime runtime,
      String address,
      ConnectionOptions options,
      long clusterId,
      KnownEpoch knownEpoch) {
    this.knownEpoch = knownEpoch;
    this.runtime = runtime;
    this.address = address;
    this.options = options;
    this.clusterId = clusterId;
  }

  /** Returns the connection to the loop of {@code shardId}, or to loop 0 until that has replied. */
  Connection selectConnection(int shardId) {
    Connection first = getConnection(0);
    return first.isResponsive() ? getConnection(shardId % first.getServerLoopCount()) : first;
  }

  /** Lets each closed connection be replaced once more. */
  void allowReconnects() {
    recentlyReconnectedLoops.clear();
  }

  List<Connection> listConnections() {
    return List.copyOf(connectionsByLoopIndex.values());
  }

  boolean hasOpenConnection() {
    return connectionsByLoopIndex.values().stream()
        .anyMatch(connection -> connection.getCloseCause() == null);
  }

  private Connection getConnection(int loopIndex) {
    Connection connection = connectionsByLoopIndex.get(loopIndex);
    if (connection == null
        || (connection.getCloseCause() != null && !recentlyReconnectedLoops.get(loopIndex))) {
      recentlyReconnectedLoops.set(loopIndex, connection != null);

      connection =
          new Connection(
              runtime,
              address,
              options,
              new Handshake.Client(clusterId, loopIndex),
              /* presumedResponsive= */ connection == null);
      connection.requireClusterMember(knownEpoch);
      connectionsByLoopIndex.put(loopIndex, connection);
    }
    return connection;
  }
}
