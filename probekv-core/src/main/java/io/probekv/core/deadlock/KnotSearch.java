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
 * Finds cycles whose resolution leaves a knot without any. It adds the transactions to a graph from
 * the oldest on, except those that would close a cycle. So no cycle contains another one's victim,
 * and all can be validated at the same time. Soft shortcuts follow in the same way.
 */
final class KnotSearch {
  /** Bounds the duration of one turn. */
  private static final int MAX_VISITS_PER_TURN = 500_000;

  /** The youngest member of a hard shortcut, or else the youngest with a soft edge. */
  private record Candidate(boolean isSoft, long age, TxnId txnId) {}

  private static final Comparator<Candidate> SEARCH_ORDER =
      Comparator.comparing(Candidate::isSoft)
          .thenComparingLong(Candidate::age)
          .thenComparing(Candidate::txnId);

  private record Edge(Vertex source, Vertex target, Shortcut shortcut) {}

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

  KnotSearch(List<Shortcut> shortcuts) {
    Map<LockId, Vertex> vertices = new HashMap<>();
    List<Edge> edges = new ArrayList<>();
    for (Shortcut shortcut : shortcuts) {
      Vertex source = vertices.computeIfAbsent(shortcut.source(), unused -> new Vertex());
      Vertex target = vertices.computeIfAbsent(shortcut.getTarget(), unused -> new Vertex());
      source.successorCount++;
      target.predecessors.add(source);
      edges.add(new Edge(source, target, shortcut));
    }
    // Removing sinks leaves the vertices that reach a cycle, and in most knots there are none.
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
        .map(step -> new Candidate(!step.isHard(), step.age(), step.hold().txnId()))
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
      Edge closingEdge = edges.stream().filter(this::closesCycle).findFirst().orElse(null);
      if (closingEdge == null) {
        edges.forEach(edge -> edge.source().addedEdges.putIfAbsent(edge.target(), edge));
      } else {
        if (!next.getKey().isSoft()) {
          victims.add(next.getKey().txnId());
        }
        onCycle.accept(listSteps(closingEdge));
      }
    }
    return remainingEdges.isEmpty();
  }

  /** Searches breadth first, and leaves the path to the edge's source in {@code visitedBy}. */
  private boolean closesCycle(Edge edge) {
    edge.target().visitId = ++lastVisitId;
    edge.target().visitedBy = null;
    ArrayDeque<Vertex> frontier = new ArrayDeque<>(List.of(edge.target()));
    while (!frontier.isEmpty() && edge.source().visitId != lastVisitId) {
      for (Edge next : frontier.remove().addedEdges.values()) {
        visitCount++;
        if (next.target().visitId != lastVisitId) {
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
