package io.probekv.core.lock;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.Write;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The locks of one shard during one leadership. Queues are FIFO with upgrades first, and a release
 * hands the lock directly to the next waiters.
 *
 * <p>Deadlock validation relies on two invariants: no serial is used twice within an epoch, and the
 * mode of a hold or waiter never falls. So a conflict that has ended never exists again.
 */
public final class LockTable<O extends LockOwner> {
  /** The shard's side of the table. Neither method may call a mutating method of the table. */
  public interface Listener<O> {
    /**
     * Reports the result of a request that was {@code QUEUED}. A cancelled wait reports nothing.
     */
    void onWaitEnded(O owner, int waitId, Key key, AcquireResult result);

    /** Returns the committed value of {@code key}, or empty if an add must become exclusive. */
    OptionalLong readCounter(Key key);
  }

  /** How long the head of a queue is blocked before compatible requests may pass it. */
  public static final long CONVOY_DELAY_MS = 25;

  private static final int MAX_ADMITTED_QUEUE_LENGTH = 10_000;

  private record EndedWait(Waiter waiter, AcquireResult result) {}

  private final Loop loop;
  private final Listener<O> listener;
  private final long epoch;
  private final Map<Key, Lock> locks = new HashMap<>();
  private final Set<Lock> contendedLocks = new LinkedHashSet<>();
  private final Map<TxnId, LockOwner> waitingOwners = new HashMap<>();
  private final ArrayDeque<EndedWait> endedWaits = new ArrayDeque<>();
  private Consumer<LockOwner> handoverListener = owner -> {};
  private long lastSerial;

  public LockTable(Loop loop, Listener<O> listener) {
    this.loop = loop;
    this.listener = listener;
    this.epoch = loop.getRandom().nextLong();
  }

  /**
   * Requests {@code key} in {@code SHARED} or {@code EXCLUSIVE} mode. Mixing modes upgrades to
   * exclusive.
   */
  public AcquireResult acquire(O owner, int waitId, Key key, LockMode mode) {
    return requestLock(owner, waitId, key, mode, 0, Write.NO_FLOOR);
  }

  /**
   * Requests {@code key} in {@code ADD} mode. If escrow cannot decide the add, or {@code owner}
   * holds the key already, the request becomes exclusive, and the caller checks {@code floor} and
   * overflow.
   */
  public AcquireResult acquireAdd(O owner, int waitId, Key key, long delta, long floor) {
    return requestLock(owner, waitId, key, LockMode.ADD, delta, floor);
  }

  /** Grants a prepared transaction's lock without any check. */
  public void restoreLock(O owner, Key key, LockMode mode, long delta, long floor) {
    Lock lock = locks.computeIfAbsent(key, Lock::new);
    Hold hold = lock.findHold(owner);
    if (hold == null) {
      lock.addHold(owner, ++lastSerial, mode, delta, floor);
    } else if (!coversMode(hold, mode)) {
      lock.upgradeHold(hold);
    }
  }

  public @Nullable LockMode getHeldMode(O owner, Key key) {
    Lock lock = locks.get(key);
    Hold hold = lock == null ? null : lock.findHold(owner);
    return hold == null ? null : hold.mode;
  }

  public void forEachHeldLock(LockOwner owner, BiConsumer<Key, LockMode> action) {
    for (Hold hold = owner.firstHold; hold != null; hold = hold.nextOfOwner) {
      action.accept(hold.lock.key, hold.mode);
    }
  }

  public void forEachHolder(Key key, Consumer<O> action) {
    Lock lock = locks.get(key);
    for (Hold hold = lock == null ? null : lock.firstHold; hold != null; hold = hold.next) {
      action.accept(castOwner(hold.owner));
    }
  }

  /**
   * Cancels the waits of {@code owner} and releases its locks.
   *
   * @param successor if {@code owner} is a deadlock victim, the member that waited for it. It goes
   *     first, or each transaction queued before it could form the same cycle again.
   */
  public void releaseAll(LockOwner owner, @Nullable TxnId successor) {
    List<Waiter> cancelled = owner.hasWaiters() ? owner.listWaiters() : null;
    if (cancelled != null) {
      cancelled.forEach(this::removeWaiter);
    }
    LockOwner nextOwner = successor == null ? null : waitingOwners.get(successor);
    Hold firstHold = owner.firstHold;
    owner.firstHold = null;
    for (Hold hold = firstHold; hold != null; hold = hold.nextOfOwner) {
      Lock lock = hold.lock;
      lock.removeHold(hold);
      Waiter preferred = nextOwner == null ? null : lock.findWaiter(nextOwner);
      if (preferred != null) {
        lock.requireQueue().moveToFront(preferred);
      }
      grantWaiters(lock);
    }
    if (cancelled != null) {
      cancelled.forEach(waiter -> grantWaiters(waiter.lock));
    }
  }

  /** Returns whether a transaction that holds no lock yet may request {@code key}. */
  public boolean admitsFirstLock(Key key) {
    Lock lock = contendedLocks.isEmpty() ? null : locks.get(key);
    return lock == null || lock.getWaiterCount() < MAX_ADMITTED_QUEUE_LENGTH;
  }

