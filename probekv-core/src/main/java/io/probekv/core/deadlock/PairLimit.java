package io.probekv.core.deadlock;

import io.probekv.core.lock.Hold;
import io.probekv.core.lock.Waiter;
import java.util.List;
import java.util.Set;

/**
 * Limits the reported waiters of wide requests to the pairs of the oldest transactions. In a dense
 * graph, their cycles include most victims, so the other pairs end without having been reported.
 *
 * <p>That postpones cycles among younger wide requests, so it lasts only while others are broken.
 */
final class PairLimit {
  private static final int MAX_WAITER_COUNT = 1500;
  private static final int MAX_NARROW_WAITER_COUNT = 8;
  private static final int DURATION_PERIODS = 4;

  private int remainingPeriodCount;

  /** Takes a waiter whose edge on a nominated cycle has been confirmed. */
  void recordConfirmedEdge(Waiter waiter) {
    if (isWide(waiter)) {
      remainingPeriodCount = DURATION_PERIODS;
    }
  }

  /** Removes any excess from one period's {@code waiters}. */
  void limitWaiters(Set<Waiter> waiters) {
    if (remainingPeriodCount == 0) {
      return;
    }
    remainingPeriodCount--;
    waiters.stream()
        .filter(PairLimit::isWide)
        .mapToLong(PairLimit::getOldestAge)
        .sorted()
        .skip(MAX_WAITER_COUNT)
        .findFirst()
        .ifPresent(
            maxAge -> waiters.removeIf(waiter -> isWide(waiter) && getOldestAge(waiter) > maxAge));
  }

  private static boolean isWide(Waiter waiter) {
    return waiter.getOwner().getWaiterCount() > MAX_NARROW_WAITER_COUNT;
  }

  private static long getOldestAge(Waiter waiter) {
    long age = waiter.getOwner().getAge();
    // Visiting many holders for each waiter would be quadratic.
    for (Hold hold :
        waiter.getLock().hasManyHolders() ? List.<Hold>of() : waiter.getLock().listHolds()) {
      age = Math.min(age, hold.getOwner().getAge());
    }
    return age;
  }
}
