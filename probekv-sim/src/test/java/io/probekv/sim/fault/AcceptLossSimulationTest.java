package io.probekv.sim.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.sim.SeedRange;
import io.probekv.sim.Simulator;
import io.probekv.sim.batch.Coverage;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs a fixed batch of the seeds that start with an {@link AcceptLossScenario}. */
final class AcceptLossSimulationTest {
  static LongStream listBatchSeeds() {
    return Stream.of(SeedRange.ACCEPTED_LOSS, SeedRange.INTERRUPTED_LOSS)
        .flatMapToLong(range -> LongStream.range(range.getFirstSeed(), range.getFirstSeed() + 16));
  }

  @ParameterizedTest(name = "bin/simulate --seed {0}")
  @MethodSource("listBatchSeeds")
  void keepsGuaranteesAfterAcceptedLoss(long seed) {
    Coverage coverage = new Coverage();
    FaultSimulation.runSeed(new Simulator(seed), coverage);
    assertThat(coverage.getCounts()).containsKey("double disk losses");
  }
}
