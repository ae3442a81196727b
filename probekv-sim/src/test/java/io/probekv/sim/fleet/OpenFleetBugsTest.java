package io.probekv.sim.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.bench.driver.Accounts;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Expected failures: each test asserts the wrong result of an open bug, and fails once it is fixed.
 * The first row is the control, without the trigger.
 */
final class OpenFleetBugsTest {

  @ParameterizedTest
  @CsvSource({"0, false", "100, true"})
  void constantDelayOfTwoServersFailsPaymentsAlthoughTheyHaveCapacity(
      int delayMs, boolean hasFailures) {
    SimFleet fleet = startFleet(1);
    fleet.setPaymentRate(3000);
    fleet.runForMs(3_000);
    List.of(2, 3).forEach(id -> fleet.getServer(id).machine.sendDelayMicros = 1000L * delayMs);

    ClientResults results = fleet.runForMs(5_000);

    assertThat(results.getCounts().containsKey("failed OVERLOADED")).isEqualTo(hasFailures);
  }

  /**
   * A machine pauses every 40 ms, so pauses of 20 ms take half of its time. The bug shows with
   * about half of the seeds.
   */
  @ParameterizedTest
  @CsvSource({"0, 12, false", "13, 12, true"})
  void serverThatLosesHalfOfItsTimeKeepsLeadingWhileOthersLoseAThird(
      int otherPauseMs, int seedCount, boolean keepsLeading) {
    assertThat(
            IntStream.rangeClosed(1, seedCount)
                .anyMatch(seed -> countLeadershipsOfPausingServer(seed, otherPauseMs) >= 3))
        .isEqualTo(keepsLeading);
  }

  private static int countLeadershipsOfPausingServer(int seed, int otherPauseMs) {
    SimFleet fleet = startFleet(seed);
    fleet.setPaymentRate(1200);
    fleet.runForMs(3_000);
    fleet.getServer(2).machine.faultStealMicros = 20_000;
    List.of(4, 6).forEach(id -> fleet.getServer(id).machine.faultStealMicros = 1000 * otherPauseMs);

    fleet.runForMs(15_000);

    return fleet.getServer(2).countLeaderships();
  }

  private static SimFleet startFleet(int seed) {
    return new SimFleet(seed, 6, 1, new Accounts(100_000, 10_000, 1_000, 2_000));
  }
}
