package io.probekv.core.deadlock;

import io.probekv.core.lock.Hold;
import io.probekv.core.lock.Lock;
import io.probekv.core.lock.LockOwner;
import io.probekv.core.lock.LockOwner.Flag;
import io.probekv.core.lock.LockTable;
import io.probekv.core.lock.Waiter;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.DetectorMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The periodic part of detection, which covers lost messages, long cycles and queue-order cycles.
 * Every lock on a cycle of holder edges keeps a holder, so a lock whose holders keep changing sends
 * only queue-order edges.
 */
final class StalledLockMonitor {
  /** Only this many waiters of a queue get queue-order edges. */
  private static final int MAX_QUEUE_ORDER_WAITERS = 32;

  /** Bounds the quadratic cost of one sort. */
  private static final int MAX_SORTED_WAITERS = 256;

  /** A queue of this length stops most traffic to its key. */
  private static final int MIN_CONVOY_LENGTH = 32;

  /**
   * Longer than a failover stalls a queue. A reorder can abort its waiter, which a short stall does
   * not justify.
   */
  private static final long MIN_CONVOY_MS = 2500;

  /**
   * Holds whose serial is at most {@code lastSerial} are stalled if they remain at {@code dueAtMs}.
   */
  private record Refresh(
      Lock lock, long dueAtMs, long lastSerial, List<Waiter> previousCandidates) {}

  private final Loop loop;
  private final int shardId;
  private final LockTable<?> table;
  private final LocalWaitGraph graph;
  private final PathRouter pathRouter;
  private final HotCounterMonitor hotCounters;
  private final Map<Lock, Refresh> refreshByLock = new LinkedHashMap<>();

  StalledLockMonitor(
      Loop loop,
      int shardId,
      LockTable<?> table,
      LocalWaitGraph graph,
      PathRouter pathRouter,
      HotCounterMonitor hotCounters) {
    this.loop = loop;
    this.shardId = shardId;
    this.table = table;
    this.graph = graph;
    this.pathRouter = pathRouter;
    this.hotCounters = hotCounters;
  }

  /** Monitors {@code lock} until it has no waiters. */
  void monitorLock(Lock lock) {
    if (!refreshByLock.containsKey(lock)) {
      scheduleRefresh(lock, List.of());
    }
  }

  private void scheduleRefresh(Lock lock, List<Waiter> candidates) {
    refreshByLock.put(
        lock,
        new Refresh(
            lock,
            loop.getMonotonicMs() + DetectorLimits.REFRESH_INTERVAL_MS,
            table.getLastSerial(),
            candidates));
  }

  void tick() {
    long nowMs = loop.getMonotonicMs();
    while (!refreshByLock.isEmpty()) {
      Refresh refresh = refreshByLock.values().iterator().next();
      if (refresh.dueAtMs() > nowMs) {
        return;
      }
      refreshByLock.remove(refresh.lock());
      reorderBlockingAdds(refresh.lock());
      if (refresh.lock().getWaiterCount() > 0) {
        sortParallelWaiters(refresh.lock());
        refreshLock(refresh);
      } else {
        hotCounters.removeCounter(refresh.lock());
      }
    }
  }

  /** Sends the edges to a stalled holder as shortcuts, if that holder waits. */
  void handleReply(DetectorMessage.HolderReply reply) {
    Lock lock = table.findLock(reply.key());
    Hold hold = lock == null ? null : graph.findHold(lock, reply.holder());
    if (lock == null || hold == null) {
      return;
    }
    hold.getOwner().setFlag(Flag.NOTICE_ACKNOWLEDGED);
    if (!reply.isWaiting()) {
      hold.getOwner().clearFlag(Flag.REPORTED_WAITING);
      return;
    }
    boolean isFirstReport = hold.getOwner().setFlag(Flag.REPORTED_WAITING);
    if (!lock.hasManyAddHolders()) {
      for (Waiter waiter : lock.listWaiters(StalledLockMonitor::mayBeOnCycle, Integer.MAX_VALUE)) {
        if (waiter.getOwner() != hold.getOwner()) {
          pathRouter.sendSegment(List.of(graph.createHolderEdge(waiter, hold)));
        }
      }
    } else if (isFirstReport) {
      hotCounters.onHolderWaiting(lock, hold);
    }
  }

  /**
   * Takes the adds that block others out of a long and old queue, without waiting for proof of a
   * cycle. Each holds another counter, whose adds then queue too, so such queues would sustain each
   * other.
   */
  private void reorderBlockingAdds(Lock lock) {
    if (lock.getWaiterCount() < MIN_CONVOY_LENGTH
        || loop.getMonotonicMs() - lock.listWaiters(head -> true, 1).get(0).getQueuedAtMs()
            < MIN_CONVOY_MS) {
      return;
    }
    for (Waiter waiter :
        lock.listWaiters(
            next -> next.getMode() == LockMode.ADD && next.getOwner().hasFlag(Flag.BLOCKS_OTHERS),
            Integer.MAX_VALUE)) {
      // An earlier reorder may have ended this wait.
      if (graph.listWaiters(waiter.getOwner().getTxnId(), waiter.getWaitId()).contains(waiter)) {
        table.grantOutOfOrder(waiter);
      }
    }
  }

