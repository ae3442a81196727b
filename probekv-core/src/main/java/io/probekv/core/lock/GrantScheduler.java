package io.probekv.core.lock;

import io.probekv.core.runtime.Interval;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.Key;
import io.probekv.protocol.KeyView;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.InheritedAge;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Grants, queues and releases the locks of one {@link LockTable}, as its policy decides. */
final class GrantScheduler {
  private record EndedWait(Waiter waiter, AcquireResult result) {}

  /** Keeps the inheritance in one queue linear in its length. */
  private static final int MAX_CHECKED_WAITER_COUNT = 32;

  final LockIndex locks = new LockIndex();
  final Set<Lock> contendedLocks = new LinkedHashSet<>();
  final Map<TxnId, LockOwner> waitingOwners = new HashMap<>();
  Consumer<LockOwner> handoverListener = owner -> {};
  long lastSerial;
  private final Loop loop;
  private final LockTable.Listener<LockOwner> listener;
  private final GrantPolicy policy;
  private final ArrayDeque<EndedWait> endedWaits = new ArrayDeque<>();
  private long lastConvoyCheckMs;

  GrantScheduler(Loop loop, LockTable.Listener<LockOwner> listener) {
    this.loop = loop;
    this.listener = listener;
    this.policy = new GrantPolicy(loop, this);
  }

  void releaseAfter(LockOwner owner, long serial) {
    List<Waiter> cancelled = owner.hasWaiters() ? owner.listWaiters() : null;
    if (cancelled != null) {
      cancelled.forEach(this::removeWaiter);
    }
    // An owner's holds are linked newest first.
    while (owner.firstHold != null && owner.firstHold.serial > serial) {
      releaseHold(owner.firstHold);
    }
    if (cancelled != null) {
      cancelled.forEach(waiter -> grantWaiters(waiter.lock));
    }
  }

  void releaseLock(LockOwner owner, Key key) {
    Hold hold = findHold(owner, key);
    if (hold != null) {
      releaseHold(hold);
    }
  }

  @Nullable Hold findHold(LockOwner owner, KeyView key) {
    Lock lock = locks.findLock(key);
    return lock == null ? null : lock.findHold(owner);
  }

  long getMinVisitIntervalMs() {
    return Interval.computePeriodMs(0, contendedLocks.size());
  }

  void tick() {
    if (loop.getMonotonicMs() - lastConvoyCheckMs < getMinVisitIntervalMs()) {
      return;
    }
    lastConvoyCheckMs = loop.getMonotonicMs();
    for (Lock lock :
        contendedLocks.stream()
            .filter(next -> next.requireQueue().hasNonExclusiveWaiters() && policy.isConvoy(next))
            .toList()) {
      policy.grantConvoy(lock);
      grantWaiters(lock);
    }
  }

  boolean reorderForCycle(Waiter waiter) {
    if (!waiter.isQueued() || waiter.isUpgrade() || waiter.conflictsWithHolders()) {
      return false;
    }
    waiter.awaitsFreeLock = false;
    boolean hasEnded = policy.tryEndWaitByBypass(waiter);
    grantWaiters(waiter.lock);
    return hasEnded;
  }

  void inheritAge(Waiter waiter, InheritedAge inheritedAge) {
    long effectiveAge = Math.min(inheritedAge.age(), waiter.owner.getAge());
    waiter.inheritedAge = inheritedAge;
    // A donor's age may have fallen since it was passed on.
    for (Waiter donorWaiter : listPossibleDonors(waiter.lock, inheritedAge.donors())) {
      if (donorWaiter.owner != waiter.owner
          && donorWaiter.effectiveAge - 1 < effectiveAge
          && mustPrecede(waiter, donorWaiter)) {
        effectiveAge = donorWaiter.effectiveAge - 1;
      }
    }
    waiter.inheritedAtMs = loop.getMonotonicMs();
    if (effectiveAge != waiter.effectiveAge && waiter.isQueued()) {
      WaitQueue queue = waiter.lock.requireQueue();
      for (Waiter blocker : listPassedBlockers(waiter, effectiveAge)) {
        queue.moveWaiter(blocker, blocker.tier, effectiveAge - 1);
      }
      queue.moveWaiter(waiter, waiter.tier, effectiveAge);
      grantWaiters(waiter.lock);
    }
  }

