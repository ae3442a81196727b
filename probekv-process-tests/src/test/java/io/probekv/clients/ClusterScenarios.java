package io.probekv.clients;

import io.probekv.cli.cluster.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** The connections of scenarios that run on the cluster of {@link ClientProtocolsTest}. */
abstract class ClusterScenarios {
  final LocalCluster cluster;
  RespClient first;
  RespClient second;
  private final List<RespClient> connections = new ArrayList<>();

  ClusterScenarios(LocalCluster cluster) {
    this.cluster = cluster;
  }

  @BeforeEach
  void openConnections() throws IOException {
    first = openConnection();
    second = openConnection();
  }

  /** Connects to the next server in rotation. */
  RespClient openConnection() throws IOException {
    RespClient connection =
        new RespClient(
            cluster
                .getServers()
                .get(connections.size() % cluster.getServers().size())
                .respAddress());
    connections.add(connection);
    return connection;
  }

  @AfterEach
  void closeConnections() throws IOException {
    for (RespClient connection : connections) {
      connection.close();
    }
  }
}
