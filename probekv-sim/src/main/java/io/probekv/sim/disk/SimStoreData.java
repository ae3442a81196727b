package io.probekv.sim.disk;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreView;
import io.probekv.core.storage.StoreWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The contents of a simulated store: what reads see, what is durable, and the batches in between.
 */
final class SimStoreData {
  private final ArrayDeque<List<Consumer<TreeMap<byte[], byte[]>>>> unflushedBatches =
      new ArrayDeque<>();
  private final TreeMap<byte[], byte[]> durable = new TreeMap<>(Arrays::compareUnsigned);
  private Version visible = new Version(durable);

  /** A map that is copied before a write if a view refers to it. */
  private static final class Version {
    final TreeMap<byte[], byte[]> entries;
    int viewCount;

    Version(NavigableMap<byte[], byte[]> source) {
      entries = new TreeMap<>(source);
    }

    byte @Nullable [] get(byte[] key) {
      byte[] value = entries.get(key);
      return value == null ? null : value.clone();
    }
  }

  SimStoreData copyDurableData() {
    SimStoreData copy = new SimStoreData();
    copy.durable.putAll(durable);
    copy.visible = new Version(durable);
    return copy;
  }

  byte @Nullable [] get(byte[] key) {
    return visible.get(key);
  }

  void writeBatch(StoreBatch batch) {
    List<Consumer<TreeMap<byte[], byte[]>>> changes = new ArrayList<>();
    batch.writeTo(
        new StoreWriter() {
          private int separatePutCount;

          @Override
          public void putSeparately(byte[] key, byte[] value) {
            put(key, value);
            changes.add(separatePutCount++, changes.remove(changes.size() - 1));
          }

          @Override
          public void put(
              byte[] key,
              int keyOffset,
              int keyLength,
              byte[] value,
              int valueOffset,
              int valueLength) {
            byte[] keyCopy = Arrays.copyOfRange(key, keyOffset, keyOffset + keyLength);
            byte[] valueCopy = Arrays.copyOfRange(value, valueOffset, valueOffset + valueLength);
            changes.add(map -> map.put(keyCopy, valueCopy));
          }

          @Override
          public void delete(byte[] key) {
            byte[] keyCopy = key.clone();
            changes.add(map -> map.remove(keyCopy));
          }

          @Override
          public void deleteRange(KeyRange range) {
            changes.add(map -> map.subMap(range.start(), range.end()).clear());
          }
        });
    if (visible.viewCount > 0) {
      visible = new Version(visible.entries);
    }
    changes.forEach(change -> change.accept(visible.entries));
    unflushedBatches.add(changes);
  }

  int getUnflushedBatchCount() {
    return unflushedBatches.size();
  }

  void flushBatches(int batchCount) {
    for (int i = 0; i < batchCount; i++) {
      unflushedBatches.remove().forEach(change -> change.accept(durable));
    }
  }

  /** Keeps a random prefix of the unflushed batches, most often none. */
  void crash(RandomGenerator random) {
    flushBatches(random.nextBoolean() ? 0 : random.nextInt(unflushedBatches.size() + 1));
    unflushedBatches.clear();
    visible = new Version(durable);
  }

  StoreView openView() {
    Version version = visible;
    version.viewCount++;
    return new StoreView() {
      private boolean closed;

      @Override
      public byte @Nullable [] get(byte[] key) {
        requireOpen();
        return version.get(key);
      }

      @Override
      public void scan(KeyRange range, boolean isReverse, BiPredicate<byte[], byte[]> visitor) {
        requireOpen();
        NavigableMap<byte[], byte[]> entries =
            range.isEmpty()
                ? Collections.emptyNavigableMap()
                : version.entries.subMap(range.start(), true, range.end(), false);
        for (Map.Entry<byte[], byte[]> entry :
            (isReverse ? entries.descendingMap() : entries).entrySet()) {
          if (!visitor.test(entry.getKey().clone(), entry.getValue().clone())) {
            return;
          }
        }
      }

      @Override
      public void close() {
        if (!closed) {
          closed = true;
          version.viewCount--;
        }
      }

      private void requireOpen() {
        if (closed) {
          throw new IllegalStateException("the store view is closed");
        }
      }
    };
  }
}
