package io.probekv.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.storage.DamagedStorageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

final class SuspectFileTest {
  @TempDir Path state;

  @Test
  void onlyABlockThatKeepsFailingBesideReadableOnesIsBad() {
    AtomicInteger failureCount = new AtomicInteger();

    assertThat(SuspectFile.findBadBlock(10, index -> index != 4, Duration.ZERO)).isEqualTo(4);
    assertThat(SuspectFile.findBadBlock(10, index -> index != 9, Duration.ZERO)).isEqualTo(9);
    assertThat(SuspectFile.findBadBlock(10, index -> false, Duration.ZERO)).isEqualTo(-1);
    assertThat(SuspectFile.findBadBlock(10, index -> index < 4, Duration.ZERO)).isEqualTo(-1);
    assertThat(
            SuspectFile.findBadBlock(
                10, index -> index != 4 || failureCount.incrementAndGet() > 3, Duration.ZERO))
        .isEqualTo(-1);
  }

  @Test
  void fileThatIsReadableAtTheNextStartIsForgotten() throws IOException {
    Path table = Files.createDirectory(state.resolve("store")).resolve("000011.sst");
    Files.write(table, new byte[10_000]);
    SuspectFile suspect = new SuspectFile(state);

    suspect.recordError(new IOException("While pread len 9: " + table + ": Input/output error"));
    assertThat(state.resolve(SuspectFile.MARKER_NAME)).hasContent("store/000011.sst");
    suspect.checkFile();

    assertThat(state.resolve(SuspectFile.MARKER_NAME)).doesNotExist();
  }

  @Test
  void ioErrorThatRocksDbCallsACorruptionIsNoDamage() {
    assertThat(convertCorruption("IO error: While open a file: 000011.sst: Input/output error"))
        .isInstanceOf(UncheckedIOException.class);
    assertThat(convertCorruption("block checksum mismatch"))
        .isInstanceOf(DamagedStorageException.class);
  }

  private static RuntimeException convertCorruption(String message) {
    return RocksErrors.convertError(
        new RocksDBException(
            message, new Status(Status.Code.Corruption, Status.SubCode.None, message)));
  }
}
