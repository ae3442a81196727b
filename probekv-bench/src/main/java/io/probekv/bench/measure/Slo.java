package io.probekv.bench.measure;

/** The limits within which a rate counts. */
public final class Slo {
  private static final double P99_MS = 50;
  private static final double P999_MS = 250;
  private static final double FAILED_FRACTION = 1e-4;

  private Slo() {}

  /** Returns whether {@code measured} has payments and meets the latency and failure limits. */
  static boolean isMet(Measurements measured) {
    LatencySummary latency = measured.getLatency(Metrics.PAYMENT_LATENCY);
    long failed = measured.getCount(Metrics.FAILED);
    return latency.count() > 0
        && measured.getCount(Metrics.STOPPED_EARLY) == 0
        && latency.p99Ms() <= P99_MS
        && latency.p999Ms() <= P999_MS
        && failed <= FAILED_FRACTION * (latency.count() + failed);
  }

  /**
   * Returns whether {@code step} misses the SLO even if all of its payments that {@code measured}
   * does not yet have are fast and succeed.
   */
  public static boolean isAlreadyViolated(Measurements measured, Schedule.Step step) {
    double meanCount = step.getMeanRate() * step.seconds();
    long failed = measured.getCount(Metrics.FAILED);
    // Six standard deviations of the Poisson count.
    double maxCount =
        Math.max(
            meanCount + 6 * Math.sqrt(meanCount),
            (double) (measured.getLatency(Metrics.PAYMENT_LATENCY).count() + failed));
    return measured.countLatenciesAbove(Metrics.PAYMENT_LATENCY, P99_MS) > maxCount / 100
        || measured.countLatenciesAbove(Metrics.PAYMENT_LATENCY, P999_MS) > maxCount / 1000
        || failed > FAILED_FRACTION * maxCount;
  }
}
