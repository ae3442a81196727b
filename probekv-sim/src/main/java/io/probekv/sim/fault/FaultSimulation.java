package io.probekv.sim.fault;

import io.micrometer.core.instrument.Counter;
import io.probekv.bench.history.Attempt;
import io.probekv.core.node.NodeSettings;
import io.probekv.core.placement.PlacementSettings;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.sim.NetworkConditions;
import io.probekv.sim.SeedRange;
import io.probekv.sim.Simulator;
import io.probekv.sim.batch.Coverage;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.load.ExpiryLoad;
import io.probekv.sim.load.FeedLoad;
import io.probekv.sim.load.RepeatLoad;
import io.probekv.sim.load.SimLoad;
import io.probekv.sim.load.StripeChurn;
import io.probekv.sim.load.TimestampLoad;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One seed: draws a cluster, runs load under faults, heals the cluster and runs every check. */
public final class FaultSimulation {
  /**
   * Outcome records are collected in rounds, and two rounds end about 60 s after the last commit.
   */
  private static final long LEAK_TIMEOUT_MS = 120_000;

  private FaultSimulation() {}

  /** Throws if a check fails or production code throws. */
  public static void runSeed(Simulator simulator, Coverage coverage) {
    runSeed(simulator, coverage, ClusterVersions.getNewestSupported());
  }

  static void runSeed(Simulator simulator, Coverage coverage, int clusterVersion) {
    OverloadProfile overload =
        SeedRange.OVERLOAD.containsSeed(simulator.getSeed())
            ? new OverloadProfile(simulator)
            : null;
    SimCluster cluster =
        new SimCluster(simulator, drawSettings(simulator, overload), clusterVersion);
    if (overload != null) {
      cluster.getServers().forEach(server -> server.setCpuModels(overload::drawCpu));
    }
    cluster
        .getNetwork()
        .setConditions(
            NetworkConditions.createReliable(
                simulator.drawElement(List.of(100, 1000, 1000, 1000, 10_000))));
    simulator.traceEvent(() -> cluster.getSettings() + " " + cluster.getNetwork().getConditions());
    long maxSkewMs = simulator.drawElement(List.of(0, 5, 200, 5000));
    cluster
        .getServers()
        .forEach(server -> server.setClockSkewMs(simulator.getRandom().nextLong(maxSkewMs + 1)));
    cluster.waitUntilHealthy();

    VoteChecker voteChecker = new VoteChecker();
    cluster.getNetwork().addFilter(voteChecker);
    Runnable checkTransfers =
        SeedRange.ACCEPTED_LOSS.containsSeed(simulator.getSeed())
            ? AcceptLossScenario.runScenario(cluster, coverage)
            : () -> {};
    // An accepted loss of data loses earlier votes and outcomes.
    voteChecker.startChecking();
    cluster.forbidFurtherDiscardedStates();
    FeedLoad feed = SeedRange.FEED.containsSeed(simulator.getSeed()) ? new FeedLoad(cluster) : null;
    cluster.getNetwork().addFilter(new AttemptCoverage(coverage));
    SimLoad load = new SimLoad(cluster);
    FaultSchedule schedule = new FaultSchedule(cluster, load, coverage);
    ExpiryLoad expiryLoad = new ExpiryLoad(cluster, coverage);
    StripeChurn churn =
        SeedRange.STRIPES.containsSeed(simulator.getSeed()) ? new StripeChurn(cluster) : null;
    TimestampLoad timestampLoad =
        SeedRange.TIMESTAMPS.containsSeed(simulator.getSeed())
            ? new TimestampLoad(cluster, coverage)
            : null;
    SlowCoordinatorFaults slowCoordinators =
        SeedRange.SLOW_COORDINATORS.containsSeed(simulator.getSeed())
            ? new SlowCoordinatorFaults(cluster, coverage)
            : null;
    RepeatLoad repeats =
        SeedRange.REPEATS.containsSeed(simulator.getSeed()) ? new RepeatLoad(cluster) : null;
    schedule.runFaults();
    if (repeats != null) {
      repeats.stopPayments();
    }
    if (slowCoordinators != null) {
      slowCoordinators.stopFaults();
    }
    if (timestampLoad != null) {
      timestampLoad.stop();
    }
    if (churn != null) {
      churn.stop();
    }
    cluster.waitUntilHealthy();
    if (slowCoordinators != null) {
      slowCoordinators.checkTransfers();
    }
    Attempt finalRead = load.checkHistory();
    if (feed != null) {
      feed.checkFeed(load, finalRead, coverage);
      feed.close();
    }
    expiryLoad.checkKeysExpire();
    checkTransfers.run();
    EndChecks checks = new EndChecks(cluster);
    cluster.waitUntilResolved("leak", LEAK_TIMEOUT_MS, checks::findLeak);
    cluster.waitUntilResolved(
        "replicas differ", 30_000, () -> checks.findDivergence(finalRead.getReads().keySet()));

    if (repeats != null) {
      repeats.checkPayments(coverage);
    }
    load.getHistory()
        .getAttempts()
        .forEach(attempt -> coverage.addCount("attempts " + attempt.getResultName(), 1));
    schedule
        .listSentMessageTypes()
        .forEach(name -> coverage.addCount("seeds with message " + name, 1));
    for (SimServer server : cluster.getServers()) {
      server
          .getProcess()
          .getMeters()
          .forEachMeter(
              meter -> {
                if (meter instanceof Counter counter) {
                  coverage.addCount(
                      "since last restart " + meter.getId().getName(), (long) counter.count());
                }
              });
    }
    coverage.addCount("virtual seconds", simulator.getNowMs() / 1000);
  }

  static SimCluster.Settings drawSettings(Simulator simulator, @Nullable OverloadProfile overload) {
    RandomGenerator random = simulator.getRandom();
    PlacementSettings placement =
        random.nextBoolean()
            ? PlacementSettings.DEFAULT
            : new PlacementSettings(3000, 1000, 500, random.nextBoolean());
    // A cache of a few entries makes reads go to the store.
    long cacheBytes = simulator.drawElement(List.of(4L << 10, 64L << 10, 16L << 20));
    // Synchronization would hide the wall clocks' errors from the commit protocol.
    NodeSettings node =
        SeedRange.UNSYNCHRONIZED_CLOCKS.containsSeed(simulator.getSeed())
            ? NodeSettings.DEFAULT.withUnsynchronizedClocks()
            : NodeSettings.DEFAULT;
    if (SeedRange.STRIPES.containsSeed(simulator.getSeed()) && random.nextBoolean()) {
      node = node.withStripes(StripeChurn.EAGER_SETTINGS);
    }
    if (SeedRange.ATTEMPTS.containsSeed(simulator.getSeed())) {
      node = node.withTxn(AttemptFaults.drawSettings(simulator));
    }
    if (overload != null) {
      node = node.withFlow(overload.drawSettings());
    }
    int minShardCount =
        SeedRange.SLOW_COORDINATORS.containsSeed(simulator.getSeed())
            ? SlowCoordinatorFaults.MIN_SHARD_COUNT
            : 1;
    return new SimCluster.Settings(
        simulator.drawElement(List.of(3, 3, 3, 4, 5, 6)),
        random.nextInt(minShardCount, minShardCount + 5),
        simulator.drawElement(List.of(1, 1, 2)),
        node.withPlacement(placement).withCacheBytes(cacheBytes));
  }
}
