package io.probekv.client;

import io.probekv.core.node.NodeSettings;
import io.probekv.core.placement.PlacementSettings;
import io.probekv.core.txn.ReplySink;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.sim.SimCluster;
import io.probekv.sim.SimConnection;
import io.probekv.sim.SimLoop;
import io.probekv.sim.SimNetwork;
import io.probekv.sim.Simulator;
import java.util.concurrent.CompletableFuture;

/** The production client and a simulated cluster. Partitions do not affect the client's links. */
abstract class SimClientFixture {
  final SimCluster cluster;
  final Simulator simulator;
  final ProbeKvClient client;
  private final SimLoop clientLoop;

  SimClientFixture(int serverCount, int shardCount) {
    NodeSettings settings =
        NodeSettings.DEFAULT.withPlacement(new PlacementSettings(3_600_000, 0, 0, false));
    cluster =
        SimCluster.startCluster(1, new SimCluster.Settings(serverCount, shardCount, 1, settings));
    simulator = cluster.getSimulator();
    clientLoop = new SimNetwork(simulator).startProcess(0, 1).getLoop(0);
    client = createClient(cluster.getMap());
  }

  final ProbeKvClient createClient(ClusterMap map) {
    return new SimClient(clientLoop, map, this::openLink).getClient();
  }

  /** Runs the simulation until {@code call} ends, and returns its result or throws its failure. */
  final <T> T awaitResult(CompletableFuture<T> call) {
    simulator.runUntil("the call's end", 60_000, call::isDone);
    return ClientThreads.awaitResult(() -> call);
  }

  private SimClient.Link openLink(String address, ReplySink replies, Runnable onReset) {
    ServerInfo server =
        cluster.getMap().servers().stream()
            .filter(candidate -> candidate.address().equals(address))
            .findAny()
            .orElseThrow();
    SimConnection connection = cluster.openConnection(server.id());
    return new SimClient.Link() {
      @Override
      public void sendRequest(long requestId, Request request) {
        connection.sendRequest(
            request,
            reply ->
                clientLoop.submitTask(
                    connection.isOpen() ? () -> replies.sendReply(requestId, reply) : onReset));
      }

      @Override
      public void close() {
        connection.close();
      }
    };
  }
}
