package io.probekv.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import org.junit.jupiter.api.Test;

class RetryStateTest {
  private final RetryBudget budget = new RetryBudget();

  @Test
  void fourthRetryInAnOutageIsQuickOnlyWithinTheBudget() {
    for (int i = 0; i < 200; i++) {
      assertThat(drawDelayMicros(4)).isLessThan(160_000);
    }
    assertThat(drawDelayMicros(3)).isLessThan(80_000);
    assertThat(drawDelayMicros(4)).isGreaterThanOrEqualTo(500_000);
  }

  private long drawDelayMicros(int failureCount) {
    RetryState retries =
        new RetryState(new NettyRuntime(null, null), TransactionOptions.DEFAULT, budget);
    long delayMicros = 0;
    for (int i = 0; i < failureCount; i++) {
      delayMicros = retries.recordFailure(new ProbeKvException(ErrorCode.UNAVAILABLE, "no leader"));
    }
    return delayMicros;
  }
}
