package io.probekv.core.lock;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides, for one {@link LockTable}, which requests are granted, which wait, and who goes next.
 */
final class GrantScheduler {
  /**
   * Longer than a victim takes to return. It would otherwise join the holders again before they
   * drain.
   */
  private static final long VICTIM_EXCLUSION_MS = 1000;

  private record EndedWait(Waiter waiter, AcquireResult result) {}

  final Map<Key, Lock> locks = new HashMap<>();
  final Set<Lock> contendedLocks = new LinkedHashSet<>();
  final Map<TxnId, LockOwner> waitingOwners = new HashMap<>();
  Consumer<LockOwner> handoverListener = owner -> {};
  long lastSerial;
  private final Loop loop;
  private final LockTable.Listener<LockOwner> listener;
  private final ArrayDeque<EndedWait> endedWaits = new ArrayDeque<>();

  GrantScheduler(Loop loop, LockTable.Listener<LockOwner> listener) {
    this.loop = loop;
    this.listener = listener;
  }

  void releaseAll(LockOwner owner, @Nullable LockOwner successor) {
    List<Waiter> cancelled = owner.hasWaiters() ? owner.listWaiters() : null;
    if (cancelled != null) {
      cancelled.forEach(this::removeWaiter);
    }
    Hold firstHold = owner.firstHold;
    owner.firstHold = null;
    for (Hold hold = firstHold; hold != null; hold = hold.nextOfOwner) {
      releaseHold(hold, successor);
    }
    if (cancelled != null) {
      cancelled.forEach(waiter -> grantWaiters(waiter.lock));
    }
  }

  void releaseLock(LockOwner owner, Key key) {
    Hold hold = owner.unlinkHold(key);
    if (hold != null) {
      releaseHold(hold, null);
    }
  }

  void tick() {
    for (Lock lock :
        contendedLocks.stream()
            .filter(next -> next.requireQueue().hasNonExclusiveWaiters() && allowsPassing(next))
            .toList()) {
      for (Waiter waiter :
          lock.listWaiters(next -> lock.isCompatible(next.mode, null), Integer.MAX_VALUE)) {
        // A grant earlier in this loop ends or upgrades the same owner's other waiters.
        if (!waiter.isUpgrade) {
          tryEndWait(waiter);
        }
      }
      grantWaiters(lock);
    }
  }

  private void releaseHold(Hold hold, @Nullable LockOwner successor) {
    Lock lock = hold.lock;
    lock.removeHold(hold);
    if (lock.queue != null) {
      if (lock.firstHold == null) {
        lock.queue.recordHandover(loop.getMonotonicMicros());
        lock.queue.promoteMostUrgentWaiter();
      }
      lock.queue.bypassClosedUntilMs =
          successor == null ? Long.MIN_VALUE : loop.getMonotonicMs() + VICTIM_EXCLUSION_MS;
    }
    Waiter preferred = successor == null ? null : lock.findWaiter(successor);
    if (preferred != null) {
      lock.requireQueue().moveToFront(preferred);
    }
    grantWaiters(lock);
  }

  AcquireResult requestLock(
      LockOwner owner, int waitId, Key key, LockMode requestedMode, long delta, long floor) {
    Lock lock = locks.computeIfAbsent(key, Lock::new);
    Hold hold = lock.findHold(owner);
    if (hold != null && hold.coversMode(requestedMode)) {
      return AcquireResult.GRANTED;
    }
    LockMode mode = hold == null ? requestedMode : LockMode.EXCLUSIVE;
    if (hold != null || maySkipQueue(owner, lock)) {
      mode = applyEscrow(lock, mode, delta, floor);
      if (mode == null) {
        removeIfUnused(lock);
        return AcquireResult.CONDITION_FAILED;
      }
      if (lock.isCompatible(mode, hold)) {
        if (hold == null) {
          if (lock.queue != null) {
            lock.queue.bypassLimit.recordBypass(lock.firstHold, lastSerial);
          }
          lock.addHold(owner, ++lastSerial, mode, delta, floor);
        } else {
          lock.upgradeHold(hold);
        }
        reportHandover(lock, owner);
        return AcquireResult.GRANTED;
      }
    }
    Waiter waiter = new Waiter(owner, lock, waitId, ++lastSerial, loop.getMonotonicMs(), mode);
    waiter.delta = delta;
    waiter.floor = floor;
    waiter.isUpgrade = hold != null;
    enqueueWaiter(waiter);
    return AcquireResult.QUEUED;
  }

