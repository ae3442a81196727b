package io.probekv.core.flow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RepairBudgetTest {
  private static final long START_MICROS = 10_000_000;

  private final RepairBudget budget = new RepairBudget();

  @Test
  void packetsBeyondTheBurstBecomeABackoffThatEnds() {
    chargeServers(400);
    assertThat(budget.getBackoffMs(START_MICROS)).isZero();

    chargeServers(600);
    assertThat(budget.getBackoffMs(START_MICROS)).isEqualTo(500);
    assertThat(budget.isExhausted(START_MICROS)).isFalse();
    assertThat(budget.getBackoffMs(START_MICROS + 500_000)).isZero();
  }

  @Test
  void backoffIsAtMostOneSecond() {
    chargeServers(100_000);

    assertThat(budget.getBackoffMs(START_MICROS)).isEqualTo(1000);
    assertThat(budget.isExhausted(START_MICROS)).isTrue();
  }

  @Test
  void clusterOfTenServersNeverBacksOffBecauseItsMessagesSharePackets() {
    for (long nowMicros = START_MICROS; nowMicros < 3 * START_MICROS; nowMicros += 100) {
      budget.chargeMessage(1 + (int) (nowMicros / 100 % 9), nowMicros);
    }

    assertThat(budget.getBackoffMs(3 * START_MICROS)).isZero();
  }

  private void chargeServers(int serverCount) {
    for (int serverId = 1; serverId <= serverCount; serverId++) {
      budget.chargeMessage(serverId, START_MICROS);
    }
  }
}
