package io.probekv.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.probekv.core.storage.StoreKeys;
import io.probekv.protocol.peer.LogEntry;
import io.probekv.protocol.wire.ClusterVersions;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Fills a real file system. A child process mounts it in a user namespace, which needs no root.
 * Where such namespaces are disabled, the test is skipped, unless {@code -Dprobekv.requireAllTests}
 * is set, as it is in CI.
 */
@Timeout(120)
class FullDiskTest {
  private static final int VALUE_COUNT = 20;
  private static final long DISK_BYTES = 1L << 30;

  @TempDir Path directory;

  /** The child process. Its arguments are the mount point and a directory on another disk. */
  static final class Scenario {
    public static void main(String[] arguments) {
      try {
        checkFullDisk(Path.of(arguments[0]), Path.of(arguments[1]));
        checkFlushFailureDuringWriteStall(Path.of(arguments[0]), Path.of(arguments[1]));
        checkOverwritesWithLittleFreeSpace(Path.of(arguments[0]), Path.of(arguments[1]));
      } catch (Exception | AssertionError e) {
        e.printStackTrace();
        System.exit(1);
      }
      System.exit(0);
    }

    private Scenario() {}
  }

  @Test
  void logAndStoreWaitOnAFullDiskAndLoseNothingOnceThereIsSpace() throws Exception {
    Path mountPoint = Files.createDirectory(directory.resolve("disk"));
    Path output = directory.resolve("output");
    assumeTrue(
        Boolean.getBoolean("probekv.requireAllTests")
            || runWithSmallDisk(mountPoint, output, "true") == 0,
        "needs unshare and Linux's unprivileged user namespaces");
    int exitCode =
        runWithSmallDisk(
            mountPoint,
            output,
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-ea",
            "-Xmx256m",
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            Scenario.class.getName(),
            mountPoint.toString(),
            directory.toString());
    assertThat(exitCode).as("%s", Files.readString(output)).isZero();
  }

