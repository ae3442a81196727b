package io.probekv.core.lock;

import io.probekv.protocol.LockMode;
import org.jspecify.annotations.Nullable;

/** One owner's grant on one lock. Its mode can only rise, to {@code EXCLUSIVE}. */
public final class Hold {
  final LockOwner owner;
  final Lock lock;
  final long serial;
  LockMode mode;
  // The pending add; meaningful only in ADD mode.
  long delta;
  long floor;
  @Nullable Hold previous;
  @Nullable Hold next;
  @Nullable Hold nextOfOwner;

  Hold(LockOwner owner, Lock lock, long serial, LockMode mode) {
    this.owner = owner;
    this.lock = lock;
    this.serial = serial;
    this.mode = mode;
  }

  /** A second add is not covered by an ADD hold, because escrow has checked only the first. */
  boolean coversMode(LockMode requested) {
    return mode == LockMode.EXCLUSIVE || (mode == LockMode.SHARED && requested == LockMode.SHARED);
  }

  public LockOwner getOwner() {
    return owner;
  }

  /** Returns a number that its table gives to no other hold or waiter. Later ones are larger. */
  public long getSerial() {
    return serial;
  }

  /** Returns the pending add of a hold in {@code ADD} mode. */
  public long getDelta() {
    return delta;
  }

  public LockMode getMode() {
    return mode;
  }
}
