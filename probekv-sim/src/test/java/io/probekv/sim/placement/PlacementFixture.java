package io.probekv.sim.placement;

import io.probekv.bench.driver.Accounts;
import io.probekv.core.node.NodeSettings;
import io.probekv.core.placement.PlacementSettings;
import io.probekv.core.stripe.StripeSettings;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.load.SimPayments;
import java.util.function.BooleanSupplier;

/** A simulated cluster under payment load, with the operator's requests. */
final class PlacementFixture {
  static final long REBUILD_DELAY_MS = 8_000;

  final SimCluster cluster;
  final Simulator simulator;
  final SimPayments payments;

  PlacementFixture(long seed, int serverCount, int shardCount) {
    this(seed, serverCount, shardCount, ClusterVersions.getNewestSupported());
  }

  PlacementFixture(long seed, int serverCount, int shardCount, int clusterVersion) {
    this(seed, serverCount, shardCount, clusterVersion, StripeSettings.DEFAULT);
  }

  PlacementFixture(
      long seed, int serverCount, int shardCount, int clusterVersion, StripeSettings stripes) {
    this(
        SimCluster.startCluster(
            seed, createSettings(serverCount, shardCount, stripes), clusterVersion));
  }

  PlacementFixture(long seed, ClusterMap map) {
    this(
        new SimCluster(
            new Simulator(seed),
            createSettings(map.servers().size(), map.shards().size(), StripeSettings.DEFAULT),
            ClusterVersions.getNewestSupported(),
            map));
  }

  private PlacementFixture(SimCluster cluster) {
    this.cluster = cluster;
    cluster.waitUntilHealthy();
    simulator = cluster.getSimulator();
    // As in the real transport, a sender needs the receiver's address from its own map.
    cluster
        .getNetwork()
        .addFilter(
            envelope ->
                cluster.getServer(envelope.from()).getMap().findServer(envelope.to()) != null);
    payments = new SimPayments(cluster, new Accounts(10_000, 1_000, 16, 200));
    payments.setRate(50);
  }

  private static SimCluster.Settings createSettings(
      int serverCount, int shardCount, StripeSettings stripes) {
    PlacementSettings placement = new PlacementSettings(REBUILD_DELAY_MS, 2_000, 1_000, true);
    return new SimCluster.Settings(
        serverCount,
        shardCount,
        2,
        NodeSettings.DEFAULT.withPlacement(placement).withStripes(stripes));
  }

  long countMoves() {
    return cluster.sumCounters("probekv.placement.moves");
  }

  Reply sendRequest(ClusterRequest request) {
    SimServer receiver =
        cluster.getServers().stream()
            .filter(SimServer::isRunning)
            .reduce((first, second) -> second)
            .orElseThrow();
    return cluster.awaitReply(receiver.openConnection(1).sendRequest(request));
  }

  SimServer joinServer(String zone) {
    return cluster.addServer(
        (ClusterReply.Joined)
            sendRequest(
                new ClusterRequest.Join(zone, "joined" + cluster.getServers().size() + ":7400")));
  }

  long countReplicas(int serverId) {
    return cluster.getMap().listGroups().stream()
        .filter(group -> group.hasMember(serverId))
        .count();
  }

  long countLeaders(int serverId) {
    return cluster.getMap().shards().stream()
        .filter(shard -> shard.leaderHint() == serverId)
        .count();
  }

  void waitUntil(String description, long timeoutMs, BooleanSupplier condition) {
    cluster.waitUntilResolved(
        description,
        timeoutMs,
        () -> condition.getAsBoolean() ? null : cluster.getServer(1).getMap().toString());
  }

  /**
   * Waits until every group has exactly one voter in each of three zones, all running, and audits
   * the payments.
   */
  void checkFinalState() {
    waitUntil(
        "one running replica in each zone",
        60_000,
        () ->
            cluster.getMap().listGroups().stream()
                .allMatch(
                    group ->
                        group.learners().isEmpty()
                            && group.replicas().size() == 3
                            && group.replicas().stream()
                                    .map(cluster::getServer)
                                    .filter(SimServer::isRunning)
                                    .map(SimServer::getZone)
                                    .distinct()
                                    .count()
                                == 3));
    payments.stopAndAudit();
  }
}
