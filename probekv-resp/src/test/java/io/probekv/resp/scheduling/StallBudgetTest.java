package io.probekv.resp.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StallBudgetTest {
  @Test
  void longWaitSpendsTheBudgetOnlyIfInputIsUnreadAtASecondCheck() {
    StallBudget budget = new StallBudget();

    assertThat(budget.chargeStall(700, 10_000)).isFalse();
    assertThat(budget.recordArrival(500, 10_001)).isFalse();

    assertThat(budget.chargeStall(750, 10_050)).isTrue();
    assertThat(budget.recordArrival(500, 10_051)).isTrue();
  }
}
