package io.probekv.core.txn;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.probekv.protocol.ErrorCode;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** A coordinator's meters. */
final class TxnMetrics {
  private static final long[] LATENCY_BUCKETS_MS = {1, 2, 5, 10, 20, 50, 100, 250, 1000, 5000};

  private final Map<ErrorCode, Counter> failureCounters = new EnumMap<>(ErrorCode.class);
  private final Timer latency;

  TxnMetrics(MeterRegistry meters) {
    for (ErrorCode code : ErrorCode.values()) {
      failureCounters.put(
          code, meters.counter("probekv.transactions.aborted", "code", code.name()));
    }
    latency =
        Timer.builder("probekv.transaction.duration")
            .serviceLevelObjectives(
                Arrays.stream(LATENCY_BUCKETS_MS)
                    .mapToObj(Duration::ofMillis)
                    .toArray(Duration[]::new))
            .register(meters);
  }

  void recordCommit(long durationMicros) {
    latency.record(durationMicros, TimeUnit.MICROSECONDS);
  }

  void recordFailure(ErrorCode code) {
    Objects.requireNonNull(failureCounters.get(code)).increment();
  }
}
