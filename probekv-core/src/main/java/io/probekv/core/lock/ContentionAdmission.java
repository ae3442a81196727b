package io.probekv.core.lock;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Paces the first locks of new transactions on congested keys, so that a backlog does not turn into
 * thrashing. It refuses requests only while the backlog is old.
 *
 * <p>A key becomes congested when a deep request, a transaction's third or later, waits for it
 * exclusively, or when its holder is stalled and itself waiting. Its weight is the share of time
 * for which a new transaction may hold it. The keys of a table pool their weights, and the sum is
 * the number of permits. See journal/contention-admission.md.
 */
final class ContentionAdmission {
  private static final double MIN_WEIGHT = 0.06;

  /**
   * The weight until the stalled holder releases, which keeps new transactions out while old ones
   * drain.
   */
  private static final double STALLED_WEIGHT = 0.002;

  private static final double WEIGHT_INCREASE = 1.05;
  private static final double WEIGHT_DECREASE = 0.5;

  /** Permits expire, so no deferral depends on another transaction's release. */
  private static final long PERMIT_TIMEOUT_MS = 600;

  /**
   * Applies once the admitted transaction is found waiting; replacing it sooner adds to the
   * congestion.
   */
  private static final long BLOCKED_PERMIT_TIMEOUT_MS = 2000;

  /** A key stops being congested when no request for it has been deferred for this long. */
  private static final long CONGESTION_TTL_MS = 10_000;

  /** Transactions with fewer lock requests do not thrash, and pacing them only loses throughput. */
  private static final int MIN_DEEP_WAIT_ID = 3;

  /** The least number of permits, except for {@code STALL_RECOVERY_MS} after a stall. */
  private static final int MIN_PERMIT_COUNT = 2;

  private static final long STALL_RECOVERY_MS = 5000;
  private static final long SHORT_LOCK_TIMEOUT_MS = 250;
  private static final int MAX_CONGESTED_KEYS = 2048;
  private static final int MAX_MISSED_PERMITS = 4;

  /** The longest pause between admissions that a total weight below 1 causes. */
  private static final long MAX_PAUSE_MICROS = 200_000;

  /** Bounds the backlog that lasting overload leaves, and so the time to recover from it. */
  private static final long MAX_BACKLOG_MS = 2000;

  /** On slow links a few waiters reach {@code MAX_BACKLOG_MS} without any overload. */
  private static final int MAX_BACKLOG_OWNER_COUNT = 128;

  private record Permit(long issuedAtMs, long timeoutMs) {}

  private record Congestion(double weight, long expiresAtMs) {}

  private final Loop loop;

  private final Map<Key, Congestion> congestionByKey = new LinkedHashMap<>();
  // Locks whose deferrable waiters are skipped until one gets a permit, in FIFO order.
  private final Set<Lock> deferredLocks = new LinkedHashSet<>();
  private final Map<LockOwner, Permit> permits = new HashMap<>();
  private double totalWeight;
  // The time integral of the permits in excess of totalWeight, which makes a fractional limit hold
  // on average.
  private double excessMicros;
  private long updatedAtMicros;
  private long hasDeepRequestsUntilMs;
  private long isRecoveringUntilMs;

  ContentionAdmission(Loop loop) {
    this.loop = loop;
  }

  void onWaiterQueued(Waiter waiter) {
    if (waiter.waitId >= MIN_DEEP_WAIT_ID && waiter.wasQueuedExclusive) {
      hasDeepRequestsUntilMs = waiter.queuedAtMs + CONGESTION_TTL_MS;
      Congestion congestion = congestionByKey.get(waiter.lock.key);
      putCongestion(
          waiter.lock.key,
          new Congestion(
              congestion == null ? MIN_WEIGHT : congestion.weight(), hasDeepRequestsUntilMs));
    }
  }

  void markCongested(Hold hold) {
    long nowMs = loop.getMonotonicMs();
    if (nowMs > hasDeepRequestsUntilMs) {
      return;
    }
    isRecoveringUntilMs = nowMs + STALL_RECOVERY_MS;
    putCongestion(hold.lock.key, new Congestion(STALLED_WEIGHT, nowMs + CONGESTION_TTL_MS));
    permits.computeIfPresent(
        hold.owner, (owner, permit) -> new Permit(permit.issuedAtMs(), BLOCKED_PERMIT_TIMEOUT_MS));
  }

  List<Lock> listDeferredLocks() {
    return List.copyOf(deferredLocks);
  }

  /**
   * Returns whether the table has many waiting owners, and the first waiter of the paced {@code
   * lock} has waited {@code MAX_BACKLOG_MS}.
   */
  boolean hasExcessBacklog(Lock lock, int waitingOwnerCount) {
    Waiter head = lock.getHead();
    return head != null
        && waitingOwnerCount > MAX_BACKLOG_OWNER_COUNT
        && congestionByKey.size() > 1
        && loop.getMonotonicMs() - head.queuedAtMs >= MAX_BACKLOG_MS
        && congestionByKey.containsKey(lock.key);
  }

  boolean isDeferred(Lock lock) {
    return !deferredLocks.isEmpty() && deferredLocks.contains(lock);
  }

