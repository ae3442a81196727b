package io.probekv.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.junit.jupiter.api.Test;

final class DiskSpaceTest {
  @Test
  void onlyALackOfSpaceIsRetriedOnANearlyFullDisk() {
    DiskSpace diskSpace = new DiskSpace(() -> 1L << 30, () -> 64L << 20);

    assertThat(diskSpace.isFull()).isTrue();
    diskSpace.rethrowUnlessFull(new IOException("No space left on device"));
    assertThatThrownBy(() -> diskSpace.rethrowUnlessFull(new IOException("Input/output error")))
        .isInstanceOf(UncheckedIOException.class);
  }

  @Test
  void fileSystemThatReportsNoSizeLimitsNothing() {
    DiskSpace diskSpace = new DiskSpace(() -> 0, () -> 0);

    assertThat(diskSpace.getFreeBytes()).isGreaterThan(1L << 40);
    assertThat(
            StorageSettings.forMemory(16 << 20).computeWriteBufferBytes(diskSpace.getTotalBytes()))
        .isEqualTo(5 << 20);
  }
}