  /** Returns the exit code of {@code command}, for which {@code mountPoint} is an empty disk. */
  private static int runWithSmallDisk(Path mountPoint, Path output, String... command)
      throws IOException, InterruptedException {
    String mountScript = "mount -t tmpfs -o size=" + DISK_BYTES + " tmpfs \"$0\" && exec \"$@\"";
    List<String> arguments =
        new ArrayList<>(List.of("env", "unshare", "--map-root-user", "--mount"));
    arguments.addAll(List.of("sh", "-c", mountScript, mountPoint.toString()));
    arguments.addAll(List.of(command));
    Process process =
        new ProcessBuilder(arguments)
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      return process.waitFor();
    } finally {
      process.destroyForcibly();
    }
  }

  private static void checkFullDisk(Path root, Path counterDirectory) throws Exception {
    assertThat(Files.getFileStore(root).getTotalSpace())
        .as("size of %s", root)
        .isEqualTo(DISK_BYTES);
    byte[] value = new byte[1 << 20];
    try (StorageFixture fixture = new StorageFixture(root.resolve("data"), counterDirectory)) {
      Path filler = root.resolve("filler");
      assertThatThrownBy(() -> fillDisk(filler)).isInstanceOf(IOException.class);
      CompletableFuture<Boolean> synced = new CompletableFuture<>();
      CompletableFuture<Boolean> flushed = new CompletableFuture<>();
      for (int index = 1; index <= VALUE_COUNT; index++) {
        byte[] key = StoreKeys.encodeDataKey(index, new byte[0]);
        fixture.log.appendEntry(1, index, new LogEntry(1, 0, value));
        fixture.store.write(writer -> writer.put(key, value), () -> {});
        fixture.store.flush(() -> flushed.complete(Files.notExists(filler)));
      }
      fixture.log.sync(() -> synced.complete(Files.notExists(filler)));
      CompletableFuture<Boolean> wasReportedFull =
          CompletableFuture.supplyAsync(
              () -> {
                boolean isFull = fixture.storage.isDiskFull();
                return filler.toFile().delete() && isFull;
              },
              CompletableFuture.delayedExecutor(8, TimeUnit.SECONDS));
      fixture.awaitCallback(fixture.log::sync);
      fixture.awaitCallback(fixture.store::flush);
      assertThat(wasReportedFull.join()).isTrue();
      assertThat(synced).as("synced only with space").isCompletedWithValue(true);
      assertThat(flushed).as("flushed only with space").isCompletedWithValue(true);
      assertThat(fixture.fatalErrors).isEmpty();
    }
    try (StorageFixture fixture = new StorageFixture(root.resolve("data"), counterDirectory)) {
      assertThat(fixture.readEntries(1, 1)).hasSize(VALUE_COUNT);
      for (int index = 1; index <= VALUE_COUNT; index++) {
        assertThat(fixture.store.get(StoreKeys.encodeDataKey(index, new byte[0])))
            .hasSize(value.length);
      }
    }
  }

  /**
   * The first flush has space for part of its file, so it fails after the writes have filled every
   * memtable.
   */
  private static void checkFlushFailureDuringWriteStall(Path root, Path counterDirectory)
      throws Exception {
    byte[] value = new byte[1 << 20];
    try (StorageFixture fixture = new StorageFixture(root.resolve("data"), counterDirectory)) {
      Path filler = root.resolve("filler");
      Path reserve = Files.write(root.resolve("reserve"), new byte[3 << 20]);
      assertThatThrownBy(() -> fillDisk(filler)).isInstanceOf(IOException.class);
      Files.delete(reserve);
      for (int index = 1; index <= VALUE_COUNT; index++) {
        byte[] key = StoreKeys.encodeDataKey(VALUE_COUNT + index, new byte[0]);
        fixture.store.write(writer -> writer.put(key, value), () -> {});
      }
      CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS)
          .execute(() -> filler.toFile().delete());
      fixture.awaitCallback(fixture.store::flush);
      assertThat(fixture.fatalErrors).isEmpty();
      assertThat(fixture.store.get(StoreKeys.encodeDataKey(2 * VALUE_COUNT, new byte[0])))
          .hasSize(value.length);
    }
  }

  /** The store's keys take four times the space that is left above the reserve. */
  private static void checkOverwritesWithLittleFreeSpace(Path root, Path counterDirectory)
      throws Exception {
    int keysPerBatch = 64;
    int batchCount = 320;
    byte[] value = new byte[(1 << 20) / keysPerBatch];
    SplittableRandom random = new SplittableRandom(1);
    try (StorageFixture fixture =
        new StorageFixture(
            root.resolve("data"), counterDirectory, ClusterVersions.THIRD, 128 << 20)) {
      long fillerBytes = Files.getFileStore(root).getUsableSpace() - DISK_BYTES / 8 - (400 << 20);
      try (OutputStream filler = Files.newOutputStream(root.resolve("filler"))) {
        for (long sizeBytes = 0; sizeBytes < fillerBytes; sizeBytes += value.length) {
          filler.write(value);
        }
      }
      for (int batch = 0; batch < 2 * batchCount; batch++) {
        int remainder = batch < batchCount ? batch : random.nextInt(batchCount);
        while (fixture.storage.isDiskFull()) {
          assertThat(fixture.fatalErrors).isEmpty();
          Thread.sleep(10);
        }
        fixture.writeBatch(
            writer -> {
              for (int index = 0; index < keysPerBatch; index++) {
                int slot = index * batchCount + remainder;
                writer.put(StoreKeys.encodeDataKey(slot / 2, new byte[] {(byte) slot}), value);
              }
            });
      }
      fixture.awaitCallback(fixture.store::flush);
      assertThat(fixture.fatalErrors).isEmpty();
    }
  }

  private static void fillDisk(Path file) throws IOException {
    byte[] block = new byte[4096];
    try (OutputStream output = Files.newOutputStream(file)) {
      while (true) {
        output.write(block);
      }
    }
  }
}
