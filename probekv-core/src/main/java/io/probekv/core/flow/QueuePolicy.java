package io.probekv.core.flow;

/**
 * Decides what a first-in, first-out admission queue refuses. It absorbs a burst, such as the
 * retries after a failover, and stays short in lasting overload.
 */
public final class QueuePolicy {
  private final FlowSettings settings;
  private final long targetWaitMs;
  private long lastShortWaitMs;
  private long overloadedUntilMs;

  /** {@code targetWaitMs} is the longest wait in lasting overload. */
  public QueuePolicy(FlowSettings settings, long targetWaitMs, long nowMs) {
    this.settings = settings;
    this.targetWaitMs = targetWaitMs;
    lastShortWaitMs = nowMs;
    overloadedUntilMs = nowMs;
  }

  /**
   * Returns whether to refuse a request instead of queueing it.
   *
   * @param headWaitMs the wait of the oldest entry, which the request can expect too
   * @param remainingMs the time until the request's deadline, or 0 without one
   * @param isFull whether the queue has enough entries to keep its resource busy
   */
  public boolean refusesArrival(long headWaitMs, int remainingMs, boolean isFull, long nowMs) {
    if (isFull && nowMs < overloadedUntilMs) {
      return recordOverload(nowMs);
    }
    return remainingMs > 0 && headWaitMs >= remainingMs;
  }

  /** Returns whether to refuse the oldest of {@code length} entries. */
  public boolean refusesHead(long headWaitMs, int length, long nowMs) {
    if (headWaitMs <= targetWaitMs) {
      lastShortWaitMs = nowMs;
      return false;
    }
    boolean isBacklog = length >= settings.minBacklogLength();
    if (nowMs < overloadedUntilMs
        || (isBacklog && nowMs - lastShortWaitMs > settings.maxBurstMs())) {
      return recordOverload(nowMs);
    }
    return isBacklog && headWaitMs > settings.burstWaitMs();
  }

  private boolean recordOverload(long nowMs) {
    overloadedUntilMs = nowMs + settings.burstWaitMs();
    return true;
  }
}
