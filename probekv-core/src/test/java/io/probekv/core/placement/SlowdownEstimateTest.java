package io.probekv.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SlowdownEstimateTest {
  private final SlowdownEstimate estimate = new SlowdownEstimate();

  @Test
  void factorOfAStragglerRisesInSecondsAndDecaysInMinutes() {
    estimate.recordUtilization(95, 55, 14_000);
    assertThat(estimate.getFactor()).isGreaterThan(1.5);
    estimate.recordUtilization(60, 55, 30_000);
    assertThat(estimate.getFactor()).isGreaterThan(1.4);
    estimate.recordUtilization(60, 55, 300_000);
    assertThat(estimate.getFactor()).isEqualTo(1);
  }

  @Test
  void neitherGeneralOverloadNorAnUnsaturatedServerCounts() {
    estimate.recordUtilization(100, 90, 60_000);
    assertThat(estimate.getFactor()).isEqualTo(1);
    estimate.recordUtilization(70, 10, 60_000);
    assertThat(estimate.getFactor()).isEqualTo(1);
  }
}
