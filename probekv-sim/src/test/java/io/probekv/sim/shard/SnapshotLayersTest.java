package io.probekv.sim.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.probekv.core.expiry.ExpiryCutoff;
import io.probekv.core.expiry.PartitionTable;
import io.probekv.core.runtime.HybridClock;
import io.probekv.core.shard.data.KeyLoader;
import io.probekv.core.shard.data.PinnedSnapshot;
import io.probekv.core.shard.data.RetainedSnapshot;
import io.probekv.core.shard.data.RetainedSnapshots;
import io.probekv.core.shard.data.ShardData;
import io.probekv.core.shard.data.ValueTable;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.core.shard.state.ShardState;
import io.probekv.core.snapshot.Layer;
import io.probekv.core.snapshot.SnapshotLayers;
import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.SnapshotTooOldException;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.core.storage.StoreWriter;
import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.ScanBounds;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.snapshot.SnapshotCatalog;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.sim.SimNetwork;
import io.probekv.sim.Simulator;
import io.probekv.sim.disk.SimDisk;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares one replica's named snapshots and scans with a model, under late commits, expiry,
 * evictions, deletions of snapshots, splits and restarts. The shard time equals the timestamps.
 */
class SnapshotLayersTest {
  private static final long SECOND = 1_000_000;
  private static final long MAX_DELAY_MICROS = 3 * SECOND;

  private record Commit(long timestamp, Write write) {}

