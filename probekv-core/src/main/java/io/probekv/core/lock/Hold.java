package io.probekv.core.lock;

import io.probekv.protocol.LockMode;

/** A copy of one owner's grant on one lock. It does not follow a later upgrade or release. */
public record Hold(LockOwner owner, long serial, LockMode mode, long delta) {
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
