package io.probekv.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ContinuousBackupTest extends BackupFixture {
  private Path backup;

  /** Three runs, and so three files, with one commit each after the snapshot at offset 10. */
  @BeforeEach
  void writeBackup() throws IOException {
    backup = directory.resolve("backup");
    try (BackupDestination destination = new DirectoryDestination(backup)) {
      destination.startBackup(HEADER);
      writeCommit(destination, 5, createAdd("counter", 1));
      writeSnapshot(destination, 10, createEntry("counter", "3", 0), createEntry("ttl", "5", 4000));
      writeCommit(destination, 10, createAdd("counter", 2));
      writeCommit(destination, 20, createAdd("counter", 4), createPut("new", "x", 0));
    }
    appendCommit(30, new Write.Delete(Key.of("counter")));
    appendCommit(40, createAdd("counter", 8));
  }

  private void appendCommit(long offset, Write... writes) throws IOException {
    try (BackupDestination destination = new DirectoryDestination(backup)) {
      destination.resumeBackup();
      writeCommit(destination, offset, writes);
    }
  }

  @Test
  void addsThatOverlapTheSnapshotApplyOnceAndACommitsOwnTimestampIncludesIt() throws IOException {
    assertThat(describeState(backup, 19, "")).isEqualTo("counter=3 ttl=5/4000");
    assertThat(describeState(backup, 20, "")).isEqualTo("counter=7 new=x ttl=5/4000");
    assertThat(describeState(backup, 30, "")).isEqualTo("new=x ttl=5/4000");
    assertThat(describeState(backup, 40, "c")).isEqualTo("counter=8");
  }

  @Test
  void keyExpiresLateAndAnAddThenCountsFromZero() throws IOException {
    appendCommit(9_000_000, createAdd("ttl", 1));

    assertThat(describeState(backup, 4_000_010, "ttl")).isEqualTo("ttl=5/750");
    assertThat(describeState(backup, 5_000_010, "ttl")).isEmpty();
    assertThat(describeState(backup, 9_000_000, "ttl")).isEqualTo("ttl=1");
  }

  @Test
  void leaseKeepsTheSyncedChangesThatAnOlderCopyNeeds() throws IOException {
    try (BackupDestination destination = new DirectoryDestination(backup)) {
      destination.resumeBackup();
      writeCommit(destination, 50, createAdd("counter", 1));
      destination.syncBlocks();

      assertThat(destination.getSavedTimestamp()).isLessThanOrEqualTo(HEADER.startTimestamp());
    }
  }

  @Test
  void unfinishedWriteIsIgnoredAndThenReplaced() throws IOException {
    Files.write(Manifest.getDataFile(backup, 3), new byte[9], StandardOpenOption.APPEND);
    assertThat(BackupIndex.verifyBackup(backup).findDamage()).isNull();

    appendCommit(50, createAdd("counter", 1));
    assertThat(BackupIndex.verifyBackup(backup).findDamage()).isNull();
    assertThat(describeState(backup, 50, "counter")).isEqualTo("counter=9");
  }

  @Test
  void missingFileEndsTheRestorableRange() throws IOException {
    Files.delete(Manifest.getDataFile(backup, 2));

    assertDamagedAfter(20, "has a gap");
    assertThatThrownBy(() -> appendCommit(50)).hasMessageContaining("missing");
  }

  @Test
  void replacedFileIsAGap() throws IOException {
    Files.write(
        Manifest.getDataFile(backup, 2), Files.readAllBytes(Manifest.getDataFile(backup, 3)));

    assertDamagedAfter(20, "gap in the changes");
  }

  @Test
  void truncatedLastFileIsNotMistakenForTheEnd() throws IOException {
    try (FileChannel file =
        FileChannel.open(Manifest.getDataFile(backup, 3), StandardOpenOption.WRITE)) {
      file.truncate(file.size() - 1);
    }

    assertDamagedAfter(30, "truncated");
  }

  @Test
  void lostManifestLeavesTheDataRestorable() throws IOException {
    Files.delete(backup.resolve(Manifest.FILE_NAME));

    assertDamagedAfter(40, "manifest is missing");
  }

  @Test
  void nextFileExistsOnlyAfterTheManifestHasTheFinalLengthOfThePrevious() throws IOException {
    try (BackupDestination destination = new DirectoryDestination(backup, 1)) {
      destination.resumeBackup();
      Files.createDirectories(backup.resolve("manifest.tmp/undeletable"));
      assertThatThrownBy(() -> writeCommit(destination, 50)).isInstanceOf(IOException.class);
    }
    assertThat(Manifest.getDataFile(backup, 4)).exists();
    assertThat(Manifest.getDataFile(backup, 5)).doesNotExist();
  }

  @Test
  void preparedFilesReceiveNoData() throws IOException {
    Path foreign = Files.createFile(directory.resolve("foreign"));
    Files.setPosixFilePermissions(foreign, PosixFilePermissions.fromString("rw-rw-rw-"));
    Files.createLink(Manifest.getDataFile(backup, 4), foreign);
    Files.createSymbolicLink(backup.resolve("manifest.tmp"), foreign);
    Files.createLink(directory.resolve("single.partial"), foreign);
    appendCommit(50, createAdd("counter", 1));
    try (FileDestination destination = new FileDestination(directory.resolve("single"))) {
      destination.startBackup(HEADER);
    }
    assertThat(foreign).isEmptyFile();
    assertThat(describeState(backup, 50, "counter")).isEqualTo("counter=9");
  }

  @Test
  void partialFileThatOthersCanReadIsNotResumed() throws IOException {
    try (FileDestination destination = new FileDestination(directory.resolve("single"))) {
      destination.startBackup(HEADER);
    }
    Path partial = directory.resolve("single.partial");
    Files.setPosixFilePermissions(partial, PosixFilePermissions.fromString("rw-r--r--"));
    assertThatThrownBy(() -> new FileDestination(directory.resolve("single")))
        .hasMessageContainingAll("single.partial", "rw-r--r--");
    assertThat(partial).isNotEmptyFile();
  }

  @ParameterizedTest
  @ValueSource(strings = {"deleted", "emptied", "flipped"})
  void damagedTemporaryFileIsAnError(String damage) throws IOException {
    Path sortDirectory = Files.createDirectory(directory.resolve("sort"));
    try (RestorePoint point =
            new RestorePoint(
                BackupIndex.verifyBackup(backup),
                START + 40,
                Key.of("new"),
                SlotRanges.listIndexes(Key.of("new")),
                1,
                sortDirectory);
        Stream<Path> paths = Files.walk(sortDirectory)) {
      Path file = paths.filter(Files::isRegularFile).findFirst().orElseThrow();
      String contents = Files.readString(file, StandardCharsets.ISO_8859_1);
      Files.delete(file);
      if (!damage.equals("deleted")) {
        Files.writeString(
            file,
            damage.equals("emptied") ? "" : contents.replace('x', 'y'),
            StandardCharsets.ISO_8859_1);
      }
      assertThatThrownBy(point.openRange(SlotRanges.findIndex(Key.of("new")))::readEntry)
          .isInstanceOf(IOException.class)
          .hasMessageContaining(file.toString());
    }
  }

  @Test
  void timesAtWhichTheClusterHadARestoreMarkerAreFound() throws IOException {
    String markerKey = RestoreIntervals.MARKER_PREFIX + "name";
    appendCommit(50, createAdd(markerKey, 0));
    appendCommit(60, new Write.Delete(Key.of(markerKey)));
    appendCommit(70, createAdd(markerKey, 0));
    RestoreIntervals intervals = RestoreIntervals.readFrom(BackupIndex.verifyBackup(backup));
    assertThat(
            Stream.of(49, 50, 59, 60, 69, 70)
                .filter(offset -> intervals.findInterval(START + offset) != null))
        .containsExactly(50, 59, 70);
    assertThat(intervals.describeIntervals()).hasSize(2).last().asString().endsWith("backup's end");
  }

  @Test
  void renamedDirectoryFailsTheNextSync() throws IOException {
    try (BackupDestination destination = new DirectoryDestination(backup)) {
      destination.resumeBackup();
      Files.move(backup, directory.resolve("backup.old"));
      Files.createDirectory(backup);
      assertThatThrownBy(() -> writeCommit(destination, 50)).hasMessageContaining("was moved");
    }
    assertThat(backup).isEmptyDirectory();
  }

  @Test
  void changesOfOneHashTagBeyondOnePassAreMergedInKeyOrder() throws IOException {
    String value = "v".repeat(1 << 20);
    try (BackupDestination destination = new DirectoryDestination(backup)) {
      destination.resumeBackup();
      for (int i = 0; i < 40; i++) {
        writeCommit(
            destination,
            50 + i,
            createPut("{tag}" + (10 + i * 7 % 40), value, 0),
            createAdd("{tag}30:sum", 1));
      }
      writeCommit(destination, 90, new Write.Delete(Key.of("{tag}49")));
    }
    List<BackupEntry> entries = readEntries(BackupIndex.verifyBackup(backup), START + 90, "{tag}");
    assertThat(entries)
        .extracting(BackupEntry::key)
        .hasSize(40)
        .doesNotHaveDuplicates()
        .doesNotContain(Key.of("{tag}49"));
    assertThat(entries.get(21).value()).asString().isEqualTo("40");
  }

  private void assertDamagedAfter(long offset, String expectedMessage) throws IOException {
    BackupIndex index = BackupIndex.verifyBackup(backup);
    assertThat(index.getState().resolvedTimestamp()).isEqualTo(START + offset);
    assertThat(index.findDamage()).hasMessageContaining(expectedMessage);
  }
}
