package io.probekv.core.replication.context;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoundTripBaselinesTest {
  private final RoundTripBaselines baselines = new RoundTripBaselines();

  @Test
  void standingQueueIsStillReportedAfterTenSeconds() {
    baselines.recordSample(1, 5000, 0);

    assertThat(recordSamples(305_000, 10_000)).isEqualTo(172_000);
  }

  @Test
  void longerRouteBecomesTheBaseline() {
    baselines.recordSample(1, 5000, 0);

    assertThat(recordSamples(45_000, 4500)).isZero();
    assertThat(baselines.recordSample(2, 90_000, 4500)).as("another peer").isZero();
  }

  /** Returns the excess of the last sample. */
  private long recordSamples(long roundTripMicros, long durationMs) {
    long excessMicros = 0;
    for (long nowMs = 100; nowMs <= durationMs; nowMs += 100) {
      excessMicros = baselines.recordSample(1, roundTripMicros, nowMs);
    }
    return excessMicros;
  }
}
