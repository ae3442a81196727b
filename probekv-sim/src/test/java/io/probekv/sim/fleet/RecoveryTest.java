package io.probekv.sim.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
  /** Two seeds for each kind of disturbance. */
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7})
  void paymentsReturnToNormalFiveSecondsAfterADisturbance(long seed) {
    RecoveryRun.Result result = new RecoveryRun(seed).runScenario();
    assertThat(result.violations())
        .as("bin/simulate recovery --seed %d --count 1: %s", seed, result.summary())
        .isEmpty();
  }
}
