package io.probekv.sim.oracle;

import io.probekv.core.lock.Hold;
import io.probekv.core.lock.Lock;
import io.probekv.core.lock.Waiter;
import io.probekv.sim.Simulator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;

/**
 * Samples the graph and checks the age of every cycle among reachable servers. A cycle is as old as
 * its newest edge.
 */
final class CycleAgeChecker {
  /** Which edges form a cycle. */
  enum CycleKind {
    /** From each waiter to the conflicting holders and to the conflicting waiters before it. */
    QUEUE_ORDER,
    /** From each waiter to the holders, even if it is compatible and only waits behind another. */
    ANY,
    /** From each waiter to the conflicting holders. */
    HARD
  }

  private static final long MAX_CYCLE_AGE_MS = 2000;
  private static final long SAMPLE_INTERVAL_MS = 20;

  /** Queue-order edges are quadratic in the number of clients, so more are sampled less often. */
  private static final int CLIENTS_PER_QUEUE_ORDER_INTERVAL = 48;

  private final Simulator simulator;
  private final ClusterObserver observer;
  private final IntPredicate isReachable;
  private final Findings findings;
  private final RandomWorkload workload;
  private final QueueDependencies dependencies = new QueueDependencies();
  private final Map<CycleKind, Long> longestCycleMs = new EnumMap<>(CycleKind.class);

  private long nextQueueOrderSampleMs;

  // The first sample of each hold and waiter, and of each waiter's conflict.
  private Map<Object, Long> sinceMs = Map.of();
  private Map<Object, Long> conflictSinceMs = Map.of();

  CycleAgeChecker(
      Simulator simulator,
      ClusterObserver observer,
      IntPredicate isReachable,
      Findings findings,
      RandomWorkload workload) {
    this.simulator = simulator;
    this.observer = observer;
    this.isReachable = isReachable;
    this.findings = findings;
    this.workload = workload;
  }

  /** Samples now, and then periodically. */
  void sampleGraph() {
    simulator.scheduleMs(SAMPLE_INTERVAL_MS, this::sampleGraph);
    long nowMs = simulator.getNowMs();
    Map<Object, Long> nextSinceMs = new HashMap<>();
    Map<Object, Long> nextConflictSinceMs = new HashMap<>();
    List<Lock> locks =
        observer.listTables().stream()
            .filter(table -> isReachable.test(table.serverId()))
            .flatMap(table -> table.locks().getContendedLocks().stream())
            .toList();
    for (Lock lock : locks) {
      List<Hold> holds = lock.listHolds();
      for (Hold hold : holds) {
        if (isReachable.test(hold.getOwner().getTxnId().serverId())) {
          nextSinceMs.put(hold, sinceMs.getOrDefault(hold, nowMs));
        }
      }
      for (Waiter waiter : lock.getWaiters()) {
        if (isReachable.test(waiter.getOwner().getTxnId().serverId())) {
          nextSinceMs.put(waiter, sinceMs.getOrDefault(waiter, nowMs));
          if (WaitForGraph.conflictsWithHolds(waiter, holds)) {
            nextConflictSinceMs.put(waiter, conflictSinceMs.getOrDefault(waiter, nowMs));
          }
        }
      }
    }
    sinceMs = nextSinceMs;
    conflictSinceMs = nextConflictSinceMs;
    checkForOlderCycle(CycleKind.ANY, ageMs -> buildGraph(locks, sinceMs, ageMs));
    checkForOlderCycle(CycleKind.HARD, ageMs -> buildGraph(locks, conflictSinceMs, ageMs));
    if (nowMs >= nextQueueOrderSampleMs) {
      nextQueueOrderSampleMs =
          nowMs + SAMPLE_INTERVAL_MS * (workload.clientCount() / CLIENTS_PER_QUEUE_ORDER_INTERVAL);
      dependencies.sampleEdges(locks, sinceMs::containsKey, nowMs);
      checkForOlderCycle(CycleKind.QUEUE_ORDER, ageMs -> dependencies.buildGraph(nowMs - ageMs));
    }
  }

  /** Returns the edges to holders that are at least {@code ageMs} old. */
  private WaitForGraph buildGraph(List<Lock> locks, Map<Object, Long> waiterSinceMs, long ageMs) {
    long nowMs = simulator.getNowMs();
    WaitForGraph graph = new WaitForGraph();
    for (Lock lock : locks) {
      graph.addLock(
          lock,
          waiter -> nowMs - waiterSinceMs.getOrDefault(waiter, nowMs) >= ageMs,
          hold -> nowMs - sinceMs.getOrDefault(hold, nowMs) >= ageMs);
    }
    return graph;
  }

  private void checkForOlderCycle(CycleKind kind, LongFunction<WaitForGraph> buildGraphOfAge) {
    long nowMs = simulator.getNowMs();
    long ageMs = longestCycleMs.getOrDefault(kind, 0L) + SAMPLE_INTERVAL_MS;
    List<Object> cycle = buildGraphOfAge.apply(ageMs).findCycle();
    if (cycle.isEmpty()) {
      return;
    }
    longestCycleMs.put(kind, ageMs);
    findings.recordCycleAge(kind + " on " + workload.linkDelayMs() + " ms links", ageMs);
    // The cycle may begin and end up to one interval outside its samples.
    if (ageMs + SAMPLE_INTERVAL_MS == MAX_CYCLE_AGE_MS) {
      findings.recordViolation(
          kind + " cycle is " + ageMs + " ms old at " + nowMs + " ms: " + cycle);
    }
    if (kind == CycleKind.QUEUE_ORDER) {
      // It may have aged by several intervals.
      checkForOlderCycle(kind, buildGraphOfAge);
    }
  }
}
