package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Expected failures: each test asserts the wrong result of an open bug, and fails once it is fixed.
 * The first row of a parameterized test is the control, without the trigger.
 */
final class OpenCommitBugsTest extends StripeLossFixture {
  @ParameterizedTest
  @CsvSource({"2000, 5", "0, 0"})
  void fundingJustAfterTheSurvivorStoppedLosesCredits(int delayMs, String expectedBalance) {
    commitFiveStripeCredits();
    observer.getProcess().pause();
    simulator.runForMs(delayMs);
    restripeSecondKey(1, 1);
    observer.kill();

    destroyDisks(List.of(getLeader(2), coordinator));
    acceptLoss(2);

    assertThat(readBothKeys()).containsExactly("5", expectedBalance);
  }
}
