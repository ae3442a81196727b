package io.probekv.sim.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.probekv.core.expiry.ExpiryCutoff;
import io.probekv.core.expiry.ExpirySweeper;
import io.probekv.core.shard.data.KeyLoader;
import io.probekv.core.shard.data.PinnedSnapshot;
import io.probekv.core.shard.data.ReplacedValues;
import io.probekv.core.shard.data.RetainedSnapshots;
import io.probekv.core.shard.data.ShardData;
import io.probekv.core.shard.data.ValueTable;
import io.probekv.core.snapshot.SnapshotLayers;
import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.SnapshotTooOldException;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.ScanBounds;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import io.probekv.protocol.stripe.EpochSums;
import io.probekv.protocol.stripe.StripeValue;
import io.probekv.protocol.stripe.StripedCounter;
import io.probekv.sim.SimNetwork;
import io.probekv.sim.Simulator;
import io.probekv.sim.disk.SimDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares a shard's cache, checkpoints and pins with a list of all commits, in a cache that evicts
 * constantly.
 */
class ShardDataTest {
  private static final int KEY_COUNT = 40;
  private static final ExpiryCutoff CUTOFF = new ExpiryCutoff(100, 100, List.of());

  /** An add of {@code value}, or a put of it; a put of null deletes. */
  private record Commit(boolean isAdd, Long value) {}

  private final Simulator simulator = new Simulator(1);
  private final SimDisk disk = new SimDisk(simulator);
  private final Store store = openStore();
  private final KeyLoader loader =
      new KeyLoader(store, new ValueTable(16 << 10), new SimpleMeterRegistry(), () -> 0);
  private final Map<Key, TreeMap<Long, Commit>> history = new TreeMap<>();
  private ShardData data = openData(0);
  private long now = 100;
  private String keyPrefix = "key";
  private KeyRange range = StoreKeys.getDataRange(0, Key.SLOT_COUNT);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void readsMatchTheCommitsUpToTheirTimestampWhenAddsApplyOutOfOrder(long seed) throws Exception {
    SplittableRandom random = new SplittableRandom(seed);
    int refusedCount = 0;
    for (int step = 0; step < 3000; step++) {
      applyRandomCommits(random);
      Key key = drawKey(random);
      assertThat(decodeCounter(data.readLatest(key))).isEqualTo(computeExpected(key, now));
      long recent = now - random.nextInt(20);
      assertThat(decodeCounter(data.readAt(key, recent))).isEqualTo(computeExpected(key, recent));
      long old = Math.max(0, now - random.nextInt(600));
      try {
        assertThat(decodeCounter(data.readAt(key, old))).isEqualTo(computeExpected(key, old));
      } catch (SnapshotTooOldException e) {
        refusedCount++;
      }
    }
    assertThat(refusedCount).isBetween(1, 2999);
  }

  @Test
  void readHasTheStripesOfItsTimestampWhenTheyApplyAfterALaterAdd() throws Exception {
    Key key = Key.of("counter");
    data.addDelta(key, 10, 100);
    data.addDelta(key, 5, 300);
    addStripes(new Write.AddStripes(key, 0, 3), 200);

    assertThat(StoredValues.decodeValue(data.readAt(key, 150))).asString().isEqualTo("10");
    assertThat(StoredValues.decodeValue(data.readAt(key, 250)))
        .isEqualTo(new StripedCounter(10, 3).encodeValue());
    assertThat(StoredValues.decodeValue(data.readAt(key, 300)))
        .isEqualTo(new StripedCounter(15, 3).encodeValue());
  }

  @Test
  void debitsOfAStripedCounterDoNotCopyItsSums() {
    Key key = Key.of("counter");
    EpochSums sums =
        EpochSums.addAll(
            IntStream.rangeClosed(1, 200).mapToObj(index -> EpochSums.of(index, 0, 1)).toList());
    data.addStripes(sums.toWrite(new Write.AddStripes(key, 0, 200)), 0, 100);
    long dirtyBytes = data.getDirtyBytes();

    for (int i = 1; i <= 100; i++) {
      data.addDelta(key, -1, 100 + i);
    }

    assertThat(data.getDirtyBytes() - dirtyBytes).isLessThan(sums.getBytes().length);
    assertThat(StoredValues.decodeValue(data.readLatest(key)))
        .isEqualTo(new StripedCounter(-100, 200, sums).encodeValue());
  }

