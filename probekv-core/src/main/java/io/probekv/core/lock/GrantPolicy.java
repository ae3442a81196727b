package io.probekv.core.lock;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.LockMode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;

/**
 * Every rule that decides which request for a contended lock goes next. A queue has its upgrades
 * first and is otherwise sorted by {@linkplain AgeInheritance effective age}, so all queues agree
 * on their order. Five rules pass its head: blockers first, windows, convoys, floor batches and
 * cycles. journal/decisions/grant-order.md has their gains.
 *
 * <p>Whatever the ages, a lock's earliest waiter is passed by a bounded number of handovers, and
 * its head by two generations of younger holders, and by the adds of one {@link ReaderWindow}.
 */
final class GrantPolicy {

  private static final int MAX_PASSING_HANDOVERS = 16;
  private static final int MAX_PRIORITY_PASSES = 8;

  /**
   * Readers form no convoy past more exclusive requests than this. Unlike adds, they go on to wait
   * for other locks, where they would pass the older transactions too, and deadlock with each
   * other.
   */
  private static final int MAX_PASSED_WRITERS = 1;

  private final Loop loop;
  private final GrantScheduler scheduler;

  GrantPolicy(Loop loop, GrantScheduler scheduler) {
    this.loop = loop;
    this.scheduler = scheduler;
  }

  /** Returns whether a new request of {@code owner} may join the holders without being queued. */
  boolean allowsJoin(Lock lock, LockOwner owner) {
    Waiter head = Objects.requireNonNull(lock.getHead());
    return ((head.tier == QueueTier.NORMAL
                && WaitQueue.compareEffectiveAges(owner, owner.getAge(), head) < 0)
            || isConvoy(lock)
            || isOpenToAdds(lock))
        && lock.findWaiter(owner) == null;
  }

  /** Ends the waits that can end now. */
  void grantWaiters(Lock lock) {
    boolean isHandover = !lock.isHeld();
    if (isHandover) {
      handOverLock(lock);
    }
    Waiter head = lock.getHead();
    // An undecided add waits for a free lock. A debit for each credit that commits would keep the
    // lock from ever being free, and then no debit could be declined.
    while (head != null
        && (head.isUpgrade() || lock.isCompatible(head.mode))
        && ((isHandover || head.isUpgrade() || !head.hasInheritedAge())
            ? scheduler.tryEndWait(head)
            : tryEndWaitByBypass(head))) {
      head = lock.getHead();
    }
    if (isHandover && !lock.isCompatible(LockMode.ADD) && !lock.requireQueue().window.isStarted()) {
      // Whichever rule has granted a reader, it blocks the adds from now on.
      lock.requireQueue().window.restart(loop.getMonotonicMs());
    }
    recordHead(lock);
  }

  void recordHead(Lock lock) {
    Waiter head = lock.getHead();
    if (head != null && head.headState == null) {
      Waiter next = lock.requireQueue().waiters.higher(head);
      head.headState =
          next != null && next.headState != null
              ? next.headState
              : new HeadState(loop.getMonotonicMs(), scheduler.lastSerial);
    }
  }

  /** Takes a hold that is about to be released. */
  void recordRelease(Lock lock, Hold hold) {
    Waiter head = hold.mode == LockMode.SHARED ? lock.getHead() : null;
    HeadState state = head == null ? null : head.headState;
    if (state != null && hold.serial <= state.sinceSerial) {
      if (state.releasedAges.isEmpty()) {
        state.releasedAges = new HashSet<>();
      }
      state.releasedAges.add(hold.owner.getAge());
    }
  }

  /** Blockers first: the waiter whose grant lets other transactions proceed gets a free lock. */
  private void handOverLock(Lock lock) {
    recordHead(lock);
    Waiter head = lock.getHead();
    if (head == null) {
      return;
    }
    WaitQueue queue = lock.requireQueue();
    Waiter earliest = queue.getEarliest();
    Waiter prioritized =
        queue.prioritizedWaiters.isEmpty() ? head : queue.prioritizedWaiters.first();
    boolean hasQueuedAdds = queue.getAddCount() > 0 && scheduler.hasCounter(lock);
    // Older transactions that are refused elsewhere keep returning, so age alone could starve it.
    if (earliest.handoverCount++ >= MAX_PASSING_HANDOVERS && earliest != head) {
      scheduler.tryEndWait(earliest);
    } else if (prioritized.grantPriority > head.grantPriority
        && earliest.handoverCount <= MAX_PASSING_HANDOVERS
        && head.priorityPassCount < MAX_PRIORITY_PASSES
        && (!hasQueuedAdds || tryAdmitToWindow(lock, head, prioritized))) {
      head.priorityPassCount++;
      scheduler.tryEndWait(prioritized);
    } else if (hasQueuedAdds) {
      handOverCounter(lock, head);
    } else {
      queue.window.restart(loop.getMonotonicMs());
    }
  }

