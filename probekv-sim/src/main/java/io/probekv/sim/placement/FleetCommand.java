package io.probekv.sim.placement;

import io.probekv.bench.driver.Accounts;
import io.probekv.core.node.NodeSettings;
import io.probekv.core.placement.map.InitialMap;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.load.SimPayments;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Counts the messages of a large simulated cluster. Simulated CPUs are infinitely fast. */
@Command(
    name = "fleet",
    description = "Count the messages of a simulated cluster, idle and under the payments mix.")
public final class FleetCommand implements Runnable {
  private static final Accounts FLEET_ACCOUNTS = new Accounts(40_000_000, 10_000, 64, 2_000);

  @Option(names = "--servers")
  int serverCount = 400;

  @Option(names = "--loops", description = "Event loops per server.")
  int loopCount = 2;

  @Option(names = "--rate", description = "Payments per second while measuring.")
  int rate = 150_000;

  @Option(names = "--measure-ms")
  int measureMs = 1000;

  @Option(
      names = "--balance-seconds",
      description = "Time for balancing between the two measurements, at a tenth of the rate.")
  int balanceSeconds = 60;

  @Option(
      names = "--kill-zone",
      description = "Finally kill the placement leader's zone, and time the recovery.")
  boolean killsZone;

  @Option(
      names = "--grow-seconds",
      description =
          "If positive, found three servers, join the rest, and allow this long for growth.")
  int growSeconds;

  @Option(names = "--seed")
  long seed = 1;

  @Override
  public void run() {
    int initialCount = growSeconds > 0 ? 3 : serverCount;
    SimCluster cluster =
        SimCluster.startCluster(
            seed,
            new SimCluster.Settings(
                initialCount,
                InitialMap.getDefaultShardCount(initialCount),
                loopCount,
                NodeSettings.DEFAULT.withCacheBytes(1 << 20)));
    if (growSeconds > 0) {
      growCluster(cluster);
    }
    cluster.getSimulator().runForMs(10_000);
    printTraffic(
        "idle", new TrafficSample(cluster, 10_000), "server and second", 10.0 * serverCount);
    SimPayments payments = new SimPayments(cluster, FLEET_ACCOUNTS);
    measurePayments(cluster, payments, "initial placement");
    if (balanceSeconds > 0) {
      printTraffic(
          "while balancing",
          new TrafficSample(cluster, balanceSeconds * 1000L),
          "server and second",
          (double) balanceSeconds * serverCount);
      measurePayments(cluster, payments, "after balancing");
    }
    if (killsZone) {
      killZone(cluster, payments);
    }
    payments.stopAndAudit();
    System.out.println("audit of " + payments.getCommitCount() + " payments: PASS");
  }

  private void growCluster(SimCluster cluster) {
    SimConnection connection = cluster.openConnection(1);
    for (int i = 3; i < serverCount; i++) {
      ClusterRequest join =
          new ClusterRequest.Join(cluster.getServer(1 + i % 3).getZone(), "joined" + i + ":7400");
      cluster.addServer((ClusterReply.Joined) cluster.awaitReply(connection.sendRequest(join)));
    }
    while (cluster.getSimulator().getNowMs() < growSeconds * 1000L) {
      cluster.getSimulator().runForMs(30_000);
      ClusterMap map = cluster.getServer(1).getMap();
      System.out.println(
          cluster.getSimulator().getNowMs() / 1000
              + " s: "
              + map.shards().size()
              + " shards, "
              + cluster.sumCounters("probekv.placement.moves")
              + " moves");
      printDistribution(
          "replicas",
          map.servers().stream()
              .mapToDouble(
                  server ->
                      map.shards().stream().filter(shard -> shard.hasMember(server.id())).count())
              .sorted()
              .toArray());
    }
  }

  private void measurePayments(SimCluster cluster, SimPayments payments, String title) {
    payments.setRate(rate);
    cluster.getSimulator().runForMs(100);
    payments.getTarget().takeLatenciesMicros();
    long startCount = payments.getCommitCount();
    TrafficSample sample = new TrafficSample(cluster, measureMs);
    printTraffic(title, sample, "payment", (double) (payments.getCommitCount() - startCount));
    printLatencies(cluster, payments);
    payments.setRate(rate / 10.0);
  }

  private void killZone(SimCluster cluster, SimPayments payments) {
    String zone = cluster.getLeader(ClusterMap.PLACEMENT_GROUP_ID).getZone();
    cluster.getServers().stream()
        .filter(server -> server.getZone().equals(zone))
        .forEach(SimServer::cutPower);
    System.out.println("zone " + zone + " lost power; each following second:");
    for (int second = 0; second < 8; second++) {
      cluster.getSimulator().runForMs(1000);
      printLatencies(cluster, payments);
    }
  }

  private void printLatencies(SimCluster cluster, SimPayments payments) {
    long[] latencies = payments.getTarget().takeLatenciesMicros();
    System.out.printf(
        Locale.ROOT,
        "  %d transactions, p50 %.1f ms, p99 %.1f ms; %d moves and %d leader transfers so far%n",
        latencies.length,
        latencies[latencies.length / 2] / 1000.0,
        latencies[(int) (latencies.length * 0.99)] / 1000.0,
        cluster.sumCounters("probekv.placement.moves"),
        cluster.sumCounters("probekv.placement.leader.transfers"));
  }

  private static void printTraffic(
      String title, TrafficSample sample, String unit, double unitCount) {
    System.out.printf(
        Locale.ROOT,
        "%s: %.2f messages per %s%n",
        title,
        sample.getMessageCount() / unitCount,
        unit);
    sample
        .getCountsByType()
        .forEach(
            (type, count) -> {
              if (count / unitCount >= 0.005) {
                System.out.printf(Locale.ROOT, "  %8.2f %s%n", count / unitCount, type);
              }
            });
    printDistribution("messages sent and received per second", sample.getServerRates());
    printDistribution("the same without Raft", sample.getServerRatesWithoutRaft());
    printDistribution("peers", sample.getPeerCounts());
  }

  private static void printDistribution(String quantity, double[] sorted) {
    System.out.printf(
        Locale.ROOT,
        "  %s: median server %.0f, 99th percentile %.0f, busiest %.0f%n",
        quantity,
        sorted[sorted.length / 2],
        sorted[(int) (sorted.length * 0.99)],
        sorted[sorted.length - 1]);
  }
}
