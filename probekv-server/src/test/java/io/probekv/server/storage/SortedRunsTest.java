package io.probekv.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.core.storage.DamagedStorageException;
import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.protocol.wire.ClusterVersions;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.LiveFileMetaData;

/** The write buffer, its sorted runs and their merges, on real RocksDB. */
@Timeout(300)
final class SortedRunsTest {
  private static final long MEMORY_BYTES = 16 << 20;

  /** An odd seed has no separate puts, which may survive a crash without their batch. */
  private static final long CRASH_SEED = 5;

  /** A run survives a crash once it is staged, committed and flushed. */
  private static final int COMMITTING_STEP_COUNT = 3;

  @TempDir Path root;

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 0", "3, 2", "4, 12"})
  void readsAndViewsMatchASortedMapAcrossTheUpgradeAndRestarts(long seed, int maxViewCount)
      throws Exception {
    SplittableRandom random = new SplittableRandom(seed);
    StoreModel model = new StoreModel();
    long batchNumber = 0;
    for (int round = 0; round < 3; round++) {
      try (StorageFixture fixture =
          openFixture(round == 0 ? ClusterVersions.SECOND : ClusterVersions.THIRD)) {
        List<Map.Entry<StoreView, StoreModel>> views = new ArrayList<>();
        for (int step = 0; step < 120; step++) {
          if (step == 40) {
            fixture.storage.setClusterVersion(ClusterVersions.THIRD);
          }
          StoreBatch batch = StoreModel.createBatch(seed, ++batchNumber);
          fixture.store.write(batch, () -> {});
          // These reads run while the batch is written, and while earlier ones leave the buffer.
          views.forEach(view -> assertRandomReadsMatch(view.getValue(), view.getKey(), random));
          model.applyBatch(batch);
          fixture.writeBatch(writer -> {});
          for (int i = 0; i < 100; i++) {
            byte[] key = StoreModel.createKey(random, random.nextBoolean());
            assertThat(fixture.store.get(key)).isEqualTo(model.get(key));
          }
          try (StoreView view = fixture.store.openView()) {
            assertRandomReadsMatch(model, view, random);
          }
          if (random.nextInt(5) == 0) {
            views.add(Map.entry(fixture.store.openView(), new StoreModel(model)));
          }
          if (views.size() > maxViewCount) {
            Map.Entry<StoreView, StoreModel> view = views.remove(random.nextInt(views.size()));
            view.getValue().assertMatches(view.getKey());
            view.getKey().close();
          }
        }
        views.forEach(view -> view.getKey().close());
        assertThat(fixture.fatalErrors).isEmpty();
        assertThat(fixture.storage.wasDamaged()).isFalse();
      }
    }
    try (RocksOptions options = new RocksOptions(MEMORY_BYTES);
        RocksDatabase database = new RocksDatabase(getStorePath(), options, error -> {});
        StoreView view = database.openView()) {
      model.assertMatches(view);
      assertThat(
              view.get(StoreKeys.encodeMetadataKey(RocksDatabase.STORE_GROUP_ID, "committed-run")))
          .as("the marker of an ingested run")
          .isNotNull();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void crashAfterAnyStepOfARunLeavesAllOfItsBatchesOrNone(int stepCount) throws Exception {
    Path copy = copyStoreAfterSteps(stepCount);

    Map<Path, byte[]> stagedFiles = readStagedFiles(copy);

    // The second start follows a crash between the ingestion and the deletion of the staged name.
    for (int startIndex = 0; startIndex < 3; startIndex++) {
      try (RocksOptions options = new RocksOptions(MEMORY_BYTES);
          RocksDatabase database = new RocksDatabase(copy, options, error -> {})) {
        new RunInstaller(database);
        try (StoreView view = database.openView()) {
          buildModel(stepCount >= COMMITTING_STEP_COUNT ? 20 : 10).assertMatches(view);
        }
      }
      assertThat(readStagedFiles(copy)).isEmpty();
      for (Map.Entry<Path, byte[]> file : stagedFiles.entrySet()) {
        Files.write(file.getKey(), file.getValue());
      }
      stagedFiles.clear();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stagedFileReplacesOnlyTheTableThatItsFailedIngestionDeleted(boolean isOtherTable)
      throws Exception {
    Path copy = copyStoreAfterSteps(COMMITTING_STEP_COUNT);
    Map.Entry<Path, byte[]> staged = readStagedFiles(copy).entrySet().iterator().next();
    try (RocksOptions options = new RocksOptions(MEMORY_BYTES);
        RocksDatabase database = new RocksDatabase(copy, options, error -> {})) {
      new RunInstaller(database);
    }
    Files.write(staged.getKey(), staged.getValue());
    LiveFileMetaData table =
        StoreFiles.readManifest(copy).tableFiles().stream()
            .filter(file -> (file.size() != staged.getValue().length) == isOtherTable)
            .findFirst()
            .orElseThrow();
    Files.delete(Path.of(table.path(), table.fileName()));
    checkStoreIsDamaged(copy);

    RunInstaller.restoreIngestedTable(copy);

    if (isOtherTable) {
      checkStoreIsDamaged(copy);
      return;
    }
    try (RocksOptions options = new RocksOptions(MEMORY_BYTES);
        RocksDatabase database = new RocksDatabase(copy, options, error -> {})) {
      new RunInstaller(database);
      try (StoreView view = database.openView()) {
        buildModel(20).assertMatches(view);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void committedRunThatIsMissingOrCorruptIsDamage(boolean isMissing) throws Exception {
    Path copy = copyStoreAfterSteps(COMMITTING_STEP_COUNT);
    Path stagedFile = readStagedFiles(copy).keySet().iterator().next();
    byte[] bytes = Files.readAllBytes(stagedFile);
    Files.delete(stagedFile);
    if (!isMissing) {
      bytes[bytes.length / 2] ^= 1;
      Files.write(stagedFile, bytes);
    }

    try (RocksOptions options = new RocksOptions(MEMORY_BYTES);
        RocksDatabase database = new RocksDatabase(copy, options, error -> {})) {
      assertThatThrownBy(() -> new RunInstaller(database))
          .isInstanceOf(DamagedStorageException.class);
    }
  }

  /** Writes batches until it is killed, and prints the number of each durable one. */
  static final class WriterProcess {
    public static void main(String[] arguments) throws Exception {
      Path root = Path.of(arguments[0]);
      StorageFixture fixture = new StorageFixture(root.resolve("data"), root);
      long firstNumber;
      try (StoreView view = fixture.store.openView()) {
        firstNumber = StoreModel.readBatchNumber(view) + 1;
      }
      for (long number = firstNumber; number < firstNumber + 5000; number++) {
        long batchNumber = number;
        fixture.writeBatch(StoreModel.createBatch(CRASH_SEED, batchNumber));
        fixture.store.awaitDurable(() -> System.out.println("durable " + batchNumber));
      }
    }

    private WriterProcess() {}
  }

  @Test
  void killedProcessKeepsAPrefixOfWholeBatchesWithEveryDurableOne() throws Exception {
    SplittableRandom random = new SplittableRandom(1);
    StoreModel model = new StoreModel();
    long appliedNumber = 0;
    for (int round = 0; round < Integer.getInteger("probekv.killCount", 5); round++) {
      long durableNumber = runUntilKilled(1 + random.nextInt(60), random.nextInt(60));
      try (StorageFixture fixture = openFixture(ClusterVersions.THIRD);
          StoreView view = fixture.store.openView()) {
        assertThat(fixture.storage.wasDamaged()).isFalse();
        long storedNumber = StoreModel.readBatchNumber(view);
        assertThat(storedNumber).isGreaterThanOrEqualTo(durableNumber);
        while (appliedNumber < storedNumber) {
          model.applyBatch(StoreModel.createBatch(CRASH_SEED, ++appliedNumber));
        }
        model.assertMatches(view);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {ClusterVersions.SECOND, ClusterVersions.THIRD})
  void mergesBoundTheRunsAndTheSpaceOfOverwrittenValues(int clusterVersion) throws Exception {
    int keyCount = 4000;
    byte[] value = new byte[1000];
    try (StorageFixture fixture = openFixture(clusterVersion)) {
      for (int round = 0; round < 40; round++) {
        int firstIndex = round % 4;
        fixture.writeBatch(
            writer -> {
              for (int index = firstIndex; index < keyCount; index += 4) {
                writer.put(encodeKey(index), value);
              }
            });
        fixture.awaitCallback(fixture.store::flush);
      }
      // Garbage is reported once it is durable.
      while (fixture.readGauge("probekv.store.size") > 2.2 * keyCount * value.length
          || fixture.readGauge("probekv.store.sorted.runs") > 9) {
        fixture.awaitCallback(fixture.store::flush);
        Thread.sleep(10);
      }
      assertThat(fixture.fatalErrors).isEmpty();
    }
    int deepestLevel =
        StoreFiles.readManifest(getStorePath()).tableFiles().stream()
            .mapToInt(file -> file.level())
            .max()
            .orElseThrow();
    assertThat(deepestLevel > RocksOptions.MAX_COMPATIBLE_LEVEL)
        .as("release 1.1.0 refuses level %d", deepestLevel)
        .isEqualTo(clusterVersion == ClusterVersions.THIRD);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void spaceOfLargeValuesAmongManySmallOnesIsReclaimed(boolean isDeletion) throws Exception {
    int smallCount = 100_000;
    try (StorageFixture fixture = openFixture(ClusterVersions.THIRD)) {
      fixture.writeBatch(
          writer -> {
            for (int index = 0; index < smallCount + 200; index++) {
              writer.put(encodeKey(index), new byte[index < smallCount ? 1 : 100_000]);
            }
          });
      fixture.awaitCallback(fixture.store::flush);
      assertThat(sumTableBytes(getStorePath())).isGreaterThan(20_000_000);
    }
    try (StorageFixture fixture = openFixture(ClusterVersions.THIRD)) {
      fixture.writeBatch(
          writer -> {
            for (int index = smallCount; index < smallCount + 200; index++) {
              if (isDeletion) {
                writer.delete(encodeKey(index));
              } else {
                writer.put(encodeKey(index), new byte[1]);
              }
            }
          });
      do {
        fixture.awaitCallback(fixture.store::flush);
        Thread.sleep(10);
      } while (sumTableBytes(getStorePath()) > 10e6);
      assertThat(fixture.fatalErrors).isEmpty();
    }
  }

  private static long sumTableBytes(Path directory) throws IOException {
    return DurableFiles.listNames(directory).stream()
        .filter(name -> name.endsWith(".sst"))
        .mapToLong(name -> directory.resolve(name).toFile().length())
        .sum();
  }

  private static void assertRandomReadsMatch(
      StoreModel model, StoreView view, SplittableRandom random) {
    for (int i = 0; i < 4; i++) {
      byte[] key = StoreModel.createKey(random, random.nextBoolean());
      assertThat(view.get(key)).isEqualTo(model.get(key));
      KeyRange range = StoreModel.createRange(random, i == 0, random.nextBoolean());
      model.assertScanMatches(view, range, random.nextBoolean(), 1 + random.nextInt(200));
    }
  }

  /**
   * Installs batches 1 to 10 as one run, and takes {@code stepCount} steps of a run of batches 11
   * to 20. Returns a copy of the files, which lacks the memtables as after a crash.
   */
  private Path copyStoreAfterSteps(int stepCount) throws IOException {
    RocksDatabase.loadLibrary();
    Path store = root.resolve("store");
    Path copy = Files.createDirectory(root.resolve("copy"));
    try (RocksOptions options = new RocksOptions(MEMORY_BYTES);
        RocksDatabase database = new RocksDatabase(store, options, error -> {});
        WriteBuffer buffer = new WriteBuffer(database::openView)) {
      RunInstaller installer = new RunInstaller(database);
      BatchBuilder builder = new BatchBuilder(64 << 20, buffer);
      for (int runIndex = 0; runIndex < 2; runIndex++) {
        List<BufferedBatch> batches = new ArrayList<>();
        for (int number = 10 * runIndex + 1; number <= 10 * runIndex + 10; number++) {
          batches.add(
              builder.buildBatch(StoreModel.createBatch(CRASH_SEED, number), new StoreModel()));
        }
        installer.startRun(batches);
        for (int i = 0; i < (runIndex == 0 ? RunInstaller.Step.values().length : stepCount); i++) {
          assertThat(installer.runStep(true, fraction -> {})).isTrue();
        }
      }
      for (String name : DurableFiles.listNames(store)) {
        Files.copy(store.resolve(name), copy.resolve(name));
      }
    }
    return copy;
  }

  private static void checkStoreIsDamaged(Path directory) {
    try (RocksOptions options = new RocksOptions(MEMORY_BYTES)) {
      assertThatThrownBy(() -> new RocksDatabase(directory, options, error -> {}).close())
          .isInstanceOf(DamagedStorageException.class);
    }
  }

  private static Map<Path, byte[]> readStagedFiles(Path directory) throws IOException {
    Map<Path, byte[]> bytesByFile = new HashMap<>();
    for (String name : DurableFiles.listNames(directory)) {
      if (name.startsWith(RunInstaller.STAGED_FILE_PREFIX)) {
        bytesByFile.put(directory.resolve(name), Files.readAllBytes(directory.resolve(name)));
      }
    }
    return bytesByFile;
  }

  private static StoreModel buildModel(int batchCount) {
    StoreModel model = new StoreModel();
    for (int number = 1; number <= batchCount; number++) {
      model.applyBatch(StoreModel.createBatch(CRASH_SEED, number));
    }
    return model;
  }

  /** Returns the last batch that the process reported as durable before {@code delayMs}. */
  private long runUntilKilled(int durableCount, int delayMs) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                WriterProcess.class.getName(),
                root.toString())
            .redirectErrorStream(true)
            .start();
    try (BufferedReader output = process.inputReader()) {
      String line = "";
      for (int i = 0; i < durableCount; i += line.startsWith("durable ") ? 1 : 0) {
        String previousLine = line;
        line = output.readLine();
        assertThat(line).as("the line after '%s'", previousLine).isNotNull();
      }
      Thread.sleep(delayMs);
      return Long.parseLong(line.substring("durable ".length()));
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  private static byte[] encodeKey(int index) {
    return StoreKeys.encodeDataKey(7, ByteBuffer.allocate(Integer.BYTES).putInt(index).array());
  }

  private StorageFixture openFixture(int clusterVersion) throws IOException {
    return new StorageFixture(root.resolve("data"), root, clusterVersion, MEMORY_BYTES);
  }

  private Path getStorePath() {
    return root.resolve("data/state/store");
  }
}
