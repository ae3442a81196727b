package io.probekv.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.storage.StoreKeys;
import io.probekv.protocol.wire.ClusterVersions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlobFilesTest {
  private static final byte[] VALUE = new byte[100_000];

  @TempDir Path root;

  @Test
  void noBlobFileIsWrittenBeforeFinalization() throws Exception {
    try (var fixture =
        new StorageFixture(root.resolve("data"), root, ClusterVersions.SECOND, 16 << 20)) {
      writeChunks(fixture, 0);
    }
    assertThat(listBlobFiles()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "flip", "truncate", "delete"})
  void damageIsQuarantinedAtStartup(String damage) throws Exception {
    try (StorageFixture fixture = new StorageFixture(root.resolve("data"), root)) {
      writeFirstBlobFile(fixture);
    }
    Path file = listBlobFiles().get(0);
    byte[] bytes = Files.readAllBytes(file);
    switch (damage) {
      case "flip" -> {
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);
      }
      case "truncate" -> Files.write(file, Arrays.copyOf(bytes, bytes.length - 1000));
      case "delete" -> Files.delete(file);
      default -> {}
    }

    try (StorageFixture fixture = new StorageFixture(root.resolve("data"), root)) {
      assertThat(fixture.storage.wasDamaged()).isEqualTo(!damage.equals("none"));
    }
  }

  @Test
  void fewRemainingValuesDoNotKeepTheSpaceOfDeletedOnes() throws Exception {
    try (StorageFixture fixture = new StorageFixture(root.resolve("data"), root)) {
      writeFirstBlobFile(fixture);
      for (int round = 1; round <= 10; round++) {
        writeChunks(fixture, round);
      }
      assertThat(sumBlobBytes()).isGreaterThan(15_000_000);

      fixture.writeBatch(writer -> writer.deleteRange(StoreKeys.getMetadataRange(1, "feed")));

      long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
      while (sumBlobBytes() > 2_000_000) {
        assertThat(System.nanoTime() - deadlineNanos).as("timeout").isNegative();
        Thread.sleep(100);
      }
      for (int round = 1; round <= 10; round++) {
        assertThat(fixture.store.get(StoreKeys.encodeMetadataKey(2, "feed/" + round)))
            .isEqualTo(VALUE);
      }
    }
  }

  @Test
  void startDeletesObsoleteFilesThatAStopLeftBehind() throws Exception {
    try (StorageFixture fixture = new StorageFixture(root.resolve("data"), root)) {
      writeFirstBlobFile(fixture);
    }
    Path trash = root.resolve("data/state/store/000001.blob.trash");
    Files.write(trash, new byte[9 << 20]);

    try (StorageFixture fixture = new StorageFixture(root.resolve("data"), root)) {
      assertThat(fixture.storage.wasDamaged()).isFalse();
      long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
      while (Files.exists(trash)) {
        assertThat(System.nanoTime() - deadlineNanos).as("timeout").isNegative();
        Thread.sleep(10);
      }
    }
  }

  /** Another thread enables blob files. */
  private void writeFirstBlobFile(StorageFixture fixture) throws Exception {
    for (int attempt = 0; listBlobFiles().isEmpty(); attempt++) {
      assertThat(attempt).isLessThan(1000);
      writeChunks(fixture, 0);
    }
  }

  private static void writeChunks(StorageFixture fixture, int round) throws InterruptedException {
    fixture.writeBatch(
        writer -> {
          writer.put(StoreKeys.encodeMetadataKey(2, "feed/" + round), VALUE);
          for (int index = 0; index < 15; index++) {
            writer.put(StoreKeys.encodeMetadataKey(1, "feed/" + round + "/" + index), VALUE);
          }
        });
    fixture.awaitCallback(fixture.store::flush);
  }

  private long sumBlobBytes() throws IOException {
    return listBlobFiles().stream().mapToLong(file -> file.toFile().length()).sum();
  }

  private List<Path> listBlobFiles() throws IOException {
    try (Stream<Path> files = Files.list(root.resolve("data/state/store"))) {
      return files.filter(file -> file.toString().endsWith(".blob")).toList();
    }
  }
}
