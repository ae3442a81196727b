package io.probekv.core.lock;

import io.probekv.protocol.peer.InheritedAge;
import org.jspecify.annotations.Nullable;

/**
 * Priority inheritance for one lock: each holder becomes effectively older than every waiter. In
 * other queues it then precedes the transactions that wait for it, directly or not, so no cycle
 * lasts through the order of a queue. Victims are still chosen by their own ages.
 *
 * <p>An age does not fall when it returns to one of its donors. Around a cycle it would otherwise
 * fall in each period, and no holder downstream would ever get ahead of its waiter.
 */
public final class AgeInheritance {

  private @Nullable Waiter oldest;

  /** The oldest waiter of another owner, because a holder inherits nothing from its own upgrade. */
  private @Nullable Waiter oldestOfOtherOwner;

  public AgeInheritance(Lock lock) {
    for (Waiter waiter : lock.getWaiters()) {
      boolean hasOtherOwner = oldest != null && waiter.owner != oldest.owner;
      if (isOlder(waiter, oldest)) {
        oldestOfOtherOwner = hasOtherOwner ? oldest : oldestOfOtherOwner;
        oldest = waiter;
      } else if (hasOtherOwner && isOlder(waiter, oldestOfOtherOwner)) {
        oldestOfOtherOwner = waiter;
      }
    }
  }

  public InheritedAge getInheritedAge(Hold hold) {
    Waiter donor = oldest != null && oldest.owner == hold.owner ? oldestOfOtherOwner : oldest;
    return donor == null
        ? InheritedAge.NONE
        : donor.inheritedAge.extendChain(
            donor.owner.getTxnId(), donor.owner.getAge(), hold.owner.getTxnId());
  }

  private static boolean isOlder(Waiter waiter, @Nullable Waiter other) {
    return other == null || waiter.effectiveAge < other.effectiveAge;
  }
}
