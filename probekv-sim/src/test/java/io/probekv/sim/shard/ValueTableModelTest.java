package io.probekv.sim.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.probekv.core.expiry.ExpiryCutoff;
import io.probekv.core.shard.data.KeyLoader;
import io.probekv.core.shard.data.ReplacedValues;
import io.probekv.core.shard.data.RetainedSnapshots;
import io.probekv.core.shard.data.ShardData;
import io.probekv.core.shard.data.ValueTable;
import io.probekv.core.shard.data.ValueView;
import io.probekv.core.snapshot.SnapshotLayers;
import io.probekv.core.storage.SnapshotTooOldException;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoredValues;
import io.probekv.core.stripe.StoredCounters;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import io.probekv.protocol.stripe.EpochSums;
import io.probekv.sim.SimNetwork;
import io.probekv.sim.Simulator;
import io.probekv.sim.disk.SimDisk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs random histories on several replicas that share one table, and compares every answer and
 * every checkpoint with the commits applied in timestamp order.
 */
final class ValueTableModelTest {
  private static final int STEP_COUNT = 20_000;
  private static final int MAX_REPLICA_COUNT = 4;
  private static final List<Key> COLLIDING_KEYS = findCollidingKeys();

  private final Simulator simulator = new Simulator(1);
  private final Store store = openStore();
  private final List<Replica> replicas = new ArrayList<>();
  private final List<Key> keys = new ArrayList<>();

  /** The stored value of each key from each timestamp on. */
  private final Map<Key, NavigableMap<Long, byte[]>> history = new HashMap<>();

  private SplittableRandom random;
  private KeyLoader loader;
  private boolean cachesBeforePuts;
  private long now = 1;
  private int answerCount;
  private int refusalCount;

  private final class Replica {
    final int firstSlot;
    int endSlot;
    ShardData data;
    long openTimestamp;

    /** The checkpoint that was taken at {@link #checkpointTimestamp}, until it is written. */
    StoreBatch checkpoint;

    long checkpointTimestamp;

    Replica(int firstSlot, int endSlot) {
      this.firstSlot = firstSlot;
      this.endSlot = endSlot;
      checkpointTimestamp = now;
      openData();
    }

    void openData() {
      openTimestamp = now;
      data =
          new ShardData(
              loader,
              store,
              now,
              ExpiryCutoff.INITIAL,
              new ReplacedValues(
                  store,
                  new RetainedSnapshots(store, 1, "scan"),
                  new SnapshotLayers(store, store, 1, 0),
                  () -> false));
    }

    List<Key> listKeys() {
      return keys.stream()
          .filter(key -> key.getSlot() >= firstSlot && key.getSlot() < endSlot)
          .toList();
    }

    /** Takes a checkpoint, or writes the one that was taken. */
    void advanceCheckpoint() {
      if (checkpoint == null) {
        checkpoint = data.takeCheckpoint();
        checkpointTimestamp = now;
        return;
      }
      store.write(checkpoint, data::onCheckpointWritten);
      checkpoint = null;
      simulator.runForMs(50);
      for (Key key : listKeys()) {
        assertSameValue(store.get(StoreKeys.encodeDataKey(key)), key, checkpointTimestamp);
      }
    }

    void finishCheckpoint() {
      if (checkpoint != null) {
        advanceCheckpoint();
      }
    }

    /** Loses the changes after the last checkpoint, as the installation of a snapshot can. */
    void reopenData() {
      finishCheckpoint();
      data.close();
      listKeys().forEach(key -> history.get(key).tailMap(checkpointTimestamp, false).clear());
      openData();
    }

    void splitSlots() {
      finishCheckpoint();
      advanceCheckpoint();
      advanceCheckpoint();
      int splitSlot = (firstSlot + endSlot) / 2;
      replicas.add(new Replica(splitSlot, endSlot));
      endSlot = splitSlot;
    }
  }

  @ParameterizedTest
  @CsvSource({"1,4,30", "2,16,300", "3,64,100", "4,64,1500", "5,512,1500", "6,2048,200"})
  void smallTableAnswersCorrectlyOrRefuses(long seed, int capacityKib, int keyCount) {
    runHistory(seed, capacityKib << 10, keyCount);

    assertThat(refusalCount).isPositive();
    assertThat(answerCount).isGreaterThan(refusalCount / 4);
  }

