package io.probekv.core.deadlock;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.WaitEdge;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Sends a path to where it is used next: a segment to its lower-ranked end, a cycle to its
 * resolver.
 */
final class PathRouter {
  private static final long REORDER_INTERVAL_MS = DetectorLimits.REFRESH_INTERVAL_MS / 2;
  private static final int MAX_RECENT_REORDERS = 1024;

  private final Loop loop;
  private final MessageBudget shortcutBudget;
  private final Set<WaitEdge> recentReorders = new HashSet<>();
  private long recentReordersExpireAtMs;

  PathRouter(Loop loop) {
    this.loop = loop;
    this.shortcutBudget = new MessageBudget(loop, "probekv.deadlock.shortcuts");
  }

  void sendSegment(List<WaitEdge> path) {
    TxnId source = WaitPaths.getSource(path);
    TxnId target = WaitPaths.getTarget(path);
    TxnId receiver = computeRank(source) < computeRank(target) ? source : target;
    shortcutBudget.sendOrDrop(
        receiver.serverId(), new DetectorMessage.Shortcut(receiver, path), path.size());
  }

  /**
   * Nominates the youngest member of a hard cycle. Any other cycle is broken by reordering a queue.
   */
  void resolveCycle(List<WaitEdge> cycle) {
    if (WaitPaths.isHard(cycle)) {
      TxnId victim = Collections.max(cycle, WaitPaths.BY_WAITER_AGE).waiter();
      loop.send(victim.serverId(), new DetectorMessage.Nomination(victim, cycle));
    } else {
      sendReorder(selectEdgeToReorder(WaitPaths.rotateToYoungest(cycle)));
    }
  }

  /** Overlapping cycles select the same edge many times, so it is sent once per interval. */
  void sendReorder(WaitEdge edge) {
    long nowMs = loop.getMonotonicMs();
    if (nowMs >= recentReordersExpireAtMs || recentReorders.size() == MAX_RECENT_REORDERS) {
      recentReorders.clear();
      recentReordersExpireAtMs = nowMs + REORDER_INTERVAL_MS;
    }
    if (recentReorders.add(edge)) {
      loop.send(edge.serverId(), new DetectorMessage.Reorder(edge));
    }
  }

  /**
   * Prefers a soft edge, whose waiter can be granted at once. Next it prefers moving an older
   * waiter before a younger one, so that queues with opposite orders converge on one order.
   */
  private static WaitEdge selectEdgeToReorder(List<WaitEdge> cycle) {
    WaitEdge selected = null;
    int size = cycle.size();
    for (int i = 0; i < size; i++) {
      WaitEdge edge = cycle.get(i);
      if (edge.kind() == WaitEdge.Kind.SOFT) {
        return edge;
      }
      if (edge.kind() == WaitEdge.Kind.HARD
          || continuesInQueue(cycle.get((i + size - 1) % size), edge)) {
        continue;
      }
      int lastIndex = i;
      while (continuesInQueue(cycle.get(lastIndex % size), cycle.get((lastIndex + 1) % size))) {
        lastIndex++;
      }
      if (selected == null
          || WaitPaths.BY_WAITER_AGE.compare(edge, cycle.get((lastIndex + 1) % size)) < 0) {
        WaitEdge last = cycle.get(lastIndex % size);
        selected =
            new WaitEdge(
                edge.kind(),
                edge.waiter(),
                edge.waiterAge(),
                edge.waitId(),
                last.blocker(),
                edge.shardId(),
                edge.serverId(),
                edge.epoch(),
                edge.waiterSerial(),
                last.blockerSerial());
      }
    }
    // Edges observed before and after a reorder can form a cycle within one queue.
    return selected == null ? cycle.get(size - 1) : selected;
  }

  private static boolean continuesInQueue(WaitEdge edge, WaitEdge next) {
    return next.kind() == WaitEdge.Kind.QUEUE_ORDER
        && edge.epoch() == next.epoch()
        && edge.blockerSerial() == next.waiterSerial();
  }

  private static long computeRank(TxnId txnId) {
    return HashCommon.murmurHash3(txnId.incarnation() + txnId.sequence());
  }
}
