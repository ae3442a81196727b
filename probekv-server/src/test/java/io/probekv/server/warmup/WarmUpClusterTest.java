package io.probekv.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WarmUpClusterTest {
  @Test
  void commitsTransactionsAndEndsItsThreads() throws InterruptedException {
    assertThat(WarmUpCluster.runTransactions(500, 60_000)).isTrue();
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getName().startsWith("warm-up")) {
        thread.join(10_000);
        assertThat(thread.isAlive()).isFalse();
      }
    }
  }
}
