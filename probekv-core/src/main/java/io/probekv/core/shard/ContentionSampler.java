package io.probekv.core.shard;

import io.probekv.core.lock.Hold;
import io.probekv.core.lock.Lock;
import io.probekv.core.lock.Waiter;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.ContentionReport;
import io.probekv.protocol.Key;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Samples the lock queues of one loop's leaders into a {@link ContentionHistory}. Each waiting
 * request counts for one sampling interval, so requests that do not wait cost nothing.
 */
final class ContentionSampler {
  private static final int MAX_KEYS_PER_SHARD = 16;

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
  private long lastSampleMs;

  ContentionSampler(Loop loop) {
    this.loop = loop;
  }

  List<ContentionReport> listReports() {
    return history.listReports();
  }

  void sampleShards(Collection<Shard> shards) {
    long nowMs = loop.getMonotonicMs();
    long intervalMs = Math.min(nowMs - lastSampleMs, MAX_INTERVAL_MS);
    lastSampleMs = nowMs;
    history.advanceTime(nowMs);
    for (Shard shard : shards) {
      ShardLeader leader = shard.getLeader();
      if (leader != null) {
        LockService locks = leader.getLocks();
        for (Backlog backlog : listLongestBacklogs(locks)) {
          history.addSample(
              createSample(backlog, locks.getTable().findLock(backlog.key()), intervalMs));
        }
      }
    }
  }

  private static List<Backlog> listLongestBacklogs(LockService locks) {
    if (locks.getTable().getWaitingOwnerCount() == 0 && !locks.getAdmission().hasDeferredCalls()) {
      return List.of();
    }
    Map<Key, Backlog> backlogsByKey = new LinkedHashMap<>();
    for (Lock lock : locks.getTable().getContendedLocks()) {
      long sinceMs = WithdrawnWaits.getWaitStartMs(Objects.requireNonNull(lock.getHead()));
      backlogsByKey.put(lock.getKey(), new Backlog(lock.getKey(), lock.getWaiterCount(), sinceMs));
    }
    locks
        .getAdmission()
        .forEachDeferredCall(
            (key, sinceMs) ->
                backlogsByKey.merge(key, new Backlog(key, 1, sinceMs), Backlog::mergeWith));
    return backlogsByKey.values().stream()
        .sorted(Comparator.comparingInt(Backlog::waiterCount).reversed())
        .limit(MAX_KEYS_PER_SHARD)
        .toList();
  }

  private ContentionReport createSample(Backlog backlog, @Nullable Lock lock, long intervalMs) {
    long nowMs = loop.getMonotonicMs();
    long unixMs = loop.getWallClockMicros() / 1000;
    long waitMs = backlog.waiterCount() * intervalMs;
    ShardTransaction holder = lock == null ? null : findBlocker(lock);
    return new ContentionReport(
        backlog.key().getHomeKey(),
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
                    nowMs - holder.createdMs,
                    holder.getTxnId(),
                    unixMs)));
  }

  /** Returns the earliest holder, other than one that heads the queue to upgrade its own hold. */
  private static @Nullable ShardTransaction findBlocker(Lock lock) {
    Waiter head = lock.getHead();
    for (Hold hold : lock.listHolds()) {
      if (head == null || hold.getOwner() != head.getOwner()) {
        return (ShardTransaction) hold.getOwner();
      }
    }
    return null;
  }
}
