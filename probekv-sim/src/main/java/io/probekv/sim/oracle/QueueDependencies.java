package io.probekv.sim.oracle;

import io.probekv.core.lock.Hold;
import io.probekv.core.lock.Lock;
import io.probekv.core.lock.LockOwner;
import io.probekv.core.lock.Waiter;
import io.probekv.protocol.LockMode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The edges from each waiter to every conflicting holder and earlier waiter of its lock. An edge
 * keeps its age when the earlier waiter is granted. Their number is quadratic in a queue's length.
 */
final class QueueDependencies {
  private record Dependency(Waiter waiter, LockOwner blocker) {}

  private record Predecessor(LockOwner owner, LockMode mode) {}

  private Map<Dependency, Long> sinceMs = Map.of();

  /** Samples the edges of {@code locks} between the holds and waiters that are reachable. */
  void sampleEdges(List<Lock> locks, Predicate<Object> isReachable, long nowMs) {
    Map<Dependency, Long> previousSinceMs = sinceMs;
    sinceMs = new LinkedHashMap<>(2 * previousSinceMs.size());
    for (Lock lock : locks) {
      List<Predecessor> predecessors = new ArrayList<>();
      for (Hold hold : lock.listHolds()) {
        if (isReachable.test(hold)) {
          predecessors.add(new Predecessor(hold.getOwner(), hold.getMode()));
        }
      }
      for (Waiter waiter : lock.listWaiters(isReachable::test, Integer.MAX_VALUE)) {
        for (Predecessor predecessor : predecessors) {
          if (predecessor.owner() != waiter.getOwner()
              && WaitForGraph.areConflicting(waiter.getMode(), predecessor.mode())) {
            Dependency edge = new Dependency(waiter, predecessor.owner());
            sinceMs.put(edge, previousSinceMs.getOrDefault(edge, nowMs));
          }
        }
        predecessors.add(new Predecessor(waiter.getOwner(), waiter.getMode()));
      }
    }
  }

  /** Returns the graph of the edges that have existed since {@code maxSinceMs} or longer. */
  WaitForGraph buildGraph(long maxSinceMs) {
    WaitForGraph graph = new WaitForGraph();
    sinceMs.forEach(
        (edge, edgeSinceMs) -> {
          if (edgeSinceMs <= maxSinceMs) {
            graph.addEdge(edge.waiter().getOwner().getTxnId(), edge.blocker().getTxnId());
          }
        });
    return graph;
  }
}