  /** Returns a superset of the waiters of {@code donorIds}, by the shorter of two searches. */
  private Collection<Waiter> listPossibleDonors(Lock lock, List<TxnId> donorIds) {
    if (lock.getWaiterCount() <= MAX_CHECKED_WAITER_COUNT) {
      return lock.getWaiters();
    }
    List<Waiter> waiters = new ArrayList<>();
    for (TxnId donorId : donorIds) {
      LockOwner donor = waitingOwners.get(donorId);
      Waiter waiter = donor == null ? null : lock.findWaiter(donor);
      if (waiter != null) {
        waiters.add(waiter);
      }
    }
    return waiters;
  }

  /** Returns the waiters that must precede {@code donor}, and that {@code effectiveAge} passes. */
  private static List<Waiter> listPassedBlockers(Waiter donor, long effectiveAge) {
    return donor.lock.requireQueue().waiters.headSet(donor, false).descendingSet().stream()
        .takeWhile(other -> other.effectiveAge >= effectiveAge)
        .limit(MAX_CHECKED_WAITER_COUNT)
        .filter(other -> mustPrecede(other, donor))
        .toList();
  }

  /** Of two waiters that are each other's donors, the one that is the nearer donor goes last. */
  private static boolean mustPrecede(Waiter waiter, Waiter donor) {
    int donorIndex = waiter.inheritedAge.donors().indexOf(donor.owner.getTxnId());
    if (donorIndex < 0) {
      return false;
    }
    int waiterIndex = donor.inheritedAge.donors().indexOf(waiter.owner.getTxnId());
    return waiterIndex < 0 || waiterIndex > donorIndex;
  }

  void expireInheritedAges(long ttlMs) {
    long minTimeMs = loop.getMonotonicMs() - ttlMs;
    contendedLocks.forEach(lock -> loop.recordKeyWork(lock.getWaiterCount()));
    contendedLocks.stream()
        .flatMap(lock -> lock.getWaiters().stream())
        .filter(waiter -> waiter.hasInheritedAge() && waiter.inheritedAtMs < minTimeMs)
        .toList()
        .forEach(waiter -> inheritAge(waiter, InheritedAge.NONE));
  }

  private void releaseHold(Hold hold) {
    loop.recordKeyWork(1);
    Lock lock = hold.lock;
    if (lock.queue == null) {
      lock.removeHold(hold);
      locks.removeIfUnused(lock);
      return;
    }
    policy.recordRelease(lock, hold);
    lock.removeHold(hold);
    if (!lock.isHeld()) {
      lock.queue.recordHandover(loop.getMonotonicMicros());
      lock.queue.lastFreeSerial = lastSerial;
    }
    grantWaiters(lock);
  }

  AcquireResult requestLock(
      LockOwner owner,
      int waitId,
      KeyView key,
      LockMode requestedMode,
      long delta,
      long floor,
      boolean requiresFreeLock) {
    loop.recordKeyWork(1);
    Lock lock = locks.findOrAddLock(key);
    Hold ownHold = lock.findHold(owner);
    if (ownHold != null && ownHold.coversMode(requestedMode)) {
      return AcquireResult.GRANTED;
    }
    boolean isUpgrade = ownHold != null;
    LockMode mode = isUpgrade ? LockMode.EXCLUSIVE : requestedMode;
    boolean awaitsFreeLock = requiresFreeLock && !isUpgrade && lock.isHeld();
    if (!awaitsFreeLock && (isUpgrade || lock.queue == null || policy.allowsJoin(lock, owner))) {
      mode = applyEscrow(lock, mode, delta, floor);
      if (mode == null) {
        locks.removeIfUnused(lock);
        return AcquireResult.CONDITION_FAILED;
      }
      if (lock.isCompatible(mode, ownHold)) {
        grantHold(lock, owner, ownHold, mode, delta, floor);
        reportHandover(lock, owner);
        return AcquireResult.GRANTED;
      }
    }
    Waiter waiter =
        new Waiter(owner, lock, waitId, ++lastSerial, loop.getMonotonicMs(), requestedMode);
    waiter.mode = mode;
    waiter.delta = delta;
    waiter.floor = floor;
    waiter.awaitsFreeLock = awaitsFreeLock;
    waiter.tier = isUpgrade ? QueueTier.UPGRADE : QueueTier.NORMAL;
    enqueueWaiter(waiter);
    return AcquireResult.QUEUED;
  }

  /** Upgrades {@code ownHold}, or adds a hold if that is null. It checks nothing. */
  void grantHold(
      Lock lock, LockOwner owner, @Nullable Hold ownHold, LockMode mode, long delta, long floor) {
    if (ownHold == null) {
      lock.addHold(new Hold(lock, owner, ++lastSerial, mode, delta, floor));
    } else {
      lock.upgradeHold(ownHold);
    }
  }

