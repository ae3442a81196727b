package io.probekv.core.lock;

import io.probekv.protocol.LockMode;
import io.probekv.protocol.peer.InheritedAge;
import org.jspecify.annotations.Nullable;

/**
 * One queued request for one lock. Its mode can only rise, to {@code EXCLUSIVE}. An add's mode does
 * while it waits for the outcomes of other adds; it may still be granted in {@code ADD} mode.
 */
public final class Waiter {
  final LockOwner owner;
  final Lock lock;
  final int waitId;
  final long serial;
  final long queuedAtMs;
  final boolean isExclusiveRequest;
  final boolean isAddRequest;
  LockMode mode;
  // The requested add; meaningful only in ADD mode.
  long delta;
  long floor;

  /** Whether it joins no holder until the lock has been free, except to leave a cycle. */
  boolean awaitsFreeLock;

  QueueTier tier = QueueTier.NORMAL;
  int grantPriority;

  /** Its owner's age, or a lower one that it has {@linkplain AgeInheritance inherited}. */
  long effectiveAge;

  InheritedAge inheritedAge = InheritedAge.NONE;
  long inheritedAtMs;

  /** How often a waiter of a higher grant priority got the lock while this one was the head. */
  int priorityPassCount;

  /** The handovers of its lock since it became the earliest waiter. */
  int handoverCount;

  @Nullable HeadState headState;
  @Nullable Waiter previousOfOwner;
  @Nullable Waiter nextOfOwner;

  Waiter(LockOwner owner, Lock lock, int waitId, long serial, long queuedAtMs, LockMode mode) {
    this.owner = owner;
    this.lock = lock;
    this.waitId = waitId;
    this.serial = serial;
    this.queuedAtMs = queuedAtMs;
    this.mode = mode;
    this.effectiveAge = owner.getAge();
    this.isExclusiveRequest = mode == LockMode.EXCLUSIVE;
    this.isAddRequest = mode == LockMode.ADD;
  }

  /** Returns whether escrow decides it. */
  boolean isAdd() {
    return isAddRequest && !isUpgrade();
  }

  public LockOwner getOwner() {
    return owner;
  }

  public Lock getLock() {
    return lock;
  }

  public int getWaitId() {
    return waitId;
  }

  /** Returns a number that its table gives to no other hold or waiter. Later ones are larger. */
  public long getSerial() {
    return serial;
  }

  /** Returns the loop's monotonic time at which the request was queued. */
  public long getQueuedAtMs() {
    return queuedAtMs;
  }

  /** Returns whether the owner holds the lock already, in a weaker mode. */
  public boolean isUpgrade() {
    return tier == QueueTier.UPGRADE;
  }

  /** Returns whether it conflicts with the holders, rather than only waiting behind the head. */
  public boolean conflictsWithHolders() {
    return !lock.isCompatible(mode);
  }

  /** Returns whether its owner has no other waiter in the table. It is false for an intent. */
  public boolean isOnlyWaiterOfOwner() {
    return owner.firstWaiter == this && nextOfOwner == null;
  }

  /** Returns false for an intent, and after the wait has ended. */
  boolean isQueued() {
    return lock.queue != null && lock.queue.containsWaiter(this);
  }

  boolean hasInheritedAge() {
    return effectiveAge < owner.getAge();
  }

  public LockMode getMode() {
    return mode;
  }
}
