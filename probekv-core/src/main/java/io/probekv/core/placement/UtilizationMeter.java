package io.probekv.core.placement;

import java.util.Arrays;

/**
 * Measures the share of time that a loop is busy, as a median of recent samples, so that one pause
 * does not count.
 */
final class UtilizationMeter {
  /** From this utilization on, a loop has a standing queue. */
  static final int SATURATED_PERCENT = 95;

  /** A loop above this utilization has no capacity for another leadership. */
  static final int BUSY_PERCENT = 80;

  /** A smaller difference between two loops is noise. */
  static final int MIN_EXCESS_PERCENT = 15;

  private static final int SAMPLE_COUNT = 5;

  private final int[] samplePercents = new int[SAMPLE_COUNT];
  private int nextIndex;
  private long lastSampleMs;
  private long lastBusyMs;

  UtilizationMeter(long nowMs, long busyMs) {
    lastSampleMs = nowMs;
    lastBusyMs = busyMs;
  }

  /** Returns whether {@code busyPercent} is high, and well above {@code referencePercent}. */
  static boolean isBusierThan(int busyPercent, int referencePercent) {
    return busyPercent >= Math.max(BUSY_PERCENT, referencePercent + MIN_EXCESS_PERCENT);
  }

  void recordSample(long nowMs, long busyMs) {
    samplePercents[nextIndex] =
        (int) Math.min(100, 100 * (busyMs - lastBusyMs) / Math.max(1, nowMs - lastSampleMs));
    nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
    lastSampleMs = nowMs;
    lastBusyMs = busyMs;
  }

  int getBusyPercent() {
    return Arrays.stream(samplePercents).sorted().toArray()[SAMPLE_COUNT / 2];
  }

  /**
   * Returns whether the loop has become busy or saturated since it measured {@code earlierPercent}.
   */
  boolean hasRisenSince(int earlierPercent) {
    int percent = getBusyPercent();
    return isBusierThan(percent, earlierPercent)
        || (percent >= SATURATED_PERCENT && earlierPercent < SATURATED_PERCENT);
  }
}
