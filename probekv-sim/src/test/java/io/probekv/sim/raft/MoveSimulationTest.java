package io.probekv.sim.raft;

import io.probekv.sim.Simulator;
import io.probekv.sim.batch.Coverage;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MoveSimulationTest {
  static LongStream listSeeds() {
    return LongStream.range(-60, 0);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void noGroupHasTwoMembershipsThatCanCommit(long seed) {
    new MoveSimulation(new Simulator(seed), new Coverage()).runSeed();
  }
}
