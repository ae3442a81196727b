package io.probekv.core.runtime;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Arrays;

/** The histograms of what clients wait for. A name has one histogram for each server. */
public final class LatencyTimers {
  private static final long[] BUCKETS_MS = {1, 2, 5, 10, 20, 50, 100, 250, 1000, 5000};

  private LatencyTimers() {}

  public static Timer getTransactionTimer(MeterRegistry meters) {
    return getTimer(meters, "probekv.transaction.duration");
  }

  public static Timer getCommandTimer(MeterRegistry meters) {
    return getTimer(meters, "probekv.resp.command.duration");
  }

  public static Timer getCacheMissTimer(MeterRegistry meters) {
    return getTimer(meters, "probekv.cache.miss.duration");
  }

  private static Timer getTimer(MeterRegistry meters, String name) {
    return Timer.builder(name)
        .serviceLevelObjectives(
            Arrays.stream(BUCKETS_MS).mapToObj(Duration::ofMillis).toArray(Duration[]::new))
        .register(meters);
  }
}
