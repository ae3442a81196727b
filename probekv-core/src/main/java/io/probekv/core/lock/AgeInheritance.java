package io.probekv.core.lock;

import org.jspecify.annotations.Nullable;

/**
 * Priority inheritance for one lock: each holder becomes effectively older than every waiter. In
 * other queues it then precedes the transactions that wait for it, directly or not, so no cycle
 * lasts through the order of a queue. Victims are still chosen by their own ages.
 *
 * <p>Only edges that have outlasted the detection of a deadlock pass an age on. Around a cycle,
 * ages fall without limit, and would replace the order by age in every queue that it reaches.
 */
public final class AgeInheritance {
  private final long maxSerial;
  private @Nullable LockOwner oldestOwner;
  private long oldestAge = Long.MAX_VALUE;

  /** The least effective age among the waiters of other owners than {@link #oldestOwner}. */
  private long otherAge = Long.MAX_VALUE;

  /**
   * Considers the waiters and holds of {@code lock} whose serials are at most {@code maxSerial}.
   */
  public AgeInheritance(Lock lock, long maxSerial) {
    this.maxSerial = maxSerial;
    for (Waiter waiter : lock.getWaiters()) {
      if (waiter.serial > maxSerial) {
        continue;
      }
      if (waiter.owner != oldestOwner) {
        otherAge = Math.min(otherAge, Math.max(oldestAge, waiter.effectiveAge));
      }
      if (waiter.effectiveAge < oldestAge) {
        oldestOwner = waiter.owner;
        oldestAge = waiter.effectiveAge;
      }
    }
  }

  /** A holder inherits nothing from its own upgrade, or its age would fall in every period. */
  public long getInheritedAge(Hold hold) {
    if (hold.serial > maxSerial) {
      return Long.MAX_VALUE;
    }
    return (hold.owner == oldestOwner ? otherAge : oldestAge) - 1;
  }
}