  @Test
  void largeTableRefusesNoSnapshotOfCachedKeys() {
    cachesBeforePuts = true;

    runHistory(7, 256 << 20, 300);

    assertThat(refusalCount).isZero();
  }

  /** The same proportion as 10 million in a GiB. */
  @Test
  void idleCountersStayCachedWhileRecordsPassThrough() {
    int capacityBytes = 32 << 20;
    int counterCount = 10_000_000 / 32;
    ValueTable table = new ValueTable(capacityBytes);
    loader = new KeyLoader(store, table, new SimpleMeterRegistry(), () -> 0);
    ShardData data = new Replica(0, Key.SLOT_COUNT).data;
    for (int i = 0; i < 2 * counterCount; i++) {
      byte[] value = i < counterCount ? Decimals.formatLong(i) : new byte[400];
      byte[] stored = StoredValues.encodeValue(value, StoredValues.NO_EXPIRY, ValueKind.PLAIN);
      data.putValue(Key.of("{customer:" + i + "}:balance"), stored, ++now, false);
      if (data.needsCheckpoint()) {
        data.takeCheckpoint();
        data.onCheckpointWritten();
      }
    }

    assertThat(IntStream.range(0, counterCount))
        .filteredOn(i -> !data.isCached(Key.of("{customer:" + i + "}:balance")))
        .isEmpty();
    assertThat(table.getAllocatedBytes()).isLessThanOrEqualTo(capacityBytes);
  }

  /** Returns two keys with one hash, and so with one slot. */
  private static List<Key> findCollidingKeys() {
    Map<Integer, Key> keysByHash = new HashMap<>();
    for (SplittableRandom random = new SplittableRandom(1); ; ) {
      Key key = Key.of(Long.toHexString(random.nextLong()));
      Key other = keysByHash.put(key.hashCode(), key);
      if (other != null) {
        return List.of(key, other);
      }
    }
  }

  private void runHistory(long seed, int capacityBytes, int keyCount) {
    random = new SplittableRandom(seed);
    loader =
        new KeyLoader(store, new ValueTable(capacityBytes), new SimpleMeterRegistry(), () -> 0);
    keys.addAll(COLLIDING_KEYS);
    for (int i = 0; keys.size() < keyCount; i++) {
      keys.add(Key.of(i / 2 + "k".repeat(i % 20 < 2 ? 300 : i / 2 % 40)).getStripe(i % 2));
    }
    keys.forEach(key -> history.put(key, new TreeMap<>()));
    replicas.add(new Replica(0, Key.SLOT_COUNT));
    for (int step = 0; step < STEP_COUNT; step++) {
      Key key = keys.get(random.nextInt(random.nextBoolean() ? keyCount : 8));
      Replica replica =
          replicas.stream()
              .filter(each -> key.getSlot() >= each.firstSlot && key.getSlot() < each.endSlot)
              .findAny()
              .orElseThrow();
      runStep(replica, key);
      // In every other period the store is slow, and the changes fill the table.
      for (Replica each : step / 1000 % 2 == 0 ? replicas : List.<Replica>of()) {
        if (each.checkpoint != null || each.data.needsCheckpoint()) {
          each.advanceCheckpoint();
        }
      }
    }
  }

  private void runStep(Replica replica, Key key) {
    int choice = random.nextInt(2000);
    if (choice < 500) {
      applyAdds(replica.data, key);
    } else if (choice < 900) {
      applyPut(replica.data, key);
    } else if (choice < 1200) {
      checkLatest(replica.data, key);
    } else if (choice < 1900) {
      checkSnapshot(replica, key, choice >= 1880);
    } else if (choice < 1940) {
      replica.data.loadKeys(List.of(key), isComplete -> {});
    } else if (choice < 1997) {
      replica.advanceCheckpoint();
    } else if (choice == 1997 && replicas.size() < MAX_REPLICA_COUNT) {
      replica.splitSlots();
    } else {
      replica.reopenData();
    }
  }

