package io.probekv.core.lock;

import io.probekv.protocol.peer.InheritedAge;
import java.util.Comparator;
import java.util.List;

/**
 * Priority inheritance for one lock: each holder becomes effectively older than every waiter. In
 * other queues it then precedes the transactions that wait for it, directly or not, so no cycle
 * lasts through the order of a queue. Victims are still chosen by their own ages.
 *
 * <p>An age does not fall when it returns to one of its donors. Around a cycle it would otherwise
 * fall in each period, and no holder downstream would ever get ahead of its waiter.
 */
public final class AgeInheritance {
  private final List<Waiter> waitersByAge;

  public AgeInheritance(Lock lock) {
    waitersByAge =
        lock.getWaiters().stream()
            .sorted(Comparator.comparingLong(waiter -> waiter.effectiveAge))
            .toList();
  }

  public InheritedAge getInheritedAge(Hold hold) {
    for (Waiter waiter : waitersByAge) {
      if (waiter.owner != hold.owner) {
        return waiter.inheritedAge.extendChain(
            waiter.owner.getTxnId(), waiter.owner.getAge(), hold.owner.getTxnId());
      }
    }
    return InheritedAge.NONE;
  }
}
