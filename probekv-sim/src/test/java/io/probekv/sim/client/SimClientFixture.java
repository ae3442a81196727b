package io.probekv.sim.client;

import io.probekv.client.ProbeKvClient;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import java.util.concurrent.CompletableFuture;

/** The production client and a simulated cluster. Partitions do not affect the client's links. */
abstract class SimClientFixture {
  final SimCluster cluster;
  final Simulator simulator;
  final ProbeKvClient client;
  private final SimClusterClients clients;

  SimClientFixture(int serverCount, int shardCount) {
    cluster =
        SimCluster.startCluster(
            1, new SimCluster.Settings(serverCount, shardCount).withStaticPlacement());
    simulator = cluster.getSimulator();
    clients = new SimClusterClients(cluster);
    client = createClient(cluster.getMap());
  }

  final ProbeKvClient createClient(ClusterMap map) {
    return clients.createClient(map);
  }

  /** Runs the simulation until {@code call} ends, and returns its result or throws its failure. */
  final <T> T awaitResult(CompletableFuture<T> call) {
    return clients.awaitResult(call);
  }
}
