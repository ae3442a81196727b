package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Write;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Expected failures: each test asserts the wrong result of an open bug, and fails once it is fixed.
 * The first row of a parameterized test is the control, without the trigger.
 */
final class OpenCommitBugsTest extends StripeLossFixture {
  @ParameterizedTest
  @CsvSource({"false, 5", "true, 0"})
  void fundingThatTheSurvivorMissedLosesCredits(boolean isFunded, String expectedBalance) {
    commitFiveStripeCredits();
    observer.kill();
    if (isFunded) {
      // An unchanged stripe count requests funding.
      restripeSecondKey(1, 1);
    }
    assertThat(readStripe()).asString().isEqualTo(expectedBalance);

    destroyDisks(List.of(getLeader(2), coordinator));
    acceptLoss(2);

    assertThat(readBothKeys()).containsExactly("5", expectedBalance);
  }

  /** A plain key would return to 5, its value on the survivor. */
  @ParameterizedTest
  @CsvSource({"merge", "debit", "put"})
  void writeThatTheSurvivorMissedLosesCredits(String write) {
    commitFiveStripeCredits();
    observer.kill();
    switch (write) {
      case "merge" -> restripeSecondKey(1, 0);
      case "debit" -> commitWrite(coordinator, new Write.Add(secondKey, -1, 0));
      default -> commitWrite(coordinator, SimTransaction.createPut(secondKey, "4"));
    }

    destroyDisks(List.of(getLeader(2), coordinator));
    acceptLoss(2);

    assertThat(readBothKeys()).containsExactly("5", "0");
  }
}
