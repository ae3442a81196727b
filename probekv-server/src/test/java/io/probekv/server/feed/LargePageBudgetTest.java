package io.probekv.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class LargePageBudgetTest {
  private final LargePageBudget budget = new LargePageBudget(100);
  private final LargePageBudget.Share first = budget.new Share();
  private final LargePageBudget.Share second = budget.new Share();

  @Test
  void sessionsShareTheLimitUntilOneCloses() {
    assertThat(first.tryReserve(60)).isTrue();
    assertThat(second.tryReserve(41)).isFalse();
    assertThat(second.tryReserve(40)).isTrue();
    first.close();
    assertThat(first.tryReserve(1)).isFalse();
    assertThat(second.tryReserve(360)).isTrue();
    assertThat(second.tryReserve(1)).isFalse();
  }

  @Test
  void holdersCanCompleteTheirCommitsAndTheOldestIsRefusedLast() {
    assertThat(first.tryReserve(60)).isTrue();
    assertThat(second.tryReserve(40)).isTrue();
    assertThat(budget.new Share().tryReserve(1)).isFalse();

    assertThat(second.tryReserve(200)).isTrue();
    assertThat(second.tryReserve(1)).isFalse();
    assertThat(first.tryReserve(100)).isTrue();
    assertThat(first.tryReserve(1)).isFalse();
  }

  @Test
  void firstPageMayHaveAnySize() {
    assertThat(first.tryReserve(1000)).isTrue();
    assertThat(second.tryReserve(1)).isFalse();
  }
}
