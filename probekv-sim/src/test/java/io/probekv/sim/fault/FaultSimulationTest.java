package io.probekv.sim.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.sim.SeedRange;
import io.probekv.sim.Simulator;
import io.probekv.sim.batch.Coverage;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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

  static LongStream listSnapshotSeeds() {
    long firstSeed = SeedRange.NAMED_SNAPSHOTS.getFirstSeed();
    return LongStream.of(
        firstSeed, firstSeed + 1, firstSeed + 8, firstSeed + 13, -firstSeed - 1, -firstSeed - 2);
  }

  static LongStream listTimestampSeeds() {
    return LongStream.range(
        SeedRange.TIMESTAMPS.getFirstSeed(), SeedRange.TIMESTAMPS.getFirstSeed() + 16);
  }

  static LongStream listAttemptSeeds() {
    return LongStream.range(
        SeedRange.ATTEMPTS.getFirstSeed() + 4, SeedRange.ATTEMPTS.getFirstSeed() + 16);
  }

  static LongStream listForcedWaitSeeds() {
    long firstSeed = SeedRange.FORCED_WAITS.getFirstSeed();
    return LongStream.range(firstSeed, firstSeed + 8)
        .flatMap(seed -> LongStream.of(seed, SeedRange.EARLY_RELEASE.getFirstSeed() + seed + 8));
  }

  static LongStream listFalseSuspicionSeeds() {
    long firstSeed = SeedRange.FALSE_SUSPICIONS.getFirstSeed();
    return LongStream.range(firstSeed, firstSeed + 12);
  }

  static LongStream listOutageSeeds() {
    return LongStream.range(SeedRange.OUTAGES.getFirstSeed(), SeedRange.OUTAGES.getFirstSeed() + 6);
  }

  static LongStream listRepeatSeeds() {
    return LongStream.range(SeedRange.REPEATS.getFirstSeed(), SeedRange.REPEATS.getFirstSeed() + 8);
  }

  static LongStream listSlowCoordinatorSeeds() {
    return LongStream.range(
        SeedRange.SLOW_COORDINATORS.getFirstSeed(), SeedRange.SLOW_COORDINATORS.getFirstSeed() + 8);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource({
    "listBatchSeeds",
    "listFeedSeeds",
    "listSnapshotSeeds",
    "listTimestampSeeds",
    "listAttemptSeeds",
    "listRepeatSeeds",
    "listForcedWaitSeeds",
    "listFalseSuspicionSeeds",
    "listOutageSeeds",
    "listSlowCoordinatorSeeds"
  })
  @CsvFileSource(resources = "/failed-seeds.csv")
  void keepsGuaranteesUnderFaults(long seed) {
    assertThatCode(() -> FaultSimulation.runSeed(new Simulator(seed), new Coverage()))
        .as("bin/simulate --seed %d --trace", seed)
        .doesNotThrowAnyException();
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
  void keepsGuaranteesUnderFaultsBeforeFinalization(long seed) {
    assertThatCode(
            () ->
                FaultSimulation.runSeed(
                    new Simulator(seed), new Coverage(), ClusterVersions.SECOND))
        .doesNotThrowAnyException();
  }

  /** Searches the sources, because some of these tests are in other modules. */
  @ParameterizedTest(name = "seed {0}")
  @CsvFileSource(resources = "/failed-seeds.csv")
  void failedSeedNamesAScriptedTest(long seed, String className, String methodName)
      throws IOException {
    List<String> sources = new ArrayList<>();
    try (DirectoryStream<Path> modules = Files.newDirectoryStream(Path.of(".."), "probekv-*")) {
      for (Path module : modules) {
        sources.addAll(readSources(module.resolve("src/test"), className));
      }
    }
    assertThat(sources)
        .withFailMessage("seed %d names the missing test %s.%s", seed, className, methodName)
        .anyMatch(source -> source.contains("\n  void " + methodName + "("));
  }

  private static List<String> readSources(Path directory, String className) throws IOException {
    List<String> sources = new ArrayList<>();
    if (Files.isDirectory(directory)) {
      try (Stream<Path> files = Files.walk(directory)) {
        for (Path file : files.filter(path -> path.endsWith(className + ".java")).toList()) {
          sources.add(Files.readString(file));
        }
      }
    }
    return sources;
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
