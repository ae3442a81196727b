package io.probekv.sim.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.bench.driver.Accounts;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Expected failures: each test asserts the wrong result of an open bug, and fails once it is fixed.
 * The first row is the control, without the trigger.
 */
final class OpenFleetBugsTest {
  private final SimFleet fleet = new SimFleet(1, 6, 1, new Accounts(100_000, 10_000, 1_000, 2_000));

  @ParameterizedTest
  @CsvSource({"0, false", "100, true"})
  void constantDelayOfTwoServersFailsPaymentsAlthoughTheyHaveCapacity(
      int delayMs, boolean hasFailures) {
    fleet.setPaymentRate(3000);
    fleet.runForMs(3_000);
    List.of(2, 3).forEach(id -> fleet.getServer(id).machine.sendDelayMicros = 1000L * delayMs);

    ClientResults results = fleet.runForMs(5_000);

    assertThat(results.getCounts().containsKey("failed OVERLOADED")).isEqualTo(hasFailures);
  }

  /** A machine pauses every 40 ms, so pauses of 20 ms take half of its time. */
  @ParameterizedTest
  @CsvSource({"0, false", "13, true"})
  void serverThatLosesHalfOfItsTimeKeepsLeadingWhileOthersLoseAThird(
      int otherPauseMs, boolean keepsLeading) {
    fleet.setPaymentRate(1200);
    fleet.runForMs(3_000);
    fleet.getServer(2).machine.faultStealMicros = 20_000;
    List.of(4, 6).forEach(id -> fleet.getServer(id).machine.faultStealMicros = 1000 * otherPauseMs);

    fleet.runForMs(15_000);

    assertThat(fleet.getServer(2).countLeaderships() >= 3).isEqualTo(keepsLeading);
  }
}
