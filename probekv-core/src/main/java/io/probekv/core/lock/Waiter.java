package io.probekv.core.lock;

import io.probekv.protocol.LockMode;
import org.jspecify.annotations.Nullable;

/** One queued request for one lock. Its mode can only rise, to {@code EXCLUSIVE}. */
public final class Waiter {
  final LockOwner owner;
  final Lock lock;
  final int waitId;
  final long serial;
  final long queuedAtMs;
  final boolean wasQueuedExclusive;
  LockMode mode;
  // The requested add; meaningful only in ADD mode.
  long delta;
  long floor;
  boolean isUpgrade;

  @Nullable Waiter previous;
  @Nullable Waiter next;
  @Nullable Waiter earlier;
  @Nullable Waiter later;
  @Nullable Waiter previousOfOwner;
  @Nullable Waiter nextOfOwner;

  Waiter(LockOwner owner, Lock lock, int waitId, long serial, long queuedAtMs, LockMode mode) {
    this.owner = owner;
    this.lock = lock;
    this.waitId = waitId;
    this.serial = serial;
    this.queuedAtMs = queuedAtMs;
    this.mode = mode;
    this.wasQueuedExclusive = mode == LockMode.EXCLUSIVE;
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
    return isUpgrade;
  }

  public LockMode getMode() {
    return mode;
  }
}
