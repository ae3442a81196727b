package io.probekv.core.flow;

/**
 * Limits one coordinator's unanswered prepares to one shard while that shard's loop is overloaded.
 * Hundreds of coordinators can overload it although each sends little, and its reports then come
 * too late to control a rate. A count needs no report. The excess is refused, never queued, since
 * it may hold locks. See journal/decisions/load-control.md.
 */
public final class PrepareLimit {
  /** The limit is lifted after this long without a report of overload. */
  private static final long LIFETIME_MS = 750;

  /** Reports lag by about two round trips, so faster growth overshoots. */
  private static final double GROWTH_PER_REPORT = 0.125;

  /** Halves the limit in each round trip of overload. */
  private static final double DECREASE_PER_REPORT = 0.5;

  private final FlowSettings settings;
  private int pendingCount;
  private double limit;
  private long expiryMs = Long.MIN_VALUE;

  public PrepareLimit(FlowSettings settings) {
    this.settings = settings;
  }

  public void addPending(int delta) {
    pendingCount += delta;
  }

  /** Takes the queueing delay in one of the shard's answers. */
  public void recordDelay(long delayMicros, long nowMs) {
    if (delayMicros > settings.overloadedDelayMs() * 1000L) {
      double usedLimit = nowMs < expiryMs ? Math.min(limit, pendingCount) : pendingCount;
      limit = Math.max(0, usedLimit - DECREASE_PER_REPORT);
      expiryMs = nowMs + LIFETIME_MS;
    } else {
      limit += GROWTH_PER_REPORT;
    }
  }

  /** Returns whether another prepare would exceed the limit. */
  public boolean isReached(int coordinatorCount, long nowMs) {
    return nowMs < expiryMs
        && pendingCount
            >= Math.max(limit, (double) settings.minClusterPrepares() / coordinatorCount);
  }
}
