package io.probekv.core.placement;

import java.util.function.LongSupplier;

/** Measures a shard's commits per second during one leadership. */
final class CommitRateMeter {
  static final long UNKNOWN_RATE = -1;
  private static final long WINDOW_MS = 2000;

  private long windowStartMs;
  private long windowStartCount;
  private long commitsPerSecond = UNKNOWN_RATE;

  CommitRateMeter(long nowMs, long commitCount) {
    windowStartMs = nowMs;
    windowStartCount = commitCount;
  }

  /** Returns the rate in the last complete window. It reads {@code commitCount} once per window. */
  long measureRate(long nowMs, LongSupplier commitCount) {
    if (nowMs - windowStartMs >= WINDOW_MS) {
      long count = commitCount.getAsLong();
      commitsPerSecond = Math.max(0, count - windowStartCount) * 1000 / (nowMs - windowStartMs);
      windowStartMs = nowMs;
      windowStartCount = count;
    }
    return commitsPerSecond;
  }
}
