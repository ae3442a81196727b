package io.probekv.sim.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RaftSimulationTest {
  static LongStream listSeeds() {
    return LongStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void replicasAgreeAndConvergeUnderRandomFaults(long seed) {
    assertThat(new RaftSimulation(seed).runSeed()).isGreaterThanOrEqualTo(ListModel.SLOT_COUNT);
  }
}
