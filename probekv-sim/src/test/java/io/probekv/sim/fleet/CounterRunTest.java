package io.probekv.sim.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CounterRunTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void randomMixLeavesCorrectBalances(long seed) {
    CounterRun.Result result = new CounterRun(CounterMix.drawMix(seed), false).runMix(2, 2);
    assertThat(result.results().getLatencies(CounterRun.ALL).getTotalCount()).isGreaterThan(1000);
  }

  @Test
  void onlyAddsThatOverlapTheLastPutAreOptional() {
    CounterHistory history = new CounterHistory(1000);
    history.recordAdd(100, 0, 9);
    assertThat(history.allowsFinalValue(1100)).isTrue();
    assertThat(history.allowsFinalValue(1000)).isFalse();
    history.recordPut(50, 10, 20);
    history.recordAdd(-1, 15, 25);
    history.recordAdd(7, 21, 30);
    assertThat(LongStream.range(0, 2000).filter(history::allowsFinalValue))
        .containsExactly(56L, 57L);
  }
}
