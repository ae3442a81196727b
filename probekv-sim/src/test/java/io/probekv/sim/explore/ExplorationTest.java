package io.probekv.sim.explore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.protocol.LockMode;
import io.probekv.sim.explore.ExplorationBounds.FaultKind;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class ExplorationTest {
  private static final int MAX_STATE_COUNT = 2_000_000;
  private static final ScenarioFamily TWO_TRANSACTIONS =
      new ScenarioFamily(2, 2, List.of(LockMode.EXCLUSIVE), false, false);

  @Test
  void twoTransactionsHaveNoPhantomWithARollbackTimeoutOrLossAtAnyPoint() {
    assertExhausted(
        TWO_TRANSACTIONS.exploreScenarios(
            new ExplorationBounds(
                EnumSet.of(FaultKind.ROLLBACK, FaultKind.LOCK_TIMEOUT, FaultKind.LOSS),
                1,
                MAX_STATE_COUNT)),
        2);
  }

  @Test
  void threeTransactionsOnThreeKeysFinishInEveryMessageOrder() {
    assertExhausted(
        new ScenarioFamily(3, 3, List.of(LockMode.EXCLUSIVE), false, false)
            .exploreScenarios(new ExplorationBounds(Set.of(), 0, MAX_STATE_COUNT)),
        36);
  }

  @Test
  void forgedCheckAfterARollbackIsReportedAsAPhantom() {
    ExplorationBounds bounds =
        new ExplorationBounds(
            EnumSet.of(FaultKind.ROLLBACK, FaultKind.FORGED_CHECK), 2, MAX_STATE_COUNT);
    assertThatThrownBy(() -> TWO_TRANSACTIONS.exploreScenarios(bounds))
        .hasStackTraceContaining("phantom cycle");
  }

  private static void assertExhausted(ExplorationResult result, int expectedScenarioCount) {
    assertThat(result.scenarioCount()).isEqualTo(expectedScenarioCount);
    assertThat(result.truncatedScenarioCount()).isZero();
    assertThat(result.abortCount()).isPositive();
  }
}
