package io.probekv.core.runtime;

/**
 * Tells a burst, which a queue should absorb, from lasting overload, in which it should stay short.
 */
public final class OverloadDetector {
  private final long targetWaitMs;
  private final long maxBurstMs;
  private final long holdMs;
  private long lastShortWaitMs;
  private long overloadedUntilMs;

  /**
   * Overload starts once waits have exceeded {@code targetWaitMs} for {@code maxBurstMs}, and ends
   * after {@code holdMs} without a refusal.
   */
  public OverloadDetector(long targetWaitMs, long maxBurstMs, long holdMs, long nowMs) {
    this.targetWaitMs = targetWaitMs;
    this.maxBurstMs = maxBurstMs;
    this.holdMs = holdMs;
    this.lastShortWaitMs = nowMs;
  }

  /**
   * Takes the wait of the queue's oldest entry, and returns whether that entry should be refused.
   */
  public boolean recordWait(long waitMs, long nowMs) {
    if (waitMs <= targetWaitMs) {
      lastShortWaitMs = nowMs;
      return false;
    }
    return isOverloaded(nowMs) || nowMs - lastShortWaitMs > maxBurstMs;
  }

  public void recordRefusal(long nowMs) {
    overloadedUntilMs = nowMs + holdMs;
  }

  public boolean isOverloaded(long nowMs) {
    return nowMs < overloadedUntilMs;
  }
}
