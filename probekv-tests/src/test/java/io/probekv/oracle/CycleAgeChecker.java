package io.probekv.oracle;

import io.probekv.core.lock.Hold;
import io.probekv.core.lock.Lock;
import io.probekv.core.lock.Waiter;
import io.probekv.sim.Simulator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Samples the graph and checks the age of every cycle among reachable servers. A cycle is as old as
 * its newest edge.
 */
final class CycleAgeChecker {
  /** Which waiters have edges to the holders of their lock. */
  enum CycleKind {
    /** All, including those that are compatible with the holders and wait behind another. */
    ANY,
    /** Those that conflict with the holders. */
    HARD
  }

  private static final long MAX_CYCLE_AGE_MS = 2000;
  private static final long SAMPLE_INTERVAL_MS = 20;

  private final Simulator simulator;
  private final ClusterObserver observer;
  private final IntPredicate isReachable;
  private final Findings findings;
  private final int linkDelayMs;
  private final Map<CycleKind, Long> longestCycleMs = new EnumMap<>(CycleKind.class);

  // The first sample of each hold and waiter, and of each waiter's conflict.
  private Map<Object, Long> sinceMs = Map.of();
  private Map<Object, Long> conflictSinceMs = Map.of();

  CycleAgeChecker(
      Simulator simulator,
      ClusterObserver observer,
      IntPredicate isReachable,
      Findings findings,
      int linkDelayMs) {
    this.simulator = simulator;
    this.observer = observer;
    this.isReachable = isReachable;
    this.findings = findings;
    this.linkDelayMs = linkDelayMs;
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
    checkForOlderCycle(CycleKind.ANY, locks, sinceMs);
    checkForOlderCycle(CycleKind.HARD, locks, conflictSinceMs);
  }

  private void checkForOlderCycle(
      CycleKind kind, List<Lock> locks, Map<Object, Long> waiterSinceMs) {
    long nowMs = simulator.getNowMs();
    long ageMs = longestCycleMs.getOrDefault(kind, 0L) + SAMPLE_INTERVAL_MS;
    WaitForGraph graph = new WaitForGraph();
    for (Lock lock : locks) {
      graph.addLock(
          lock,
          waiter -> nowMs - waiterSinceMs.getOrDefault(waiter, nowMs) >= ageMs,
          hold -> nowMs - sinceMs.getOrDefault(hold, nowMs) >= ageMs);
    }
    List<Object> cycle = graph.findCycle();
    if (cycle.isEmpty()) {
      return;
    }
    longestCycleMs.put(kind, ageMs);
    findings.recordCycleAge(kind + " on " + linkDelayMs + " ms links", ageMs);
    // The cycle may begin and end up to one interval outside its samples.
    if (ageMs + SAMPLE_INTERVAL_MS == MAX_CYCLE_AGE_MS) {
      findings.recordViolation(
          kind + " cycle is " + ageMs + " ms old at " + nowMs + " ms: " + cycle);
    }
  }
}
