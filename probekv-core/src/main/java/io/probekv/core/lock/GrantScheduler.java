package io.probekv.core.lock;

import static io.probekv.core.collection.RecordPool.NONE;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.Key;
import io.probekv.protocol.KeyView;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.InheritedAge;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Grants, queues and releases the locks of one {@link LockTable}, as its policy decides. */
final class GrantScheduler {
  private record EndedWait(Waiter waiter, AcquireResult result) {}

  /** Keeps the inheritance in one queue linear in its length. */
  private static final int MAX_CHECKED_WAITER_COUNT = 32;

  /** A visit of all contended locks is repeated a millisecond later for each this many. */
  private static final int LOCKS_PER_VISIT_DELAY_MS = 100;

  final LockSlots slots = new LockSlots();
  final HoldSlots holds = slots.holds;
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
    while (owner.hasHolds() && holds.getSerial(owner.firstHoldId) > serial) {
      releaseHold(owner.firstHoldId, owner);
    }
    if (cancelled != null) {
      cancelled.forEach(waiter -> grantWaiters(waiter.lock));
    }
  }

  void releaseLock(LockOwner owner, Key key) {
    int holdId = holds.findHold(slots.findSlot(key), owner);
    if (holdId != NONE) {
      releaseHold(holdId, owner);
    }
  }

  @Nullable Lock findLock(KeyView key) {
    int lockId = slots.findSlot(key);
    return lockId == NONE ? null : slots.inflateSlot(lockId);
  }

  long getMinVisitIntervalMs() {
    return contendedLocks.size() / LOCKS_PER_VISIT_DELAY_MS;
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
    for (TxnId donorId : inheritedAge.donors()) {
      LockOwner donor = waitingOwners.get(donorId);
      Waiter donorWaiter =
          donor == null || donor == waiter.owner ? null : waiter.lock.findWaiter(donor);
      if (donorWaiter != null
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

  private void releaseHold(int holdId, LockOwner owner) {
    loop.recordKeyWork(1);
    int lockId = holds.getLockId(holdId);
    Lock contended = slots.findContended(lockId);
    if (contended == null) {
      holds.removeHold(holdId, owner);
      removeIfUnused(lockId);
      return;
    }
    policy.recordRelease(contended, holds.copyHold(holdId));
    holds.removeHold(holdId, owner);
    if (!contended.isHeld()) {
      contended.requireQueue().recordHandover(loop.getMonotonicMicros());
      contended.requireQueue().lastFreeSerial = lastSerial;
    }
    grantWaiters(contended);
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
    int lockId = slots.findOrAddSlot(key);
    if (loop.shouldForceWait()) {
      slots.inflateSlot(lockId);
    }
    int holdId = holds.findHold(lockId, owner);
    boolean isUpgrade = holdId != NONE;
    if (isUpgrade && holds.coversMode(holdId, requestedMode)) {
      return AcquireResult.GRANTED;
    }
    Lock contended = slots.findContended(lockId);
    LockMode mode = isUpgrade ? LockMode.EXCLUSIVE : requestedMode;
    boolean awaitsFreeLock = requiresFreeLock && !isUpgrade && holds.getHoldCount(lockId) > 0;
    if (!awaitsFreeLock
        && (isUpgrade || contended == null || policy.allowsJoin(contended, owner))) {
      mode = applyEscrow(lockId, key, mode, delta, floor);
      if (mode == null) {
        removeIfUnused(lockId);
        return AcquireResult.CONDITION_FAILED;
      }
      if (holds.isCompatible(lockId, mode, holdId)) {
        grantHold(lockId, owner, holdId, mode, delta, floor);
        if (contended != null) {
          reportHandover(contended, owner);
        }
        return AcquireResult.GRANTED;
      }
    }
    Lock lock = slots.inflateSlot(lockId);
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

  /** Upgrades {@code ownHoldId}, or adds a hold if that is {@code NONE}. It checks nothing. */
  void grantHold(
      int lockId, LockOwner owner, int ownHoldId, LockMode mode, long delta, long floor) {
    if (ownHoldId == NONE) {
      holds.addHold(lockId, owner, ++lastSerial, mode, delta, floor);
    } else {
      holds.upgradeHold(ownHoldId);
    }
  }

  /** Returns the mode that a request needs at this moment, or null if it is an add that fails. */
  @Nullable LockMode applyEscrow(int lockId, KeyView key, LockMode mode, long delta, long floor) {
    if (mode != LockMode.ADD || !holds.isCompatible(lockId, mode, NONE)) {
      return mode;
    }
    long committedValue = listener.readCounter(key);
    if (committedValue == LockTable.NO_COUNTER) {
      return LockMode.EXCLUSIVE;
    }
    return switch (holds.escrow.evaluateAdd(lockId, committedValue, delta, floor)) {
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
    removeIfUnused(lock.id);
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
        applyEscrow(
            lock.id,
            lock.key,
            waiter.isAdd() ? LockMode.ADD : waiter.mode,
            waiter.delta,
            waiter.floor);
    if (mode == null) {
      endWait(waiter, AcquireResult.CONDITION_FAILED);
      return true;
    }
    int holdId = waiter.isUpgrade() ? holds.findHold(lock.id, waiter.owner) : NONE;
    if (!holds.isCompatible(lock.id, mode, holdId)) {
      if (mode == LockMode.EXCLUSIVE) {
        waiter.mode = mode;
      }
      return false;
    }
    endWait(waiter, AcquireResult.GRANTED);
    grantHold(lock.id, waiter.owner, holdId, mode, waiter.delta, waiter.floor);
    if (lock.findWaiter(waiter.owner) != null) {
      upgradeOtherWaiters(lock, waiter.owner);
    }
    return true;
  }

  /** A new holder's other requests for the key must not stay behind waiters that it now blocks. */
  private void upgradeOtherWaiters(Lock lock, LockOwner holder) {
    int holdId = holds.findHold(lock.id, holder);
    for (Waiter other : lock.listWaiters(next -> next.owner == holder, Integer.MAX_VALUE)) {
      lock.requireQueue().changeTier(other, QueueTier.UPGRADE);
      other.awaitsFreeLock = false;
      if (holds.coversMode(holdId, other.mode)) {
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

  private void removeIfUnused(int lockId) {
    if (lockId != NONE && holds.getHoldCount(lockId) == 0 && slots.findContended(lockId) == null) {
      slots.removeSlot(lockId);
    }
  }
}
