package io.probekv.core.placement.planner;

import java.util.stream.DoubleStream;

/** The estimators that placement's parts share. */
final class Statistics {
  private Statistics() {}

  /**
   * Returns the value at {@code fraction} of the sorted values, rounded down, or 0 if there are
   * none.
   */
  static double computeQuantile(DoubleStream values, double fraction) {
    double[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(int) ((sorted.length - 1) * fraction)];
  }

  static double computeMedian(DoubleStream values) {
    return computeQuantile(values, 0.5);
  }

  /** Returns an exponential moving average after {@code sample} has held for {@code elapsedMs}. */
  static double updateAverage(double average, double sample, long elapsedMs, long timeConstantMs) {
    return average + (sample - average) * elapsedMs / Math.max(1, elapsedMs + timeConstantMs);
  }
}
