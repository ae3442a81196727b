package io.probekv.sim.oracle;

import io.probekv.core.lock.Hold;
import io.probekv.core.lock.Lock;
import io.probekv.core.lock.Waiter;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The global wait-for graph at one instant. It shares no code with the detector. An edge leads from
 * a transaction to a lock and on to its holders, so the graph is linear in the lock tables.
 */
final class WaitForGraph {
  private static final class Vertex {
    final Object name;
    final List<Vertex> successors = new ArrayList<>(2);
    final List<Vertex> predecessors = new ArrayList<>(2);
    int remainingSuccessorCount;

    Vertex(Object name) {
      this.name = name;
    }
  }

  private final Map<Object, Vertex> vertices = new LinkedHashMap<>();

  static boolean areConflicting(LockMode first, LockMode second) {
    boolean areBothShared = first == LockMode.SHARED && second == LockMode.SHARED;
    boolean areBothAdds = first == LockMode.ADD && second == LockMode.ADD;
    return !areBothShared && !areBothAdds;
  }

  /** All holds of one lock have the same mode. */
  static boolean conflictsWithHolds(Waiter waiter, List<Hold> holds) {
    return areConflicting(waiter.getMode(), holds.get(0).getMode());
  }

  /** Adds an edge from each included waiter of {@code lock} to each included hold of another. */
  void addLock(Lock lock, Predicate<Waiter> includesWaiter, Predicate<Hold> includesHold) {
    List<Hold> holds = lock.listHolds().stream().filter(includesHold).toList();
    holds.forEach(hold -> addEdge(lock, hold.getOwner().getTxnId()));
    Set<TxnId> holderIds =
        lock.listHolds().stream()
            .map(hold -> hold.getOwner().getTxnId())
            .collect(Collectors.toSet());
    int upgradeCount = 0;
    for (Waiter waiter : lock.getWaitersAndIntents().stream().filter(includesWaiter).toList()) {
      TxnId txnId = waiter.getOwner().getTxnId();
      // Through the lock, an upgrade would wait for itself. A second one is on a cycle anyway.
      if (!holderIds.contains(txnId) || upgradeCount++ > 0) {
        addEdge(txnId, lock);
      } else {
        holds.stream()
            .filter(hold -> !hold.getOwner().getTxnId().equals(txnId))
            .forEach(hold -> addEdge(txnId, hold.getOwner().getTxnId()));
      }
    }
  }

  void addEdge(Object source, Object target) {
    Vertex from = vertices.computeIfAbsent(source, Vertex::new);
    Vertex to = vertices.computeIfAbsent(target, Vertex::new);
    from.successors.add(to);
    to.predecessors.add(from);
  }

  boolean isOnCycle(TxnId txnId) {
    return vertices.containsKey(txnId) && !findShortestCycle(vertices.get(txnId)).isEmpty();
  }

  /** Returns the transactions and keys of a cycle, or an empty list. */
  List<Object> findCycle() {
    ArrayDeque<Vertex> sinks = new ArrayDeque<>();
    for (Vertex vertex : vertices.values()) {
      vertex.remainingSuccessorCount = vertex.successors.size();
      if (vertex.successors.isEmpty()) {
        sinks.add(vertex);
      }
    }
    while (!sinks.isEmpty()) {
      for (Vertex predecessor : sinks.remove().predecessors) {
        if (--predecessor.remainingSuccessorCount == 0) {
          sinks.add(predecessor);
        }
      }
    }
    return vertices.values().stream()
        .filter(vertex -> vertex.remainingSuccessorCount > 0)
        .map(WaitForGraph::findShortestCycle)
        .filter(cycle -> !cycle.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  private static List<Object> findShortestCycle(Vertex start) {
    Map<Vertex, Vertex> parents = new HashMap<>();
    ArrayDeque<Vertex> frontier = new ArrayDeque<>(List.of(start));
    while (!frontier.isEmpty() && !parents.containsKey(start)) {
      Vertex vertex = frontier.remove();
      for (Vertex successor : vertex.successors) {
        if (parents.putIfAbsent(successor, vertex) == null) {
          frontier.add(successor);
        }
      }
    }
    ArrayDeque<Object> cycle = new ArrayDeque<>();
    for (Vertex vertex = parents.remove(start); vertex != null; vertex = parents.remove(vertex)) {
      cycle.addFirst(vertex.name instanceof Lock lock ? lock.getKey() : vertex.name);
    }
    return List.copyOf(cycle);
  }
}
