package io.probekv.core.lock;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The waiters of one contended lock, sorted by {@link #QUEUE_ORDER}. */
final class WaitQueue {
  private static final Comparator<Waiter> QUEUE_ORDER = WaitQueue::compareWaiters;
  private static final Comparator<Waiter> PRIORITY_ORDER =
      Comparator.comparingInt((Waiter waiter) -> -waiter.grantPriority).thenComparing(QUEUE_ORDER);
  private static final int BLOCKER_PRIORITY = 1 << 30;

  /** Below the default lock timeout, so that a request is refused at once instead of timing out. */
  private static final long MAX_EXPECTED_WAIT_MICROS = 8_000_000;

  private static final int HANDOVER_AVERAGE_WINDOW = 16;

  final NavigableSet<Waiter> waiters = new TreeSet<>(QUEUE_ORDER);

  /** The exclusive requests whose grant priority is positive, highest first. */
  final NavigableSet<Waiter> prioritizedWaiters = new TreeSet<>(PRIORITY_ORDER);

  private final Set<Waiter> arrivalOrder = new LinkedHashSet<>();
  private @Nullable Map<LockOwner, Integer> countsByOwner;
  final ReaderWindow window = new ReaderWindow();
  long lastHandoverMicros;

  /** The table's last serial when the lock was last free. */
  long lastFreeSerial;

  private long meanHandoverIntervalMicros;
  private int exclusiveCount;
  private int addCount;

  @Nullable Waiter getHead() {
    return waiters.isEmpty() ? null : waiters.first();
  }

  Waiter getEarliest() {
    return arrivalOrder.iterator().next();
  }

  boolean containsWaiter(Waiter waiter) {
    return arrivalOrder.contains(waiter);
  }

  /** The first call builds an index, which the queue then maintains. */
  boolean containsOwner(LockOwner owner) {
    if (countsByOwner == null) {
      countsByOwner = new HashMap<>();
      arrivalOrder.forEach(waiter -> countOwner(waiter, 1));
    }
    return countsByOwner.containsKey(owner);
  }

  private void countOwner(Waiter waiter, int delta) {
    if (countsByOwner != null && countsByOwner.merge(waiter.owner, delta, Integer::sum) == 0) {
      countsByOwner.remove(waiter.owner);
    }
  }

  void addWaiter(Waiter waiter) {
    countOwner(waiter, 1);
    waiters.add(waiter);
    arrivalOrder.add(waiter);
    exclusiveCount += waiter.isExclusiveRequest ? 1 : 0;
    addCount += waiter.isAddRequest ? 1 : 0;
    updateGrantPriority(waiter);
  }

  void updateGrantPriority(Waiter waiter) {
    prioritizedWaiters.remove(waiter);
    waiter.grantPriority = computeGrantPriority(waiter);
    // Passing with a shared or add request would split a group that is granted together.
    if (waiter.grantPriority > 0 && waiter.isExclusiveRequest) {
      prioritizedWaiters.add(waiter);
    }
  }

  void removeWaiter(Waiter waiter) {
    countOwner(waiter, -1);
    waiters.remove(waiter);
    arrivalOrder.remove(waiter);
    prioritizedWaiters.remove(waiter);
    exclusiveCount -= waiter.isExclusiveRequest ? 1 : 0;
    addCount -= waiter.isAddRequest ? 1 : 0;
  }

  void changeTier(Waiter waiter, QueueTier tier) {
    moveWaiter(waiter, tier, waiter.effectiveAge);
  }

  void moveWaiter(Waiter waiter, QueueTier tier, long effectiveAge) {
    waiters.remove(waiter);
    prioritizedWaiters.remove(waiter);
    waiter.tier = tier;
    waiter.effectiveAge = effectiveAge;
    waiters.add(waiter);
    updateGrantPriority(waiter);
  }

  int getExclusiveCount() {
    return exclusiveCount;
  }

  int getAddCount() {
    return addCount;
  }

  boolean hasNonExclusiveWaiters() {
    return waiters.size() > exclusiveCount;
  }

  void recordHandover(long nowMicros) {
    // The limit on a sample keeps one stalled holder from changing the mean much.
    long intervalMicros =
        Math.min(nowMicros - lastHandoverMicros, 2 * meanHandoverIntervalMicros + 1000);
    meanHandoverIntervalMicros +=
        (intervalMicros - meanHandoverIntervalMicros) / HANDOVER_AVERAGE_WINDOW;
    lastHandoverMicros = nowMicros;
  }

  /**
   * Returns whether a new waiter is expected to time out, or to exceed {@code remainingMs} unless
   * that is 0. Compatible waiters are granted together, so only exclusive ones count.
   */
  boolean isOverloaded(int remainingMs) {
    long waitMicros = exclusiveCount * meanHandoverIntervalMicros;
    return waitMicros > MAX_EXPECTED_WAIT_MICROS
        || (remainingMs > 0 && waitMicros > remainingMs * 1000L);
  }

  private static int compareWaiters(Waiter first, Waiter second) {
    int order = first.tier.compareTo(second.tier);
    if (order == 0) {
      order = compareEffectiveAges(first.owner, first.effectiveAge, second);
    }
    return order != 0 ? order : Long.compare(first.serial, second.serial);
  }

  /**
   * Returns a positive number for a request whose transaction holds locks. It is largest if those
   * have waiters, and then rises with {@code waitId}, which counts the requests so far.
   */
  private static int computeGrantPriority(Waiter waiter) {
    if (waiter.owner.isFirstRequest) {
      return 0;
    }
    return Math.min(waiter.waitId, BLOCKER_PRIORITY - 1)
        + (waiter.owner.hasFlag(LockOwner.Flag.BLOCKS_OTHERS) ? BLOCKER_PRIORITY : 0);
  }

  static int compareEffectiveAges(LockOwner owner, long effectiveAge, Waiter other) {
    int order = Long.compare(effectiveAge, other.effectiveAge);
    return order != 0 ? order : compareAges(owner, other.owner);
  }

  static int compareAges(LockOwner first, LockOwner second) {
    int order = Long.compare(first.getAge(), second.getAge());
    return order != 0 ? order : first.getTxnId().compareTo(second.getTxnId());
  }
}
