package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.sim.cluster.SimServer;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Expected failures: each test asserts the wrong result of an open bug, and fails once it is fixed.
 * The first row of a parameterized test is the control, without the trigger.
 */
final class OpenCommitBugsTest extends StripeLossFixture {
  @ParameterizedTest
  @CsvSource({"false, 5", "true, 10"})
  void moveThatTheStripesSurvivorMissedCountsCreditsTwice(
      boolean isFunded, String expectedBalance) {
    commitFiveStripeCredits();
    simulator.runForMs(500);
    List<SimServer> followers = listFollowers(1);
    followers.get(0).kill();
    if (isFunded) {
      moveCredits("funding");
    }

    destroyDisks(List.of(getLeader(1), followers.get(1)));
    acceptLoss(1);

    assertThat(readBothKeys()).containsExactly("5", expectedBalance);
  }
}
