package io.probekv.core.deadlock;

import io.probekv.core.lock.Hold;
import io.probekv.core.lock.Lock;
import io.probekv.core.lock.LockOwner;
import io.probekv.core.lock.Waiter;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The locks and waiters of one table that add no edge to the wait-for graph, because earlier locks
 * connect the same transactions. The detector's messages are then bounded by the pairs of
 * transactions on each shard, however many keys those share.
 *
 * <p>Each pair is represented by its earliest lock, which does not change while the pair lasts.
 */
final class RedundantLocks {
  private static final int MAX_SEPARATE_WAIT_COUNT = 8;

  private record Wait(LockOwner owner, int waitId, boolean isHard) {}

  /** The holders that each wait is known to wait for, as sparse bitmaps of their indexes. */
  private static final class KnownPairs {
    final Map<LockOwner, Integer> indexesByHolder = new HashMap<>();
    final Map<Wait, Int2LongOpenHashMap> holdersByWait = new HashMap<>();
    final long stalledSerial;

    KnownPairs(long stalledSerial) {
      this.stalledSerial = stalledSerial;
    }

    /** A hold that is not stalled is not reported, so it must not stand for one that is. */
    int getIndex(Hold hold) {
      int index =
          indexesByHolder.computeIfAbsent(hold.getOwner(), unused -> indexesByHolder.size());
      return 2 * index + (hold.getSerial() <= stalledSerial ? 0 : 1);
    }

    /** Returns whether one of {@code holders} is new to the wait of {@code waiter}. */
    boolean addPairs(Waiter waiter, Int2LongMap holders) {
      int waitId = mergesWaits(waiter.getOwner()) ? 0 : waiter.getWaitId();
      Int2LongOpenHashMap known =
          holdersByWait.computeIfAbsent(
              new Wait(waiter.getOwner(), waitId, waiter.conflictsWithHolders()),
              unused -> new Int2LongOpenHashMap(1));
      boolean isNew = false;
      for (Int2LongMap.Entry word : holders.int2LongEntrySet()) {
        long knownBits = known.get(word.getIntKey());
        if ((word.getLongValue() & ~knownBits) != 0) {
          known.put(word.getIntKey(), knownBits | word.getLongValue());
          isNew = true;
        }
      }
      return isNew;
    }
  }

  private final Set<Waiter> requiredWaiters = new LinkedHashSet<>();
  private long lastSerial;

  /**
   * Returns those of {@code awaitedLocks} that are not redundant. Holds up to {@code stalledSerial}
   * are stalled, and {@code lastSerial} is the table's.
   */
  List<Lock> selectLocks(List<Lock> awaitedLocks, long stalledSerial, long lastSerial) {
    this.lastSerial = lastSerial;
    requiredWaiters.clear();
    KnownPairs pairs = new KnownPairs(stalledSerial);
    List<Lock> requiredLocks = new ArrayList<>();
    for (Lock lock : awaitedLocks) {
      if (selectWaiters(lock, pairs)) {
        requiredLocks.add(lock);
      }
    }
    return requiredLocks;
  }

  /** Returns whether the many parallel calls of {@code owner} count as one wait. */
  static boolean mergesWaits(LockOwner owner) {
    return owner.hasMoreWaits(MAX_SEPARATE_WAIT_COUNT);
  }

  /** Returns the last selection's waiter for each pair that may be on a cycle. */
  Set<Waiter> getRequiredWaiters() {
    return requiredWaiters;
  }

  /** Returns whether {@code waiter} arrived after the last selection. */
  boolean isUnclassified(Waiter waiter) {
    return waiter.getSerial() > lastSerial;
  }

  boolean isRequired(Waiter waiter) {
    return waiter.isOnlyWaiterOfOwner() || requiredWaiters.contains(waiter);
  }

  /** Returns whether a waiter of {@code lock} is required. */
  private boolean selectWaiters(Lock lock, KnownPairs pairs) {
    boolean hasRequiredWaiter = false;
    Int2LongMap holders = null;

    for (Waiter waiter : lock.getWaitersAndIntents()) {
      if (waiter.isOnlyWaiterOfOwner()) {
        if (waiter.getOwner().mayBlockOthers()) {
          requiredWaiters.add(waiter);
        }
        hasRequiredWaiter = true;
        continue;
      }
      holders = holders == null ? createHolderBitmap(lock, pairs) : holders;
      if (pairs.addPairs(waiter, holders)) {
        requiredWaiters.add(waiter);
        hasRequiredWaiter = true;
      }
    }
    return hasRequiredWaiter;
  }

  private static Int2LongMap createHolderBitmap(Lock lock, KnownPairs pairs) {
    Int2LongMap holders = new Int2LongOpenHashMap(1);
    for (Hold hold : lock.listHolds()) {
      int index = pairs.getIndex(hold);
      holders.put(index / Long.SIZE, holders.get(index / Long.SIZE) | (1L << (index % Long.SIZE)));
    }
    return holders;
  }
}
