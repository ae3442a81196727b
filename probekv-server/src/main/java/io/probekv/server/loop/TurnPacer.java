package io.probekv.server.loop;

/**
 * Chooses the minimum interval between the turns of one loop.
 *
 * <p>A turn has a fixed cost in system calls, wake-ups and log entries. A loop with spare time
 * starts each turn at once, for the lowest latency. Above the target utilization the interval
 * grows, so that each turn handles a larger batch. See journal/event-loop.md.
 */
public final class TurnPacer {
  private static final long WINDOW_NANOS = 10_000_000;
  private static final int TARGET_UTILIZATION_PERCENT = 40;
  private static final int STEP_COUNT = 20;
  private final long maxIntervalNanos;
  private final long[] recentTurnNanos = new long[3];
  private int nextTurnIndex;
  private int step;
  private long windowStartNanos;
  private long windowBusyNanos;

  public TurnPacer(long maxIntervalNanos, long nowNanos) {
    this.maxIntervalNanos = maxIntervalNanos;
    this.windowStartNanos = nowNanos;
  }

  /** Records a turn and returns the nanoseconds to sleep before the next one. */
  public long recordTurn(long startNanos, long endNanos) {
    long busyNanos = endNanos - startNanos;
    recentTurnNanos[nextTurnIndex] = busyNanos;
    nextTurnIndex = (nextTurnIndex + 1) % recentTurnNanos.length;
    windowBusyNanos += busyNanos;
    long windowNanos = endNanos - windowStartNanos;
    if (windowNanos >= WINDOW_NANOS) {
      boolean isAboveTarget = windowBusyNanos * 100 > windowNanos * TARGET_UTILIZATION_PERCENT;
      step =
          isAboveTarget
              ? Math.min(STEP_COUNT, step + 1)
              : (int) Math.max(0, step - windowNanos / WINDOW_NANOS);
      windowStartNanos = endNanos;
      windowBusyNanos = 0;
    }
    return Math.max(0, getIntervalNanos() - busyNanos);
  }

  public long getShortestRecentTurnNanos() {
    return Math.min(recentTurnNanos[0], Math.min(recentTurnNanos[1], recentTurnNanos[2]));
  }

  long getIntervalNanos() {
    return maxIntervalNanos * step / STEP_COUNT;
  }
}
