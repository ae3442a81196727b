package io.probekv.sim.fault;

import io.probekv.sim.batch.Coverage;
import java.util.stream.LongStream;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.ParameterizedTest;
import io.probekv.sim.Simulator;
import static org.assertj.core.api.Assertions.assertThatCode;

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
