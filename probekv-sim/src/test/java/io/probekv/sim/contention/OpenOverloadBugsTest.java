package io.probekv.sim.contention;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Expected failures: each test asserts the wrong result of an open bug, and fails once it is fixed.
 * The first row is the control, without the trigger.
 */
final class OpenOverloadBugsTest {
  private static final int SUSTAINED_RATE = 600;

  @ParameterizedTest
  @CsvSource({"1, false", "2, true"})
  void lockingCheckoutsAboveTheirPeakLoseOverAThirdOfIt(int loadFactor, boolean isCollapsed) {
    MixCommand command = new MixCommand();
    command.mix.runsCheckouts = true;
    command.mix.accountCount = 10_000;
    command.mix.skew = 0.99;
    command.hopMicros = 400;
    command.clientHopMicros = 400;
    command.taskMicros = 100;
    int rate = loadFactor * SUSTAINED_RATE;
    command.rates = List.of(SUSTAINED_RATE, rate, rate, rate, rate);

    double meanRate =
        command.measureSeconds().stream()
            .skip(1)
            .mapToInt(MixCommand.Second::getCommitCount)
            .average()
            .orElseThrow();

    assertThat(meanRate < SUSTAINED_RATE * 2 / 3.0)
        .as("%.0f commits a second", meanRate)
        .isEqualTo(isCollapsed);
  }
}
