package io.probekv.sim.deadlock;

import static java.util.Objects.requireNonNull;

import io.probekv.core.lock.Hold;
import io.probekv.core.lock.Lock;
import io.probekv.core.shard.Shard;
import io.probekv.protocol.TxnId;
import io.probekv.sim.cluster.SimCluster;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Samples the conflicts in all lock tables, to find how long any one cycle stays whole. */
final class CycleAgeSampler {
  private static final long INTERVAL_MS = 25;

  private record Conflict(TxnId waiter, TxnId holder) {}

  private final SimCluster cluster;
  private final Map<Conflict, Long> firstSeenMs = new HashMap<>();
  private long longestCycleMs;

  private CycleAgeSampler(SimCluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Runs {@code clientCount} clients for {@code durationMs} and until their transactions have
   * committed.
   */
  static long measureLongestCycleMs(
      DeadlockFixture fixture, LockingLoad load, int clientCount, long durationMs) {
    CycleAgeSampler sampler = new CycleAgeSampler(fixture.cluster);
    sampler.takeSample();
    for (int i = 0; i < clientCount; i++) {
      load.startClient(fixture.simulator.getNowMs() + durationMs);
    }
    load.awaitCompletion(300_000);
    return sampler.longestCycleMs;
  }

  private void takeSample() {
    long nowMs = cluster.getSimulator().getNowMs();
    Set<Conflict> conflicts = new HashSet<>();
    cluster.getServers().stream()
        .flatMap(server -> server.getNode(0).getShardHost().getShards().stream())
        .map(Shard::getLockTable)
        .filter(Objects::nonNull)
        .forEach(
            table -> table.getContendedLocks().forEach(lock -> collectConflicts(lock, conflicts)));
    firstSeenMs.keySet().retainAll(conflicts);
    conflicts.forEach(conflict -> firstSeenMs.putIfAbsent(conflict, nowMs));
    conflicts.removeIf(
        conflict -> nowMs - requireNonNull(firstSeenMs.get(conflict)) < longestCycleMs);
    if (retainCyclicPart(conflicts)) {
      longestCycleMs += INTERVAL_MS;
    }
    cluster.getSimulator().scheduleMs(INTERVAL_MS, this::takeSample);
  }

  private static void collectConflicts(Lock lock, Set<Conflict> conflicts) {
    for (Hold hold : lock.listHolds()) {
      lock.listWaiters(
              waiter ->
                  waiter.getOwner() != hold.getOwner()
                      && waiter.getMode().conflictsWith(hold.getMode()),
              Integer.MAX_VALUE)
          .forEach(
              waiter ->
                  conflicts.add(
                      new Conflict(waiter.getOwner().getTxnId(), hold.getOwner().getTxnId())));
    }
  }

  /** Removes the conflicts that lead to no cycle, and returns whether any remain. */
  private static boolean retainCyclicPart(Set<Conflict> conflicts) {
    Set<TxnId> waiters = new HashSet<>();
    do {
      waiters.clear();
      conflicts.forEach(conflict -> waiters.add(conflict.waiter()));
    } while (conflicts.removeIf(conflict -> !waiters.contains(conflict.holder())));
    return !conflicts.isEmpty();
  }
}
