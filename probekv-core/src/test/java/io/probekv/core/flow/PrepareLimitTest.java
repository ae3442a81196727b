package io.probekv.core.flow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When a limit of one prepare ends. */
class PrepareLimitTest {
  private static final int COORDINATOR_COUNT = 1000;

  private final PrepareLimit limit = new PrepareLimit(FlowSettings.DEFAULT);

  @BeforeEach
  void reportOverload() {
    limit.recordDelay(100_000, 0);
    limit.addPending(1, 0);
  }

  @Test
  void missingAnswerKeepsTheLimit() {
    limit.addPending(-1, 10_000);
    limit.addPending(1, 10_100);

    assertThat(limit.isReached(COORDINATOR_COUNT)).isTrue();
  }

  @Test
  void periodInWhichPreparesAreHeldBackKeepsTheLimit() {
    limit.addPending(-1, 100);
    limit.recordBacklog(9975);
    limit.addPending(1, 10_000);

    assertThat(limit.isReached(COORDINATOR_COUNT)).isTrue();
  }

  @Test
  void laterAnswerWithoutOverloadLiftsTheLimit() {
    limit.recordDelay(0, 100);
    assertThat(limit.isReached(COORDINATOR_COUNT)).isTrue();

    limit.recordDelay(0, 1000);
    assertThat(limit.isReached(COORDINATOR_COUNT)).isFalse();
  }

  @Test
  void periodWithoutPreparesLiftsTheLimit() {
    limit.addPending(-1, 100);
    limit.addPending(1, 1000);

    assertThat(limit.isReached(COORDINATOR_COUNT)).isFalse();
  }
}