  private final Simulator simulator = new Simulator(1);
  private final SimDisk disk = new SimDisk(simulator);
  private final Store store = openStore();
  private final Map<Key, List<Commit>> commitsByKey = new TreeMap<>();
  private final TreeSet<Long> cutoffTimestamps = new TreeSet<>(List.of(0L));
  private final List<SnapshotCatalog.Entry> entries = new ArrayList<>();
  private final List<RetainedSnapshot> scans = new ArrayList<>();
  private long minCommitTimestamp;
  private int clusterVersion = ClusterVersions.FOURTH;
  private SplittableRandom random = new SplittableRandom(0);
  private int shardId = 1;
  private boolean hasLargeValues;
  private long now = 100 * SECOND;
  private ShardState state = createState();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void snapshotsEqualTheCommitsUpToTheirTimestamps(long seed) {
    runRandomSteps(seed, () -> {});
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void scansShareTheLayersOfNamedSnapshots(long seed) {
    runRandomSteps(seed, this::changeScans);
  }

  @ParameterizedTest
  @ValueSource(longs = {7, 8, 9, 10})
  void valuesOutsideTheAtomicBatchKeepTheSnapshots(long seed) {
    hasLargeValues = true;
    runRandomSteps(seed, this::changeScans);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedValuesStayOutOfTheAtomicBatchAndSurviveACrashBeforeIt(boolean isScan) {
    List<Key> keys = putDocuments(200);
    startSnapshot(isScan);
    writeCheckpoint(writer -> {});
    if (isScan) {
      writeBurst();
    }
    keys.forEach(key -> applyCommand(createPrepare(++now, new Write.Delete(key), shardId)));

    assertThat(crashBeforeAtomicBatch()).as("bytes in the atomic batch").isLessThan(20_000);

    assertThat(countLayerValues()).isEqualTo(keys.size());
    checkSnapshots();
    assertThat(countLayerValues()).isEqualTo(isScan ? 0 : keys.size());
    keys.forEach(key -> applyCommit(++now, new Write.Delete(key)));
    checkSnapshots();
  }

  @Test
  void crashLeavesNoLaterValueOfAKeyWithoutItsEarlierOne() {
    Key key = Key.of("session");
    applyCommit(++now, new Write.Put(key, new byte[] {'1'}, 86_400_000));
    long first = now + SECOND;
    addSnapshot(first);
    addSnapshot(first + SECOND);
    writeCheckpoint(writer -> {});
    Write replacement = new Write.Put(key, new byte[200], 0);
    applyCommand(createPrepare(first + 1, replacement, shardId));
    applyCommand(createPrepare(first + SECOND + 1, new Write.Delete(key), shardId));

    crashBeforeAtomicBatch();

    applyCommit(first + 1, replacement);
    applyCommit(first + SECOND + 1, new Write.Delete(key));
    now = first + 3 * MAX_DELAY_MICROS;
    checkSnapshots();
  }

  @Test
  void valuesThatACrashLeftInADroppedLayerReachNoLaterSnapshot() {
    List<Key> keys = putDocuments(20);
    startSnapshot(false);
    writeCheckpoint(writer -> {});
    keys.forEach(key -> applyCommand(createPrepare(++now, new Write.Delete(key), shardId)));
    crashBeforeAtomicBatch();

    entries.clear();
    applyCatalog();
    keys.forEach(key -> applyCommit(++now, new Write.Delete(key)));
    startSnapshot(false);

    checkSnapshots();
    assertThat(countLayerValues()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "false, 4, false",
    "false, 4, true",
    "true, 3, false",
    "true, 3, true",
    "true, 4, false",
    "true, 4, true"
  })
  void snapshotIsDroppedByTheCheckpointWhoseValuesDoNotFit(
      boolean isScan, int version, boolean splits) {
    clusterVersion = version;
    List<Key> keys = putDocuments(500);
    startSnapshot(isScan);
    writeBurst();
    writeCheckpoint(writer -> {});
    Layer layer = isScan ? null : state.getData().getLayers().listNamedLayers().get(0);
    disk.setFreeBytes(6 << 20);
    keys.forEach(key -> applyCommit(++now, new Write.Delete(key)));

    writeBatch(state.takeCheckpoint());

    assertThat(countLayerValues() + countPrivateValues()).isLessThan(210);
    if (splits) {
      StoreBatch child = state.applySplit(new ShardCommand.Split(Key.SLOT_COUNT / 2, shardId + 1));
      state.onCheckpointWritten();
      writeCheckpoint(child);
      shardId++;
    } else if (isScan) {
      assertThat(state.getData().getReplacedValues().pinRetained(scans.get(0))).isNull();
    } else {
      assertThat(state.getData().pinLayer(layer)).isNull();
    }
    reopenState();
    assertThat(state.getData().getLayers().listNamedLayers()).isEmpty();
    assertThat(state.getData().getRetainedSnapshots().listSnapshots()).isEmpty();
    writeCheckpoint(writer -> {});
    assertThat(countLayerValues() + countPrivateValues()).isZero();
  }

  @Test
  void scansStoreAReplacedValueOnceAndANewKeyNever() {
    int keyCount = 2000;
    putKeys("account:", keyCount);
    for (int i = 0; i < RetainedSnapshots.MAX_COUNT; i++) {
      startScan(++now);
    }
    writeBurst();
    putKeys("account:", keyCount);
    putKeys("row:", keyCount);

    checkSnapshots();
    assertThat(countLayerValues()).isEqualTo(keyCount);
    assertThat(countPrivateValues()).isEqualTo(scans.size());
  }

  @Test
  void scansHaveNoLayersBeforeTheUpgradeIsFinalized() {
    clusterVersion = ClusterVersions.THIRD;
    putKeys("account:", 100);
    startScan(++now);
    writeBurst();
    putKeys("account:", 50);
    checkSnapshots();
    assertThat(state.getData().getLayers().isEmpty()).isTrue();
    assertThat(countPrivateValues()).isEqualTo(51);

    clusterVersion = ClusterVersions.FOURTH;
    writeBurst();
    putKeys("account:", 100);
    checkSnapshots();
    assertThat(countPrivateValues()).isEqualTo(51);
  }

  @Test
  void scansYieldTheirPartitionsToNamedSnapshots() {
    for (int i = 0; i < RetainedSnapshots.MAX_COUNT; i++) {
      startScan(++now);
    }
    writeBurst();
    for (int i = 0; i < 32; i++) {
      addSnapshot(now + SECOND);
      state.getData().getReplacedValues().trimScans(Long.MAX_VALUE);
      writeCheckpoint(writer -> {});
      assertThat(state.getData().getLayers().countFreePartitions())
          .isGreaterThanOrEqualTo(SnapshotLayers.MIN_FREE_PARTITIONS);
    }
    assertThat(state.getData().getLayers().listNamedLayers()).hasSize(32);
    assertThat(state.getData().getRetainedSnapshots().listSnapshots()).hasSize(3);
  }

  @Test
  void aScanWhoseLayerExceedsTheSpaceLimitIsDropped() {
    putKeys("account:", 1000);
    startScan(++now);
    writeBurst();
    putKeys("account:", 1000);
    writeCheckpoint(writer -> {});

    assertThat(state.getData().getReplacedValues().trimScans(100_000)).isFalse();
    assertThat(state.getData().getReplacedValues().trimScans(10_000)).isTrue();
    writeCheckpoint(writer -> {});
    assertThat(countLayerValues()).isZero();
  }

  @Test
  void aScanGetsNoLayerBeforeADroppedOneHasMovedItsValues() {
    Key key = Key.of("balance");
    applyCommit(now, new Write.Put(key, new byte[] {'1'}, 0));
    addSnapshot(now + 1);
    now += SECOND;
    startScan(now);
    addSnapshot(now + 1);
    now += 5 * SECOND;
    applyCommit(now, new Write.Put(key, new byte[] {'2'}, 0));
    writeCheckpoint(writer -> {});
    entries.remove(1);
    applyCatalog();
    writeCheckpoint(writer -> {});
    // This lowers the key's stamp. A late commit keeps the checkpoint from moving the values.
    applyCommit(++now, new Write.Put(key, new byte[] {'3'}, 0));
    state.getData().putValue(Key.of("expired"), null, 1, false);
    writeCheckpoint(writer -> {});
    reopenState();
    writeBurst();
    applyCommit(++now, new Write.Put(key, new byte[] {'4'}, 0));

    checkSnapshots();
  }

  @Test
  void newKeysAndRepeatedWritesStoreNothing() {
    Key counter = Key.of("counter");
    applyCommit(now, new Write.Add(counter, 1, Write.NO_FLOOR));
    addSnapshot(now + 1);
    for (int i = 0; i < 100; i++) {
      now += SECOND;
      applyCommit(now, new Write.Add(counter, 1, Write.NO_FLOOR));
      applyCommit(now, new Write.Put(Key.of("row:" + i), new byte[100], 0));
      writeCheckpoint(writer -> {});
      if (i % 10 == 0) {
        reopenState();
      }
    }
    checkSnapshots();
    assertThat(countLayerValues()).isEqualTo(1);
  }

  @Test
  void aLateAddToAReloadedCounterKeepsItsStamp() {
    Key counter = Key.of("counter");
    applyCommit(now, new Write.Add(counter, 1, Write.NO_FLOOR));
    long snapshotTimestamp = now + SECOND;
    addSnapshot(snapshotTimestamp);
    now += 10 * SECOND;
    applyCommit(now, new Write.Add(counter, 10, Write.NO_FLOOR));
    writeCheckpoint(writer -> {});
    reopenState();
    applyCommit(snapshotTimestamp, new Write.Add(counter, 100, Write.NO_FLOOR));
    writeCheckpoint(writer -> {});
    applyCommit(++now, new Write.Add(counter, 1000, Write.NO_FLOOR));

    checkSnapshots();
  }

  @Test
  void aSnapshotKeepsOnlyThoseExpiredValuesThatItHas() {
    for (int i = 0; i < 200; i++) {
      now += SECOND;
      applyCommit(now, new Write.Put(Key.of("record:" + i), new byte[1], 10_000));
      applyCutoff();
      if (i == 50) {
        addSnapshot(now);
      }
      writeCheckpoint(writer -> {});
    }
    checkSnapshots();
    assertThat(countLayerValues()).isEqualTo(10);
    assertThat(PartitionTable.readFrom(store::get, shardId).partitions()).hasSizeLessThan(5);
  }

  @Test
  void aCommitThatWasLongInDoubtReplacesAValueThatHasExpiredSince() {
    Key key = Key.of("session");
    applyCommit(now, new Write.Put(key, new byte[] {'1'}, 5000));
    long commitTimestamp = now + SECOND;
    Write write = new Write.Put(key, new byte[] {'2'}, 0);
    ShardCommand.Prepare prepare = createPrepare(commitTimestamp, write, shardId, shardId + 1);
    applyCommand(prepare);
    addSnapshot(commitTimestamp + SECOND);
    for (int i = 0; i < 60; i++) {
      now += SECOND;
      applyCutoff();
      writeCheckpoint(writer -> {});
    }
    applyCommand(new ShardCommand.Outcome(prepare.txnId(), commitTimestamp));
    commitsByKey.get(key).add(new Commit(commitTimestamp, write));
    checkSnapshots();
  }

  @Test
  void aScanWithALayerHasACommitThatWasInDoubtUntilALaterSnapshotWasDeleted() {
    long commitTimestamp = now;
    addSnapshot(now + 2);
    now += SECOND;
    applyCutoff();
    writeCheckpoint(writer -> {});
    entries.clear();
    applyCatalog();
    applyCommit(commitTimestamp, new Write.Put(Key.of("payment"), new byte[] {'1'}, 0));
    writeCheckpoint(writer -> {});

    startScan(commitTimestamp + 1);
    writeBurst();

    checkSnapshots();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aScanHasACommitThatWasInDoubtUntilALaterSnapshotWasDeleted(boolean isRetained)
      throws SnapshotTooOldException {
    Key key = Key.of("payment");
    long commitTimestamp = now;
    Write write = new Write.Put(key, new byte[] {'1'}, 0);
    ShardCommand.Prepare prepare = createPrepare(commitTimestamp, write, shardId, shardId + 1);
    applyCommand(prepare);
    long scanTimestamp = ++now;
    addSnapshot(scanTimestamp + 1);
    now += SECOND;
    applyCutoff();
    writeCheckpoint(writer -> {});
    entries.clear();
    applyCatalog();
    applyCommand(new ShardCommand.Outcome(prepare.txnId(), commitTimestamp));
    writeCheckpoint(writer -> {});

    PinnedSnapshot pinned =
        state.getData().getRecentChanges().pinSnapshot(scanTimestamp, 0, Key.SLOT_COUNT);
    if (isRetained) {
      pinned.close();
      reopenState();
      RetainedSnapshot retained =
          new RetainedSnapshot(
              ++now, scanTimestamp, 0, Key.SLOT_COUNT, ExpiryCutoff.INITIAL, List.of(), 0);
      applyCommand(new ShardCommand.StartSnapshot(retained));
      applyCommit(++now, new Write.Put(key, new byte[] {'2'}, 0));
      writeCheckpoint(writer -> {});
      pinned = state.getData().getReplacedValues().pinRetained(retained);
    }
    assertThat(scanValues(pinned)).isEqualTo(Map.of(key, "1"));
    assertThat(formatValue(pinned.readEntry(key))).isEqualTo("1");
  }

  private void runRandomSteps(long seed, Runnable extraStep) {
    random = new SplittableRandom(seed);
    for (int step = 0; step < 1200; step++) {
      extraStep.run();
      now += random.nextLong(1, SECOND);
      for (int i = random.nextInt(30); i > 0; i--) {
        commitWrite();
      }
      applyCutoff();
      if (random.nextInt(12) == 0) {
        changeCatalog();
      }
      if (random.nextInt(step / 100 % 2 == 0 ? 3 : 60) == 0) {
        writeCheckpoint(writer -> {});
      }
      if (random.nextInt(400) == 0) {
        splitShard();
      } else if (random.nextInt(40) == 0) {
        writeCheckpoint(writer -> {});
        reopenState();
      } else if (random.nextInt(40) == 0) {
        checkSnapshots();
      }
    }
    checkSnapshots();
    entries.clear();
    applyCatalog();
    List.copyOf(scans).forEach(this::endScan);
    writeCheckpoint(writer -> {});
    assertThat(countLayerValues()).isZero();
  }

  private void changeScans() {
    if (random.nextInt(8) == 0) {
      if (random.nextInt(8) < scans.size()) {
        endScan(scans.get(random.nextInt(scans.size())));
      } else {
        startScan(now - random.nextLong(MAX_DELAY_MICROS));
      }
    } else if (random.nextInt(12) == 0) {
      writeBurst();
    }
  }

  private void startScan(long timestamp) {
    minCommitTimestamp = Math.max(minCommitTimestamp, timestamp + 1);
    long cutoffTimestamp = cutoffTimestamps.floor(timestamp);
    ExpiryCutoff cutoff = new ExpiryCutoff(cutoffTimestamp, cutoffTimestamp, List.of());
    RetainedSnapshot scan =
        new RetainedSnapshot(
            ++now, timestamp, state.getFirstSlot(), state.getEndSlot(), cutoff, List.of(), 0);
    Map<Key, String> expected = computeValues(timestamp);
    List<Key> changedKeys = new ArrayList<>();
    List<byte[]> values = new ArrayList<>();
    commitsByKey.forEach(
        (key, commits) -> {
          if (commits.stream().anyMatch(commit -> commit.timestamp() > timestamp)) {
            changedKeys.add(key);
            values.add(encodeValue(expected.get(key)));
          }
        });
    applyCommand(new ShardCommand.StartSnapshot(scan));
    applyCommand(new ShardCommand.CompleteSnapshot(scan, changedKeys, values));
    scans.add(scan);
  }

  private static byte[] encodeValue(String value) {
    return value == null
        ? null
        : StoredValues.encodeValue(
            value.getBytes(StandardCharsets.UTF_8), StoredValues.NO_EXPIRY, ValueKind.PLAIN);
  }

  private void endScan(RetainedSnapshot scan) {
    scans.remove(scan);
    applyCommand(new ShardCommand.DropSnapshot(scan.id()));
    state.getData().getReplacedValues().trimScans(Long.MAX_VALUE);
  }

  /** Deletes one missing key so often that every scan asks for a layer. */
  private void writeBurst() {
    Key key =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> Key.of("missing:" + index))
            .filter(this::hasKey)
            .findFirst()
            .orElseThrow();
    for (int i = 0; i < RetainedSnapshots.MIN_LAYER_WRITE_COUNT; i++) {
      applyCommand(createPrepare(++now, new Write.Delete(key), shardId));
    }
  }

  private void startSnapshot(boolean isScan) {
    if (isScan) {
      startScan(++now);
    } else {
      addSnapshot(++now);
    }
    now += 2 * MAX_DELAY_MICROS;
  }

  /** Stores {@code keyCount} values of 10,000 bytes. */
  private List<Key> putDocuments(int keyCount) {
    List<Key> keys = IntStream.range(0, keyCount).mapToObj(i -> Key.of("document:" + i)).toList();
    keys.forEach(key -> applyCommit(++now, new Write.Put(key, formatLargeValue(now, 10_000), 0)));
    writeCheckpoint(writer -> {});
    return keys;
  }

  private static byte[] formatLargeValue(long number, int length) {
    String digits = Long.toString(number);
    return (digits + "x".repeat(length - digits.length())).getBytes(StandardCharsets.UTF_8);
  }

  /** Stores only the separate puts of a checkpoint, and returns the size of its other values. */
  private long crashBeforeAtomicBatch() {
    StoreBatch changes = state.takeCheckpoint();
    long[] atomicBytes = {0};
    writeBatch(
        writer ->
            changes.writeTo(
                new StoreWriter() {
                  @Override
                  public void put(
                      byte[] key,
                      int keyOffset,
                      int keyLength,
                      byte[] value,
                      int offset,
                      int length) {
                    atomicBytes[0] += length;
                  }

                  @Override
                  public void putSeparately(byte[] key, byte[] value) {
                    writer.put(key, value);
                  }

                  @Override
                  public void delete(byte[] key) {}

                  @Override
                  public void deleteRange(KeyRange range) {}
                }));
    reopenState();
    return atomicBytes[0];
  }

  private void putKeys(String prefix, int keyCount) {
    for (int i = 0; i < keyCount; i++) {
      applyCommit(++now, new Write.Put(Key.of(prefix + i), Decimals.formatLong(now), 0));
    }
  }

  private void commitWrite() {
    int kind = random.nextInt(10);
    Key key =
        Key.of(
            kind < 4
                ? "counter:" + random.nextInt(8)
                : "value:" + random.nextInt(kind < 8 ? 60 : 3000));
    byte[] value = Decimals.formatLong(random.nextInt(1_000_000));
    if (hasLargeValues && kind >= 4 && random.nextBoolean()) {
      value = formatLargeValue(random.nextInt(1_000_000), 100);
    }
    Write write;
    if (kind < 4 && random.nextInt(8) > 0) {
      write = new Write.Add(key, random.nextInt(1000), Write.NO_FLOOR);
    } else if (random.nextInt(5) == 0) {
      write = new Write.Delete(key);
    } else {
      write =
          new Write.Put(
              key, value, kind < 5 ? 0 : (long) (1000 * Math.pow(2, random.nextDouble(7))));
    }
    // Locks order everything but two adds.
    long timestamp = now - (random.nextBoolean() ? 0 : random.nextLong(MAX_DELAY_MICROS));
    timestamp = Math.max(timestamp, minCommitTimestamp);
    for (Commit earlier : commitsByKey.getOrDefault(key, List.of())) {
      if (!(write instanceof Write.Add && earlier.write() instanceof Write.Add)) {
        timestamp = Math.max(timestamp, earlier.timestamp() + 1);
      }
    }
    now = Math.max(now, timestamp);
    if (hasKey(key)) {
      applyCommit(timestamp, write);
    }
  }

  private boolean hasKey(Key key) {
    return key.getSlot() >= state.getFirstSlot() && key.getSlot() < state.getEndSlot();
  }

  private void applyCommit(long timestamp, Write write) {
    commitsByKey
        .computeIfAbsent(write.key(), unused -> new ArrayList<>())
        .add(new Commit(timestamp, write));
    applyCommand(createPrepare(timestamp, write, shardId));
  }

  private static ShardCommand.Prepare createPrepare(
      long timestamp, Write write, int... participants) {
    return new ShardCommand.Prepare(
        new TxnId(1, 0, 1, timestamp),
        0,
        timestamp,
        timestamp,
        timestamp,
        participants,
        WriteList.copyOf(List.of(write)),
        List.of(),
        List.of(),
        List.of(),
        0);
  }

  private void applyCutoff() {
    cutoffTimestamps.add(++now);
    applyCommand(new ShardCommand.Expire(new ExpiryCutoff(now, now, List.of())));
    state.getCollector().sweepExpiredKeys(now - 10 * SECOND, () -> {});
  }

  private void applyCommand(ShardCommand command) {
    state.applyCommand(command, 1, now);
  }

  private void changeCatalog() {
    if (random.nextInt(8) < entries.size() - 1) {
      entries.remove(random.nextInt(entries.size()));
      applyCatalog();
    } else {
      addSnapshot(now + random.nextLong(random.nextBoolean() ? SECOND : 20 * SECOND));
    }
  }

  private void addSnapshot(long timestamp) {
    entries.add(
        new SnapshotCatalog.Entry(
            "at-" + timestamp, 0, timestamp, true, 1, SnapshotCatalog.Phase.PUBLISHED, ""));
    applyCatalog();
  }

  private void applyCatalog() {
    applyCommand(
        new ShardCommand.SetSnapshotCatalog(
            new SnapshotCatalog(++now, List.copyOf(entries), List.of())));
  }

  /** Continues with either part. The parent drops a snapshot before the fork is stored. */
  private void splitShard() {
    int splitSlot = (state.getFirstSlot() + state.getEndSlot()) / 2;
    StoreBatch child = state.applySplit(new ShardCommand.Split(splitSlot, shardId + 1));
    boolean followsChild = random.nextBoolean();
    if (followsChild) {
      applyCommand(
          new ShardCommand.SetSnapshotCatalog(new SnapshotCatalog(++now, List.of(), List.of())));
    }
    writeCheckpoint(followsChild ? child : writer -> {});
    shardId += followsChild ? 1 : 0;
    reopenState();
  }

  private void checkSnapshots() {
    writeCheckpoint(writer -> {});
    for (SnapshotCatalog.Entry entry : entries) {
      if (entry.timestamp() < now - MAX_DELAY_MICROS) {
        ShardData data = state.getData();
        checkValues(
            data.pinLayer(data.getLayers().findNamedLayer(entry.timestamp())),
            entry.timestamp(),
            entry.name());
      }
    }
    for (RetainedSnapshot scan : scans) {
      checkValues(
          state.getData().getReplacedValues().pinRetained(scan), scan.timestamp(), scan.toString());
    }
  }

  private void checkValues(PinnedSnapshot pinned, long timestamp, String name) {
    Map<Key, String> expected = computeValues(timestamp);
    assertThat(scanValues(pinned)).as("the scan of %s at %d", name, now).isEqualTo(expected);
    commitsByKey.keySet().stream()
        .filter(this::hasKey)
        .forEach(
            key ->
                assertThat(formatValue(pinned.readEntry(key)))
                    .as("%s in %s", key, name)
                    .isEqualTo(expected.get(key)));
    pinned.close();
  }

  private Map<Key, String> scanValues(PinnedSnapshot pinned) {
    Map<Key, String> values = new TreeMap<>();
    byte[] cursor = StoreKeys.encodeDataKey(state.getFirstSlot(), new byte[0]);
    while (cursor != null) {
      PinnedSnapshot.Page page =
          pinned.readPage(
              Key.of(""), ScanBounds.NONE, cursor, state.getEndSlot(), random.nextInt(1, 500));
      page.entries()
          .forEach(entry -> assertThat(values.put(entry.key(), formatValue(entry))).isNull());
      cursor = page.nextCursor();
    }
    return values;
  }

  private static String formatValue(ScanEntry entry) {
    return entry == null ? null : new String(entry.value(), StandardCharsets.UTF_8);
  }

  private Map<Key, String> computeValues(long timestamp) {
    Map<Key, String> values = new TreeMap<>();
    commitsByKey.forEach(
        (key, commits) -> {
          for (Commit commit : commits) {
            if (commit.timestamp() > timestamp || !hasKey(key)) {
              continue;
            }
            if (commit.write() instanceof Write.Add add) {
              values.put(
                  key, Long.toString(Long.parseLong(values.getOrDefault(key, "0")) + add.delta()));
            } else if (commit.write() instanceof Write.Put put
                && (put.ttlMs() == 0
                    || commit.timestamp() + put.ttlMs() * 1000
                        > cutoffTimestamps.floor(timestamp))) {
              values.put(key, new String(put.value(), StandardCharsets.UTF_8));
            } else {
              values.remove(key);
            }
          }
        });
    return values;
  }

  private int countPrivateValues() {
    List<byte[]> keys = new ArrayList<>();
    try (StoreView view = store.openView()) {
      for (RetainedSnapshot scan : scans) {
        view.scan(
            StoreKeys.getMetadataRange(shardId, "shard/scan/" + Long.toHexString(scan.id())),
            (key, value) -> keys.add(key));
      }
    }
    return keys.size();
  }

  private int countLayerValues() {
    List<byte[]> keys = new ArrayList<>();
    try (StoreView view = store.openView()) {
      for (int i = StoreKeys.FIRST_LAYER_PARTITION; i < StoreKeys.ALL_PARTITION_COUNT; i++) {
        view.scan(
            StoreKeys.getPartitionRange(
                StoreKeys.getDataRange(state.getFirstSlot(), state.getEndSlot()), i),
            (key, value) -> keys.add(key));
      }
    }
    return keys.size();
  }

  private void writeCheckpoint(StoreBatch forkedState) {
    StoreBatch changes = state.takeCheckpoint();
    writeBatch(
        writer -> {
          changes.writeTo(writer);
          forkedState.writeTo(writer);
        });
    state.onCheckpointWritten();
  }

  private void writeBatch(StoreBatch batch) {
    boolean[] isWritten = {false};
    store.write(batch, () -> isWritten[0] = true);
    simulator.runUntil("the checkpoint", 1000, () -> isWritten[0]);
  }

  private ShardState createState() {
    writeBatch(ShardState.createInitialState(shardId, 0, Key.SLOT_COUNT));
    return openState();
  }

  private void reopenState() {
    state.getData().close();
    state = openState();
  }

  private ShardState openState() {
    ValueTable cache = new ValueTable(random.nextBoolean() ? 8 << 10 : 1 << 20);
    return new ShardState(
        shardId,
        new KeyLoader(store, cache, new SimpleMeterRegistry(), () -> now),
        new HybridClock(() -> now),
        () -> now,
        keyCount -> {},
        () -> clusterVersion);
  }

  private Store openStore() {
    disk.open(new SimNetwork(simulator).startProcess(1, 1));
    return disk.getStore(0);
  }
}
