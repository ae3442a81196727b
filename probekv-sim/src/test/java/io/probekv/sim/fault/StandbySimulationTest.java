package io.probekv.sim.fault;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.probekv.sim.Simulator;
import io.probekv.sim.batch.Coverage;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class StandbySimulationTest {
  static LongStream listSeeds() {
    return LongStream.range(4, 12);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void standbyShowsOnlyStatesOfItsPrimary(long seed) {
    assertThatCode(() -> StandbySimulation.runSeed(new Simulator(seed), new Coverage()))
        .as("bin/simulate standby --seed %d --trace", seed)
        .doesNotThrowAnyException();
  }
}
