package io.probekv.core.flow;

/**
 * Limits one coordinator's unanswered prepares to one shard while that shard's loop is overloaded.
 * Hundreds of coordinators can overload it although each sends little, and its reports then come
 * too late to control a rate. A count needs no report. The excess is refused, never queued, since
 * it may hold locks. See journal/decisions/load-control.md.
 */
public final class PrepareLimit {
  /**
   * The limit is lifted by a report that comes this long after the last one of overload, or after
   * this long without a pending prepare. A missing answer never lifts it.
   */
  private static final long QUIET_PERIOD_MS = 750;

  /** Reports lag by about two round trips, so faster growth overshoots. */
  private static final double GROWTH_PER_REPORT = 0.125;

  /** Halves the limit in each round trip of overload. */
  private static final double DECREASE_PER_REPORT = 0.5;

  private final FlowSettings settings;
  private int pendingCount;
  private double limit;
  private boolean isLimited;
  private long overloadMs;

  /** The last time at which a prepare was pending or held back, or overload was reported. */
  private long activeMs;

  public PrepareLimit(FlowSettings settings) {
    this.settings = settings;
  }

  public void addPending(int delta, long nowMs) {
    liftIfIdle(nowMs);
    pendingCount += delta;
    activeMs = nowMs;
  }

  /** Records that prepares are held back, so that their absence lifts no limit. */
  public void recordBacklog(long nowMs) {
    activeMs = nowMs;
  }

  /** Takes the queueing delay in one of the shard's answers. */
  public void recordDelay(long delayMicros, long nowMs) {
    liftIfIdle(nowMs);
    if (delayMicros > settings.overloadedDelayMs() * 1000L) {
      double usedLimit = isLimited ? Math.min(limit, pendingCount) : pendingCount;
      limit = Math.max(0, usedLimit - DECREASE_PER_REPORT);
      isLimited = true;
      overloadMs = nowMs;
      activeMs = nowMs;
    } else {
      limit += GROWTH_PER_REPORT;
      isLimited &= nowMs - overloadMs < QUIET_PERIOD_MS;
    }
  }

  /** Returns whether another prepare would exceed the limit. */
  public boolean isReached(int coordinatorCount) {
    return isLimited
        && pendingCount
            >= Math.max(limit, (double) settings.minClusterPrepares() / coordinatorCount);
  }

  private void liftIfIdle(long nowMs) {
    isLimited &= pendingCount > 0 || nowMs - activeMs < QUIET_PERIOD_MS;
  }
}
