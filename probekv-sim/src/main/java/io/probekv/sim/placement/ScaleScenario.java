package io.probekv.sim.placement;

import io.probekv.bench.driver.Accounts;
import io.probekv.core.node.NodeSettings;
import io.probekv.core.placement.map.InitialMap;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.load.SimPayments;
import java.util.List;

/**
 * Takes a cluster through its life cycle. The load per server is the same at every size, so the
 * message counts per server are comparable.
 */
final class ScaleScenario {
  /** The phases, in the order in which they must run. */
  enum Phase {
    START,
    IDLE,
    PAYMENTS,
    ZONE_LOSS,
    ZONE_RETURN,
    RESTART
  }

  private static final int PAYMENTS_PER_SERVER_SECOND = 10;

  /** The servers of a restart start at random times in this interval. */
  private static final long START_SPREAD_MS = 500;

  private final SimCluster cluster;
  private final Simulator simulator;
  private final SimPayments payments;
  private final int serverCount;

  ScaleScenario(long seed, int serverCount) {
    this.serverCount = serverCount;
    simulator = new Simulator(seed);
    cluster =
        new SimCluster(
            simulator,
            new SimCluster.Settings(
                serverCount,
                InitialMap.getDefaultShardCount(serverCount),
                1,
                NodeSettings.DEFAULT.withCacheBytes(1 << 20)));
    payments =
        new SimPayments(
            cluster,
            new Accounts(1000 * serverCount, 25 * serverCount, serverCount, 5 * serverCount));
  }

  SimCluster getCluster() {
    return cluster;
  }

  TrafficSample runPhase(Phase phase, long durationMs) {
    return new TrafficSample(
        cluster,
        () -> {
          startPhase(phase);
          simulator.runForMs(durationMs);
        });
  }

  /** Requires a healthy cluster that commits, and the right balances. Returns the commit count. */
  long auditPayments() {
    cluster.waitUntilHealthy();
    startPayments();
    simulator.runForMs(500);
    payments.stopAndAudit();
    return payments.getCommitCount();
  }

  private void startPhase(Phase phase) {
    switch (phase) {
      case START, IDLE -> {}
      case PAYMENTS -> startPayments();
      case ZONE_LOSS -> {
        String zone = cluster.getLeader(ClusterMap.PLACEMENT_GROUP_ID).getZone();
        cluster.getServers().stream()
            .filter(server -> server.getZone().equals(zone))
            .forEach(SimServer::cutPower);
      }
      case ZONE_RETURN -> {
        payments.setRate(0);
        startServers(cluster.getServers());
      }
      case RESTART -> {
        cluster.getServers().forEach(SimServer::cutPower);
        startServers(cluster.getServers());
      }
    }
  }

  private void startPayments() {
    payments.setRate((double) PAYMENTS_PER_SERVER_SECOND * serverCount);
  }

  private void startServers(List<SimServer> servers) {
    for (SimServer server : servers) {
      // The last clock readings of the previous processes must not set the time.
      simulator.scheduleMs(100 + simulator.getRandom().nextLong(START_SPREAD_MS), server::start);
    }
  }
}
