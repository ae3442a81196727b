package io.probekv.core.deadlock;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.WaitEdge;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Operations on non-empty lists of edges in which each blocker is the next waiter. */
final class WaitPaths {
  /** Orders edges from the oldest waiter to the youngest. */
  static final Comparator<WaitEdge> BY_WAITER_AGE =
      Comparator.comparingLong(WaitEdge::waiterAge).thenComparing(WaitEdge::waiter);

  private WaitPaths() {}

  static TxnId getSource(List<WaitEdge> path) {
    return path.get(0).waiter();
  }

  static <E> List<E> concatenatePaths(List<E> first, List<E> second) {
    List<E> path = new ArrayList<>(first.size() + second.size());
    path.addAll(first);
    path.addAll(second);
    return path;
  }

  /**
   * Returns the first cycle that {@code path} contains, or null if it visits no transaction twice.
   */
  static @Nullable List<WaitEdge> findCycle(List<WaitEdge> path) {
    Map<TxnId, Integer> indexByWaiter = new HashMap<>();
    for (int i = 0; i < path.size(); i++) {
      indexByWaiter.put(path.get(i).waiter(), i);
      Integer startIndex = indexByWaiter.get(path.get(i).blocker());
      if (startIndex != null) {
        return List.copyOf(path.subList(startIndex, i + 1));
      }
    }
    return null;
  }

  /** Returns {@code cycle} starting at its youngest waiter. */
  static List<WaitEdge> rotateToYoungest(List<WaitEdge> cycle) {
    int index = cycle.indexOf(Collections.max(cycle, BY_WAITER_AGE));
    return concatenatePaths(cycle.subList(index, cycle.size()), cycle.subList(0, index));
  }
}
