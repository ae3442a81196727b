package io.probekv.core.lock;

import java.util.Collections;
import java.util.Comparator;

/**
 * Priority inheritance for one lock: each holder becomes effectively older than every waiter. In
 * other queues it then precedes the transactions that wait for it, directly or not, so no cycle
 * lasts through the order of a queue. Victims are still chosen by their own ages.
 */
public final class AgeInheritance {
  private final Waiter oldestWaiter;

  /** The least effective age among the waiters of other owners than {@link #oldestWaiter}'s. */
  private final long otherAge;

  private AgeInheritance(Waiter oldestWaiter, long otherAge) {
    this.oldestWaiter = oldestWaiter;
    this.otherAge = otherAge;
  }

  /** Takes time linear in the waiters of {@code lock}, which must have at least one. */
  public static AgeInheritance computeForLock(Lock lock) {
    Waiter oldest =
        Collections.min(lock.getWaiters(), Comparator.comparingLong(next -> next.effectiveAge));
    long otherAge =
        lock.getWaiters().stream()
            .filter(next -> next.owner != oldest.owner)
            .mapToLong(next -> next.effectiveAge)
            .min()
            .orElse(Long.MAX_VALUE);
    return new AgeInheritance(oldest, otherAge);
  }

  /** A holder inherits nothing from its own upgrade, or its age would fall in every period. */
  public long getInheritedAge(Hold hold) {
    return (hold.owner == oldestWaiter.owner ? otherAge : oldestWaiter.effectiveAge) - 1;
  }
}
