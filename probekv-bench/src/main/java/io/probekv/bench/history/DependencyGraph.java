package io.probekv.bench.history;

import io.probekv.protocol.Key;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The "must precede" relation among committed attempts. A cycle means that no serial order exists.
 */
final class DependencyGraph {
  private record Edge(Vertex from, Vertex to, String type, @Nullable Key key) {}

  private static final class Vertex {
    /** Null for a point in real time. */
    final @Nullable Attempt attempt;

    final List<Edge> outgoing = new ArrayList<>();
    int nextEdgeIndex;
    boolean onPath;
    @Nullable Edge reachedBy;

    Vertex(@Nullable Attempt attempt) {
      this.attempt = attempt;
    }

    void addEdge(Vertex to, String type, @Nullable Key key) {
      outgoing.add(new Edge(this, to, type, key));
    }
  }

  private final Map<Attempt, Vertex> vertices = new LinkedHashMap<>();

  DependencyGraph(Collection<Attempt> attempts) {
    attempts.forEach(attempt -> vertices.put(attempt, new Vertex(attempt)));
  }

  /** Adds an edge, unless it is a self-loop or one of its ends is not in this graph. */
  void addEdge(Attempt from, Attempt to, String type, Key key) {
    Vertex source = vertices.get(from);
    Vertex target = vertices.get(to);
    if (source != null && target != null && source != target) {
      source.addEdge(target, type, key);
    }
  }

  /**
   * Orders each attempt after those acknowledged before it began. A chain of time points keeps the
   * edge count linear.
   */
  void addRealTimeEdges() {
    TreeMap<Long, Vertex> points = new TreeMap<>();
    vertices.forEach(
        (attempt, vertex) ->
            vertex.addEdge(
                points.computeIfAbsent(attempt.getAcknowledgedMicros(), time -> new Vertex(null)),
                "real-time",
                null));
    points.forEach((time, point) -> addEdgeFromEarlierPoint(points, time, point));
    vertices.forEach(
        (attempt, vertex) -> addEdgeFromEarlierPoint(points, attempt.getStartMicros(), vertex));
  }

  private static void addEdgeFromEarlierPoint(
      NavigableMap<Long, Vertex> points, long timeMicros, Vertex target) {
    Map.Entry<Long, Vertex> earlier = points.lowerEntry(timeMicros);
    if (earlier != null) {
      earlier.getValue().addEdge(target, "real-time", null);
    }
  }

  /** Throws a violation named {@code anomaly} if there is a cycle. May be called once. */
  void checkAcyclic(String anomaly) {
    ArrayDeque<Vertex> path = new ArrayDeque<>();
    for (Vertex root : vertices.values()) {
      path.push(root);
      while (!path.isEmpty()) {
        Vertex current = path.element();
        current.onPath = current.nextEdgeIndex < current.outgoing.size();
        if (!current.onPath) {
          path.pop();
          continue;
        }
        Vertex next = current.outgoing.get(current.nextEdgeIndex++).to();
        if (next.onPath) {
          throw new HistoryViolation(anomaly, describeShortestCycle(next));
        }
        path.push(next);
      }
    }
  }

  private static String describeShortestCycle(Vertex start) {
    ArrayDeque<Vertex> queue = new ArrayDeque<>(List.of(start));
    while (start.reachedBy == null) {
      for (Edge edge : queue.remove().outgoing) {
        if (edge.to().reachedBy == null) {
          edge.to().reachedBy = edge;
          queue.add(edge.to());
        }
      }
    }
    StringBuilder text = new StringBuilder();
    Vertex current = start;
    do {
      Edge edge = Objects.requireNonNull(current.reachedBy);
      if (current.attempt != null) {
        text.insert(
            0,
            " -("
                + edge.type()
                + (edge.key() == null ? "" : " " + edge.key())
                + ")-> "
                + current.attempt);
      }
      current = edge.from();
    } while (current != start);
    return "cycle" + text;
  }
}
