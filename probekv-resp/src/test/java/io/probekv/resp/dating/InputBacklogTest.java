package io.probekv.resp.dating;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InputBacklogTest {
  private long pauseUnreadMs;
  private final InputBacklog backlog = new InputBacklog(() -> pauseUnreadMs);

  @Test
  void inputDatesFromTheFirstBlockedReadUntilTheBacklogIsRead() {
    backlog.recordInput(1_000, 100, false);
    assertThat(backlog.getUnreadMs(2_000)).isZero();

    backlog.recordInput(2_000, 100, true);
    backlog.recordInput(9_000, 100, false);
    backlog.recordInput(9_100, 100, true);
    backlog.recordInput(9_200, 100, false);

    assertThat(backlog.getUnreadMs(9_300)).isEqualTo(7_300);
    assertThat(backlog.getUnreadMs(10_200)).isZero();
  }

  @Test
  void pauseAfterBackPressureDoesNotEndTheBacklog() {
    backlog.recordInput(1_000, 100, true);
    backlog.recordInput(9_000, 0, false);
    pauseUnreadMs = 2_000;

    assertThat(backlog.getUnreadMs(11_000)).isEqualTo(10_000);
  }

  @Test
  void inputBehindADelayedHandshakeDatesFromTheStartOfTheDelay() {
    backlog.recordReadDelay(1_000, 1);
    assertThat(backlog.getUnreadMs(1_500)).isZero();

    backlog.recordReadDelay(6_000, 4_000);

    assertThat(backlog.getUnreadMs(6_100)).isEqualTo(4_100);
    assertThat(backlog.getUnreadMs(7_000)).isZero();
  }

  @Test
  void ageOfAContinuousBulkLoadIsBounded() {
    for (int nowMs = 0; nowMs <= 100_000; nowMs += 100) {
      backlog.recordInput(nowMs, 1 << 20, true);
    }

    assertThat(backlog.getUnreadMs(100_000)).isBetween(3_200L, 6_400L);
  }

  @Test
  void fullReadThatEmptiedTheSocketDatesNoLaterInput() {
    pauseUnreadMs = 900;
    backlog.recordInput(1_000, 2_048, false);
    backlog.recordRead(1_000, true);
    pauseUnreadMs = 0;

    assertThat(backlog.getUnreadMs(7_000)).isZero();
  }

  @Test
  void inputOfAPauseStaysOldUntilTheSocketIsEmpty() {
    for (int nowMs = 0; nowMs <= 3_000; nowMs += 100) {
      pauseUnreadMs = nowMs < 1_000 ? 5_000 + nowMs : 0;
      backlog.recordInput(nowMs, 100, false);
      backlog.recordRead(nowMs, true);
    }
    assertThat(backlog.getUnreadMs(3_100)).isEqualTo(5_000 + 3_100);

    backlog.recordRead(3_100, false);

    assertThat(backlog.getUnreadMs(3_100)).isZero();
  }
}
