package io.probekv.sim.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.NodeSettings;
import org.junit.jupiter.api.Test;

/** With default settings, the store stripes and merges a counter by itself and fails nothing. */
final class StripePlanningTest extends StripeFixture {
  StripePlanningTest() {
    super(3, 8, NodeSettings.DEFAULT);
  }

  @Test
  void addsStripeCounterAndReadsMergeIt() {
    int addCount = runLoad(4000, false);
    assertThat(countStripes()).isEqualTo(7);

    addCount += runLoad(6000, true);

    assertThat(countStripes()).isZero();
    assertThat(readCounter()).isEqualTo(Integer.toString(addCount));
  }

  @Test
  void counterThatIsReadAsOftenAsAddedToStaysPlain() {
    runLoad(4000, true);

    assertThat(countStripes()).isZero();
  }

  private int runLoad(long durationMs, boolean reads) {
    int addCount = 0;
    for (long endMs = simulator.getNowMs() + durationMs; simulator.getNowMs() < endMs; addCount++) {
      assertThat(commit(createAdd(1))).isEqualTo(OK);
      if (reads) {
        assertThat(readCounter()).isNotNull();
      }
    }
    return addCount;
  }
}
