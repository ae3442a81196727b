package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Write;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An accepted loss takes no more from a striped counter than from a plain key. */
final class StripeLossTest extends StripeLossFixture {
  @ParameterizedTest
  @ValueSource(strings = {"none", "funding", "merge", "debit", "put"})
  void writeThatTheSurvivorMissedLosesNoCredits(String write) {
    commitFiveStripeCredits();
    observer.kill();
    switch (write) {
      case "funding" -> restripeSecondKey(1, 1);
      case "merge" -> restripeSecondKey(1, 0);
      case "debit" -> commitWrite(coordinator, new Write.Add(secondKey, -1, 0));
      case "put" -> commitWrite(coordinator, SimTransaction.createPut(secondKey, "4"));
      default -> {}
    }

    destroyDisks(List.of(getLeader(2), coordinator));
    acceptLoss(2);

    assertThat(readBothKeys()).containsExactly("5", "5");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, -5})
  void counterWithoutAnyHomeCopyIsAbsentBecauseItsCreditsMayBeSpent(int homeDelta) {
    commitFiveStripeCredits();
    commitWrite(coordinator, createAdd(secondKey, homeDelta));

    destroyDisks(List.of(getLeader(2), coordinator, observer));
    acceptLoss(2);

    assertThat(readStripe()).asString().isEqualTo("5");
    assertThat(readBothKeys()).containsExactly("5", null);
  }
}
