package io.probekv.core.shard.report;

import io.probekv.core.lock.Hold;
import io.probekv.core.lock.Lock;
import io.probekv.core.lock.Waiter;
import io.probekv.core.runtime.Loop;
import io.probekv.core.shard.locking.LockService;
import io.probekv.core.shard.locking.ShardTransaction;
import io.probekv.protocol.ContentionReport;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockWaitReport;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.cluster.ShardStats;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Samples the lock queues of one loop's leaders into a {@link ContentionHistory}. Each waiting
 * request counts for one sampling interval, so requests that do not wait cost nothing.
 */
public final class ContentionSampler {
  private static final int MAX_KEYS_PER_SHARD = 16;
  private static final int MAX_BLOCKERS_PER_SHARD = 16;

  /** After a longer pause of the loop, the waiters need not have waited for their locks. */
  private static final long MAX_INTERVAL_MS = 100;

  /** The requests that wait for one key, in its queue or for admission to it. */
  private record Backlog(Key key, int waiterCount, long sinceMs) {
    Backlog mergeWith(Backlog other) {
      return new Backlog(key, waiterCount + other.waiterCount, Math.min(sinceMs, other.sinceMs));
    }
  }

  private final Loop loop;
  private final ContentionHistory history = new ContentionHistory();
  private final LockWaitHistory waits;
  private long lastSampleMs;

  public ContentionSampler(Loop loop) {
    this.loop = loop;
    waits = new LockWaitHistory(loop);
  }

  public List<ContentionReport> listReports() {
    return history.listReports();
  }

  public List<LockWaitReport> listLockWaits(Set<TxnId> txnIds) {
    return waits.listReports(txnIds);
  }

  public void sampleLocks(List<LockService> lockServices) {
    long nowMs = loop.getMonotonicMs();
    long minIntervalMs =
        lockServices.stream().mapToLong(locks -> locks.getTable().getMinVisitIntervalMs()).sum();
    if (nowMs - lastSampleMs < minIntervalMs) {
      return;
    }
    long intervalMs = Math.min(nowMs - lastSampleMs, minIntervalMs + MAX_INTERVAL_MS);
    lastSampleMs = nowMs;
    history.advanceTime(nowMs);
    waits.sampleWaits(lockServices, intervalMs);
    for (LockService locks : lockServices) {
      for (Backlog backlog : listLongestBacklogs(locks)) {
        history.addSample(
            createSample(backlog, locks.getTable().findLock(backlog.key()), intervalMs));
      }
    }
  }

  /**
   * Returns the oldest transactions whose locks others wait for at the monotonic {@code nowMs}, in
   * a queue or outside, each with one such key. The cluster's {@code nowTimestamp} gives the age of
   * a holder that began on another shard.
   */
  public static List<ShardStats.Blocker> listOldestBlockers(
      LockService locks, long nowMs, long nowTimestamp) {
    Map<TxnId, ShardStats.Blocker> blockers = new LinkedHashMap<>();
    for (Lock lock : locks.getTable().listAwaitedLocks()) {
      Set<TxnId> waiterIds =
          lock.getWaitersAndIntents().stream()
              .map(waiter -> waiter.getOwner().getTxnId())
              .collect(Collectors.toSet());
      for (Hold hold : lock.listHolds()) {
        ShardTransaction holder = (ShardTransaction) hold.getOwner();
        int waiterCount = waiterIds.size() - (waiterIds.contains(holder.getTxnId()) ? 1 : 0);
        if (waiterCount > 0) {
          blockers.computeIfAbsent(
              holder.getTxnId(),
              txnId ->
                  new ShardStats.Blocker(
                      txnId,
                      holder.getLabel(),
                      lock.getKey().getBaseKey(),
                      Math.max(
                          nowMs - holder.getCreatedMs(),
                          holder.getAge() > 0 ? (nowTimestamp - holder.getAge()) / 1000 : 0),
                      waiterCount));
        }
      }
    }
    return blockers.values().stream()
        .sorted(Comparator.comparingLong(ShardStats.Blocker::ageMs).reversed())
        .limit(MAX_BLOCKERS_PER_SHARD)
        .toList();
  }

  private static List<Backlog> listLongestBacklogs(LockService locks) {
    if (locks.getTable().getWaitingOwnerCount() == 0 && !locks.getPermits().hasDeferredCalls()) {
      return List.of();
    }
    Map<Key, Backlog> backlogsByKey = new LinkedHashMap<>();
    for (Lock lock : listLongestQueues(locks.getTable().getContendedLocks())) {
      backlogsByKey.put(lock.getKey(), createBacklog(lock.getKey(), lock));
    }
    locks
        .getPermits()
        .forEachDeferredCall(
            (key, sinceMs) -> {
              Backlog earlier = backlogsByKey.get(key);
              earlier =
                  earlier == null ? createBacklog(key, locks.getTable().findLock(key)) : earlier;
              backlogsByKey.put(key, earlier.mergeWith(new Backlog(key, 1, sinceMs)));
            });
    return backlogsByKey.values().stream()
        .sorted(Comparator.comparingInt(Backlog::waiterCount).reversed())
        .limit(MAX_KEYS_PER_SHARD)
        .toList();
  }

  /** Wide requests contend for tens of thousands of locks, so it reads only each one's count. */
  private static List<Lock> listLongestQueues(Collection<Lock> contendedLocks) {
    List<Lock> longest = new ArrayList<>();
    for (Lock lock : contendedLocks) {
      int index = longest.size();
      while (index > 0 && longest.get(index - 1).getWaiterCount() < lock.getWaiterCount()) {
        index--;
      }
      if (index < MAX_KEYS_PER_SHARD) {
        longest.add(index, lock);
        longest.subList(Math.min(longest.size(), MAX_KEYS_PER_SHARD), longest.size()).clear();
      }
    }
    return longest;
  }

  private static Backlog createBacklog(Key key, @Nullable Lock lock) {
    Waiter head = lock == null ? null : lock.getHead();
    return lock == null || head == null
        ? new Backlog(key, 0, Long.MAX_VALUE)
        : new Backlog(key, lock.getWaiterCount(), ShardTransaction.getWaitStartMs(head));
  }

  private ContentionReport createSample(Backlog backlog, @Nullable Lock lock, long intervalMs) {
    long nowMs = loop.getMonotonicMs();
    long unixMs = loop.getWallClockMicros() / 1000;
    long waitMs = backlog.waiterCount() * intervalMs;
    ShardTransaction holder = lock == null ? null : findBlocker(lock);
    return new ContentionReport(
        backlog.key().getBaseKey(),
        waitMs,
        nowMs - backlog.sinceMs(),
        unixMs,
        backlog.waiterCount(),
        unixMs,
        unixMs,
        holder == null
            ? List.of()
            : List.of(
                new ContentionReport.Blocker(
                    holder.getLabel(),
                    waitMs,
                    nowMs - holder.getCreatedMs(),
                    holder.getTxnId(),
                    unixMs)));
  }

  /** Returns the earliest holder, other than one that heads the queue to upgrade its own hold. */
  static @Nullable ShardTransaction findBlocker(Lock lock) {
    Waiter head = lock.getHead();
    Hold hold = lock.findFirstHoldExcept(head == null ? null : head.getOwner());
    return hold == null ? null : (ShardTransaction) hold.getOwner();
  }
}
