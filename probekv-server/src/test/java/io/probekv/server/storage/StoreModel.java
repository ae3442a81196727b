package io.probekv.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.core.storage.StoreWriter;
import io.probekv.protocol.Key;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A sorted map that a real store must match, and the random batches for both. */
final class StoreModel implements StoreWriter {
  /** Every batch stores its number here, as a checkpoint does with its applied index. */
  static final byte[] BATCH_NUMBER_KEY = StoreKeys.encodeMetadataKey(2, "applied");

  static final KeyRange METADATA = StoreKeys.getMetadataRange(1, "m");
  static final KeyRange DATA =
      new KeyRange(
          new byte[] {StoreKeys.DATA_PREFIX, 0, 0}, new byte[] {StoreKeys.DATA_PREFIX + 3, 0, 0});

  private static final int[] SLOTS = {0, 1, 255, 256, 7000, 40_000, Key.SLOT_COUNT - 1};

  private final NavigableMap<byte[], byte[]> entries;
  private final List<Consumer<Map<byte[], byte[]>>> pendingChanges = new ArrayList<>();

  StoreModel() {
    entries = new TreeMap<>(Arrays::compareUnsigned);
  }

  StoreModel(StoreModel source) {
    entries = new TreeMap<>(source.entries);
  }

  /** Returns a batch that depends only on the arguments. A few exceed a buffer of 5 MiB. */
  static StoreBatch createBatch(long seed, long batchNumber) {
    return writer -> {
      SplittableRandom random = new SplittableRandom(seed * 1_000_003 + batchNumber);
      int changeCount = random.nextInt(3) == 0 ? random.nextInt(4) : random.nextInt(1500);
      int maxValueBytes = random.nextInt(60) == 0 ? 20_000 : 600;
      boolean deletesRanges = random.nextInt(5) == 0;
      for (int i = 0; i < changeCount; i++) {
        boolean isMetadata = random.nextInt(10) == 0;
        byte[] key = createKey(random, isMetadata);
        byte[] value = new byte[random.nextInt(maxValueBytes)];
        random.nextBytes(value);
        if (deletesRanges && random.nextInt(changeCount) < 2) {
          writer.deleteRange(createRange(random, isMetadata, true));
        } else if (random.nextInt(5) == 0) {
          writer.delete(key);
        } else if (isMetadata && seed % 2 == 0 && random.nextBoolean()) {
          writer.putSeparately(key, value);
        } else {
          writer.put(key, value);
        }
      }
      writer.put(BATCH_NUMBER_KEY, ByteBuffer.allocate(Long.BYTES).putLong(batchNumber).array());
    };
  }

  /** Many keys are prefixes of others, and share more than a word with them. */
  static byte[] createKey(SplittableRandom random, boolean isMetadata) {
    byte[] suffix = new byte[random.nextInt(isMetadata ? 8 : 12)];
    for (int i = 0; i < suffix.length; i++) {
      suffix[i] = (byte) -random.nextInt(2);
    }
    if (isMetadata) {
      return ByteBuffer.allocate(METADATA.start().length + suffix.length)
          .put(METADATA.start())
          .put(suffix)
          .array();
    }
    byte[] key = StoreKeys.encodeDataKey(SLOTS[random.nextInt(SLOTS.length)], suffix);
    key[0] += (byte) random.nextInt(2);
    return key;
  }

  /** {@code isNarrow} keeps most ranges of users' keys within one slot. */
  static KeyRange createRange(SplittableRandom random, boolean isMetadata, boolean isNarrow) {
    byte[] first = createKey(random, isMetadata);
    byte[] second = createKey(random, isMetadata);
    if (isNarrow && random.nextInt(8) > 0) {
      System.arraycopy(first, 0, second, 0, StoreKeys.DATA_HEADER_BYTES);
    }
    return Arrays.compareUnsigned(first, second) < 0
        ? new KeyRange(first, second)
        : new KeyRange(second, Arrays.copyOf(first, first.length + 1));
  }

  static long readBatchNumber(StoreView view) {
    byte[] value = view.get(BATCH_NUMBER_KEY);
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }

  void applyBatch(StoreBatch batch) {
    batch.writeTo(this);
    pendingChanges.forEach(change -> change.accept(entries));
    pendingChanges.clear();
  }

  byte[] get(byte[] key) {
    return entries.get(key);
  }

  void assertMatches(StoreView view) {
    assertThat(view.get(BATCH_NUMBER_KEY)).isEqualTo(get(BATCH_NUMBER_KEY));
    assertScanMatches(view, METADATA, false, Integer.MAX_VALUE);
    assertScanMatches(view, DATA, false, Integer.MAX_VALUE);
  }

  void assertScanMatches(StoreView view, KeyRange range, boolean isReverse, int limit) {
    NavigableMap<byte[], byte[]> part = entries.subMap(range.start(), true, range.end(), false);
    Iterator<Map.Entry<byte[], byte[]>> expected =
        (isReverse ? part.descendingMap() : part).entrySet().iterator();
    int[] visitedCount = {0};
    view.scan(
        range,
        isReverse,
        (key, value) -> {
          Map.Entry<byte[], byte[]> entry = expected.next();
          if (!Arrays.equals(key, entry.getKey()) || !Arrays.equals(value, entry.getValue())) {
            assertThat(key).isEqualTo(entry.getKey());
            assertThat(value).isEqualTo(entry.getValue());
          }
          return ++visitedCount[0] < limit;
        });
    assertThat(visitedCount[0]).isEqualTo(Math.min(limit, part.size()));
  }

  @Override
  public void put(
      byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
    pendingChanges.add(map -> map.put(key, value));
  }

  @Override
  public void putSeparately(byte[] key, byte[] value) {
    entries.put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    pendingChanges.add(map -> map.remove(key));
  }

  @Override
  public void deleteRange(KeyRange range) {
    pendingChanges.add(map -> entries.subMap(range.start(), range.end()).clear());
  }
}
