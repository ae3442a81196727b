package io.probekv.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SloTest {
  /** The step has 1,000,000 payments on average, and at most 1,006,000. */
  @ParameterizedTest
  @CsvSource({
    "50,20000,0,false",
    "51,10060,0,false",
    "51,10061,0,true",
    "251,1006,0,false",
    "251,1007,0,true",
    "1,0,100,false",
    "1,0,101,true"
  })
  void aStepIsCertainlyMissedOnceItsWholeAllowanceIsUsed(
      int latencyMs, int paymentCount, int failedCount, boolean expected) {
    Measurements measured = new Measurements(3);
    for (int i = 0; i < paymentCount; i++) {
      measured.recordLatency(Metrics.PAYMENT_LATENCY, latencyMs * 1_000_000L);
    }
    measured.addCount(Metrics.FAILED, failedCount);

    assertThat(Slo.isAlreadyViolated(measured, new Schedule.Step(10_000, 100))).isEqualTo(expected);
  }
}
