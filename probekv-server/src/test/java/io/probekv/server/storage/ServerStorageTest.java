package io.probekv.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.core.storage.DamagedStorageException;
import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.protocol.Key;
import io.probekv.protocol.peer.LogEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ServerStorageTest {
  private static final byte[] DATA_KEY = StoreKeys.encodeDataKey(5, new byte[] {-1});
  private static final byte[] METADATA_KEY = StoreKeys.encodeMetadataKey(1, "shard/state");
  @TempDir Path root;

  @Test
  void logRecyclesSegmentsAndRecoversEntriesLargerThanASegment() throws Exception {
    long continuityId;
    byte[] largePayload = new byte[3 << 20];
    new Random(1).nextBytes(largePayload);
    try (StorageFixture fixture = openFixture()) {
      continuityId = fixture.log.getContinuityId();
      fixture.log.saveHardState(1, new byte[] {9});
      for (int index = 1; index <= 200; index++) {
        fixture.log.appendEntry(
            1, index, new LogEntry(index, 0, index == 199 ? largePayload : new byte[10_000]));
        fixture.log.releaseEntries(1, index - 3);
        fixture.awaitCallback(fixture.log::sync);
      }
    }
    assertThat(findFiles("log/.*\\.log")).hasSizeLessThanOrEqualTo(5);
    try (StorageFixture fixture = openFixture()) {
      assertThat(fixture.log.getContinuityId()).isEqualTo(continuityId);
      assertThat(fixture.log.takeRecoveredLogs().get(1).hardState()).containsExactly(9);
      List<LogEntry> entries = fixture.readEntries(1, 198);
      assertThat(entries).extracting(LogEntry::term).containsExactly(198L, 199L, 200L);
      assertThat(entries.get(1).payload()).isEqualTo(largePayload);
      assertThat(fixture.readEntries(1, 1)).isEmpty();
    }
  }

  @Test
  void firstStartThatEndedBeforeItsFirstFrameIsNoDamage() throws Exception {
    openFixture().close();
    Path segment = findFiles("log/0*1\\.log").get(0);
    Files.write(segment, new byte[(int) Files.size(segment)]);
    for (Path marker : findFiles("log/(last-segment-|synced-sequence).*")) {
      Files.delete(marker);
    }

    try (StorageFixture fixture = openFixture()) {
      assertThat(fixture.storage.wasDamaged()).isFalse();
    }
  }

  @Test
  void firstStartWhoseFirstFrameIsTornIsNoDamage() throws Exception {
    openFixture().close();
    Path segment = findFiles("log/0*1\\.log").get(0);
    byte[] bytes = Files.readAllBytes(segment);
    Arrays.fill(bytes, 16, bytes.length, (byte) 0);
    Files.write(segment, bytes);
    Files.delete(findFiles("log/last-segment-.*").get(0));
    Files.delete(segment.resolveSibling("synced-sequence"));
    try (SyncedSequenceFile file =
        new SyncedSequenceFile(segment.getParent(), new DiskSpace(segment))) {
      assertThat(file.saveSequence(0)).isTrue();
    }

    try (StorageFixture fixture = openFixture()) {
      assertThat(fixture.storage.wasDamaged()).isFalse();
    }
  }

  @Test
  void viewIgnoresLaterDeletesInBothColumnFamilies() throws Exception {
    writeSampleData();
    try (StorageFixture fixture = openFixture();
        StoreView view = fixture.store.openView()) {
      byte[] nextSlotKey = StoreKeys.encodeDataKey(6, new byte[0]);
      fixture.awaitCallback(
          onWritten ->
              fixture.store.write(
                  writer -> {
                    writer.put(nextSlotKey, new byte[0]);
                    writer.deleteRange(StoreKeys.getDataRange(5, 6));
                    writer.delete(METADATA_KEY);
                  },
                  onWritten));
      assertThat(fixture.store.get(DATA_KEY)).isNull();
      assertThat(fixture.store.get(METADATA_KEY)).isNull();
      assertThat(fixture.store.get(nextSlotKey)).isEmpty();
      List<byte[]> keys = new ArrayList<>();
      view.scan(StoreKeys.getMetadataRange(1, "shard"), (key, value) -> keys.add(key));
      view.scan(StoreKeys.getDataRange(0, 5), (key, value) -> keys.add(key));
      view.scan(StoreKeys.getDataRange(0, Key.SLOT_COUNT), (key, value) -> keys.add(key));
      assertThat(keys).containsExactly(METADATA_KEY, DATA_KEY);
    }
  }

  @Test
  void batchLargerThanTheJavaBufferIsAppliedInOrderAndScannedInReverseOffTheLoop()
      throws Exception {
    try (StorageFixture fixture = openFixture()) {
      fixture.awaitCallback(
          onWritten ->
              fixture.store.write(
                  writer -> {
                    for (int slot = 0; slot < 10; slot++) {
                      writer.put(StoreKeys.encodeDataKey(slot, new byte[0]), new byte[1 << 20]);
                    }
                    writer.delete(StoreKeys.encodeDataKey(2, new byte[0]));
                    writer.deleteRange(StoreKeys.getDataRange(4, 8));
                    writer.put(METADATA_KEY, new byte[] {7});
                  },
                  onWritten));
      List<Integer> slots = new ArrayList<>();
      Supplier<Thread> scan =
          () -> {
            try (StoreView view = fixture.store.openView()) {
              view.scan(
                  StoreKeys.getDataRange(1, 9),
                  true,
                  (key, value) -> slots.add(StoreKeys.decodeSlot(key, 0)));
            }
            return Thread.currentThread();
          };
      fixture.awaitCallback(
          onRead ->
              fixture.store.read(
                  scan,
                  reader -> {
                    assertThat(reader).isNotSameAs(Thread.currentThread());
                    onRead.run();
                  }));
      assertThat(slots).containsExactly(8, 3, 1);
      assertThat(fixture.store.get(METADATA_KEY)).containsExactly(7);
    }
  }

  @Test
  void runOfDeletesIsCompactedWithoutFurtherWrites() throws Exception {
    try (StorageFixture fixture = openFixture()) {
      for (boolean isDelete : List.of(false, true)) {
        fixture.store.write(
            writer -> {
              for (int i = 0; i < 100_000; i++) {
                byte[] key = StoreKeys.encodeDataKey(5, ByteBuffer.allocate(4).putInt(i).array());
                if (isDelete) {
                  writer.delete(key);
                } else {
                  writer.put(key, new byte[1]);
                }
              }
            },
            () -> {});
        fixture.awaitCallback(fixture.store::flush);
      }
      for (int i = 0; i < 600 && !findTablesOfKeys().isEmpty(); i++) {
        Thread.sleep(50);
      }
      assertThat(findTablesOfKeys()).isEmpty();
    }
  }

  @Test
  void awaitDurableCompletesWhenRocksDbFlushesByItself() throws Exception {
    try (StorageFixture fixture = openFixture()) {
      fixture.awaitCallback(
          onDurable -> {
            fixture.store.write(writer -> writer.put(METADATA_KEY, new byte[1]), () -> {});
            fixture.store.awaitDurable(onDurable);
            for (int i = 0; i < 6; i++) {
              fixture.store.write(writer -> writer.put(DATA_KEY, new byte[1 << 20]), () -> {});
            }
          });
      assertThat(findFiles("store/.*\\.sst"))
          .as("a file for each column family")
          .hasSizeGreaterThanOrEqualTo(2);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"log/.*", "store/.*", "store/.*\\.sst", "store/MANIFEST.*", "store/CURRENT"})
  void missingFilesQuarantineLogAndStore(String pattern) throws Exception {
    long continuityId = writeSampleData();
    for (Path file : findFiles(pattern)) {
      Files.delete(file);
    }
    assertStartsEmpty(continuityId);
  }

  @ParameterizedTest
  @ValueSource(strings = {"log/.*\\.log", "store/MANIFEST.*", "store/.*\\.sst"})
  void bitFlipQuarantinesLogAndStore(String pattern) throws Exception {
    long continuityId = writeSampleData();
    flipBits(pattern);
    assertStartsEmpty(continuityId);
  }

  @Test
  void damagedDataBlockIsFatalAndTheNextStartIsEmpty() throws Exception {
    long continuityId = writeSampleData();
    // A start compacts the metadata's table, but not the table with the newest sequence.
    String dataTableName = findDataTable().getFileName().toString();
    try (StorageFixture fixture = openFixture()) {
      flipBits("store/" + dataTableName);
      assertThatThrownBy(() -> fixture.store.get(DATA_KEY))
          .isInstanceOf(DamagedStorageException.class);
      assertThat(fixture.fatalErrors).hasSize(1);
    }
    assertStartsEmpty(continuityId);
  }

  @Test
  void oldStoreBesideACurrentLogIsQuarantined() throws Exception {
    writeSampleData();
    Map<Path, byte[]> oldStore = new HashMap<>();
    for (Path file : findFiles("store/.*")) {
      oldStore.put(file, Files.readAllBytes(file));
    }
    long continuityId = writeSampleData();
    for (Path file : findFiles("store/.*")) {
      Files.delete(file);
    }
    for (Map.Entry<Path, byte[]> file : oldStore.entrySet()) {
      Files.write(file.getKey(), file.getValue());
    }
    assertStartsEmpty(continuityId);
  }

  @ParameterizedTest
  @ValueSource(strings = {"missing", "truncated", "zeroed"})
  void missingOrTruncatedLastSegmentIsQuarantined(String damage) throws Exception {
    long continuityId;
    try (StorageFixture fixture = openFixture()) {
      continuityId = fixture.log.getContinuityId();
      fillThreeSegments(fixture);
    }
    Path segment = Collections.max(findFiles("log/.*\\.log"));
    switch (damage) {
      case "truncated" -> Files.write(segment, Arrays.copyOf(Files.readAllBytes(segment), 4096));
      case "zeroed" -> Files.write(segment, new byte[(int) Files.size(segment)]);
      default -> Files.delete(segment);
    }
    assertStartsEmpty(continuityId);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void zeroedLastFrameIsALossAfterEveryRebootUntilItIsAcknowledged(int damagedBlockMask)
      throws Exception {
    writeSampleData();
    zeroLogAfterFirstFrame();
    damageSyncedSequence(damagedBlockMask);
    checkLossIsReportedUntilAcknowledged();
  }

  private void checkLossIsReportedUntilAcknowledged() throws Exception {
    for (int rebootIndex = 0; rebootIndex < 3; rebootIndex++) {
      try (StorageFixture fixture = openFixtureAfterReboot()) {
        assertThat(fixture.log.hasLostWrites()).isTrue();
        assertThat(fixture.store.get(DATA_KEY)).hasSize(100);
        if (rebootIndex == 2) {
          fixture.log.acknowledgeLostWrites();
          fixture.awaitCallback(fixture.log::sync);
        }
      }
    }
    try (StorageFixture fixture = openFixtureAfterReboot()) {
      assertThat(fixture.log.hasLostWrites()).isFalse();
    }
  }

  @Test
  void sequenceOfAnEntryIsSavedBeforeItsAcknowledgement() throws Exception {
    try (StorageFixture fixture = openFixture()) {
      appendFirstEntry(fixture);
      // The first frame is the summary.
      assertThat(readRequiredSequence(findFiles("log/synced-sequence").get(0).getParent()))
          .isEqualTo(2);
    }
    zeroLogAfterFirstFrame();
    try (StorageFixture fixture = openFixtureAfterReboot()) {
      assertThat(fixture.log.hasLostWrites()).isTrue();
    }
  }

  private static void appendFirstEntry(StorageFixture fixture) throws InterruptedException {
    fixture.log.acknowledgeLostWrites();
    fixture.awaitCallback(fixture.log::sync);
    fixture.log.appendEntry(1, 1, new LogEntry(1, 0, new byte[10]));
    fixture.awaitCallback(fixture.log::sync);
  }

  private static long readRequiredSequence(Path directory) throws IOException {
    try (SyncedSequenceFile file = new SyncedSequenceFile(directory, new DiskSpace(directory))) {
      return file.getRequiredSequence();
    }
  }

  private void zeroLogAfterFirstFrame() throws IOException {
    Path segment = Collections.max(findFiles("log/.*\\.log"));
    byte[] bytes = Files.readAllBytes(segment);
    Arrays.fill(bytes, ByteBuffer.wrap(bytes).getInt(4), bytes.length, (byte) 0);
    Files.write(segment, bytes);
  }

  @Test
  void startDeletesTemporaryKeys() throws Exception {
    byte[] key = StoreKeys.encodeTemporaryKey("chunk");
    writeSampleData();
    try (StorageFixture fixture = openFixture()) {
      fixture.store.write(writer -> writer.put(key, new byte[1]), () -> {});
      fixture.awaitCallback(fixture.store::flush);
    }
    try (StorageFixture fixture = openFixture()) {
      fixture.awaitCallback(fixture.store::flush);
      assertThat(fixture.store.get(key)).isNull();
      assertThat(fixture.store.get(METADATA_KEY)).hasSize(100);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletedRangeIsCompactedEvenIfTheServerStopsFirst(boolean isMetadata) throws Exception {
    KeyRange range =
        isMetadata ? StoreKeys.getMetadataRange(1, "shard") : StoreKeys.getDataRange(5, 6);
    try (StorageFixture fixture = openFixture()) {
      fixture.store.write(
          writer -> writer.put(isMetadata ? METADATA_KEY : DATA_KEY, new byte[1 << 20]), () -> {});
      fixture.awaitCallback(fixture.store::flush);
    }
    Path table =
        Collections.max(
            findFiles("store/.*\\.sst"), Comparator.comparingLong(file -> file.toFile().length()));
    try (RocksOptions options = new RocksOptions(16 << 20);
        RocksDatabase database =
            new RocksDatabase(root.resolve("data/state/store"), options, error -> {})) {
      database.writeBatch(
          database.createEncoder(() -> {}).encodeBatch(writer -> writer.deleteRange(range)));
      database.flushBatches();
    }
    try (StorageFixture fixture = openFixture()) {
      for (int i = 0; i < 300 && Files.exists(table); i++) {
        Thread.sleep(100);
      }
      assertThat(table).doesNotExist();
      assertThat(fixture.fatalErrors).isEmpty();
    }
  }

  @Test
  void tornRecordOfTheLastSyncIsNoLoss() throws Exception {
    writeSampleData();
    // The last frame is the second, so its record is in the block of even sequences.
    damageSyncedSequence(1);
    try (StorageFixture fixture = openFixtureAfterReboot()) {
      assertThat(fixture.log.hasLostWrites()).isFalse();
    }
  }

  private void damageSyncedSequence(int blockMask) throws IOException {
    for (Path file : findFiles("log/synced-sequence")) {
      byte[] bytes = Files.readAllBytes(file);
      bytes[0] ^= (byte) (blockMask & 1);
      bytes[bytes.length / 2] ^= (byte) (blockMask & 2);
      Files.write(file, bytes);
    }
  }

  private StorageFixture openFixtureAfterReboot() throws IOException {
    return new StorageFixture(root.resolve("data"), Files.createTempDirectory(root, "counters"));
  }

  @Test
  void readOfAMissingSegmentIsFatal() throws Exception {
    try (StorageFixture fixture = openFixture()) {
      fillThreeSegments(fixture);
      Files.delete(Collections.min(findFiles("log/.*\\.log")));
      fixture.log.readEntries(1, 1, 1, 1, entries -> {});
      for (int i = 0; i < 600 && fixture.fatalErrors.isEmpty(); i++) {
        Thread.sleep(50);
      }
      assertThat(fixture.fatalErrors).singleElement().isInstanceOf(DamagedStorageException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"log", "store"})
  void partOfAnotherStateIsRefused(String name) throws Exception {
    writeSampleData();
    Path state = root.resolve("data/state");
    Path otherState = Files.move(state, root.resolve("other"));
    writeSampleData();
    Files.move(state.resolve(name), root.resolve("replaced"));
    Files.move(otherState.resolve(name), state.resolve(name));

    assertThatThrownBy(this::openFixture).hasMessageContaining("of another data directory");
    assertThat(root.resolve("data/damaged-1")).doesNotExist();
  }

  @Test
  void unmarkedStoreCopiedOverTheStoreIsRefused() throws Exception {
    writeSampleData();
    List<Path> files = findFiles("store/(?!state-id-).*");
    Path state = root.resolve("data/state");
    Path otherState = Files.move(state, root.resolve("other"));
    writeSampleData();
    for (Path file : files) {
      Files.write(file, Files.readAllBytes(otherState.resolve(state.relativize(file))));
    }
    List<Path> expectedFiles = findFiles(".*");

    assertThatThrownBy(this::openFixture).hasMessageContaining("of another data directory");
    assertThat(findFiles(".*")).containsExactlyInAnyOrderElementsOf(expectedFiles);
  }

  @Test
  void damagedRocksDbIdentityFileKeepsTheStore() throws Exception {
    writeSampleData();
    Files.writeString(root.resolve("data/state/store/IDENTITY"), "damaged");
    for (int startIndex = 0; startIndex < 2; startIndex++) {
      try (StorageFixture fixture = openFixture()) {
        assertThat(fixture.store.get(DATA_KEY)).hasSize(100);
      }
    }
  }

  @Test
  void stateOfThePreviousReleaseOpensWithoutItsMarkers() throws Exception {
    writeSampleData();
    for (Path file : findFiles(".*/(state-id|store-id|last-segment)-.*")) {
      Files.delete(file);
    }
    try (StorageFixture fixture = openFixture()) {
      assertThat(fixture.store.get(DATA_KEY)).hasSize(100);
      assertThat(fixture.readEntries(1, 1)).hasSize(1);
    }
  }

  @Test
  void unmarkedStoreBesideAMarkedLogIsQuarantined() throws Exception {
    long continuityId = writeSampleData();
    for (Path file : findFiles("store/state-id-.*")) {
      Files.delete(file);
    }
    assertStartsEmpty(continuityId);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void recyclableRecordTypeInTheManifestIsQuarantined() throws Exception {
    long continuityId = writeSampleData();
    Path file = Collections.max(findFiles("store/MANIFEST.*"));
    ByteBuffer manifest = ByteBuffer.wrap(Files.readAllBytes(file));
    int secondRecordOffset = 7 + Short.reverseBytes(manifest.getShort(4));
    Files.write(file, manifest.put(secondRecordOffset + 6, (byte) 5).array());
    assertStartsEmpty(continuityId);
  }

  private static void fillThreeSegments(StorageFixture fixture) throws InterruptedException {
    for (int index = 1; index <= 3; index++) {
      fixture.log.appendEntry(1, index, new LogEntry(1, 0, new byte[40_000]));
      fixture.awaitCallback(fixture.log::sync);
    }
  }

  @Test
  void noBitFlipOrTruncationLowersTheSyncCounter() throws IOException {
    ServerIdentity identity = new ServerIdentity(1, 1);
    MappedSyncCounter.open(root, identity).setSequence(1_000_000);
    Path file = MappedSyncCounter.resolveFile(root, identity);
    byte[] original = Files.readAllBytes(file);
    for (int bit = 0; bit < original.length * Byte.SIZE; bit++) {
      byte[] flipped = original.clone();
      flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(original, bit / Byte.SIZE))) {
        Files.write(file, damaged);
        assertThat(MappedSyncCounter.open(root, identity).getSequence())
            .isGreaterThanOrEqualTo(1_000_000);
      }
    }
  }

  @Test
  void directoryRefusesAnotherIdentityAndAnotherFormatVersion() throws Exception {
    try (DataDirectory directory = DataDirectory.open(root)) {
      directory.writeIdentity(new ServerIdentity(-1, 3));
      assertThat(directory.readIdentity()).isEqualTo(new ServerIdentity(-1, 3));
      assertThatThrownBy(() -> directory.writeIdentity(new ServerIdentity(2, 3)))
          .hasMessageContaining("belongs to");
      Files.writeString(root.resolve("identity.properties"), "format_version=4");
      assertThatThrownBy(directory::readIdentity).hasMessageContaining("format_version 4");
    }
  }

  private StorageFixture openFixture() throws IOException {
    return new StorageFixture(root.resolve("data"), root);
  }

  private long writeSampleData() throws Exception {
    try (StorageFixture fixture = openFixture()) {
      fixture.log.appendEntry(1, 1, new LogEntry(1, 0, new byte[100]));
      fixture.awaitCallback(fixture.log::sync);
      fixture.store.write(
          writer -> {
            writer.put(METADATA_KEY, new byte[100]);
            writer.put(DATA_KEY, new byte[100]);
          },
          () -> {});
      fixture.awaitCallback(fixture.store::flush);
      return fixture.log.getContinuityId();
    }
  }

  private void assertStartsEmpty(long previousContinuityId) throws IOException {
    try (StorageFixture fixture = openFixture()) {
      assertThat(fixture.storage.wasDamaged()).isTrue();
      assertThat(fixture.log.getContinuityId()).isNotEqualTo(previousContinuityId);
      assertThat(fixture.log.takeRecoveredLogs()).isEmpty();
      assertThat(fixture.store.get(METADATA_KEY)).isNull();
      assertThat(root.resolve("data/damaged-1/log")).isDirectory();
    }
  }

  /** Omits the tables that hold only the marker of the last run. */
  private List<Path> findTablesOfKeys() throws IOException {
    List<Path> tables = new ArrayList<>();
    for (Path file : findFiles("store/.*\\.sst")) {
      try {
        String contents = Files.readString(file, StandardCharsets.ISO_8859_1);
        if (contents.length() > 2048 || !contents.contains("committed-run")) {
          tables.add(file);
        }
      } catch (NoSuchFileException deletedByCompaction) {
        // It no longer takes space.
      }
    }
    return tables;
  }

  private Path findDataTable() throws IOException {
    for (Path file : findFiles("store/.*\\.sst")) {
      if (!Files.readString(file, StandardCharsets.ISO_8859_1).contains("shard/state")) {
        return file;
      }
    }
    throw new AssertionError("every table contains METADATA_KEY");
  }

  private void flipBits(String pattern) throws IOException {
    for (Path file : findFiles(pattern)) {
      byte[] bytes = Files.readAllBytes(file);
      bytes[20] ^= 1;
      Files.write(file, bytes);
    }
  }

  private List<Path> findFiles(String pattern) throws IOException {
    Path state = root.resolve("data/state");
    List<Path> paths = new ArrayList<>(List.of(state));
    // Files.walk throws if a compaction deletes a listed file.
    for (int i = 0; i < paths.size(); i++) {
      if (Files.isDirectory(paths.get(i))) {
        try (Stream<Path> children = Files.list(paths.get(i))) {
          children.forEach(paths::add);
        }
      }
    }
    return paths.stream()
        .filter(path -> state.relativize(path).toString().matches(pattern))
        .toList();
  }
}
