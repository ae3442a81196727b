package io.probekv.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.client.ProbeKvException;
import io.probekv.client.ScanPage;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.ValueKind;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The objects of a backup: whatever happens to one, a reader gets an error and no wrong data. */
final class ObjectBackupTest {
  private static final long START = 1_800_000_000_000_000L;
  private static final Key KEY = Key.of("account");
  private static final int RANGE_INDEX = SlotRanges.findIndex(KEY);

  @TempDir Path directory;
  private final NavigableMap<String, byte[]> objectsByName = new ConcurrentSkipListMap<>();

  private final ObjectStore store =
      new ObjectStore() {
        @Override
        public byte[] getObject(String name) {
          return objectsByName.get(name);
        }

        @Override
        public void putObject(String name, byte[] contents) {
          objectsByName.put(name, contents);
        }

        @Override
        public void putObjectIfAbsent(String name, byte[] contents) {
          objectsByName.putIfAbsent(name, contents);
        }

        @Override
        public List<String> listObjects(String parent) {
          return objectsByName.keySet().stream()
              .filter(name -> name.startsWith(parent + "/"))
              .map(name -> name.substring(parent.length() + 1))
              .toList();
        }

        @Override
        public void close() {}
      };

  @ParameterizedTest
  @ValueSource(strings = {"", "a secret of more than thirty-two bytes"})
  void everyTruncatedAlteredSwappedOrMissingObjectIsAnError(String secret) throws IOException {
    writeBackup(secret);
    assertThat(verifyBackup(secret).getState().resolvedTimestamp()).isEqualTo(START + 30);
    assertThat(objectsByName.keySet()).anyMatch(name -> name.contains("/parts/"));

    for (String name : List.copyOf(objectsByName.keySet())) {
      byte[] intact = objectsByName.get(name);
      byte[] altered = intact.clone();
      altered[intact.length / 2] ^= 1;
      byte[] other =
          Objects.requireNonNullElse(objectsByName.higherEntry(name), objectsByName.firstEntry())
              .getValue();
      for (byte[] damaged :
          List.of(Arrays.copyOf(intact, intact.length - 1), new byte[0], altered, other)) {
        objectsByName.put(name, damaged);
        assertThatThrownBy(() -> verifyBackup(secret)).hasMessageContaining(name + " is damaged");
      }
      objectsByName.remove(name);
      assertThatThrownBy(() -> verifyBackup(secret)).as(name).hasMessageContaining("is missing");
      objectsByName.put(name, intact);
    }
  }

  @Test
  void anAlteredObjectWithACorrectedChecksumFailsItsAuthentication() throws IOException {
    String secret = "k".repeat(32);
    writeBackup(secret);
    byte[] header = objectsByName.get("header");
    header[header.length - 5] ^= 1;
    CRC32C checksum = new CRC32C();
    checksum.update("header".getBytes(StandardCharsets.UTF_8));
    checksum.update(header, 0, header.length - 4);
    ByteBuffer.wrap(header).putInt(header.length - 4, (int) checksum.getValue());

    assertThatThrownBy(() -> verifyBackup(secret))
        .hasMessageContaining("altered after its encryption");
  }

  @Test
  void aWrongOrMissingKeyIsNamed() throws IOException {
    writeBackup("a".repeat(32));
    assertThat(verifyBackup("a".repeat(32) + "\n").findDamage()).isNull();
    assertThatThrownBy(() -> verifyBackup("b".repeat(32))).hasMessageContaining("wrong key");
    assertThatThrownBy(() -> verifyBackup("")).hasMessageContaining("needs --backup-key-file");
    assertThatThrownBy(() -> verifyBackup("short")).hasMessageContaining("must have 32 to");

    objectsByName.clear();
    writeBackup("");
    assertThatThrownBy(() -> verifyBackup("a".repeat(32))).hasMessageContaining("is not encrypted");
  }

  @Test
  void segmentsOfADeposedCoordinatorHideNoneOfItsSuccessors() throws IOException {
    ObjectBackup backup = writeBackup("");
    writeSegment(backup, 10, 25);
    writeSegment(backup, 25, 28);

    BackupIndex index = verifyBackup("");

    assertThat(index.listChangeBlocks())
        .extracting(block -> block.afterTimestamp() - START)
        .containsExactly(0L, 10L, 20L);
    assertThat(index.getState().resolvedTimestamp()).isEqualTo(START + 30);
  }

  @Test
  void aGapLeavesTheEarlierTimesRestorable() throws IOException {
    ObjectBackup backup = writeBackup("");
    objectsByName.keySet().removeIf(name -> name.contains("changes/" + (START + 10)));

    BackupIndex index = backup.openIndex(true);

    assertThat(index.findDamage()).hasMessageContaining("has a gap");
    assertThat(index.getState().resolvedTimestamp()).isEqualTo(START + 10);
  }

  @Test
  void secondClusterCannotReplaceTheHeader() throws IOException {
    writeBackup("");

    assertThatThrownBy(
            () -> ObjectBackup.createBackup(openObjects(""), createHeader(2, 4, true), null))
        .hasMessageContaining("already has a backup, of cluster 0000000000000001");
    assertThat(verifyBackup("").getState().header().backupId()).isEqualTo(3);
  }

