package io.probekv.core.runtime;

/** Limits a periodic task inside a faster tick. It is due at once and then once per period. */
public final class Interval {
  /** A task that visits items takes about 1% of a loop at this rate, however many there are. */
  private static final int ITEMS_PER_MS = 100;

  private final long periodMs;
  private long nextMs;

  public Interval(long periodMs) {
    this.periodMs = periodMs;
  }

  /** Returns whether the task is due at {@code nowMs}, and if so starts the next period. */
  public boolean tryStart(long nowMs) {
    return tryStart(nowMs, 0);
  }

  /** Likewise for a task that visits {@code itemCount} items, which may lengthen the period. */
  public boolean tryStart(long nowMs, int itemCount) {
    if (nowMs < nextMs) {
      return false;
    }
    nextMs = nowMs + computePeriodMs(periodMs, itemCount);
    return true;
  }

  /** Returns the period of a task that visits {@code itemCount} items. */
  public static long computePeriodMs(long minPeriodMs, int itemCount) {
    return Math.max(minPeriodMs, itemCount / ITEMS_PER_MS);
  }
}
