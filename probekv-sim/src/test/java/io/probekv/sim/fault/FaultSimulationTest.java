package io.probekv.sim.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.probekv.sim.SeedRange;
import io.probekv.sim.Simulator;
import io.probekv.sim.batch.Coverage;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs a fixed batch of seeds, and the seeds that once failed. */
final class FaultSimulationTest {
  static LongStream listBatchSeeds() {
    return LongStream.concat(
        LongStream.rangeClosed(-30, 100),
        LongStream.range(
            SeedRange.EARLY_RELEASE.getFirstSeed(), SeedRange.EARLY_RELEASE.getFirstSeed() + 30));
  }

  static LongStream listFeedSeeds() {
    return LongStream.range(SeedRange.FEED.getFirstSeed(), SeedRange.FEED.getFirstSeed() + 12)
        .flatMap(seed -> LongStream.of(seed, SeedRange.EARLY_RELEASE.getFirstSeed() + seed));
  }

  static LongStream listTimestampSeeds() {
    return LongStream.range(
        SeedRange.TIMESTAMPS.getFirstSeed(), SeedRange.TIMESTAMPS.getFirstSeed() + 16);
  }

  static LongStream listAttemptSeeds() {
    return LongStream.range(
        SeedRange.ATTEMPTS.getFirstSeed() + 4, SeedRange.ATTEMPTS.getFirstSeed() + 16);
  }

  static LongStream listSlowCoordinatorSeeds() {
    return LongStream.range(
        SeedRange.SLOW_COORDINATORS.getFirstSeed(), SeedRange.SLOW_COORDINATORS.getFirstSeed() + 8);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource({
    "listBatchSeeds",
    "listFeedSeeds",
    "listTimestampSeeds",
    "listAttemptSeeds",
    "listSlowCoordinatorSeeds"
  })
  @CsvFileSource(resources = "/failed-seeds.csv")
  void keepsGuaranteesUnderFaults(long seed) {
    assertThatCode(() -> FaultSimulation.runSeed(new Simulator(seed), new Coverage()))
        .as("bin/simulate --seed %d --trace", seed)
        .doesNotThrowAnyException();
  }

  @Test
  void seedReplaysIdenticallyWithAndWithoutTrace() {
    for (long seed = -1; seed <= 4; seed++) {
      Simulator first = new Simulator(seed);
      Simulator second = new Simulator(seed);
      second.enableTrace(line -> {});
      FaultSimulation.runSeed(first, new Coverage());
      FaultSimulation.runSeed(second, new Coverage());
      assertThat(second.getEventDigest()).as("seed %d", seed).isEqualTo(first.getEventDigest());
    }
  }
}