  /** Windows: a counter's readers alternate with all of its queued adds. */
  private void handOverCounter(Lock lock, Waiter head) {
    WaitQueue queue = lock.requireQueue();
    List<Waiter> readers = lock.listWaiters(next -> !next.isAdd(), 1);
    if (!readers.isEmpty()
        && (queue.window.isStarted() || !head.isAdd())
        && tryAdmitToWindow(lock, head, readers.get(0))) {
      scheduler.tryEndWait(readers.get(0));
      return;
    }
    queue.window.end(loop.getMonotonicMs());
    if (head.isAdd()) {
      grantFloorBatch(lock, head);
    }
    Waiter next = lock.getHead();
    if (next != null && !next.isAdd()) {
      lock.listWaiters(Waiter::isAdd, Integer.MAX_VALUE).stream()
          .filter(Waiter::isAdd)
          .forEach(scheduler::tryEndWait);
    }
  }

  /** Counts {@code reader} in the started window or in a new one, unless the window is full. */
  private boolean tryAdmitToWindow(Lock lock, Waiter head, Waiter reader) {
    WaitQueue queue = lock.requireQueue();
    long nowMs = loop.getMonotonicMs();
    if (queue.window.isStarted()
        && !queue.window.admitsReader(
            lock.getWaiterCount() - queue.getAddCount(), reader.queuedAtMs, nowMs)) {
      return false;
    }
    queue.window.recordReader(getState(head).sinceMs, nowMs);
    return true;
  }

  private boolean isOpenToAdds(Lock lock) {
    return lock.isHeld()
        && lock.isCompatible(LockMode.ADD)
        && !Objects.requireNonNull(lock.getHead()).isAdd()
        && lock.requireQueue().window.isOpen(loop.getMonotonicMs());
  }

  /**
   * Floor batches: the adds at the front of a free lock's queue are decided together. If its debits
   * exceed the balance, the credits wait once more, so that the excess fails with the next batch.
   */
  private void grantFloorBatch(Lock lock, Waiter head) {
    boolean haveCreditsWaited = head.tier == QueueTier.UNDECIDED_DEBIT;
    List<Waiter> credits = new ArrayList<>();
    List<Waiter> undecided = new ArrayList<>();
    for (Waiter add : lock.requireQueue().waiters.stream().takeWhile(Waiter::isAdd).toList()) {
      if (add.delta >= 0) {
        credits.add(add);
      } else if (add.isAdd() && !scheduler.tryEndWait(add)) {
        undecided.add(add);
      }
    }
    if (undecided.isEmpty() || haveCreditsWaited) {
      credits.stream().filter(Waiter::isAdd).forEach(scheduler::tryEndWait);
    } else {
      undecided.stream()
          .filter(Waiter::isAdd)
          .forEach(debit -> lock.requireQueue().changeTier(debit, QueueTier.UNDECIDED_DEBIT));
    }
  }

  /** Convoys: compatible requests pass a head that waits for a stalled holder anyway. */
  boolean isConvoy(Lock lock) {
    Waiter head = lock.getHead();
    Hold oldestHold = lock.findFirstHold();
    return head != null
        && !head.isUpgrade()
        && oldestHold != null
        && (oldestHold.mode == LockMode.ADD
            || (oldestHold.mode == LockMode.SHARED
                && lock.requireQueue().getExclusiveCount() <= MAX_PASSED_WRITERS))
        && oldestHold.serial <= getState(head).sinceSerial
        && loop.getMonotonicMs() - getState(head).sinceMs >= LockTable.CONVOY_DELAY_MS;
  }

  void grantConvoy(Lock lock) {
    for (Waiter waiter :
        lock.listWaiters(next -> lock.isCompatible(next.mode), Integer.MAX_VALUE)) {
      // A grant earlier in this loop ends or upgrades the same owner's other waiters.
      if (!waiter.isUpgrade()) {
        scheduler.tryEndWait(waiter);
      }
    }
  }

  /**
   * Cycles: a waiter that is compatible with the holders may join them to leave a cycle, while a
   * holder of the head's first or second generation remains, unless it is the retry of a reader of
   * the first. It always may if it passes no older transaction. Otherwise it is refused. The same
   * holds for a waiter that an inherited age has made the head. Returns whether the wait has ended.
   */
  boolean tryEndWaitByBypass(Waiter waiter) {
    recordHead(waiter.lock);
    if (tryAdmitToGeneration(waiter)) {
      return scheduler.tryEndWait(waiter);
    }
    scheduler.endWait(waiter, AcquireResult.BYPASS_REFUSED);
    return true;
  }

  private boolean tryAdmitToGeneration(Waiter waiter) {
    Waiter head = Objects.requireNonNull(waiter.lock.getHead());
    Hold oldestHold = Objects.requireNonNull(waiter.lock.findFirstHoldOfOther(head.owner));
    HeadState state = getState(head);
    if (oldestHold.serial > state.sinceSerial && state.secondGenerationSerial == 0) {
      state.secondGenerationSerial = scheduler.lastSerial;
    }
    return (oldestHold.serial <= Math.max(state.sinceSerial, state.secondGenerationSerial)
            && !state.releasedAges.contains(waiter.owner.getAge()))
        || waiter.lock.getWaiters().stream()
            .noneMatch(
                other ->
                    other.conflictsWithHolders()
                        && WaitQueue.compareAges(other.owner, waiter.owner) < 0);
  }

  private static HeadState getState(Waiter head) {
    return Objects.requireNonNull(head.headState, "headState is null: the waiter is not the head");
  }
}
