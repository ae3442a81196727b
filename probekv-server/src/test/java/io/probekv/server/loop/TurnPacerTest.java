package io.probekv.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class TurnPacerTest {
  private static final long MAX_INTERVAL_NANOS = 1_000_000;
  private final TurnPacer pacer = new TurnPacer(MAX_INTERVAL_NANOS, 0);
  private long nowNanos;

  private long runTurns(int turnCount, long busyNanos, long idleNanos) {
    long sleepNanos = 0;
    for (int i = 0; i < turnCount; i++) {
      nowNanos += idleNanos;
      sleepNanos = pacer.recordTurn(nowNanos, nowNanos + busyNanos);
      nowNanos += busyNanos + sleepNanos;
    }
    return sleepNanos;
  }

  @Test
  void lightlyLoadedLoopNeverSleeps() {
    assertThat(runTurns(10_000, 20_000, 100_000)).isZero();
  }

  @Test
  void busyLoopReachesMaximumInterval() {
    assertThat(runTurns(1000, 600_000, 0)).isEqualTo(400_000);
  }

  @Test
  void saturatedLoopNeverSleeps() {
    assertThat(runTurns(1000, 2 * MAX_INTERVAL_NANOS, 0)).isZero();
  }

  @Test
  void firstTurnAfterIdlePeriodDoesNotSleep() {
    runTurns(1000, 600_000, 0);
    assertThat(runTurns(1, 20_000, 300_000_000)).isZero();
  }
}
