package io.probekv.protocol;

import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Tag;

/** A buffered change to one key. A commit carries at most one per key. */
public sealed interface Write {
  long NO_FLOOR = Long.MIN_VALUE;

  Key key();

  /** Returns the bytes that count toward {@link Limits#MAX_TRANSACTION_BYTES}. */
  default int getSizeBytes() {
    return key().getBytes().length + (this instanceof Put put ? put.value().length : 0);
  }

  /**
   * Stores a value that expires {@code ttlMs} after its commit timestamp, or never if that is 0.
   */
  @Tag(0)
  record Put(Key key, byte[] value, long ttlMs) implements Write {}

  /** Removes a key. */
  @Tag(1)
  record Delete(Key key) implements Write {}

  /** Adds {@code delta} to a counter, on condition that the result is at least {@code floor}. */
  @Tag(2)
  record Add(Key key, long delta, @Fixed long floor) implements Write {}
}
