package io.probekv.core.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.peer.ShardMessage.PermitMessage;
import org.junit.jupiter.api.Test;

final class KeyPermitLimitTest {
  private static final int KEY_COUNT = 5000;

  private final KeyPermitLimit limit = new KeyPermitLimit(FlowSettings.DEFAULT);
  private final int keyLimit = limit.getLimit(KEY_COUNT);

  @Test
  void limitFallsWhileMostTransactionsPassLongQueuesAndThenRecovers() {
    runTransactions(10_000, 1);
    assertThat(limit.getLimit(KEY_COUNT)).isEqualTo(32);

    runTransactions(20_000, Integer.MAX_VALUE);
    assertThat(limit.getLimit(KEY_COUNT)).isEqualTo(keyLimit);
    assertThat(limit.getLimit(2 * KEY_COUNT)).isGreaterThan(keyLimit * 3 / 2);
  }

  @Test
  void longQueueForATenthOfTheTransactionsKeepsTheLimit() {
    runTransactions(10_000, 10);

    assertThat(limit.getLimit(KEY_COUNT)).isEqualTo(keyLimit);
  }

  private void runTransactions(int count, int longQueueInterval) {
    for (int i = 0; i < count; i++) {
      limit.recordLongQueues(i % longQueueInterval == 0 ? 1 : 0, KEY_COUNT);
      limit.adaptLimit(PermitMessage.NO_SAMPLE, true, true);
    }
  }
}
