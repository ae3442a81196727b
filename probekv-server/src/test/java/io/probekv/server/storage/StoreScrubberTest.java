package io.probekv.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.probekv.core.storage.DamagedStorageException;
import io.probekv.core.storage.StoreKeys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.LiveFileMetaData;

class StoreScrubberTest {
  @TempDir Path root;
  private Path store;
  private Path table;

  @BeforeEach
  void writeTable() throws Exception {
    try (StorageFixture fixture = new StorageFixture(root.resolve("data"), root)) {
      fixture.store.write(
          writer -> writer.put(StoreKeys.encodeDataKey(5, new byte[1]), new byte[100]), () -> {});
      fixture.awaitCallback(fixture.store::flush);
    }
    store = root.resolve("data/state/store");
    LiveFileMetaData file = StoreFiles.readManifest(store).tableFiles().get(0);
    table = Path.of(file.path(), file.fileName());
  }

  @Test
  void damageBeyondTheStartupBudgetIsReportedWithoutARead() throws Exception {
    damageDataBlock();
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    try (RocksOptions options = new RocksOptions(16 << 20);
        RocksDatabase database = new RocksDatabase(store, options, error -> {});
        StoreScrubber scrubber =
            new StoreScrubber(
                database.getFileSet().listTableFiles(), List.of(), 0, failure::complete)) {
      scrubber.start(database);
      assertThat(failure.get(30, TimeUnit.SECONDS)).isInstanceOf(DamagedStorageException.class);
    }
  }

  @Test
  void damageToOnlyTheUsersDataIsQuarantinedAtStartup() throws IOException {
    damageDataBlock();
    try (StorageFixture fixture = new StorageFixture(root.resolve("data"), root)) {
      assertThat(fixture.storage.wasDamaged()).isTrue();
    }
  }

  /** Any other exception would stop every start of the server, instead of causing a quarantine. */
  @Test
  void everyBitFlipInATableFooterOrTheCurrentFileIsDamageOrHarmless() throws IOException {
    for (Path file : List.of(table, store.resolve("CURRENT"))) {
      byte[] original = Files.readAllBytes(file);
      List<Throwable> errors = new ArrayList<>();
      for (int bit = Math.max(0, original.length - 64) * Byte.SIZE;
          bit < original.length * Byte.SIZE;
          bit++) {
        byte[] damaged = original.clone();
        damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
        Files.write(file, damaged);
        errors.add(
            catchThrowable(
                () -> {
                  StoreFiles.readManifest(store);
                  StoreFiles.verifyTable(table);
                }));
      }
      Files.write(file, original);
      assertThat(errors)
          .filteredOn(Objects::nonNull)
          .isNotEmpty()
          .allMatch(DamagedStorageException.class::isInstance);
    }
  }

  private void damageDataBlock() throws IOException {
    byte[] bytes = Files.readAllBytes(table);
    bytes[20] ^= 1;
    Files.write(table, bytes);
  }
}
