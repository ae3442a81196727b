package io.probekv.sim.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.sim.SeedRange;
import io.probekv.sim.Simulator;
import io.probekv.sim.batch.Coverage;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RaftSimulationTest {
  /** A log read raced with a relocation in these seeds. {@code SharedLogTest} scripts that. */
  @ParameterizedTest
  @ValueSource(
      longs = {508, 1297, 3828, 4056, 4280, 4364, 4365, 5840, 5852, 6617, 6801, 7849, 8769, 8969})
  void seedThatOnceFailedPasses(long seed) {
    replicasAgreeAndConvergeUnderRandomFaults(seed);
  }

  /** A second disk was lost while a process did not yet know that it was replaced. */
  @Test
  void diskFaultsWaitForTheRecoveryOfAReplacedProcess() {
    replicasAgreeAndConvergeUnderRandomFaults(96_000_038);
  }

  static LongStream listSeeds() {
    long powerLossSeed = SeedRange.RAFT_POWER_LOSS.getFirstSeed();
    long identitySeed = SeedRange.RAFT_IDENTITY_FAULTS.getFirstSeed();
    long acknowledgementSeed = SeedRange.RAFT_LOST_ACKNOWLEDGEMENTS.getFirstSeed();
    long quiescenceSeed = SeedRange.RAFT_QUIESCENCE.getFirstSeed();
    long outageSeed = SeedRange.OUTAGES.getFirstSeed();
    return Stream.of(
            LongStream.range(0, 60),
            LongStream.range(powerLossSeed, powerLossSeed + 40),
            LongStream.range(identitySeed, identitySeed + 40),
            LongStream.range(quiescenceSeed, quiescenceSeed + 20),
            LongStream.range(outageSeed, outageSeed + 8),
            LongStream.range(acknowledgementSeed, acknowledgementSeed + 40))
        .flatMapToLong(seeds -> seeds);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void replicasAgreeAndConvergeUnderRandomFaults(long seed) {
    assertThat(new RaftSimulation(new Simulator(seed)).runSeed(new Coverage()))
        .isGreaterThanOrEqualTo(ListModel.SLOT_COUNT);
  }
}
