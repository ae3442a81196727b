package io.probekv.protocol;

/** How a transaction holds a key. */
public enum LockMode {
  SHARED,
  ADD,
  EXCLUSIVE;

  public boolean conflictsWith(LockMode other) {
    return this != other || this == EXCLUSIVE;
  }
}
