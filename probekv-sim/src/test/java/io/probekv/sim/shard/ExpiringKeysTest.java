package io.probekv.sim.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.expiry.ExpiringKeys;
import io.probekv.core.expiry.ExpiryCutoff;
import io.probekv.core.expiry.ExpirySweeper;
import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.Key;
import io.probekv.protocol.ValueKind;
import io.probekv.sim.SimNetwork;
import io.probekv.sim.Simulator;
import io.probekv.sim.disk.SimDisk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the partitioned store with a map, without a sweeper. */
class ExpiringKeysTest {
  private static final long SECOND = 1_000_000;
  private static final KeyRange RANGE = StoreKeys.getDataRange(0, Key.SLOT_COUNT);

  private final Simulator simulator = new Simulator(1);
  private final Store store = openStore();
  private final TreeMap<byte[], byte[]> expectedValues = new TreeMap<>(Arrays::compareUnsigned);
  private final TreeMap<byte[], byte[]> changes = new TreeMap<>(Arrays::compareUnsigned);
  private ExpiringKeys keys = openKeys();
  private long shardTime = SECOND;
  private int writeCount;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void readsAndScansReturnTheLastUnexpiredWriteOfEachKey(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    // Each checkpoint has too many new keys for the search of shadowed copies to cover all.
    for (int step = 0; step < 150; step++) {
      for (int i = 0; i < 200; i++) {
        byte[] key = encodeKey(random.nextInt(step % 2 == 0 ? 400 : 20_000));
        long ttlMicros = (long) (SECOND * Math.pow(2, random.nextDouble(seed == 1 ? 20 : 8)));
        switch (random.nextInt(10)) {
          case 0 -> changes.put(key, null);
          case 1 -> putValue(key, StoredValues.NO_EXPIRY);
          default -> putValue(key, shardTime + ttlMicros);
        }
      }
      writeCheckpoint();
      shardTime += random.nextLong(20 * SECOND);
      if (step % 10 == 0) {
        keys = openKeys();
      }
      for (int index = 0; index < 400; index++) {
        assertThat(formatValue(keys.getStore().get(encodeKey(index))))
            .isEqualTo(formatValue(expectedValues.get(encodeKey(index))));
      }
      int firstSlot = random.nextInt(Key.SLOT_COUNT);
      assertScanMatches(
          StoreKeys.getDataRange(firstSlot, Math.min(Key.SLOT_COUNT, firstSlot + 9000)),
          random.nextBoolean(),
          1 + random.nextInt(2000));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {60, 3600, 90 * 86_400})
  void steadyWritesUseFewPartitionsAndLittleExtraSpace(long ttlSeconds) {
    for (int step = 0; step < 300; step++) {
      putValue(encodeKey(step), shardTime + ttlSeconds * SECOND);
      writeCheckpoint();
      shardTime += ttlSeconds * SECOND / 60;

      assertThat(listStoredKeys()).hasSizeLessThanOrEqualTo(60 * 4 / 3);
      assertThat(listStoredKeys().stream().map(key -> key[0]).distinct())
          .hasSizeLessThanOrEqualTo(6)
          .doesNotContain(StoreKeys.DATA_PREFIX);
    }
    shardTime += ttlSeconds * SECOND;
    writeCheckpoint();

    assertThat(listStoredKeys()).isEmpty();
    assertThat(keys.getEarliestExpiry()).isEqualTo(ExpirySweeper.NEVER);
  }

  @Test
  void extendedAndPersistedKeysKeepOneCopy() {
    for (int step = 0; step < 6; step++) {
      for (int index = 0; index < 1000; index++) {
        putValue(encodeKey(index), step == 5 ? StoredValues.NO_EXPIRY : shardTime + 600 * SECOND);
      }
      writeCheckpoint();
      shardTime += 200 * SECOND;

      assertThat(listStoredKeys()).hasSize(1000);
    }
  }

  @Test
  void lockedValueKeepsItsPartition() {
    Key locked = StoreKeys.decodeDataKey(encodeKey(0));
    putValue(encodeKey(0), 5 * SECOND);
    writeCheckpoint();
    var lockedValues = List.of(new ExpiryCutoff.LockedValue(locked, 5 * SECOND));

    assertThat(keys.canDropPartition(new ExpiryCutoff(1, 60 * SECOND, lockedValues))).isFalse();
    assertThat(keys.canDropPartition(new ExpiryCutoff(1, 5 * SECOND - 1, List.of()))).isFalse();
    assertThat(keys.canDropPartition(new ExpiryCutoff(1, 5 * SECOND, List.of()))).isTrue();
  }

  @Test
  void checkpointWithASplitDropsNoPartition() {
    putValue(encodeKey(0), 5 * SECOND);
    writeCheckpoint();
    shardTime = 60 * SECOND;
    var unused = keys.forkState(2);

    writeCheckpoint();
    assertThat(listStoredKeys()).hasSize(1);
    writeCheckpoint();
    assertThat(listStoredKeys()).isEmpty();
  }

  private void assertScanMatches(KeyRange range, boolean isReverse, int limit) {
    NavigableMap<byte[], byte[]> expected =
        expectedValues.subMap(range.start(), true, range.end(), false);
    List<String> actual = new ArrayList<>();
    try (StoreView view = keys.getStore().openView()) {
      view.scan(
          range,
          isReverse,
          (key, value) -> {
            if (formatValue(value) != null) {
              actual.add(HexFormat.of().formatHex(key) + formatValue(value));
            }
            return actual.size() < limit;
          });
    }
    assertThat(actual)
        .isEqualTo(
            (isReverse ? expected.descendingMap() : expected)
                .entrySet().stream()
                    .filter(entry -> formatValue(entry.getValue()) != null)
                    .map(
                        entry ->
                            HexFormat.of().formatHex(entry.getKey())
                                + formatValue(entry.getValue()))
                    .limit(limit)
                    .toList());
  }

  /** Returns null for a missing or expired value. */
  private String formatValue(byte[] stored) {
    long expiry = StoredValues.getExpiry(stored);
    return stored == null || (expiry != StoredValues.NO_EXPIRY && expiry <= shardTime)
        ? null
        : HexFormat.of().formatHex(stored);
  }

  private void putValue(byte[] key, long expiry) {
    byte[] value = HexFormat.of().parseHex("%08x".formatted(writeCount++));
    changes.put(key, StoredValues.encodeValue(value, expiry, ValueKind.PLAIN));
  }

  private void writeCheckpoint() {
    ExpiryCutoff cutoff = new ExpiryCutoff(shardTime, shardTime, List.of());
    StoreBatch batch =
        writer ->
            changes.forEach(
                (key, value) -> {
                  if (value == null) {
                    writer.delete(key);
                  } else {
                    writer.put(key, value);
                  }
                });
    boolean[] isWritten = {false};
    store.write(
        keys.takeCheckpoint(batch, cutoff, 0, cutoff, shardTime, true), () -> isWritten[0] = true);
    simulator.runUntil("the checkpoint", 1000, () -> isWritten[0]);
    keys.onCheckpointWritten();
    expectedValues.putAll(changes);
    changes.clear();
  }

  private List<byte[]> listStoredKeys() {
    List<byte[]> storedKeys = new ArrayList<>();
    try (StoreView view = store.openView()) {
      StoreKeys.listStoredRanges(List.of(RANGE))
          .forEach(range -> view.scan(range, (key, value) -> storedKeys.add(key)));
    }
    return storedKeys;
  }

  private Store openStore() {
    SimDisk disk = new SimDisk(simulator);
    disk.open(new SimNetwork(simulator).startProcess(1, 1));
    return disk.getStore(0);
  }

  private ExpiringKeys openKeys() {
    return new ExpiringKeys(
        store, 1, () -> null, () -> RANGE, simulator::getNowMicros, ExpirySweeper.NEVER);
  }

  private static byte[] encodeKey(int index) {
    return StoreKeys.encodeDataKey(Key.of("key" + index));
  }
}