  @Test
  void delayedHeadersOfEarlierJobsDoNotReplaceTheirSuccessor() throws IOException {
    BackupObjects objects = openObjects("");
    ObjectBackup first = ObjectBackup.createBackup(objects, createHeader(1, 3, false), null);
    ObjectBackup second = ObjectBackup.createBackup(objects, createHeader(1, 4, false), first);
    ObjectBackup.createBackup(objects, createHeader(1, 5, false), second);

    assertThatThrownBy(() -> ObjectBackup.createBackup(objects, first.getHeader(), null))
        .hasMessageContaining("already has a backup");
    assertThatThrownBy(() -> ObjectBackup.createBackup(objects, second.getHeader(), first))
        .hasMessageContaining("already has a backup");
    assertThatThrownBy(second::requireUnreplaced).hasMessageContaining("already has a backup");
    assertThat(ObjectBackup.openBackup(objects).getId()).isEqualTo(5);
  }

  @Test
  void delayedHeadHidesNoMissingSegment() throws IOException {
    ObjectBackup backup = writeBackup("");
    backup.recordEnd(START + 30);
    writeSegment(backup, 0, 10);
    assertThat(backup.openIndex(true).findDamage()).isNull();

    objectsByName.keySet().removeIf(name -> name.contains("changes/" + (START + 20)));

    assertThat(backup.openIndex(true).findDamage()).hasMessageContaining("has a gap");
  }

  @Test
  void laterCoordinatorReadsTheFeedFromBeforeTheSnapshot() throws IOException {
    BackupObjects objects = openObjects("");
    ObjectBackup.recordFeedTimestamp(objects, 3, START - 5);
    ObjectBackup.recordFeedTimestamp(objects, 3, START + 5);
    ObjectBackup backup = ObjectBackup.createBackup(objects, createHeader(1, 3, true), null);

    try (ObjectDestination destination = new ObjectDestination("backup", null, backup)) {
      assertThat(destination.resumeBackup().resolvedTimestamp()).isEqualTo(START);
      assertThat(destination.getFeedTimestamp()).isEqualTo(START - 5);
    }
  }

  @Test
  void interruptedOrRepeatedStartKeepsTheLeaseOfItsJob() {
    try (ObjectDestination destination = new ObjectDestination("backup", null, null)) {
      assertThat(destination.isFinalFailure(new InterruptedIOException())).isFalse();
      assertThat(destination.isFinalFailure(new ProbeKvException(ErrorCode.UNAVAILABLE, "")))
          .isFalse();
      assertThat(destination.isFinalFailure(new IOException("HTTP 403"))).isTrue();
      assertThat(destination.isFinalFailure(new ProbeKvException(ErrorCode.ERR, "no snapshot")))
          .isFalse();
    }
  }

  private static ObjectBackup.Header createHeader(
      long clusterId, long backupId, boolean isContinuous) {
    return new ObjectBackup.Header(
        new BackupBlock.Header(clusterId, backupId, START), isContinuous);
  }

  /** Writes one range, of two objects, and three segments. */
  private ObjectBackup writeBackup(String secret) throws IOException {
    ObjectBackup.recordFeedTimestamp(openObjects(secret), 3, START);
    ObjectBackup backup =
        ObjectBackup.createBackup(openObjects(secret), createHeader(1, 3, true), null);
    byte[] incompressible = new byte[ObjectBackup.TARGET_OBJECT_BYTES];
    new Random(1).nextBytes(incompressible);
    ObjectBackup.RangeWriter writer = backup.new RangeWriter(RANGE_INDEX);
    writer.writePage(
        BackupBlock.Keys.ofPage(
            RANGE_INDEX,
            0,
            new ScanPage(
                List.of(new ScanEntry(KEY, incompressible, 0, ValueKind.PLAIN)),
                new byte[1],
                START)));
    writer.writePage(BackupBlock.Keys.ofPage(RANGE_INDEX, 1, new ScanPage(List.of(), null, START)));
    for (int offset = 0; offset < 30; offset += 10) {
      writeSegment(backup, offset, offset + 10);
    }
    return backup;
  }

  private static void writeSegment(ObjectBackup backup, long afterOffset, long resolvedOffset)
      throws IOException {
    backup.writeSegment(
        BackupBlock.Changes.ofEntries(START + afterOffset, List.of(), START + resolvedOffset));
  }

  private BackupIndex verifyBackup(String secret) throws IOException {
    ObjectBackup backup = ObjectBackup.openBackup(openObjects(secret));
    BackupIndex index = backup.openIndex(true);
    assertThat(backup.verifyRange(RANGE_INDEX)).isEqualTo(1);
    BackupVerifier.describeIntactBackup(index);
    return index;
  }

  private BackupObjects openObjects(String secret) throws IOException {
    Path keyFile = secret.isEmpty() ? null : Files.writeString(directory.resolve("key"), secret);
    return new BackupObjects(
        S3Location.parseLocation("s3://bucket/backup"), store, ObjectCipher.loadFrom(keyFile));
  }
}
