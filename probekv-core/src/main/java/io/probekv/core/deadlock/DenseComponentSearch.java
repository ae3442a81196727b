package io.probekv.core.deadlock;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.Shortcut;
import io.probekv.protocol.peer.Shortcut.LockId;
import io.probekv.protocol.peer.Shortcut.Step;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds cycles whose resolution leaves a dense component without any. It adds the transactions to a
 * graph from the oldest on, except those that would close a cycle. So no cycle contains another
 * one's victim, and all can be validated at the same time. Soft shortcuts follow in the same way.
 */
final class DenseComponentSearch {
  /** Bounds the duration of one turn. */
  private static final int MAX_VISITS_PER_TURN = 500_000;

  /**
   * The youngest member of a hard shortcut, or else the youngest soft wait. An abort ends all waits
   * of a transaction, but a reorder only the one that {@code epoch} and {@code waiterSerial} name.
   */
  private record Candidate(boolean isSoft, long age, TxnId txnId, long epoch, long waiterSerial) {
    static Candidate createForStep(Step step) {
      TxnId txnId = step.hold().txnId();
      return step.isHard()
          ? new Candidate(false, step.age(), txnId, 0, 0)
          : new Candidate(true, step.age(), txnId, step.lock().epoch(), step.waiterSerial());
    }
  }

  private static final Comparator<Candidate> SEARCH_ORDER =
      Comparator.comparing(Candidate::isSoft)
          .thenComparingLong(Candidate::age)
          .thenComparing(Candidate::txnId)
          .thenComparingLong(Candidate::epoch)
          .thenComparingLong(Candidate::waiterSerial);

  private record Edge(Vertex source, Vertex target, Shortcut shortcut) {
    /** Returns whether this edge is a hold of a transaction that leads to its own vertex. */
    boolean isDirectHold() {
      return shortcut.steps().size() == 1 && shortcut.getTarget().isTransactionVertex();
    }

    boolean endsAtVertexOf(TxnId txnId) {
      Step last = shortcut.steps().get(shortcut.steps().size() - 1);
      return last.lock().isTransactionVertex() && last.hold().txnId().equals(txnId);
    }

    /** Returns whether this edge and {@code next} are only one transaction's upgrade and hold. */
    boolean formsUpgradeWith(Edge next) {
      return shortcut.steps().size() == 1
          && next.isDirectHold()
          && next.source == target
          && next.target == source;
    }
  }

  private static final class Vertex {
    final List<Vertex> predecessors = new ArrayList<>(2);
    final Map<Vertex, Edge> addedEdges = new LinkedHashMap<>(2);
    int successorCount;
    int visitId;
    @Nullable Edge visitedBy;
  }

  private final TreeMap<Candidate, List<Edge>> remainingEdges = new TreeMap<>(SEARCH_ORDER);
  private final Set<TxnId> victims = new HashSet<>();
  private int lastVisitId;
  private int visitCount;

  DenseComponentSearch(List<Shortcut> shortcuts) {
    Map<LockId, Vertex> vertices = new HashMap<>();
    List<Edge> edges = new ArrayList<>();
    for (Shortcut shortcut : shortcuts) {
      Vertex source = vertices.computeIfAbsent(shortcut.source(), unused -> new Vertex());
      Vertex target = vertices.computeIfAbsent(shortcut.getTarget(), unused -> new Vertex());
      source.successorCount++;
      target.predecessors.add(source);
      edges.add(new Edge(source, target, shortcut));
    }
    // Removing sinks leaves the vertices that reach a cycle, and in most dense components there are
    // none.
    ArrayDeque<Vertex> sinks = new ArrayDeque<>(vertices.values());
    sinks.removeIf(vertex -> vertex.successorCount > 0);
    while (!sinks.isEmpty()) {
      for (Vertex predecessor : sinks.remove().predecessors) {
        if (--predecessor.successorCount == 0) {
          sinks.add(predecessor);
        }
      }
    }
    for (Edge edge : edges) {
      if (edge.target().successorCount > 0) {
        remainingEdges.computeIfAbsent(findCandidate(edge), unused -> new ArrayList<>()).add(edge);
      }
    }
  }

  private static Candidate findCandidate(Edge edge) {
    return edge.shortcut().steps().stream()
        .map(Candidate::createForStep)
        .max(SEARCH_ORDER)
        .orElseThrow();
  }

  /** Passes further cycles to {@code onCycle}, and returns whether the search has ended. */
  boolean advanceSearch(Consumer<List<Step>> onCycle) {
    visitCount = 0;
    while (!remainingEdges.isEmpty() && visitCount < MAX_VISITS_PER_TURN) {
      Map.Entry<Candidate, List<Edge>> next = remainingEdges.pollFirstEntry();
      List<Edge> edges = next.getValue();
      edges.removeIf(
          edge ->
              edge.shortcut().steps().stream()
                  .anyMatch(step -> victims.contains(step.hold().txnId())));
      if (!next.getKey().isSoft()) {
        // No edge leaves the candidate's own vertex yet, so those that end there close no cycle.
        TxnId txnId = next.getKey().txnId();
        edges.stream()
            .filter(edge -> edge.endsAtVertexOf(txnId))
            .forEach(DenseComponentSearch::addEdge);
        edges.removeIf(edge -> edge.endsAtVertexOf(txnId));
      }
      Edge closingEdge = findClosingEdge(edges);
      if (closingEdge == null) {
        edges.forEach(DenseComponentSearch::addEdge);
      } else {
        if (!next.getKey().isSoft()) {
          victims.add(next.getKey().txnId());
        }
        onCycle.accept(listSteps(closingEdge));
      }
    }
    return remainingEdges.isEmpty();
  }

  /** Keeps one of parallel edges, and prefers one that also forms a cycle with an upgrade. */
  private static void addEdge(Edge edge) {
    edge.source()
        .addedEdges
        .merge(edge.target(), edge, (added, next) -> added.isDirectHold() ? next : added);
  }

  private @Nullable Edge findClosingEdge(List<Edge> edges) {
    Vertex previousSource = null;
    for (Edge edge : edges) {
      // The vertices that did not lead to the same source are not visited again.
      if (edge.source() != previousSource) {
        previousSource = edge.source();
        lastVisitId++;
      }
      if (closesCycle(edge)) {
        return edge;
      }
      // The search may have skipped the hold of an upgrade, which another path can use.
      edge.target().visitId = 0;
    }
    return null;
  }

  /** Searches breadth first, and leaves the path to the edge's source in {@code visitedBy}. */
  private boolean closesCycle(Edge edge) {
    edge.target().visitId = lastVisitId;
    edge.target().visitedBy = null;
    ArrayDeque<Vertex> frontier = new ArrayDeque<>(List.of(edge.target()));
    while (!frontier.isEmpty() && edge.source().visitId != lastVisitId) {
      for (Edge next : frontier.remove().addedEdges.values()) {
        visitCount++;
        if (next.target().visitId != lastVisitId && !edge.formsUpgradeWith(next)) {
          next.target().visitId = lastVisitId;
          next.target().visitedBy = next;
          frontier.add(next.target());
        }
      }
    }
    return edge.source().visitId == lastVisitId;
  }

  private static List<Step> listSteps(Edge closingEdge) {
    ArrayDeque<Edge> cycle = new ArrayDeque<>();
    for (Edge edge = closingEdge; edge != null; edge = edge.source().visitedBy) {
      cycle.addFirst(edge);
    }
    return cycle.stream().flatMap(edge -> edge.shortcut().steps().stream()).toList();
  }
}