  /** Returns the mode that a request needs at this moment, or null if it is an add that fails. */
  private @Nullable LockMode applyEscrow(Lock lock, LockMode mode, long delta, long floor) {
    if (mode != LockMode.ADD || !lock.isCompatible(mode, null)) {
      return mode;
    }
    OptionalLong committedValue = listener.readCounter(lock.key);
    if (committedValue.isEmpty()) {
      return LockMode.EXCLUSIVE;
    }
    return switch (lock.getEscrow().evaluateAdd(committedValue.getAsLong(), delta, floor)) {
      case SAFE -> LockMode.ADD;
      case UNDECIDED -> LockMode.EXCLUSIVE;
      case FAILS -> null;
    };
  }

  /**
   * The convoy rule. Holders that passed the head do not count, so the head is granted after two
   * generations of holders even if the key is never free.
   */
  private boolean allowsPassing(Lock lock) {
    WaitQueue queue = lock.requireQueue();
    Hold oldestHold = lock.firstHold;
    return oldestHold != null
        && oldestHold.mode != LockMode.EXCLUSIVE
        && oldestHold.serial <= queue.blockedSinceSerial
        && queue.head != null
        && !queue.head.isUpgrade
        && queue.bypassLimit.allowsBypass(oldestHold)
        && loop.getMonotonicMs() >= queue.bypassClosedUntilMs
        && loop.getMonotonicMs() - queue.blockedSinceMs >= LockTable.CONVOY_DELAY_MS;
  }

  private boolean maySkipQueue(LockOwner owner, Lock lock) {
    return lock.queue == null || (allowsPassing(lock) && lock.findWaiter(owner) == null);
  }

  /**
   * Returns the head of the queue, after moving the earliest waiter there if it may not be passed
   * again.
   */
  private @Nullable Waiter selectNextWaiter(WaitQueue queue) {
    if (queue.head != null && exceedsBypassLimit(queue.head)) {
      queue.moveToFront(queue.bypassLimit.getEarliest());
    }
    return queue.head;
  }

  private void enqueueWaiter(Waiter waiter) {
    Lock lock = waiter.lock;
    if (lock.queue == null) {
      lock.queue = new WaitQueue();
      contendedLocks.add(lock);
    }
    WaitQueue queue = lock.queue;
    queue.insertBehindUpgrades(waiter, waiter.isUpgrade ? queue.head : null);
    queue.bypassLimit.addWaiter(waiter);
    waiter.owner.linkWaiter(waiter);
    waitingOwners.put(waiter.owner.getTxnId(), waiter.owner);
    queue.recordBlockedHead(loop.getMonotonicMs(), lastSerial);
  }

  private void removeWaiter(Waiter waiter) {
    waiter.lock.requireQueue().remove(waiter);
    waiter.lock.requireQueue().bypassLimit.removeWaiter(waiter);
    LockOwner owner = waiter.owner;
    owner.unlinkWaiter(waiter);
    if (!owner.hasWaiters()) {
      waitingOwners.remove(owner.getTxnId(), owner);
      owner.clearFlag(LockOwner.Flag.WAITS_ELSEWHERE);
    }
  }

