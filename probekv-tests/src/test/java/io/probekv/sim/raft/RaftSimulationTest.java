package io.probekv.sim.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RaftSimulationTest {
  @ParameterizedTest
  @ValueSource(
      longs = {508, 1297, 3828, 4056, 4280, 4364, 4365, 5840, 5852, 6617, 6801, 7849, 8769, 8969})
  void relocationDuringALogReadHidesNoEntry(long seed) {
    replicasAgreeAndConvergeUnderRandomFaults(seed);
  }

  static LongStream listSeeds() {
    long firstSeed = RaftSimulation.FIRST_CLUSTER_POWER_LOSS_SEED;
    return LongStream.concat(LongStream.range(0, 60), LongStream.range(firstSeed, firstSeed + 40));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void replicasAgreeAndConvergeUnderRandomFaults(long seed) {
    assertThat(new RaftSimulation(seed).runSeed()).isGreaterThanOrEqualTo(ListModel.SLOT_COUNT);
  }
}
