package io.probekv.core.lock;

import io.probekv.protocol.LockMode;
import org.jspecify.annotations.Nullable;

/** One owner's grant on one lock. Its mode can only rise, to {@code EXCLUSIVE}. */
public final class Hold {
  final Lock lock;
  final LockOwner owner;
  final long serial;

  // The pending add; meaningful only in ADD mode.
  final long delta;
  final long floor;

  LockMode mode;

  /** See {@link LockTable#markHold}. */
  int mark;

  // A lock's holds are linked in grant order, and an owner's newest first.
  @Nullable Hold previous;
  @Nullable Hold next;
  @Nullable Hold nextOfOwner;

  Hold(Lock lock, LockOwner owner, long serial, LockMode mode, long delta, long floor) {
    this.lock = lock;
    this.owner = owner;
    this.serial = serial;
    this.mode = mode;
    this.delta = mode == LockMode.ADD ? delta : 0;
    this.floor = floor;
  }

  public LockOwner getOwner() {
    return owner;
  }

  public Lock getLock() {
    return lock;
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

  /** A second add is not covered by an ADD hold, because escrow has checked only the first. */
  boolean coversMode(LockMode requested) {
    return mode == LockMode.EXCLUSIVE || (mode == LockMode.SHARED && requested == LockMode.SHARED);
  }
}