  /** Grants from the head of the queue, then reports every wait that has ended. */
  void grantWaiters(Lock lock) {
    WaitQueue queue = lock.queue;
    if (queue != null) {
      Waiter next = selectNextWaiter(queue);
      while (next != null && tryEndWait(next)) {
        next = selectNextWaiter(queue);
      }
      queue.recordBlockedHead(loop.getMonotonicMs(), lastSerial);
      if (queue.head == null) {
        lock.queue = null;
        contendedLocks.remove(lock);
      }
    }
    removeIfUnused(lock);
    for (EndedWait ended = endedWaits.poll(); ended != null; ended = endedWaits.poll()) {
      Waiter waiter = ended.waiter();
      if (ended.result() == AcquireResult.GRANTED) {
        reportHandover(lock, waiter.owner);
      }
      listener.onWaitEnded(waiter.owner, waiter.waitId, lock.key, ended.result());
    }
  }

  /**
   * Returns whether only the {@link BypassLimit} or a recent victim keeps {@code waiter} from being
   * granted.
   */
  private boolean exceedsBypassLimit(Waiter waiter) {
    Lock lock = waiter.lock;
    if (waiter.earlier == null || waiter.isUpgrade || !lock.isCompatible(waiter.mode, null)) {
      return false;
    }
    WaitQueue queue = lock.requireQueue();
    return !queue.bypassLimit.allowsWaiter(waiter)
        || (loop.getMonotonicMs() < queue.bypassClosedUntilMs
            && waiter.owner.getAge() > Objects.requireNonNull(queue.head).owner.getAge());
  }

  /**
   * Ends the wait of a request that needs a reorder but may not have it, and returns whether it
   * did.
   */
  boolean refuseAtBypassLimit(Waiter waiter) {
    boolean isRefused = exceedsBypassLimit(waiter);
    if (isRefused) {
      endWait(waiter, AcquireResult.BYPASS_REFUSED);
    }
    return isRefused;
  }

  boolean tryEndWait(Waiter waiter) {
    Lock lock = waiter.lock;
    LockMode mode = applyEscrow(lock, waiter.mode, waiter.delta, waiter.floor);
    if (mode == null) {
      endWait(waiter, AcquireResult.CONDITION_FAILED);
      return true;
    }
    waiter.mode = mode;
    Hold hold = waiter.isUpgrade ? lock.findHold(waiter.owner) : null;
    if (!lock.isCompatible(mode, hold) || exceedsBypassLimit(waiter)) {
      return false;
    }
    if (hold == null && waiter.earlier != null) {
      lock.requireQueue().bypassLimit.recordBypass(lock.firstHold, lastSerial);
    }
    endWait(waiter, AcquireResult.GRANTED);
    if (hold == null) {
      lock.addHold(waiter.owner, ++lastSerial, mode, waiter.delta, waiter.floor);
    } else {
      lock.upgradeHold(hold);
    }
    if (lock.findWaiter(waiter.owner) != null) {
      upgradeOtherWaiters(Objects.requireNonNull(lock.findHold(waiter.owner)));
    }
    return true;
  }

  /** A new holder's other requests for the key must not stay behind waiters that it now blocks. */
  private void upgradeOtherWaiters(Hold hold) {
    for (Waiter other :
        hold.lock.listWaiters(next -> next.owner == hold.owner, Integer.MAX_VALUE)) {
      other.isUpgrade = true;
      if (hold.coversMode(other.mode)) {
        endWait(other, AcquireResult.GRANTED);
      } else {
        other.mode = LockMode.EXCLUSIVE;
        hold.lock.requireQueue().moveToFront(other);
      }
    }
  }

  private void endWait(Waiter waiter, AcquireResult result) {
    removeWaiter(waiter);
    endedWaits.add(new EndedWait(waiter, result));
  }

  private void reportHandover(Lock lock, LockOwner newHolder) {
    if (lock.queue != null
        && !lock.hasManyAddHolders()
        && newHolder.setFlag(LockOwner.Flag.HANDOVER_PENDING)) {
      handoverListener.accept(newHolder);
    }
  }

  private void removeIfUnused(Lock lock) {
    if (lock.firstHold == null && lock.queue == null) {
      locks.remove(lock.key);
    }
  }
}
