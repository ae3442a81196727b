package io.probekv.core.snapshot;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.core.storage.StoredValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Precedes the deletion of an expiry partition or a dropped layer: moves the values that a snapshot
 * still has to that snapshot's layer. It takes one step in each checkpoint, and a repeated step
 * changes nothing.
 *
 * @param timestamp that of the layer, or the maximum for an expiry partition
 * @param cursor the main partition's key at which the next step starts
 */
record PartitionMover(int partition, long timestamp, byte[] cursor) {
  // These bound how long a step occupies the store's writer.
  private static final int MAX_STEP_KEYS = 8192;
  private static final int MAX_STEP_BYTES = 8 << 20;

  /**
   * Runs on the store's writer, and returns the next step, or null at the end of {@code range}.
   *
   * @param store merges the partitions of a key in the main one
   * @param expiryMask the replica's expiry partitions
   */
  @Nullable PartitionMover runStep(
      Store store, Store rawStore, LayerWriter writer, KeyRange range, int expiryMask) {
    List<Map.Entry<byte[], byte[]>> entries = new ArrayList<>();
    byte[] nextCursor = readEntries(rawStore, range.withMinStart(cursor), entries);
    for (Map.Entry<byte[], byte[]> entry : entries) {
      Layer target = findTarget(writer.getLayers(), entry.getValue());
      if (target != null
          && writer.findValue(entry.getKey(), target, timestamp) == null
          && (partition >= StoreKeys.FIRST_LAYER_PARTITION
              || !hasOtherCopy(rawStore, entry.getKey(), expiryMask)
              || Arrays.equals(store.get(entry.getKey()), entry.getValue()))) {
        writer.putValue(target, entry.getKey(), entry.getValue(), false, true);
      }
    }
    return nextCursor == null ? null : new PartitionMover(partition, timestamp, nextCursor);
  }

  /** Returns the first key that {@code entries} lacks, or null. */
  private byte @Nullable [] readEntries(
      Store rawStore, KeyRange range, List<Map.Entry<byte[], byte[]>> entries) {
    if (range.isEmpty()) {
      return null;
    }
    long[] sizeBytes = {0};
    List<byte[]> nextKeys = new ArrayList<>(1);
    try (StoreView view = rawStore.openView()) {
      view.scan(
          StoreKeys.getPartitionRange(range, partition),
          (key, value) -> {
            byte[] mainKey = key.clone();
            StoreKeys.setPartition(mainKey, StoreKeys.MAIN_PARTITION);
            if (entries.size() == MAX_STEP_KEYS || sizeBytes[0] >= MAX_STEP_BYTES) {
              nextKeys.add(mainKey);
              return false;
            }
            sizeBytes[0] += key.length + value.length;
            return entries.add(Map.entry(mainKey, value));
          });
    }
    return nextKeys.isEmpty() ? null : nextKeys.get(0);
  }

  /** Returns the layer of the newest snapshot that can have {@code value}, or null. */
  private @Nullable Layer findTarget(List<Layer> layers, byte[] value) {
    long expiry = StoredValues.getExpiry(value);
    for (int i = layers.size() - 1; i >= 0; i--) {
      Layer layer = layers.get(i);
      if (!layer.isDropped()
          && layer.timestamp() < timestamp
          && layer.timestamp() > StoredValues.getStamp(value)
          && (partition >= StoreKeys.FIRST_LAYER_PARTITION || layer.precedesExpiry(expiry))) {
        return layer;
      }
    }
    return null;
  }

  private boolean hasOtherCopy(Store rawStore, byte[] mainKey, int expiryMask) {
    byte[] storeKey = mainKey.clone();
    int mask = (expiryMask | 1 << StoreKeys.MAIN_PARTITION) & ~(1 << partition);
    for (; mask != 0; mask &= mask - 1) {
      StoreKeys.setPartition(storeKey, Integer.numberOfTrailingZeros(mask));
      if (rawStore.mayContain(storeKey)) {
        return true;
      }
    }
    return false;
  }
}
