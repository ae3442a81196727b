package io.probekv.core.deadlock;

import io.probekv.core.lock.Hold;
import io.probekv.core.lock.Lock;
import io.probekv.core.lock.LockOwner;
import io.probekv.core.lock.Waiter;
import io.probekv.protocol.LockMode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The stalled locks of one table that add no edge to the wait-for graph, because an earlier lock
 * has the same holders and waiters. Two transactions that conflict on 100,000 keys then cost the
 * detector one lock for each shard.
 */
final class RedundantLocks {
  /** A hold, whose {@code waitId} is 0, or a waiter. */
  private record Member(LockOwner owner, int waitId, LockMode mode) {}

  private final Set<Lock> locks = new HashSet<>();

  /** Replaces the set. Holds up to {@code stalledSerial} are stalled. */
  void findLocks(Collection<Lock> contendedLocks, long stalledSerial) {
    locks.clear();
    Set<List<Member>> memberLists = new HashSet<>();
    for (Lock lock : contendedLocks) {
      List<Member> members = listMembers(lock, stalledSerial);
      if (!members.isEmpty() && !memberLists.add(members)) {
        locks.add(lock);
      }
    }
  }

  boolean containsLock(Lock lock) {
    return locks.contains(lock);
  }

  /** Returns an empty list if {@code lock} cannot be redundant. */
  private static List<Member> listMembers(Lock lock, long stalledSerial) {
    List<Member> members = new ArrayList<>(2);
    for (Waiter waiter : lock.getWaitersAndIntents()) {
      // A wait that only the queue's order causes is ended by a reorder of that one queue.
      if (!waiter.getOwner().hasSeveralWaiters() || !waiter.conflictsWithHolders()) {
        return List.of();
      }
      members.add(new Member(waiter.getOwner(), waiter.getWaitId(), waiter.getMode()));
    }
    for (Hold hold : lock.listHolds()) {
      if (hold.getSerial() > stalledSerial) {
        return List.of();
      }
      members.add(new Member(hold.getOwner(), 0, hold.getMode()));
    }
    return members;
  }
}
