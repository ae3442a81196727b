package io.probekv.oracle;

import io.probekv.oracle.WaitForGraph.Edge;
import io.probekv.protocol.Key;
import io.probekv.protocol.TxnId;
import io.probekv.sim.Simulator;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Samples the graph and checks the age of every cycle among reachable servers. A cycle is as old as
 * its newest edge.
 */
final class CycleAgeChecker {
  /** Which edges form a cycle. Each kind includes the cycles of the kinds after it. */
  enum CycleKind {
    /** Every edge. A queue-order edge keeps its age when the earlier request is granted. */
    ANY,
    /** Holder edges, and queue-order edges for as long as their queue has not advanced. */
    STALLED,
    /** Holder edges only. */
    HARD
  }

  private static final long MAX_CYCLE_AGE_MS = 2000;
  private static final long SAMPLE_INTERVAL_MS = 20;

  private record EdgeKey(
      TxnId waiter, int waitId, TxnId blocker, Key key, WaitForGraph.Table table) {
    EdgeKey(Edge edge) {
      this(edge.waiter(), edge.waitId(), edge.blocker(), edge.key(), edge.table());
    }
  }

  /** The first sample in which {@code edge} counted for each kind of cycle. */
  private record EdgeHistory(Edge edge, long anySinceMs, long stalledSinceMs, long hardSinceMs) {
    EdgeHistory extendHistory(Edge current, long nowMs) {
      boolean hasAdvanced =
          edge.isQueueOrder() && edge.oldestHoldSerial() != current.oldestHoldSerial();
      return new EdgeHistory(
          current,
          anySinceMs,
          hasAdvanced ? nowMs : stalledSinceMs,
          edge.isQueueOrder() || current.isQueueOrder() ? nowMs : hardSinceMs);
    }

    long getSinceMs(CycleKind kind) {
      return switch (kind) {
        case ANY -> anySinceMs;
        case STALLED -> stalledSinceMs;
        case HARD -> hardSinceMs;
      };
    }
  }

  private final Simulator simulator;
  private final ClusterObserver observer;
  private final IntPredicate isReachable;
  private final Findings findings;
  private final int linkDelayMs;
  private final Map<CycleKind, Long> longestCycleMs = new EnumMap<>(CycleKind.class);
  private Map<EdgeKey, EdgeHistory> histories = Map.of();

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
    Map<EdgeKey, EdgeHistory> previous = histories;
    histories = new LinkedHashMap<>(2 * previous.size());
    for (Edge edge : observer.captureAllEdges().edges()) {
      if (isReachable.test(edge.table().serverId())
          && isReachable.test(edge.waiter().serverId())
          && isReachable.test(edge.blocker().serverId())) {
        EdgeKey key = new EdgeKey(edge);
        EdgeHistory history = previous.get(key);
        histories.put(
            key,
            history == null
                ? new EdgeHistory(edge, nowMs, nowMs, nowMs)
                : history.extendHistory(edge, nowMs));
      }
    }
    for (CycleKind kind : CycleKind.values()) {
      checkForOlderCycle(kind, nowMs);
    }
  }

  private void checkForOlderCycle(CycleKind kind, long nowMs) {
    long ageMs = longestCycleMs.getOrDefault(kind, 0L) + SAMPLE_INTERVAL_MS;
    WaitForGraph graph =
        new WaitForGraph(
            histories.values().stream()
                .filter(history -> nowMs - history.getSinceMs(kind) >= ageMs)
                .map(EdgeHistory::edge)
                .toList());
    List<Edge> cyclicEdges = graph.findCyclicEdges();
    if (cyclicEdges.isEmpty()) {
      return;
    }
    longestCycleMs.put(kind, ageMs);
    findings.recordCycleAge(kind + " on " + linkDelayMs + " ms links", ageMs);
    // The cycle may begin and end up to one interval outside its samples.
    if (ageMs + SAMPLE_INTERVAL_MS == MAX_CYCLE_AGE_MS) {
      List<Edge> cycle =
          cyclicEdges.stream()
              .map(edge -> graph.findShortestCycle(edge.waiter()))
              .filter(edges -> !edges.isEmpty())
              .min(Comparator.comparingInt(List::size))
              .orElseThrow();
      findings.recordViolation(
          kind + " cycle is " + ageMs + " ms old at " + nowMs + " ms: " + cycle);
    }
  }
}
