package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.sim.cluster.SimServer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Expected failures: each test asserts the wrong result of an open bug, and fails once it is fixed.
 * The first row of a parameterized test is the control, without the trigger.
 */
final class OpenStripeBugsTest extends StripeLossFixture {
  @ParameterizedTest
  @CsvSource({"false, 10", "true, 8"})
  void creditsThatAStripeHasLostHideALaterLostMove(boolean hasStripeLoss, String expectedBalance) {
    commitFiveStripeCredits();
    SimServer survivor = stopStripeFollower();
    commitCredits(3);
    moveCredits("funding");
    if (hasStripeLoss) {
      loseStripeShardExcept(survivor);
    }
    commitCredits(2);
    survivor.start();
    observer.kill();
    moveCredits("funding");

    loseHomeShardExceptObserver();

    assertThat(readBothKeys().get(1)).isEqualTo(expectedBalance);
  }
}
