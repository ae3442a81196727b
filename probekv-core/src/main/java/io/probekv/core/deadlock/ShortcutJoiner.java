package io.probekv.core.deadlock;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.WaitEdge;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Joins the path segments that end at a transaction with those that start there. Each join removes
 * the lowest-ranked transaction from a path, so a cycle closes in a logarithmic number of hops.
 */
final class ShortcutJoiner {
  private static final long SEGMENT_TTL_MS = 3 * DetectorLimits.REFRESH_INTERVAL_MS;
  // Both inputs of a join are refreshed, so without this interval the rate would double at each
  // level.
  private static final long MIN_JOIN_INTERVAL_MS = DetectorLimits.REFRESH_INTERVAL_MS * 3 / 4;
  private static final int MAX_SEGMENTS_PER_DIRECTION = 64;
  private static final int LONG_SEGMENT_EDGES = 8;

  /** Hard paths are kept apart, so that a path with a soft edge never replaces one. */
  private record SegmentKey(TxnId otherEnd, boolean isHard) {}

  private record Segment(List<WaitEdge> path, long receivedAtMs) {
    /** A long segment has passed more joins, so its refreshes arrive less regularly. */
    long getTtlMs() {
      return path.size() < LONG_SEGMENT_EDGES ? SEGMENT_TTL_MS : 3 * SEGMENT_TTL_MS;
    }
  }

  /** One transaction's segments, each map in order of arrival. */
  private record Segments(Map<SegmentKey, Segment> incoming, Map<SegmentKey, Segment> outgoing) {}

  private final Loop loop;
  private final PathRouter pathRouter;
  private final Map<TxnId, Segments> segmentsByTxn = new HashMap<>();

  ShortcutJoiner(Loop loop) {
    this.loop = loop;
    this.pathRouter = new PathRouter(loop);
  }

  /**
   * Stores and joins {@code path}, which starts or ends at the waiting transaction {@code txnId}.
   */
  void addSegment(TxnId txnId, List<WaitEdge> path) {
    long nowMs = loop.getMonotonicMs();
    Segments segments =
        segmentsByTxn.computeIfAbsent(
            txnId, unused -> new Segments(new LinkedHashMap<>(), new LinkedHashMap<>()));
    boolean isOutgoing = WaitPaths.getSource(path).equals(txnId);
    SegmentKey key =
        new SegmentKey(
            isOutgoing ? WaitPaths.getTarget(path) : WaitPaths.getSource(path),
            WaitPaths.isHard(path));
    if (!storeSegment(
        isOutgoing ? segments.outgoing() : segments.incoming(), key, new Segment(path, nowMs))) {
      return;
    }
    Collection<Segment> opposite =
        (isOutgoing ? segments.incoming() : segments.outgoing()).values();
    opposite.removeIf(segment -> nowMs - segment.receivedAtMs() > segment.getTtlMs());
    for (Segment other : opposite) {
      routeJoinedPath(
          isOutgoing
              ? WaitPaths.concatenatePaths(other.path(), path)
              : WaitPaths.concatenatePaths(path, other.path()));
    }
  }

  void removeSegments(TxnId txnId) {
    if (!segmentsByTxn.isEmpty()) {
      segmentsByTxn.remove(txnId);
    }
  }

  int getTransactionCount() {
    return segmentsByTxn.size();
  }

  private static boolean storeSegment(
      Map<SegmentKey, Segment> stored, SegmentKey key, Segment segment) {
    Segment previous = stored.get(key);
    // A shorter path is always joined, or a stream of longer ones could hide a short cycle
    // indefinitely.
    if (previous != null
        && segment.path().size() >= previous.path().size()
        && segment.receivedAtMs() - previous.receivedAtMs() < MIN_JOIN_INTERVAL_MS) {
      return false;
    }
    stored.remove(key);
    if (stored.size() == MAX_SEGMENTS_PER_DIRECTION) {
      stored.remove(stored.keySet().iterator().next());
    }
    stored.put(key, segment);
    return true;
  }

  private void routeJoinedPath(List<WaitEdge> path) {
    List<WaitEdge> cycle = WaitPaths.findCycle(path);
    if (cycle != null) {
      pathRouter.resolveCycle(cycle);
    } else if (path.size() < DetectorLimits.MAX_CYCLE_EDGES) {
      pathRouter.sendSegment(path);
    }
  }
}
