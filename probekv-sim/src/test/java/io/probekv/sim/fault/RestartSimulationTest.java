package io.probekv.sim.fault;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.probekv.sim.Simulator;
import io.probekv.sim.batch.Coverage;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class RestartSimulationTest {
  static LongStream listSeeds() {
    return LongStream.range(0, 20);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void feedKeepsItsOrderThroughRestarts(long seed) {
    assertThatCode(() -> RestartSimulation.runSeed(new Simulator(seed), new Coverage()))
        .as("bin/simulate restarts --seed %d --trace", seed)
        .doesNotThrowAnyException();
  }
}
