package io.probekv.core.lock;

import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.LockReport;
import java.util.List;
import java.util.function.Predicate;

/** Describes a lock table for operators. */
public final class LockInspector {
  private static final int MAX_ENTRIES_PER_LIST = 16;

  private LockInspector() {}

  /**
   * Returns at most {@code limit} locks whose key {@code isSelected}, those with the most waiters
   * first. {@code nowMs} is monotonic.
   */
  public static List<LockReport> listLocks(
      LockTable<?> table, int shardId, long nowMs, Predicate<Key> isSelected, int limit) {
    return table.listLocks(isSelected, limit).stream()
        .map(lock -> describeLock(lock, shardId, nowMs))
        .toList();
  }

  private static LockReport describeLock(Lock lock, int shardId, long nowMs) {
    return new LockReport(
        shardId,
        lock.key,
        lock.getHoldCount(),
        lock.getWaiterCount(),
        lock.listHolds().stream()
            .limit(MAX_ENTRIES_PER_LIST)
            .map(hold -> createEntry(hold.owner, hold.mode, 0))
            .toList(),
        lock.listWaiters(waiter -> true, MAX_ENTRIES_PER_LIST).stream()
            .map(waiter -> createEntry(waiter.owner, waiter.mode, nowMs - waiter.queuedAtMs))
            .toList());
  }

  private static LockReport.Entry createEntry(LockOwner owner, LockMode mode, long waitedMs) {
    return new LockReport.Entry(owner.getTxnId(), owner.getLabel(), mode, waitedMs);
  }
}