  /** Returns the mode that a request needs at this moment, or null if it is an add that fails. */
  @Nullable LockMode applyEscrow(Lock lock, LockMode mode, long delta, long floor) {
    if (mode != LockMode.ADD || !lock.isCompatible(mode)) {
      return mode;
    }
    long committedValue = listener.readCounter(lock.key);
    if (committedValue == LockTable.NO_COUNTER) {
      return LockMode.EXCLUSIVE;
    }
    return switch (lock.evaluateAdd(committedValue, delta, floor)) {
      case SAFE -> LockMode.ADD;
      case UNDECIDED -> LockMode.EXCLUSIVE;
      case FAILS -> null;
    };
  }

  boolean hasCounter(Lock lock) {
    return listener.readCounter(lock.key) != LockTable.NO_COUNTER;
  }

  private void enqueueWaiter(Waiter waiter) {
    Lock lock = waiter.lock;
    if (lock.queue == null) {
      lock.ensureVertex(waiter.serial);
      lock.queue = new WaitQueue();
      contendedLocks.add(lock);
    }
    lock.queue.addWaiter(waiter);
    waiter.owner.linkWaiter(waiter);
    waitingOwners.put(waiter.owner.getTxnId(), waiter.owner);
    policy.recordHead(lock);
  }

  private void removeWaiter(Waiter waiter) {
    loop.recordKeyWork(1);
    waiter.lock.requireQueue().removeWaiter(waiter);
    LockOwner owner = waiter.owner;
    owner.unlinkWaiter(waiter);
    if (!owner.hasWaiters()) {
      waitingOwners.remove(owner.getTxnId(), owner);
    }
  }

  /** Ends the waits that can end, and then reports each. */
  private void grantWaiters(Lock lock) {
    if (lock.queue != null) {
      policy.grantWaiters(lock);
      if (lock.getWaiterCount() == 0) {
        lock.queue = null;
        contendedLocks.remove(lock);
      }
    }
    locks.removeIfUnused(lock);
    for (EndedWait ended = endedWaits.poll(); ended != null; ended = endedWaits.poll()) {
      Waiter waiter = ended.waiter();
      if (ended.result() == AcquireResult.GRANTED) {
        reportHandover(lock, waiter.owner);
      }
      listener.onWaitEnded(waiter.owner, waiter.waitId, lock.key, ended.result());
    }
  }

  /** Grants or declines {@code waiter} if the holds allow that, and returns whether it did. */
  boolean tryEndWait(Waiter waiter) {
    Lock lock = waiter.lock;
    if (waiter.awaitsFreeLock && lock.requireQueue().lastFreeSerial < waiter.serial) {
      return false;
    }
    LockMode mode =
        applyEscrow(lock, waiter.isAdd() ? LockMode.ADD : waiter.mode, waiter.delta, waiter.floor);
    if (mode == null) {
      endWait(waiter, AcquireResult.CONDITION_FAILED);
      return true;
    }
    Hold ownHold = waiter.isUpgrade() ? lock.findHold(waiter.owner) : null;
    if (!lock.isCompatible(mode, ownHold)) {
      if (mode == LockMode.EXCLUSIVE) {
        waiter.mode = mode;
      }
      return false;
    }
    endWait(waiter, AcquireResult.GRANTED);
    grantHold(lock, waiter.owner, ownHold, mode, waiter.delta, waiter.floor);
    if (lock.findWaiter(waiter.owner) != null) {
      upgradeOtherWaiters(lock, waiter.owner);
    }
    return true;
  }

  /** A new holder's other requests for the key must not stay behind waiters that it now blocks. */
  private void upgradeOtherWaiters(Lock lock, LockOwner holder) {
    Hold hold = Objects.requireNonNull(lock.findHold(holder));
    for (Waiter other : lock.listWaiters(next -> next.owner == holder, Integer.MAX_VALUE)) {
      lock.requireQueue().changeTier(other, QueueTier.UPGRADE);
      other.awaitsFreeLock = false;
      if (hold.coversMode(other.mode)) {
        endWait(other, AcquireResult.GRANTED);
      } else {
        other.mode = LockMode.EXCLUSIVE;
      }
    }
  }

  void endWait(Waiter waiter, AcquireResult result) {
    removeWaiter(waiter);
    endedWaits.add(new EndedWait(waiter, result));
  }

  private void reportHandover(Lock lock, LockOwner newHolder) {
    if (lock.queue != null
        && !lock.hasManyHolders()
        && newHolder.setFlag(LockOwner.Flag.HANDOVER_PENDING)) {
      handoverListener.accept(newHolder);
    }
  }
}