  /** Applies up to four commuting adds in a random order of their timestamps. */
  private void applyAdds(ShardData data, Key key) {
    byte[] stored = getExpected(key, now);
    if (StoredValues.getKind(stored) != ValueKind.STRIPED
        && StoredValues.getExpiry(stored) == StoredValues.NO_EXPIRY
        && Decimals.parseLong(StoredValues.decodeValue(stored)).isEmpty()) {
      return;
    }
    NavigableMap<Long, UnaryOperator<byte[]>> adds = new TreeMap<>();
    int listingIndex = random.nextInt(1, 3);
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      long timestamp = now + random.nextInt(1, 9);
      long delta = random.nextLong(-1000, 1000);
      if (adds.containsKey(timestamp)) {
        continue;
      }
      if (random.nextInt(8) > 0 || StoredValues.getExpiry(stored) != StoredValues.NO_EXPIRY) {
        data.addDelta(key, delta, timestamp);
        adds.put(timestamp, value -> StoredCounters.addDelta(value, delta));
      } else {
        // A leader admits one change of the stripe count at a time.
        int stripeCount = key.isStripe() || count != listingIndex ? 0 : random.nextInt(1, 40);
        EpochSums sums = EpochSums.of(random.nextInt(1, 40), 0, random.nextLong(1, 100));
        data.addStripes(
            sums.toWrite(new Write.AddStripes(key, 0, stripeCount, delta, 0)), 0, timestamp);
        adds.put(
            timestamp,
            value ->
                StoredCounters.addStripes(
                    StoredCounters.addDelta(value, delta), stripeCount, sums));
      }
    }
    adds.forEach(
        (timestamp, add) ->
            history.get(key).put(timestamp, add.apply(getExpected(key, timestamp))));
    now = adds.lastKey();
  }

  private void applyPut(ShardData data, Key key) {
    byte[] value =
        switch (random.nextInt(8)) {
          case 0, 1, 2 -> Decimals.formatLong(random.nextLong() >> random.nextInt(1, Long.SIZE));
          case 3 -> null;
          default -> new byte[random.nextInt(1 << random.nextInt(1, 13))];
        };
    if (value != null && value.length > 0 && value[0] == 0) {
      random.nextBytes(value);
    }
    long expiry = random.nextInt(5) == 0 ? Long.MAX_VALUE - now : StoredValues.NO_EXPIRY;
    ValueKind kind = ValueKind.fromByte(random.nextBoolean() ? 0 : random.nextInt(3));
    byte[] stored = value == null ? null : StoredValues.encodeValue(value, expiry, kind);
    boolean keepsHistory = cachesBeforePuts || random.nextBoolean();
    if (keepsHistory) {
      data.readLatestExpiry(key);
    }
    data.putValue(key, stored, ++now, keepsHistory);
    history.get(key).put(now, stored);
  }

  private void checkLatest(ShardData data, Key key) {
    byte[] expected = getExpected(key, now);
    assertSameValue(data.readLatest(key), key, now);
    ValueView view = data.viewLatest(key);
    assertThat(view.copyValue()).isEqualTo(StoredValues.decodeValue(expected));
    assertThat(view.getValueLength()).isEqualTo(StoredValues.getValueLength(expected));
    assertThat(view.getKind()).isEqualTo(StoredValues.getKind(expected));
    assertThat(view.getExpiry()).isEqualTo(StoredValues.getExpiry(expected));
  }

  private void checkSnapshot(Replica replica, Key key, boolean listsChanges) {
    long timestamp =
        Math.max(replica.openTimestamp, now - random.nextInt(1 << random.nextInt(1, 13)));
    if (!replica.data.mayHaveChangedAfter(key, timestamp)) {
      assertSameValue(getExpected(key, now), key, timestamp);
    }
    try {
      assertSameValue(replica.data.readAt(key, timestamp), key, timestamp);
      if (listsChanges) {
        Map<Key, byte[]> earlier =
            replica
                .data
                .getRecentChanges()
                .readChanges(timestamp, replica.firstSlot, replica.endSlot)
                .getValues();
        for (Key other : replica.listKeys()) {
          assertSameValue(earlier.getOrDefault(other, getExpected(other, now)), other, timestamp);
        }
      }
      answerCount++;
    } catch (SnapshotTooOldException e) {
      refusalCount++;
    }
  }

  private void assertSameValue(byte[] actual, Key key, long timestamp) {
    byte[] expected = getExpected(key, timestamp);
    if (!Arrays.equals(actual, expected)) {
      assertThat(actual).as("%s at %d of %d", key, timestamp, now).isEqualTo(expected);
    }
  }

  private byte[] getExpected(Key key, long timestamp) {
    Map.Entry<Long, byte[]> version = history.get(key).floorEntry(timestamp);
    return version == null ? null : version.getValue();
  }

  private Store openStore() {
    SimDisk disk = new SimDisk(simulator);
    disk.open(new SimNetwork(simulator).startProcess(1, 1));
    return disk.getStore(0);
  }
}
