package io.probekv.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.protocol.Key;
import io.probekv.protocol.ValueKind;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class BackupFileTest extends BackupFixture {
  @Test
  void everyBitFlipTruncationAndAppendedByteOfFormat2IsRefused() throws IOException {
    Path file = directory.resolve("backup");
    try (OutputStream output = Files.newOutputStream(file)) {
      output.write("probekv backup 2\n".getBytes(StandardCharsets.US_ASCII));
      BackupWriter writer = new BackupWriter(output, new CRC32C());
      writer.writeBlock(
          new BackupBlock.Entries(
              List.of(new BackupEntry(Key.of("a"), new byte[] {1}, 0, ValueKind.PLAIN))));
      writer.writeBlock(
          new BackupBlock.Entries(
              List.of(new BackupEntry(Key.of("b"), new byte[0], 77, ValueKind.RECORD))));
      writer.writeBlock(new BackupBlock.Trailer(-5, 1000, 2));
    }
    assertThat(readLatestEntries(file)).extracting(BackupEntry::ttlMs).containsExactly(0L, 77L);

    byte[] original = Files.readAllBytes(file);
    assertRefused(Arrays.copyOf(original, original.length + 1));
    for (int offset = 0; offset < original.length; offset++) {
      assertRefused(Arrays.copyOf(original, offset));
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        assertRefused(flipBit(original, offset, bit));
      }
    }
  }

  @Test
  void bitFlipTruncationAndAppendedByteOfFormat3AreRefused() throws IOException {
    Path file = directory.resolve("backup");
    try (FileDestination destination = new FileDestination(file)) {
      destination.startBackup(HEADER);
      writeSnapshot(destination, 1, createEntry("a", "1", 0));
      writeCommit(destination, 2, createAdd("a", 1));
      destination.writeBlock(new BackupBlock.End());
      destination.publishFile();
    }
    assertThat(describeState(file, 2, "")).isEqualTo("a=2");

    byte[] original = Files.readAllBytes(file);
    assertRefused(Arrays.copyOf(original, original.length + 1));
    // The 256 ranges' blocks are alike, so the middle is only sampled.
    for (int offset = 0; offset < original.length; ) {
      assertRefused(Arrays.copyOf(original, offset));
      assertRefused(flipBit(original, offset, offset % Byte.SIZE));
      offset += offset < 100 || offset > original.length - 250 ? 1 : 101;
    }
  }

  @Test
  void runsOfOneFileShareALeaseAndACopyHasItsOwn() throws IOException {
    long backupId;
    try (FileDestination original = new FileDestination(directory.resolve("backup"))) {
      backupId = original.computeLeaseId(HEADER.backupId());
      original.startBackup(new BackupBlock.Header(HEADER.clusterId(), backupId, START));
    }
    Files.copy(
        directory.resolve("backup.partial"),
        directory.resolve("copy.partial"),
        StandardCopyOption.COPY_ATTRIBUTES);

    try (FileDestination resumed = new FileDestination(directory.resolve("./backup"));
        FileDestination copy = new FileDestination(directory.resolve("copy"))) {
      assertThat(resumed.computeLeaseId(backupId)).isEqualTo(backupId);
      assertThat(copy.computeLeaseId(backupId)).isNotEqualTo(backupId);
    }
  }

  @Test
  void interruptedFileResumesAfterItsLastWholeBlock() throws IOException {
    Path file = directory.resolve("backup");
    try (FileDestination destination = new FileDestination(file)) {
      destination.startBackup(HEADER);
      writeCommit(destination, 2, createAdd("a", 1));
      writeSnapshot(destination, 1, createEntry("a", "1", 0));
    }
    try (FileChannel partial =
        FileChannel.open(directory.resolve("backup.partial"), StandardOpenOption.WRITE)) {
      partial.truncate(partial.size() - 3);
    }
    try (FileDestination destination = new FileDestination(file)) {
      assertThat(destination.resumeBackup().listMissingRanges()).hasSize(1);
      writeSnapshot(destination, 3);
      writeCommit(destination, 4, createAdd("a", 1));
      destination.writeBlock(new BackupBlock.End());
      destination.publishFile();
    }

    assertThat(describeState(file, 4, "")).isEqualTo("a=3");
    assertThat(directory.toFile().list()).containsExactly("backup");
  }

  @Test
  void format1EntriesAreUntypedAndKeepTheLifetimeThatRemainedAtTheBackup() throws IOException {
    List<BackupEntry> entries = readLatestEntries(Path.of("src/test/resources/format-1.backup"));

    assertThat(entries)
        .extracting(entry -> entry.key() + "=" + new String(entry.value(), StandardCharsets.UTF_8))
        .containsExactly("balance=100", "payment=Sdone");
    assertThat(entries).extracting(BackupEntry::kind).containsOnly(ValueKind.UNTYPED);
    assertThat(entries.get(0).ttlMs()).isZero();
    // The key was written with a TTL of 60 s, a few seconds before the backup.
    assertThat(entries.get(1).ttlMs()).isBetween(45_000L, 60_000L);
  }

  @Test
  void committedBackupsOfFormats2And3Restore() throws IOException {
    assertThat(readLatestEntries(Path.of("src/test/resources/format-2.backup")))
        .extracting(entry -> entry.key() + " " + entry.isPersistent())
        .containsExactly("balance true", "payment false");

    Path continuous = Path.of("src/test/resources/format-3");
    assertThat(BackupIndex.verifyBackup(continuous).findDamage()).isNull();
    assertThat(readLatestEntries(continuous))
        .extracting(entry -> entry.key() + "=" + new String(entry.value(), StandardCharsets.UTF_8))
        .containsExactly("balance=105", "note=text");
  }

  private List<BackupEntry> readLatestEntries(Path file) throws IOException {
    BackupIndex index = BackupIndex.verifyBackup(file);
    return readEntries(index, index.getState().resolvedTimestamp(), "");
  }

  private static byte[] flipBit(byte[] original, int offset, int bit) {
    byte[] damaged = original.clone();
    damaged[offset] ^= (byte) (1 << bit);
    return damaged;
  }

  private void assertRefused(byte[] contents) throws IOException {
    Path file = Files.write(directory.resolve("damaged"), contents);
    assertThatThrownBy(() -> BackupIndex.verifyBackup(file))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(file.toString());
  }
}