  /** Lets compatible waiters pass a head that a stalled holder blocks. */
  public void tick() {
    List<Lock> convoys = contendedLocks.stream().filter(this::allowsPassing).toList();
    for (Lock lock : convoys) {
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

  /**
   * Grants the queued {@code waiter} out of order if no hold conflicts; returns whether its wait
   * ended.
   */
  public boolean grantOutOfOrder(Waiter waiter) {
    boolean hasEnded = tryEndWait(waiter);
    grantWaiters(waiter.lock);
    return hasEnded;
  }

  /**
   * Moves the queued {@code waiter} before an earlier one; returns whether {@code targetSerial}
   * named one.
   */
  public boolean moveBefore(Waiter waiter, long targetSerial) {
    Waiter target = waiter.previous;
    while (target != null && target.serial != targetSerial) {
      target = target.previous;
    }
    if (target == null) {
      return false;
    }
    WaitQueue queue = waiter.lock.requireQueue();
    queue.remove(waiter);
    queue.insertBehindUpgrades(waiter, target);
    grantWaiters(waiter.lock);
    return true;
  }

  /** Sets the callback for an owner whose {@code HANDOVER_PENDING} flag has just been set. */
  public void setHandoverListener(Consumer<LockOwner> handoverListener) {
    this.handoverListener = handoverListener;
  }

  /** Returns the random number that distinguishes this table from the shard's other leaderships. */
  public long getEpoch() {
    return epoch;
  }

  /** Returns the serial of the newest hold or waiter. */
  public long getLastSerial() {
    return lastSerial;
  }

  public @Nullable Lock findLock(Key key) {
    return locks.get(key);
  }

  public @Nullable LockOwner findWaitingOwner(TxnId txnId) {
    return waitingOwners.get(txnId);
  }

  public int getWaitingOwnerCount() {
    return waitingOwners.size();
  }

  /** Returns a view of every lock. */
  public Collection<Lock> getLocks() {
    return Collections.unmodifiableCollection(locks.values());
  }

  /** Returns a view of the locks that have waiters. */
  public Collection<Lock> getContendedLocks() {
    return Collections.unmodifiableCollection(contendedLocks);
  }

  private AcquireResult requestLock(
      LockOwner owner, int waitId, Key key, LockMode requestedMode, long delta, long floor) {
    Lock lock = locks.computeIfAbsent(key, Lock::new);
    Hold hold = lock.findHold(owner);
    if (hold != null && coversMode(hold, requestedMode)) {
      return AcquireResult.GRANTED;
    }
    LockMode mode = hold == null ? requestedMode : LockMode.EXCLUSIVE;
    if (hold != null
        || lock.queue == null
        || (allowsPassing(lock) && lock.findWaiter(owner) == null)) {
      mode = applyEscrow(lock, mode, delta, floor);
      if (mode == null) {
        removeIfUnused(lock);
        return AcquireResult.CONDITION_FAILED;
      }
      if (lock.isCompatible(mode, hold)) {
        if (hold == null) {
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

  /** A second add is not covered by an ADD hold, because escrow has checked only the first. */
  private static boolean coversMode(Hold hold, LockMode mode) {
    return hold.mode == LockMode.EXCLUSIVE
        || (hold.mode == LockMode.SHARED && mode == LockMode.SHARED);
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
        && loop.getMonotonicMs() - queue.blockedSinceMs >= CONVOY_DELAY_MS;
  }

  private void enqueueWaiter(Waiter waiter) {
    Lock lock = waiter.lock;
    if (lock.queue == null) {
      lock.queue = new WaitQueue();
      contendedLocks.add(lock);
    }
    WaitQueue queue = lock.queue;
    queue.insertBehindUpgrades(waiter, waiter.isUpgrade ? queue.head : null);
    waiter.owner.linkWaiter(waiter);
    waitingOwners.put(waiter.owner.getTxnId(), waiter.owner);
    recordBlockedHead(queue);
  }

  private void removeWaiter(Waiter waiter) {
    waiter.lock.requireQueue().remove(waiter);
    LockOwner owner = waiter.owner;
    owner.unlinkWaiter(waiter);
    if (!owner.hasWaiters()) {
      waitingOwners.remove(owner.getTxnId(), owner);
      owner.clearFlag(LockOwner.Flag.WAITS_ELSEWHERE);
    }
  }

  private void recordBlockedHead(WaitQueue queue) {
    if (queue.blockedHead != queue.head) {
      queue.blockedHead = queue.head;
      queue.blockedSinceMs = loop.getMonotonicMs();
      queue.blockedSinceSerial = lastSerial;
    }
  }

  /** Grants from the head of the queue, then reports every wait that has ended. */
  private void grantWaiters(Lock lock) {
    WaitQueue queue = lock.queue;
    if (queue != null) {
      Waiter head = queue.head;
      while (head != null && tryEndWait(head)) {
        head = queue.head;
      }
      recordBlockedHead(queue);
      if (head == null) {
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
      listener.onWaitEnded(castOwner(waiter.owner), waiter.waitId, lock.key, ended.result());
    }
  }

  private boolean tryEndWait(Waiter waiter) {
    Lock lock = waiter.lock;
    LockMode mode = applyEscrow(lock, waiter.mode, waiter.delta, waiter.floor);
    if (mode == null) {
      endWait(waiter, AcquireResult.CONDITION_FAILED);
      return true;
    }
    waiter.mode = mode;
    Hold hold = waiter.isUpgrade ? lock.findHold(waiter.owner) : null;
    if (!lock.isCompatible(mode, hold)) {
      return false;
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
      if (coversMode(hold, other.mode)) {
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
    if (lock.queue != null && newHolder.setFlag(LockOwner.Flag.HANDOVER_PENDING)) {
      handoverListener.accept(newHolder);
    }
  }

  private void removeIfUnused(Lock lock) {
    if (lock.firstHold == null && lock.queue == null) {
      locks.remove(lock.key);
    }
  }

  @SuppressWarnings("unchecked") // Holds and waiters are created only for owners of type O.
  private O castOwner(LockOwner owner) {
    return (O) owner;
  }
}
