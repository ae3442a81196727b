package io.probekv.sim.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class PolicyComparisonTest {
  @ParameterizedTest
  @EnumSource(Policy.class)
  void everyPolicyBreaksRealDeadlocksAndCommitsEveryTransaction(Policy policy) {
    PolicyComparison.Result result =
        new PolicyComparison(1, ComparisonWorkload.DENSE_GROUP_TRANSFERS, policy).runWorkload(200);
    assertThat(result.abortCount()).isGreaterThan(result.needlessAbortCount());
    assertThat(result.commitCount())
        .isGreaterThanOrEqualTo(ComparisonWorkload.DENSE_GROUP_TRANSFERS.clientCount);
  }
}
