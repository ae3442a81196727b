package io.probekv.core.shard.data;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreView;
import io.probekv.core.storage.StoredValues;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The values that a snapshot has for the keys that changed after it, by store key. */
interface EarlierValues {
  /** The value of a key that the snapshot lacks. No stored value is empty. */
  byte[] ABSENT = {};

  /** At least the earlier values of {@code range}. */
  record Window(KeyRange range, NavigableMap<byte[], byte[]> values) {}

  /** Returns null if the key has not changed. */
  byte @Nullable [] findValue(StoreView view, byte[] storeKey);

  /**
   * Reads {@code range}, or the part of it that a scan reaches first. It may stop after {@code
   * keyCount} keys.
   */
  Window readWindow(StoreView view, KeyRange range, boolean isReverse, int keyCount);

  /** Returns whether the snapshot has {@code stamped}, which is a key's earlier or only value. */
  default boolean hasValue(byte @Nullable [] stamped) {
    return true;
  }

  /** Values that were taken from the undo log. */
  record InMemory(NavigableMap<byte[], byte[]> values) implements EarlierValues {
    @Override
    public byte @Nullable [] findValue(StoreView view, byte[] storeKey) {
      return values.get(storeKey);
    }

    @Override
    public Window readWindow(StoreView view, KeyRange range, boolean isReverse, int keyCount) {
      return new Window(range, values);
    }
  }

  /**
   * Values that the store has in several {@code layers}, of which the first with a key counts. A
   * stamp orders a write only against a kept layer, such as the one at {@code timestamp}.
   */
  record Layered(List<EarlierValues> layers, long timestamp) implements EarlierValues {
    @Override
    public boolean hasValue(byte @Nullable [] stamped) {
      return StoredValues.getStamp(stamped) < timestamp;
    }

    @Override
    public byte @Nullable [] findValue(StoreView view, byte[] storeKey) {
      for (EarlierValues layer : layers) {
        byte[] value = layer.findValue(view, storeKey);
        if (value != null) {
          return value;
        }
      }
      return null;
    }

    @Override
    public Window readWindow(StoreView view, KeyRange range, boolean isReverse, int keyCount) {
      NavigableMap<byte[], byte[]> values = new TreeMap<>(Arrays::compareUnsigned);
      KeyRange readRange = range;
      for (EarlierValues layer : layers) {
        Window window = layer.readWindow(view, readRange, isReverse, keyCount);
        readRange = window.range();
        values.headMap(readRange.start()).clear();
        values.tailMap(readRange.end()).clear();
        window.values().forEach(values::putIfAbsent);
      }
      return new Window(readRange, values);
    }
  }

  /** Values that the store has under {@code keyPrefix}, in the given {@code partition}. */
  record Stored(byte[] keyPrefix, int partition) implements EarlierValues {
    private static final int MAX_WINDOW_BYTES = 1 << 20;

    byte[] encodeKey(byte[] storeKey) {
      byte[] key =
          ByteBuffer.allocate(keyPrefix.length + storeKey.length)
              .put(keyPrefix)
              .put(storeKey)
              .array();
      key[keyPrefix.length] += (byte) partition;
      return key;
    }

    @Override
    public byte @Nullable [] findValue(StoreView view, byte[] storeKey) {
      return view.get(encodeKey(storeKey));
    }

    @Override
    public Window readWindow(StoreView view, KeyRange range, boolean isReverse, int keyCount) {
      NavigableMap<byte[], byte[]> values = new TreeMap<>(Arrays::compareUnsigned);
      KeyRange[] readRange = {range};
      long[] sizeBytes = {0};
      view.scan(
          new KeyRange(encodeKey(range.start()), encodeKey(range.end())),
          isReverse,
          (key, value) -> {
            byte[] storeKey = Arrays.copyOfRange(key, keyPrefix.length, key.length);
            storeKey[0] -= (byte) partition;
            if (values.size() == keyCount || sizeBytes[0] >= MAX_WINDOW_BYTES) {
              readRange[0] =
                  isReverse ? range.withMinStart(values.firstKey()) : range.withMaxEnd(storeKey);
              return false;
            }
            values.put(storeKey, value);
            sizeBytes[0] += key.length + value.length;
            return true;
          });
      return new Window(readRange[0], values);
    }
  }
}
