package io.probekv.server.storage;

import java.util.concurrent.TimeUnit;

/**
 * Detects from the log's syncs that the disk has a queue. Only the log's thread records them, and
 * any thread may read the result. See journal/bugs/late-stall.md.
 */
final class DiskCongestion {
  private static final double MIN_SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A slow sync takes this many times the median, so that a slow disk is not always congested. */
  private static final int SLOW_FACTOR = 4;

  /** Each sync moves the estimate of the median by this factor. */
  private static final double MEDIAN_STEP = 1.004;

  /** Slow syncs may take this share of the time, after a burst such as a collector's pause. */
  private static final double TOLERATED_SHARE = 0.1;

  private static final double TOLERATED_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final double RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(3);

  private double medianNanos = MIN_SLOW_NANOS / SLOW_FACTOR;
  private double excessNanos;
  private long lastEndNanos;
  private volatile long congestedAtNanos;
  private volatile boolean hasBeenCongested;

  /** Takes two readings of {@link System#nanoTime}. */
  void recordSync(long startNanos, long endNanos) {
    long durationNanos = endNanos - startNanos;
    excessNanos = Math.max(0, excessNanos - TOLERATED_SHARE * Math.abs(endNanos - lastEndNanos));
    lastEndNanos = endNanos;
    if (durationNanos > Math.max(MIN_SLOW_NANOS, SLOW_FACTOR * medianNanos)) {
      excessNanos += (double) durationNanos;
      if (excessNanos > TOLERATED_BURST_NANOS) {
        excessNanos = TOLERATED_BURST_NANOS;
        congestedAtNanos = endNanos;
        hasBeenCongested = true;
      }
    }
    medianNanos *= durationNanos > medianNanos ? MEDIAN_STEP : 1 / MEDIAN_STEP;
  }

  /**
   * Returns the share of their normal rate that background writes should use. It is 0 at a
   * congestion, and rises to 1 within seconds.
   */
  double computeAllowedShare(long nowNanos) {
    return hasBeenCongested
        ? Math.max(0, Math.min(1, (double) (nowNanos - congestedAtNanos) / RECOVERY_NANOS))
        : 1;
  }
}
