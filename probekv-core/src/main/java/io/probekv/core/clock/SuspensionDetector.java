package io.probekv.core.clock;

import io.probekv.core.runtime.Loop;

/**
 * Notices that one loop's wall clock has jumped ahead of its monotonic clock. Either the wall clock
 * was stepped, or the machine was suspended and its monotonic clock stood still.
 */
final class SuspensionDetector {
  private static final long MIN_JUMP_MICROS = 1_000_000;

  private final Loop loop;
  private final boolean isEnabled;
  private long maxDifferenceMicros = Long.MAX_VALUE;

  SuspensionDetector(Loop loop, boolean isEnabled) {
    this.isEnabled = isEnabled;
    this.loop = loop;
  }

  /** Returns whether the wall clock has jumped since the last {@link #consumeJump}. */
  boolean hasJumped() {
    return isEnabled && readDifferenceMicros() > maxDifferenceMicros;
  }

  /** Like {@link #hasJumped}, but then measures from the current readings. */
  boolean consumeJump() {
    boolean hasJumped = hasJumped();
    maxDifferenceMicros = readDifferenceMicros() + MIN_JUMP_MICROS;
    return hasJumped;
  }

  private long readDifferenceMicros() {
    return loop.getWallClockMicros() - loop.getMonotonicMicros();
  }
}
