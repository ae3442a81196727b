package io.probekv.core.lock;

import io.probekv.core.collection.LazyLists;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.KeyView;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.Write;
import io.probekv.protocol.peer.InheritedAge;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The locks of one shard during one leadership. A release hands the lock directly to the next
 * waiters, in the order that {@link GrantPolicy} describes.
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

    /** Returns the committed value of {@code key}, or {@link #NO_COUNTER}. */
    long readCounter(KeyView key);
  }

  /** Stands for the value of a key on which an add must become exclusive. */
  public static final long NO_COUNTER = Decimals.NOT_PARSED;

  /** How long the head of a queue is blocked before compatible requests may pass it. */
  public static final long CONVOY_DELAY_MS = 25;

  private static final int MAX_PREFETCHED_HOLDS = 8;

  private final GrantScheduler scheduler;
  private final LockIndex locks;
  private final IntentTable intents;
  private final long epoch;

  @SuppressWarnings("unchecked") // Holds and waiters are created only for owners of type O.
  public LockTable(Loop loop, Listener<O> listener) {
    this.scheduler = new GrantScheduler(loop, (Listener<LockOwner>) listener);
    this.locks = scheduler.locks;
    this.intents = new IntentTable(loop, scheduler);
    this.epoch = loop.getRandom().nextLong();
  }

  /**
   * Requests {@code key} in {@code SHARED} or {@code EXCLUSIVE} mode. Mixing modes upgrades to
   * exclusive.
   */
  public AcquireResult acquire(O owner, int waitId, KeyView key, LockMode mode) {
    return scheduler.requestLock(owner, waitId, key, mode, 0, Write.NO_FLOOR, false);
  }

  /**
   * Like {@link #acquire}, but also waits for compatible holders. Such edges are soft, so the
   * request joins those holders if it is on a cycle.
   */
  public AcquireResult acquireWhenFree(O owner, int waitId, KeyView key, LockMode mode) {
    return scheduler.requestLock(owner, waitId, key, mode, 0, Write.NO_FLOOR, true);
  }

  /**
   * Requests {@code key} in {@code ADD} mode. If escrow cannot decide the add, or {@code owner}
   * holds the key already, the request becomes exclusive, and the caller checks {@code floor} and
   * overflow.
   */
  public AcquireResult acquireAdd(O owner, int waitId, KeyView key, long delta, long floor) {
    return scheduler.requestLock(owner, waitId, key, LockMode.ADD, delta, floor, false);
  }

  /** Grants a prepared transaction's lock without any check. */
  public void restoreLock(O owner, KeyView key, LockMode mode, long delta, long floor) {
    Lock lock = locks.findOrAddLock(key);
    Hold hold = lock.findHold(owner);
    if (hold == null || !hold.coversMode(mode)) {
      scheduler.grantHold(lock, owner, hold, mode, delta, floor);
    }
  }

  public @Nullable LockMode getHeldMode(LockOwner owner, KeyView key) {
    Hold hold = scheduler.findHold(owner, key);
    return hold == null ? null : hold.mode;
  }

  /** Returns the hold of {@code owner} on {@code key}, and gives it the nonzero {@code mark}. */
  public Hold markHold(LockOwner owner, KeyView key, int mark) {
    Hold hold = scheduler.findHold(owner, key);
    if (hold == null) {
      throw new IllegalStateException(owner.getTxnId() + " does not hold the key " + key.toKey());
    }
    hold.mark = mark;
    return hold;
  }

  /** Returns the keys that {@code owner} holds without {@code mark}, newest first. */
  public List<Key> listUnmarkedKeys(LockOwner owner, int mark) {
    List<Key> keys = List.of();
    for (Hold hold = owner.firstHold; hold != null; hold = hold.nextOfOwner) {
      if (hold.mark != mark) {
        keys = LazyLists.appendElement(keys, hold.lock.key);
      }
    }
    return keys;
  }

  /** Passes the locks that {@code owner} holds and that have waiters, newest first. */
  public void forEachContendedLock(LockOwner owner, Consumer<Lock> action) {
    for (Hold hold = owner.firstHold; hold != null; hold = hold.nextOfOwner) {
      if (hold.lock.queue != null) {
        action.accept(hold.lock);
      }
    }
  }

  /** Passes each holder of {@code key} whose mode is not {@code SHARED}, in grant order. */
  public void forEachWriter(KeyView key, Consumer<O> action) {
    Lock lock = findLock(key);
    for (Hold hold = lock == null ? null : lock.findFirstHold(); hold != null; hold = hold.next) {
      if (hold.mode != LockMode.SHARED) {
        action.accept(castOwner(hold.owner));
      }
    }
  }

  /** Returns whether {@code key} has a holder or a waiter. */
  public boolean isLocked(KeyView key) {
    return findLock(key) != null;
  }

  /**
   * Loads where a lookup of {@code keyHash} starts into the CPU's cache. The result is meaningless.
   */
  public int prefetchKey(int keyHash) {
    return locks.prefetchCell(keyHash);
  }

  /**
   * Loads the newest holds of {@code owner} and their locks likewise, and their keys if {@code
   * loadsKeys}.
   */
  public static int prefetchHolds(LockOwner owner, boolean loadsKeys) {
    int sum = 0;
    Hold hold = owner.firstHold;
    for (int i = 0; hold != null && i < MAX_PREFETCHED_HOLDS; i++, hold = hold.nextOfOwner) {
      sum +=
          hold.lock.getHoldCount() + (loadsKeys ? hold.lock.key.getKeyLength() : hold.lock.keyHash);
    }
    return sum;
  }

  /** Cancels the waits of {@code owner} and releases its locks. */
  public void releaseAll(LockOwner owner) {
    scheduler.releaseAfter(owner, 0);
  }

  /**
   * Cancels the waits of {@code owner}, and releases its holds with serials above {@code serial}.
   */
  public void releaseAfter(LockOwner owner, long serial) {
    scheduler.releaseAfter(owner, serial);
  }

  /**
   * Releases the hold of {@code owner} on {@code key}, if any. The owner must request no further
   * lock.
   */
  public void releaseLock(LockOwner owner, Key key) {
    scheduler.releaseLock(owner, key);
  }

  /**
   * Returns whether a transaction of {@code age} that holds no lock yet may request {@code key}.
   * One that is older than every waiter does not wait for the queue, so the oldest is always
   * admitted.
   */
  public boolean admitsFirstLock(KeyView key, long age, int remainingMs) {
    Lock lock = findContendedLock(key);
    return lock == null
        || !lock.requireQueue().isOverloaded(remainingMs)
        || lock.getWaiters().stream().allMatch(waiter -> age < waiter.owner.getAge());
  }

  public IntentTable getIntents() {
    return intents;
  }

  /** Lets compatible waiters pass a head that a stalled holder blocks, and expires intents. */
  public void tick() {
    scheduler.tick();
    intents.removeExpiredIntents();
    locks.trimMemory();
  }

  /**
   * Ends the wait of a cycle's member that no hold conflicts with, and returns whether it did. It
   * is granted, or refused if the head of its queue may not be passed again.
   */
  public boolean reorderForCycle(Waiter waiter) {
    return scheduler.reorderForCycle(waiter);
  }

  /**
   * Sets the effective age of {@code waiter} to {@code age} or its own lower one, which can end its
   * wait. It does nothing if the wait has ended.
   */
  public void inheritAge(Waiter waiter, InheritedAge age) {
    scheduler.inheritAge(waiter, age);
  }

  /** Restores the own age of each waiter that has inherited none for {@code ttlMs}. */
  public void expireInheritedAges(long ttlMs) {
    scheduler.expireInheritedAges(ttlMs);
  }

  /** Sets the callback for an owner whose {@code HANDOVER_PENDING} flag has just been set. */
  public void setHandoverListener(Consumer<LockOwner> handoverListener) {
    scheduler.handoverListener = handoverListener;
  }

  /** Returns the random number that distinguishes this table from the shard's other leaderships. */
  public long getEpoch() {
    return epoch;
  }

  /** Returns the serial of the newest hold or waiter. */
  public long getLastSerial() {
    return scheduler.lastSerial;
  }

  /** Returns null if {@code key} has neither a holder nor a waiter. */
  public @Nullable Lock findLock(KeyView key) {
    return locks.findLock(key);
  }

  public boolean hasContendedLocks() {
    return !scheduler.contendedLocks.isEmpty();
  }

  /** Returns the lock of {@code key} if it has waiters. */
  public @Nullable Lock findContendedLock(KeyView key) {
    Lock lock = hasContendedLocks() ? findLock(key) : null;
    return lock == null || lock.queue == null ? null : lock;
  }

  public @Nullable LockOwner findWaitingOwner(TxnId txnId) {
    return scheduler.waitingOwners.get(txnId);
  }

  public int getWaitingOwnerCount() {
    return scheduler.waitingOwners.size();
  }

  /** Returns the locks that have waiters or intents, in an order that is constant while they do. */
  public List<Lock> listAwaitedLocks() {
    List<Lock> awaited = new ArrayList<>(getContendedLocks());
    getIntents().getLocks().stream()
        .filter(lock -> lock.getWaiterCount() == 0)
        .forEach(awaited::add);
    awaited.sort(Comparator.comparingLong(lock -> lock.getVertex().serial()));
    return awaited;
  }

  /** Returns every lock. */
  public List<Lock> getLocks() {
    return listLocks(key -> true, Integer.MAX_VALUE);
  }

  /** Returns up to {@code limit} locks, those with the most waiters first. */
  List<Lock> listLocks(Predicate<Key> isSelected, int limit) {
    Stream<Lock> contended =
        scheduler.contendedLocks.stream()
            .sorted(Comparator.comparingInt(Lock::getWaiterCount).reversed());
    Stream<Lock> uncontended = locks.streamLocks().filter(lock -> lock.queue == null);
    return Stream.concat(contended, uncontended)
        .filter(lock -> isSelected.test(lock.key))
        .limit(limit)
        .toList();
  }

  /**
   * Returns how often a tick may visit all of {@link #getContendedLocks}. One blocked commit can
   * have 100,000, and a visit in every tick would saturate the loop.
   */
  public long getMinVisitIntervalMs() {
    return scheduler.getMinVisitIntervalMs();
  }

  /** Returns a view of the locks that have waiters. */
  public Collection<Lock> getContendedLocks() {
    return Collections.unmodifiableCollection(scheduler.contendedLocks);
  }

  @SuppressWarnings("unchecked") // Holds and waiters are created only for owners of type O.
  private O castOwner(LockOwner owner) {
    return (O) owner;
  }
}
