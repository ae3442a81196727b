package io.probekv.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class WarmUpClusterTest {
  @Test
  void exceptionOnANodesLoopDoesNotHaltTheProcess() {
    assertThatThrownBy(
            () ->
                WarmUpCluster.runUntil(
                    () -> {
                      throw new IllegalStateException("injected");
                    },
                    60_000))
        .hasRootCauseMessage("injected");
  }

  @Test
  void commitsTransactionsAndEndsItsThreads() throws Exception {
    assertThat(WarmUpCluster.runTransactions(500, 60_000)).isTrue();
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getName().startsWith("warm-up")) {
        thread.join(10_000);
        assertThat(thread.isAlive()).isFalse();
      }
    }
  }
}
