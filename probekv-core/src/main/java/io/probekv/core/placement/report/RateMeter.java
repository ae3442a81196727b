package io.probekv.core.placement.report;

import java.util.function.LongSupplier;

/** Measures the increase of a counter per second. */
public final class RateMeter {
  public static final long UNKNOWN_RATE = -1;
  private static final long WINDOW_MS = 2000;

  private long windowStartMs;
  private long windowStartCount;
  private long ratePerSecond = UNKNOWN_RATE;

  public RateMeter(long nowMs, long count) {
    windowStartMs = nowMs;
    windowStartCount = count;
  }

  /** Returns the rate in the last complete window, or {@link #UNKNOWN_RATE} during the first. */
  public long measureRate(long nowMs, LongSupplier counter) {
    if (nowMs - windowStartMs >= WINDOW_MS) {
      long count = counter.getAsLong();
      ratePerSecond = Math.max(0, count - windowStartCount) * 1000 / (nowMs - windowStartMs);
      windowStartMs = nowMs;
      windowStartCount = count;
    }
    return ratePerSecond;
  }
}
