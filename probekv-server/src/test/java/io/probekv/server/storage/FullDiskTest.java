package io.probekv.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.core.storage.StoreKeys;
import io.probekv.protocol.peer.LogEntry;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Fills a real file system, so it runs only with {@code -Dprobekv.smallDisk=} the mount point of a
 * scratch one of 1 to 2 GiB.
 */
@EnabledIfSystemProperty(named = "probekv.smallDisk", matches = ".+")
class FullDiskTest {
  private static final int VALUE_COUNT = 20;
  @TempDir Path counterDirectory;

  @Test
  void logAndStoreWaitOnAFullDiskAndLoseNothingOnceThereIsSpace() throws Exception {
    Path root = Files.createTempDirectory(Path.of(System.getProperty("probekv.smallDisk")), "full");
    assertThat(Files.getFileStore(root).getTotalSpace())
        .as("size of probekv.smallDisk")
        .isLessThanOrEqualTo(2L << 30);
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

  private static void fillDisk(Path file) throws IOException {
    byte[] block = new byte[4096];
    try (OutputStream output = Files.newOutputStream(file)) {
      while (true) {
        output.write(block);
      }
    }
  }
}
