package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A striped counter whose home shard has no copy left is lost like a plain key. */
final class StripeLossTest extends StripeLossFixture {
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
