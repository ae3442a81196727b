package io.probekv.core.lock;

import java.util.LinkedHashSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The waiters of one contended lock, sorted by {@link GrantPolicy#QUEUE_ORDER}. */
final class WaitQueue {
  /** Below the default lock timeout, so that a request is refused at once instead of timing out. */
  private static final long MAX_EXPECTED_WAIT_MICROS = 8_000_000;

  private static final int HANDOVER_AVERAGE_WINDOW = 16;

  /** The serial of the first waiter that was added. */
  final long serial;

  final NavigableSet<Waiter> waiters = new TreeSet<>(GrantPolicy.QUEUE_ORDER);

  /** The exclusive requests whose grant priority is positive, highest first. */
  final NavigableSet<Waiter> prioritizedWaiters = new TreeSet<>(GrantPolicy.PRIORITY_ORDER);

  private final Set<Waiter> arrivalOrder = new LinkedHashSet<>();
  final ReaderWindow window = new ReaderWindow();
  long lastHandoverMicros;
  private long meanHandoverIntervalMicros;
  private int exclusiveCount;
  private int addCount;

  WaitQueue(long serial) {
    this.serial = serial;
  }

  @Nullable Waiter getHead() {
    return waiters.isEmpty() ? null : waiters.first();
  }

  Waiter getEarliest() {
    return arrivalOrder.iterator().next();
  }

  boolean containsWaiter(Waiter waiter) {
    return arrivalOrder.contains(waiter);
  }

  void addWaiter(Waiter waiter) {
    waiters.add(waiter);
    arrivalOrder.add(waiter);
    exclusiveCount += waiter.isExclusiveRequest ? 1 : 0;
    addCount += waiter.isAddRequest ? 1 : 0;
    updateGrantPriority(waiter);
  }

  void updateGrantPriority(Waiter waiter) {
    prioritizedWaiters.remove(waiter);
    waiter.grantPriority = GrantPolicy.computeGrantPriority(waiter);
    // Passing with a shared or add request would split a group that is granted together.
    if (waiter.grantPriority > 0 && waiter.isExclusiveRequest) {
      prioritizedWaiters.add(waiter);
    }
  }

  void removeWaiter(Waiter waiter) {
    waiters.remove(waiter);
    arrivalOrder.remove(waiter);
    prioritizedWaiters.remove(waiter);
    exclusiveCount -= waiter.isExclusiveRequest ? 1 : 0;
    addCount -= waiter.isAddRequest ? 1 : 0;
  }

  void changePriority(Waiter waiter, GrantPolicy.Priority priority) {
    moveWaiter(waiter, priority, waiter.effectiveAge);
  }

  void moveWaiter(Waiter waiter, GrantPolicy.Priority priority, long effectiveAge) {
    waiters.remove(waiter);
    prioritizedWaiters.remove(waiter);
    waiter.priority = priority;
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
}