  @Test
  void readHasTheMovesOfItsTimestampWhenTheyApplyOutOfOrder() throws Exception {
    Key key = Key.of("counter");
    data.addStripes(EpochSums.of(1, 0, 40).toWrite(new Write.AddStripes(key, 0, 3)), 0, 100);
    data.addStripes(EpochSums.of(1, 0, 5).createMove(key, 5), 0, 300);
    data.addStripes(EpochSums.of(1, 0, 2).createMove(key, 2), 0, 200);

    assertThat(StoredValues.decodeValue(data.readAt(key, 150)))
        .isEqualTo(new StripedCounter(0, 3, EpochSums.of(1, 0, 40)).encodeValue());
    assertThat(StoredValues.decodeValue(data.readAt(key, 250)))
        .isEqualTo(new StripedCounter(2, 3, EpochSums.of(1, 0, 42)).encodeValue());
    assertThat(StoredValues.decodeValue(data.readAt(key, 300)))
        .isEqualTo(new StripedCounter(7, 3, EpochSums.of(1, 0, 47)).encodeValue());
  }

  @Test
  void readHasEachEpochsCreditsOfItsTimestampWhenTheyApplyOutOfOrder() throws Exception {
    Key stripe = Key.of("counter").getStripe(1);
    data.addDelta(stripe, 9, 100);
    data.addStripes(EpochSums.of(1, 0, 4).createMove(stripe, 4), 0, 110);
    addCredit(stripe, 5, 1, 120);
    data.addStripes(EpochSums.of(1, 1, 2).createMove(stripe, 2), 1, 400);
    addCredit(stripe, 7, 1, 200);
    addCredit(stripe, 1, 0, 300);

    long[][] rows = {{150, 5, 5, 5}, {250, 5, 12, 12}, {350, 6, 12, 12}, {400, 6, 10, 12}};
    for (long[] row : rows) {
      StripeValue value =
          StripeValue.decodeValue(StoredValues.decodeValue(data.readAt(stripe, row[0])));
      assertThat(value.getUnmovedSum(0)).isEqualTo(row[1]);
      assertThat(value.getUnmovedSum(1)).isEqualTo(row[2]);
      assertThat(value.computeTotals(1))
          .isEqualTo(EpochSums.of(1, 0, row[1] + 4).add(EpochSums.of(1, 1, row[3])));
    }
  }

  private void addCredit(Key stripe, long amount, int lossEpoch, long commitTimestamp) {
    var credit = new Write.AddStripes(stripe, 0, 0, amount, 0);
    data.addStripes(EpochSums.EMPTY.toWrite(credit), lossEpoch, commitTimestamp);
  }

