package io.probekv.oracle;

import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** The global wait-for graph at one instant. It shares no code with the detector. */
record WaitForGraph(List<Edge> edges) {
  /**
   * One request's dependency on a holder of {@code key}, or on an earlier request in its queue.
   *
   * @param oldestHoldSerial identifies the lock's oldest hold, so it changes when the queue
   *     advances; 0 if the lock is free
   */
  record Edge(
      TxnId waiter,
      int waitId,
      TxnId blocker,
      Key key,
      Table table,
      boolean isQueueOrder,
      long oldestHoldSerial) {
    @Override
    public String toString() {
      return waiter
          + (isQueueOrder ? " is queued behind " : " waits for ")
          + blocker
          + " on "
          + key
          + " at server "
          + table.serverId();
    }
  }

  /** A lock table. It is deposed if its shard has a leader with a higher term. */
  record Table(int serverId, int shardId, boolean isDeposed) {}

  static boolean areConflicting(LockMode first, LockMode second) {
    boolean areBothShared = first == LockMode.SHARED && second == LockMode.SHARED;
    boolean areBothAdds = first == LockMode.ADD && second == LockMode.ADD;
    return !areBothShared && !areBothAdds;
  }

  WaitForGraph filterEdges(Predicate<Edge> filter) {
    return new WaitForGraph(edges.stream().filter(filter).toList());
  }

  /**
   * Returns whether each member waits for the next, on the key and shard that {@code cycle} names.
   */
  boolean containsCycle(DeadlockCycle cycle) {
    List<DeadlockCycle.Member> members = cycle.members();
    for (int i = 0; i < members.size(); i++) {
      DeadlockCycle.Member member = members.get(i);
      TxnId next = members.get((i + 1) % members.size()).txnId();
      if (edges.stream()
          .noneMatch(
              edge ->
                  edge.waiter().equals(member.txnId())
                      && edge.blocker().equals(next)
                      && edge.key().equals(member.key())
                      && edge.table().shardId() == member.shardId())) {
        return false;
      }
    }
    return members.size() >= 2;
  }

  boolean isOnCycle(TxnId txnId) {
    return !findShortestCycle(txnId).isEmpty();
  }

  /** Returns a shortest cycle through {@code txnId}, or an empty list. */
  List<Edge> findShortestCycle(TxnId txnId) {
    Map<TxnId, Edge> incomingEdges = new HashMap<>();
    ArrayDeque<TxnId> frontier = new ArrayDeque<>(List.of(txnId));
    while (!frontier.isEmpty() && !incomingEdges.containsKey(txnId)) {
      TxnId waiter = frontier.remove();
      for (Edge edge : edges) {
        if (edge.waiter().equals(waiter)
            && incomingEdges.putIfAbsent(edge.blocker(), edge) == null) {
          frontier.add(edge.blocker());
        }
      }
    }
    List<Edge> cycle = new ArrayList<>();
    for (Edge edge = incomingEdges.remove(txnId);
        edge != null;
        edge = incomingEdges.remove(edge.waiter())) {
      cycle.add(0, edge);
    }
    return cycle;
  }

  /**
   * Returns the edges on or between cycles, by removing sources and sinks. Empty if there is no
   * cycle.
   */
  List<Edge> findCyclicEdges() {
    List<Edge> remaining = new ArrayList<>(edges);
    while (true) {
      Set<TxnId> waiters = new HashSet<>();
      Set<TxnId> blockers = new HashSet<>();
      for (Edge edge : remaining) {
        waiters.add(edge.waiter());
        blockers.add(edge.blocker());
      }
      if (!remaining.removeIf(
          edge -> !waiters.contains(edge.blocker()) || !blockers.contains(edge.waiter()))) {
        return remaining;
      }
    }
  }
}
