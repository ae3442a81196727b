package io.probekv.core.runtime;

/** Limits a periodic task inside a faster tick. It is due at once and then once per period. */
public final class Interval {
  private final long periodMs;
  private long nextMs;

  public Interval(long periodMs) {
    this.periodMs = periodMs;
  }

  /** Returns whether the task is due at {@code nowMs}, and if so starts the next period. */
  public boolean tryStart(long nowMs) {
    if (nowMs < nextMs) {
      return false;
    }
    nextMs = nowMs + periodMs;
    return true;
  }
}
