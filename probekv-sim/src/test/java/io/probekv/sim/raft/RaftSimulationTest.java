package io.probekv.sim.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import java.util.stream.Stream;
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
    long powerLossSeed = RaftSimulation.FIRST_CLUSTER_POWER_LOSS_SEED;
    long identitySeed = RaftSimulation.FIRST_IDENTITY_FAULT_SEED;
    return Stream.of(
            LongStream.range(0, 60),
            LongStream.range(powerLossSeed, powerLossSeed + 40),
            LongStream.range(identitySeed, identitySeed + 40))
        .flatMapToLong(seeds -> seeds);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void replicasAgreeAndConvergeUnderRandomFaults(long seed) {
    assertThat(new RaftSimulation(seed).runSeed()).isGreaterThanOrEqualTo(ListModel.SLOT_COUNT);
  }
}
