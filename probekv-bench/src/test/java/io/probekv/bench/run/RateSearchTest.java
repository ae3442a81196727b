package io.probekv.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RateSearchTest {
  @ParameterizedTest
  @ValueSource(doubles = {20, 900, 4_000, 75_000, 300_000})
  void findsTheLimitWithinSixPercent(double limit) {
    assertThat(RateSearch.findCandidateRate(4_000, rate -> rate <= limit))
        .isBetween(limit / 1.06, limit);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void oneSpuriousMissDoesNotCapTheResult(int missedTrial) {
    int[] trialCount = {0};
    assertThat(
            RateSearch.findCandidateRate(
                4_000, rate -> ++trialCount[0] != missedTrial && rate <= 75_000))
        .isGreaterThan(70_000);
  }

  @Test
  void endsWhenNoRateMeetsTheSlo() {
    assertThat(
            RateSearch.confirmRate(
                RateSearch.findCandidateRate(4_000, rate -> false), rate -> false))
        .isLessThan(20);
  }

  @Test
  void lowersTheRateUntilTheConfirmationPasses() {
    assertThat(RateSearch.confirmRate(10_000, rate -> rate < 9_000)).isBetween(7_900.0, 9_000.0);
  }
}