  /**
   * Returns whether {@code owner} may take {@code lock}, which is free and has no waiters; defers
   * the lock if not.
   */
  boolean admitToFreeLock(LockOwner owner, Lock lock) {
    if (congestionByKey.isEmpty()
        || !owner.isDeferrable()
        || !congestionByKey.containsKey(lock.key)) {
      return true;
    }
    if (deferredLocks.isEmpty() && hasFreePermit()) {
      issuePermit(owner);
      return true;
    }
    deferredLocks.add(lock);
    return false;
  }

  /**
   * Adapts the weight of a lock that has lost its last holder, and defers its waiters if it is
   * congested.
   */
  void onLockFreed(Lock lock) {
    Congestion congestion = congestionByKey.isEmpty() ? null : congestionByKey.get(lock.key);
    if (congestion == null) {
      return;
    }
    boolean blockedAHolder = !lock.listWaiters(waiter -> !waiter.owner.isDeferrable(), 1).isEmpty();
    double weight =
        Math.max(
            MIN_WEIGHT, congestion.weight() * (blockedAHolder ? WEIGHT_DECREASE : WEIGHT_INCREASE));
    if (weight >= 1) {
      removeCongestion(lock.key);
      return;
    }
    boolean hasBacklog = findDeferrableWaiter(lock) != null;
    putCongestion(
        lock.key,
        new Congestion(
            weight,
            hasBacklog ? loop.getMonotonicMs() + CONGESTION_TTL_MS : congestion.expiresAtMs()));
    if (hasBacklog) {
      deferredLocks.add(lock);
    }
  }

  /**
   * Short lock timeouts limit thrashing by themselves, and deferring such requests only makes them
   * fail.
   */
  void onWaiterCancelled(Waiter waiter) {
    if (isDeferred(waiter.lock)
        && waiter.owner.isDeferrable()
        && loop.getMonotonicMs() - waiter.queuedAtMs < SHORT_LOCK_TIMEOUT_MS) {
      removeCongestion(waiter.lock.key);
      deferredLocks.remove(waiter.lock);
    }
  }

  void onQueueEmptied(Lock lock) {
    if (!deferredLocks.isEmpty()) {
      deferredLocks.remove(lock);
    }
  }

  void releasePermit(LockOwner owner) {
    if (!permits.isEmpty()) {
      updateExcess();
      permits.remove(owner);
    }
  }

  /** Admits the first deferred waiter if a permit is free. Returns its lock, or null. */
  @Nullable Lock admitNextWaiter() {
    if (deferredLocks.isEmpty() || !hasFreePermit()) {
      return null;
    }
    Lock lock = deferredLocks.iterator().next();
    deferredLocks.remove(lock);
    Waiter waiter = findDeferrableWaiter(lock);
    // A permit is wasted behind an exclusive holder, but a lock that is never free must not starve
    // the waiter.
    boolean isHeldExclusively = lock.firstHold != null && lock.firstHold.mode == LockMode.EXCLUSIVE;
    if (waiter != null && (!isHeldExclusively || ++waiter.missedPermitCount > MAX_MISSED_PERMITS)) {
      issuePermit(waiter.owner);
    }
    return lock;
  }

  void removeExpiredEntries() {
    long nowMs = loop.getMonotonicMs();
    updateExcess();
    permits.values().removeIf(permit -> permit.issuedAtMs() + permit.timeoutMs() <= nowMs);
    congestionByKey.entrySet().stream()
        .filter(entry -> entry.getValue().expiresAtMs() <= nowMs)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::removeCongestion);
    deferredLocks.removeIf(lock -> !congestionByKey.containsKey(lock.key));
  }

  private static @Nullable Waiter findDeferrableWaiter(Lock lock) {
    List<Waiter> waiters = lock.listWaiters(waiter -> waiter.owner.isDeferrable(), 1);
    return waiters.isEmpty() ? null : waiters.get(0);
  }

  private boolean hasFreePermit() {
    updateExcess();
    // Transactions that queue for a single key cannot thrash.
    return congestionByKey.size() <= 1
        || (permits.size() < MIN_PERMIT_COUNT && loop.getMonotonicMs() > isRecoveringUntilMs)
        || permits.size() < (excessMicros > 0 ? Math.floor(totalWeight) : totalWeight);
  }

  private void issuePermit(LockOwner owner) {
    owner.setFirstRequest(false);
    permits.put(owner, new Permit(loop.getMonotonicMs(), PERMIT_TIMEOUT_MS));
  }

  private void putCongestion(Key key, Congestion congestion) {
    removeCongestion(key);
    if (congestionByKey.size() < MAX_CONGESTED_KEYS) {
      congestionByKey.put(key, congestion);
      totalWeight += congestion.weight();
    }
  }

  private void removeCongestion(Key key) {
    updateExcess();
    Congestion removed = congestionByKey.remove(key);
    if (removed != null) {
      totalWeight = congestionByKey.isEmpty() ? 0 : totalWeight - removed.weight();
    }
  }

  private void updateExcess() {
    long nowMicros = loop.getMonotonicMicros();
    double excess = excessMicros + (permits.size() - totalWeight) * (nowMicros - updatedAtMicros);
    excessMicros = Math.max(0, Math.min(excess, totalWeight * MAX_PAUSE_MICROS));
    updatedAtMicros = nowMicros;
  }
}
