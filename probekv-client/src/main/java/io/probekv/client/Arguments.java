package io.probekv.client;

import java.time.Duration;

/** Checks of the public API's arguments. */
final class Arguments {
  private Arguments() {}

  /** Requires zero, or from 1 to {@code maxMs} ms: a shorter duration would be sent as zero. */
  static void requireZeroOrMillis(String name, Duration value, long maxMs) {
    requireRange(name + " in ms", value.toMillis(), value.isZero() ? 0 : 1, maxMs);
  }

  static void requireRange(String name, long value, long min, long max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(
          name + " is " + value + "; expected " + min + " to " + max);
    }
  }
}
