package io.probekv.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.protocol.Key;
import io.probekv.protocol.ScanEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFileTest {
  @TempDir Path directory;

  @Test
  void everyBitFlipTruncationAndAppendedByteIsRefused() throws IOException {
    Path file = directory.resolve("backup");
    BackupBlock.Trailer trailer = new BackupBlock.Trailer(-5, 1000, 2);
    try (BackupWriter writer = new BackupWriter(file)) {
      writer.writeBlock(
          new BackupBlock.Entries(List.of(new ScanEntry(Key.of("a"), new byte[] {1}, 0))));
      writer.writeBlock(
          new BackupBlock.Entries(List.of(new ScanEntry(Key.of("b"), new byte[0], 77))));
      writer.writeBlock(trailer);
    }
    List<ScanEntry> entries = new ArrayList<>();
    assertThat(BackupReader.readBackup(file, entries::addAll)).isEqualTo(trailer);
    assertThat(entries).extracting(ScanEntry::expiresAtMicros).containsExactly(0L, 77L);
    byte[] original = Files.readAllBytes(file);
    assertRefused(Arrays.copyOf(original, original.length + 1));
    for (int offset = 0; offset < original.length; offset++) {
      assertRefused(Arrays.copyOf(original, offset));
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        byte[] damaged = original.clone();
        damaged[offset] ^= (byte) (1 << bit);
        assertRefused(damaged);
      }
    }
  }

  private void assertRefused(byte[] contents) throws IOException {
    Path file = Files.write(directory.resolve("damaged"), contents);
    assertThatThrownBy(() -> BackupReader.readBackup(file, entries -> {}))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(file.toString());
  }
}
