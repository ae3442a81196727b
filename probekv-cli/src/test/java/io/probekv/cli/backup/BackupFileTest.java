package io.probekv.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.protocol.Key;
import io.probekv.protocol.ValueKind;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFileTest {
  @TempDir Path directory;

  @Test
  void everyBitFlipTruncationAndAppendedByteIsRefused() throws IOException {
    Path file = directory.resolve("backup");
    BackupBlock.Trailer trailer = new BackupBlock.Trailer(-5, 1000, 2);
    try (BackupWriter writer = new BackupWriter(Files.newOutputStream(file))) {
      writer.writeBlock(
          new BackupBlock.Entries(
              List.of(new BackupEntry(Key.of("a"), new byte[] {1}, 0, ValueKind.PLAIN))));
      writer.writeBlock(
          new BackupBlock.Entries(
              List.of(new BackupEntry(Key.of("b"), new byte[0], 77, ValueKind.RECORD))));
      writer.writeBlock(trailer);
    }
    List<BackupEntry> entries = new ArrayList<>();
    assertThat(VerifiedBackup.verifyFile(file, entries::addAll).trailer()).isEqualTo(trailer);
    assertThat(entries).extracting(BackupEntry::ttlMs).containsExactly(0L, 77L);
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

  @Test
  void format1EntriesAreUntypedAndKeepTheLifetimeThatRemainedAtTheBackup() throws IOException {
    List<BackupEntry> entries = new ArrayList<>();
    VerifiedBackup.verifyFile(Path.of("src/test/resources/format-1.backup"), unused -> {})
        .readEntries(entries::addAll);
    entries.sort(Comparator.comparing(entry -> entry.key().toString()));
    assertThat(entries)
        .extracting(entry -> entry.key() + "=" + new String(entry.value(), StandardCharsets.UTF_8))
        .containsExactly("balance=100", "payment=Sdone");
    assertThat(entries).extracting(BackupEntry::kind).containsOnly(ValueKind.UNTYPED);
    assertThat(entries.get(0).ttlMs()).isZero();
    // The key was written with a TTL of 60 s, a few seconds before the backup.
    assertThat(entries.get(1).ttlMs()).isBetween(45_000L, 60_000L);
  }

  private void assertRefused(byte[] contents) throws IOException {
    Path file = Files.write(directory.resolve("damaged"), contents);
    assertThatThrownBy(() -> VerifiedBackup.verifyFile(file, entries -> {}))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(file.toString());
  }
}