  private void refreshLock(Refresh refresh) {
    Lock lock = refresh.lock();
    List<Hold> stalledHolds = lock.listHolds();
    stalledHolds.removeIf(hold -> hold.getSerial() > refresh.lastSerial());
    List<Waiter> candidates =
        lock.listWaiters(StalledLockMonitor::mayBeOnCycle, MAX_QUEUE_ORDER_WAITERS);
    if (lock.hasManyAddHolders() && !stalledHolds.isEmpty()) {
      stalledHolds = hotCounters.refreshCounter(lock, stalledHolds);
    } else {
      hotCounters.removeCounter(lock);
    }
    for (Hold hold : stalledHolds) {
      if (!candidates.isEmpty() || !hold.getOwner().hasFlag(Flag.NOTICE_ACKNOWLEDGED)) {
        TxnId holder = hold.getOwner().getTxnId();
        loop.send(
            holder.serverId(),
            new DetectorMessage.HolderQuery(holder, shardId, lock.getKey(), !candidates.isEmpty()));
      }
    }
    // In a queue that advances quickly, edges end before shortcuts can join them.
    long departedCount =
        refresh.previousCandidates().stream()
            .filter(waiter -> !candidates.contains(waiter))
            .count();
    if (!stalledHolds.isEmpty() || departedCount < MAX_QUEUE_ORDER_WAITERS / 2) {
      sendQueueOrderEdges(candidates);
      sendDirectEdges(candidates);
    }
    scheduleRefresh(lock, candidates);
  }

  /**
   * Links each waiter to the nearest earlier one with parallel waits; the others follow by
   * transitivity.
   */
  private void sendQueueOrderEdges(List<Waiter> waiters) {
    Waiter earlier = null;
    for (Waiter waiter : waiters) {
      if (earlier != null && earlier.getOwner() != waiter.getOwner()) {
        pathRouter.sendSegment(List.of(graph.createQueueOrderEdge(waiter, earlier)));
      }
      if (isQueueOrderTarget(waiter)) {
        earlier = waiter;
      }
    }
  }

  /**
   * Sorts the waiters with parallel waits by age, so that all queues agree on their order without
   * any message. The first is not passed, or retried victims would keep joining its blockers. One
   * that blocks others, which a reorder may have moved, is passed only by another such. See
   * journal/deadlock-oracle.md.
   */
  private void sortParallelWaiters(Lock lock) {
    int waiterCount = lock.getWaiterCount();
    List<Waiter> sorted = new ArrayList<>();
    for (Waiter waiter :
        lock.listWaiters(StalledLockMonitor::isQueueOrderTarget, MAX_SORTED_WAITERS)) {
      int index = sorted.size();
      while (index > 1 && mayPass(waiter.getOwner(), sorted.get(index - 1).getOwner())) {
        index--;
      }
      if (index < sorted.size()) {
        table.moveBefore(waiter, sorted.get(index));
      }
      if (lock.getWaiterCount() != waiterCount) {
        // The move caused a grant, so the listed waiters may no longer be queued.
        return;
      }
      sorted.add(index, waiter);
    }
  }

  /**
   * Queues that are out of age order have many cycles, and chained edges reveal only a few in each
   * period. So each waiter that is older than an earlier one, or blocks others, also gets a direct
   * edge to it. Compatible waiters get none: they are granted together in any order.
   */
  private void sendDirectEdges(List<Waiter> waiters) {
    List<Waiter> targets = waiters.stream().filter(StalledLockMonitor::isQueueOrderTarget).toList();
    if (IntStream.range(1, targets.size())
        .noneMatch(
            i -> targets.get(i).getOwner().getAge() < targets.get(i - 1).getOwner().getAge())) {
      return;
    }
    int earlierCount = 0;
    for (Waiter waiter : waiters) {
      LockOwner owner = waiter.getOwner();
      // The nearest target has a chained edge.
      for (Waiter earlier : targets.subList(0, Math.max(0, earlierCount - 1))) {
        if (earlier.getOwner() != owner
            && waiter.getMode().conflictsWith(earlier.getMode())
            && (owner.hasFlag(Flag.BLOCKS_OTHERS)
                || owner.getAge() < earlier.getOwner().getAge())) {
          pathRouter.sendSegment(List.of(graph.createQueueOrderEdge(waiter, earlier)));
        }
      }
      earlierCount += isQueueOrderTarget(waiter) ? 1 : 0;
    }
  }

  /** The owner of an upgrade is a holder, so later waiters have an edge to it already. */
  private static boolean isQueueOrderTarget(Waiter waiter) {
    return waiter.getOwner().hasParallelWaits() && !waiter.isUpgrade();
  }

  private static boolean mayPass(LockOwner owner, LockOwner earlier) {
    return owner.getAge() < earlier.getAge()
        && (owner.hasFlag(Flag.BLOCKS_OTHERS) || !earlier.hasFlag(Flag.BLOCKS_OTHERS));
  }

  /** Returns whether any edge can point to the owner of {@code waiter}. */
  static boolean mayBeOnCycle(Waiter waiter) {
    return waiter.getOwner().hasFlag(Flag.BLOCKS_OTHERS) || waiter.getOwner().hasParallelWaits();
  }
}