  private void addStripes(Write.AddStripes addition, long commitTimestamp) {
    data.addStripes(EpochSums.EMPTY.toWrite(addition), 0, commitTimestamp);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "key1", "absent"})
  void pinnedPagesIgnoreLaterCommitsAndEviction(String prefix) throws Exception {
    SplittableRandom random = new SplittableRandom(4);
    for (int round = 0; round < 30; round++) {
      long timestamp = now;
      for (int step = 0; step < 15; step++) {
        applyRandomCommits(random);
      }
      writeCheckpoint();
      PinnedSnapshot snapshot = data.getRecentChanges().pinSnapshot(timestamp, 0, Key.SLOT_COUNT);
      for (int step = 0; step < 200; step++) {
        applyRandomCommits(random);
      }
      List<String> actual = new ArrayList<>();
      for (byte[] cursor = StoreKeys.encodeDataKey(0, new byte[0]); cursor != null; ) {
        PinnedSnapshot.Page page =
            snapshot.readPage(Key.of(prefix), ScanBounds.NONE, cursor, Key.SLOT_COUNT, 3);
        page.entries()
            .forEach(
                entry ->
                    actual.add(
                        entry.key() + "=" + Decimals.parseLong(entry.value()).orElseThrow()));
        cursor = page.nextCursor();
      }
      snapshot.close();
      assertThat(actual)
          .isEqualTo(
              history.keySet().stream()
                  .filter(
                      key ->
                          key.startsWith(Key.of(prefix)) && computeExpected(key, timestamp) != null)
                  .map(key -> key + "=" + computeExpected(key, timestamp))
                  .toList());
    }
  }

  @Test
  void boundedPagesInBothDirectionsMatchTheSnapshot() throws Exception {
    SplittableRandom random = new SplittableRandom(5);
    keyPrefix = "{tag}key";
    for (int round = 0; round < 200; round++) {
      long timestamp = now;
      for (int step = 0; step < 5; step++) {
        applyRandomCommits(random);
      }
      writeCheckpoint();
      PinnedSnapshot snapshot = data.getRecentChanges().pinSnapshot(timestamp, 0, Key.SLOT_COUNT);
      Key prefix = Key.of(random.nextBoolean() ? "{tag}" : "{tag}key1");
      Key from = random.nextBoolean() ? null : drawKey(random);
      Key to = random.nextBoolean() ? null : drawKey(random);
      ScanBounds bounds = new ScanBounds(from, to, random.nextBoolean());
      List<Key> actual = new ArrayList<>();
      for (byte[] cursor = StoreKeys.encodeDataKey(prefix); cursor != null; ) {
        PinnedSnapshot.Page page =
            snapshot.readPage(prefix, bounds, cursor, prefix.getSlot() + 1, random.nextInt(1, 5));
        page.entries()
            .forEach(entry -> actual.add(bounds.isReverse() ? 0 : actual.size(), entry.key()));
        cursor = page.nextCursor();
      }
      snapshot.close();
      assertThat(actual)
          .isEqualTo(
              history.keySet().stream()
                  .filter(key -> key.startsWith(prefix) && computeExpected(key, timestamp) != null)
                  .filter(key -> from == null || key.compareTo(from) >= 0)
                  .filter(key -> to == null || key.compareTo(to) < 0)
                  .toList());
    }
  }

  @Test
  void smallValueThatWasWrittenOnceOutlastsALargeOne() {
    Key smallKey = Key.of("small");
    Key largeKey = Key.of("large");
    byte[] large = StoredValues.encodeValue(new byte[100], StoredValues.NO_EXPIRY, ValueKind.PLAIN);
    putCounter(smallKey, 1, StoredValues.NO_EXPIRY);
    data.putValue(largeKey, large, ++now, false);
    for (int i = 0; i < 150; i++) {
      data.putValue(Key.of("record" + i), large, ++now, false);
      writeCheckpoint();
    }

    assertThat(data.isCached(largeKey)).isFalse();
    assertThat(data.isCached(smallKey)).isTrue();
  }

  @Test
  void delayedLoadDoesNotCacheAValueThatWasOverwrittenAndEvicted() {
    Key key = Key.of("key");
    putCounter(key, 1, StoredValues.NO_EXPIRY);
    insertKeys(400);
    assertThat(data.isCached(key)).isFalse();

    overtakeRead(
        () -> data.loadKeys(List.of(key), isComplete -> {}),
        () -> putCounter(key, 2, StoredValues.NO_EXPIRY));

    assertThat(data.isCached(key)).isTrue();
    assertThat(decodeCounter(data.readLatest(key))).isEqualTo(2);
  }

  @Test
  void delayedSweepKeepsAValueThatWasOverwrittenAndEvicted() {
    Key key = Key.of("key");
    putCounter(key, 1, 50);
    insertKeys(400);
    ExpirySweeper sweeper = createSweeper();

    overtakeRead(
        () -> sweeper.sweepKeys(CUTOFF, () -> {}),
        () -> putCounter(key, 2, StoredValues.NO_EXPIRY));

    assertThat(decodeCounter(data.readLatest(key))).isEqualTo(2);
  }

  @Test
  void sweepKeepsKeysThatASplitMovedMeanwhile() {
    Key key = Key.of("key");
    putCounter(key, 1, 50);
    writeCheckpoint();

    createSweeper().sweepKeys(CUTOFF, () -> {});
    range = StoreKeys.getDataRange(0, key.getSlot());
    simulator.runForMs(10);

    assertThat(data.getDirtyBytes()).isZero();
  }

  @Test
  void sweeperKeepsUpWithWritesFarAboveItsIdleRate() {
    ExpirySweeper sweeper = createSweeper();
    byte[] stored = StoredValues.encodeValue(new byte[10_000], 50, ValueKind.PLAIN);
    // 20 MB/s.
    for (int tick = 0; tick < 100; tick++) {
      for (int i = 0; i < 50; i++) {
        data.putValue(Key.of("record" + now), stored, ++now, false);
        sweeper.recordExpiringWrite(stored.length);
      }
      writeCheckpoint();
      sweeper.recordExpiry(50);
      sweeper.sweepKeys(CUTOFF, () -> {});
      simulator.runForMs(15);
    }

    List<byte[]> storedKeys = new ArrayList<>();
    try (StoreView view = store.openView()) {
      view.scan(range, (storeKey, value) -> storedKeys.add(storeKey));
    }
    assertThat(storedKeys).hasSizeLessThan(200);
  }

  /** Runs {@code write}, and evicts it, after a read has seen the store and before it completes. */
  private void overtakeRead(Runnable startRead, Runnable write) {
    disk.setExtraLatencyMicros(10_000_000);
    startRead.run();
    simulator.runForMs(10_010);
    disk.setExtraLatencyMicros(0);
    write.run();
    insertKeys(400);
    simulator.runForMs(10_000);
  }

  private void putCounter(Key key, long value, long expiry) {
    data.putValue(
        key,
        StoredValues.encodeValue(Decimals.formatLong(value), expiry, ValueKind.PLAIN),
        ++now,
        false);
  }

  private ExpirySweeper createSweeper() {
    return new ExpirySweeper(store, data::createDeleter, () -> range, simulator::getNowMicros, 50);
  }

  @Test
  void reopenedReplicaIgnoresVersionsThatWereNeverCheckpointed() {
    Key key = Key.of("counter");
    data.addDelta(key, 1, 1);
    writeCheckpoint();
    data.addDelta(key, 10, 2);
    data.close();
    data = openData(1);
    data.addDelta(key, 10, 2);
    assertThat(decodeCounter(data.readLatest(key))).isEqualTo(11);
  }

  @Test
  void overwrittenKeyOutlivesInsertedKeysButNotItsReplica() {
    Key key = Key.of("counter");
    data.addDelta(key, 1, ++now);
    data.addDelta(key, 1, ++now);
    writeCheckpoint();
    // The store now differs from the cache, so a read shows which of them answered.
    store.write(writer -> writer.delete(StoreKeys.encodeDataKey(key)), () -> {});
    insertKeys(400);
    assertThat(decodeCounter(data.readLatest(key))).isEqualTo(2);
    data.close();
    data = openData(now);
    insertKeys(250);
    assertThat(data.readLatest(key)).isNull();
  }

  /** A resent pin lists the keys again, long after the first one checked the history. */
  @Test
  void stripedKeysAreNotListedOnceTheirMergeIsEvicted() throws Exception {
    Key key = Key.of("counter");
    byte[] striped = new StripedCounter(1, 4).encodeValue();
    data.putValue(
        key,
        StoredValues.encodeValue(striped, StoredValues.NO_EXPIRY, ValueKind.STRIPED),
        ++now,
        true);
    long pinTimestamp = now;
    data.putValue(key, null, ++now, true);
    int slot = key.getSlot();
    assertThat(data.getRecentChanges().listStripedKeys(pinTimestamp, slot, slot + 1)).hasSize(1);

    insertKeys(2000);

    assertThatThrownBy(() -> data.getRecentChanges().listStripedKeys(pinTimestamp, slot, slot + 1))
        .isInstanceOf(SnapshotTooOldException.class);
  }

  private void insertKeys(int keyCount) {
    for (int i = 0; i < keyCount; i++) {
      data.putValue(
          Key.of("record" + now),
          StoredValues.encodeValue(new byte[8], StoredValues.NO_EXPIRY, ValueKind.PLAIN),
          ++now,
          false);
      writeCheckpoint();
    }
  }

  @Test
  void sweeperDeletesExpiredKeysButNotOneThatWasRewritten() {
    ExpirySweeper sweeper = createSweeper();
    for (String name : List.of("expired", "rewritten", "later")) {
      data.putValue(
          Key.of(name),
          StoredValues.encodeValue(
              Decimals.formatLong(1), name.equals("later") ? 500 : 50, ValueKind.PLAIN),
          1,
          false);
    }
    writeCheckpoint();
    data.addDelta(Key.of("rewritten"), 7, 60);
    sweeper.sweepKeys(CUTOFF, () -> {});
    simulator.runForMs(10);
    writeCheckpoint();
    assertThat(store.get(StoreKeys.encodeDataKey(Key.of("expired")))).isNull();
    assertThat(decodeCounter(data.readLatest(Key.of("rewritten")))).isEqualTo(7);
    assertThat(decodeCounter(data.readLatest(Key.of("later")))).isEqualTo(1);
    assertThat(sweeper.getEarliestExpiry()).isEqualTo(500);
  }

  private Store openStore() {
    disk.open(new SimNetwork(simulator).startProcess(1, 1));
    return disk.getStore(0);
  }

  private void applyRandomCommits(SplittableRandom random) {
    Key key = drawKey(random);
    TreeMap<Long, Commit> commits = history.computeIfAbsent(key, unused -> new TreeMap<>());
    if (random.nextBoolean()) {
      for (long offset : new long[] {2, 3, 1}) {
        long delta = random.nextLong(-50, 50);
        data.addDelta(key, delta, now + offset);
        commits.put(now + offset, new Commit(true, delta));
      }
      now += 3;
    } else {
      Long value = random.nextInt(3) == 0 ? null : random.nextLong(1000);
      data.readLatest(key);
      data.putValue(
          key,
          value == null
              ? null
              : StoredValues.encodeValue(
                  Decimals.formatLong(value), StoredValues.NO_EXPIRY, ValueKind.PLAIN),
          ++now,
          true);
      commits.put(now, new Commit(false, value));
    }
    if (random.nextInt(20) == 0) {
      writeCheckpoint();
    }
  }

  private void writeCheckpoint() {
    store.write(data.takeCheckpoint(), data::onCheckpointWritten);
    simulator.runForMs(10);
  }

  private Long computeExpected(Key key, long timestamp) {
    Long value = null;
    for (Commit commit :
        history.getOrDefault(key, new TreeMap<>()).headMap(timestamp, true).values()) {
      value =
          commit.isAdd() && value != null ? Long.valueOf(value + commit.value()) : commit.value();
    }
    return value;
  }

  private Key drawKey(SplittableRandom random) {
    return Key.of(keyPrefix + random.nextInt(KEY_COUNT));
  }

  private static Long decodeCounter(byte[] stored) {
    return stored == null
        ? null
        : Decimals.parseLong(StoredValues.decodeValue(stored)).orElseThrow();
  }

  private ShardData openData(long openTimestamp) {
    return new ShardData(
        loader,
        loader.getStore(),
        openTimestamp,
        ExpiryCutoff.INITIAL,
        new ReplacedValues(
            loader.getStore(),
            new RetainedSnapshots(loader.getStore(), 1, "scan"),
            new SnapshotLayers(loader.getStore(), loader.getStore(), 1, 0),
            () -> false));
  }
}
