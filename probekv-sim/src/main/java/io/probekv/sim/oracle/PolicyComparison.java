package io.probekv.sim.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.lock.LockOwner;
import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Random;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs one workload under one policy, on six simulated servers with fixed leaders, 1 ms apart each
 * way.
 */
final class PolicyComparison {
  /**
   * Goodput is measured while the load runs. The other figures also cover the transactions that
   * finish after it, so that starved ones count.
   *
   * @param needlessAbortCount aborts of a transaction that was on no cycle at that instant
   * @param messageCount the policy's messages between servers
   */
  record Result(
      double commitsPerSecond,
      double p99Ms,
      long commitCount,
      long abortCount,
      long needlessAbortCount,
      long messageCount) {}

  private static final long DRAIN_TIMEOUT_MS = 300_000;

  private final SimCluster cluster;
  private final ClusterObserver observer;
  private final ClientPool clients;
  private final ComparisonWorkload workload;
  private final Findings findings = new Findings();
  private final @Nullable AlternativePolicy alternative;
  private long detectorMessageCount;

  PolicyComparison(long seed, ComparisonWorkload workload, Policy policy) {
    this.workload = workload;
    cluster =
        SimCluster.startCluster(
            seed, new SimCluster.Settings(6, 6, 1, NodeSettings.DEFAULT).withoutBalancing());
    observer = new ClusterObserver(cluster);
    RandomGenerator planRandom = new Random(seed);
    clients =
        new ClientPool(
            cluster,
            () -> workload.drawPlan(planRandom),
            new VictimChecker(observer, findings)::checkOutcome);
    alternative =
        policy == Policy.PROBEKV
            ? null
            : new AlternativePolicy(policy, cluster, this::abortTransaction);
    cluster
        .getNetwork()
        .addFilter(
            envelope -> {
              detectorMessageCount +=
                  envelope.message() instanceof DetectorMessage && envelope.from() != envelope.to()
                      ? 1
                      : 0;
              return true;
            });
  }

  Result runWorkload(long durationMs) {
    Simulator simulator = cluster.getSimulator();
    LongArrayList latenciesMicros = clients.getCommitLatenciesMicros();
    clients.startClients(workload.clientCount);
    simulator.tryRunUntil(durationMs, this::applyPolicy);
    double commitsPerSecond = 1000.0 * latenciesMicros.size() / durationMs;
    clients.stopClients();
    simulator.runUntil("every transaction to commit", DRAIN_TIMEOUT_MS, this::applyPolicy);
    assertThat(findings.getViolations()).isEmpty();
    latenciesMicros.sort(null);
    return new Result(
        commitsPerSecond,
        latenciesMicros.getLong(latenciesMicros.size() * 99 / 100) / 1000.0,
        latenciesMicros.size(),
        findings.getCount(Findings.Count.VICTIMS),
        findings.getCount(Findings.Count.LATE_VICTIMS),
        alternative == null ? detectorMessageCount : alternative.getRemoteMessageCount());
  }

  /** Runs after every event, and returns whether all clients have finished. */
  private boolean applyPolicy() {
    if (alternative != null) {
      alternative.handleNewEdges();
    }
    return clients.hasFinished();
  }

  private void abortTransaction(LockOwner owner) {
    if (clients.abortAttempt(owner.getLabel())) {
      findings.addCount(Findings.Count.VICTIMS, 1);
      findings.addCount(
          Findings.Count.LATE_VICTIMS,
          observer.captureConflicts().isOnCycle(owner.getTxnId()) ? 0 : 1);
      observer.markEnded(owner.getLabel());
    }
  }
}
