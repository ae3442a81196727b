package io.probekv.sim.fault;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.Vote;
import io.probekv.sim.Envelope;
import io.probekv.sim.SimNetwork;
import io.probekv.sim.Simulator;
import io.probekv.sim.batch.Coverage;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.load.TransferLoad;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Delays a withdrawal until the other participants suspect the coordinator, so that their recovery
 * of one attempt overlaps the next one. Runs transfers that keep a read lock between attempts.
 */
final class SlowCoordinatorFaults {

  /** With fewer shards, the attempts of a commit rarely differ in their participants. */
  static final int MIN_SHARD_COUNT = 4;

  /** For how long after a stall its transaction's messages are still lost or delayed. */
  private static final long FAULT_EXTENSION_MS = 2000;

  private final Simulator simulator;
  private final SimNetwork network;
  private final RandomGenerator random;
  private final Coverage coverage;
  private final double stallProbability;
  private final double decisionDelayProbability;
  private final double reportDelayProbability;
  private final Map<TxnId, Long> stallEndMsByTransaction = new HashMap<>();
  private final TransferLoad transfers;
  private final Runnable removeFilter;

  SlowCoordinatorFaults(SimCluster cluster, Coverage coverage) {
    this.coverage = coverage;
    simulator = cluster.getSimulator();
    network = cluster.getNetwork();
    random = simulator.getRandom();
    stallProbability = random.nextDouble(0.2, 1);
    decisionDelayProbability = random.nextDouble(0.3, 1);
    reportDelayProbability = random.nextDouble(0.5);
    removeFilter = network.addFilter(this::filterMessage);
    transfers = new TransferLoad(cluster);
    transfers.startChecking();
    transfers.startLockingReceipts();
  }

  void stopFaults() {
    removeFilter.run();
  }

  /** Stops the transfers, and requires that each was applied whole or not at all. */
  void checkTransfers() {
    transfers.stopAfterCommits(10);
    transfers.checkBalances();
  }

  private boolean filterMessage(Envelope envelope) {
    if (envelope.message() instanceof CoordinatorMessage.CheckOwners check) {
      return check.owners().stream().noneMatch(owner -> isAffected(owner.txnId()));
    }
    long delayMs = drawDelayMs(envelope);
    if (delayMs <= 0) {
      return true;
    }
    simulator.traceEvent(() -> "delay by " + delayMs + " ms " + envelope);
    simulator.scheduleMs(delayMs, () -> network.deliverMessage(envelope));
    return false;
  }

  private long drawDelayMs(Envelope envelope) {
    if (envelope.message() instanceof CoordinatorMessage.Voted voted
        && voted.vote() instanceof Vote.Withdrawn) {
      stallEndMsByTransaction.computeIfAbsent(voted.txnId(), unused -> drawStallEndMs());
      return getRemainingStallMs(voted.txnId());
    }
    if (envelope.message() instanceof ShardMessage.VoteReport report
        && isAffected(report.txnId())) {
      long remainingMs = getRemainingStallMs(report.txnId());
      // The range covers the rounds of the withdrawal and of the next attempt.
      long maxOffsetMs = 30 + 16 * network.getConditions().delayMicros() / 1000;
      return remainingMs > 0
          ? remainingMs + random.nextLong(maxOffsetMs)
          : drawLongDelayMs(reportDelayProbability);
    }
    if (envelope.message() instanceof ShardMessage.Decide decide && isAffected(decide.txnId())) {
      return drawLongDelayMs(decisionDelayProbability);
    }
    return 0;
  }

  /** Returns null if this withdrawal starts no stall. */
  private @Nullable Long drawStallEndMs() {
    long durationMs = drawLongDelayMs(stallProbability);
    if (durationMs == 0) {
      return null;
    }
    coverage.addCount("fault delayed withdrawal", 1);
    return simulator.getNowMs() + durationMs;
  }

  private long drawLongDelayMs(double probability) {
    return simulator.drawBoolean(probability) ? random.nextLong(1000, 2000) : 0;
  }

  private long getRemainingStallMs(TxnId txnId) {
    return stallEndMsByTransaction.getOrDefault(txnId, 0L) - simulator.getNowMs();
  }

  private boolean isAffected(TxnId txnId) {
    Long endMs = stallEndMsByTransaction.get(txnId);
    return endMs != null && simulator.getNowMs() < endMs + FAULT_EXTENSION_MS;
  }
}
