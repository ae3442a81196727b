package io.probekv.core.snapshot;

import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads and extends the layers of one shard during one checkpoint, on the store's writer. */
final class LayerWriter {
  /** No counter is larger, so no add changes a larger value after its move to a layer. */
  private static final int MAX_ATOMIC_VALUE_BYTES = 64 << 10;

  private final Store store;
  private final StoreWriter output;
  private final List<Layer> layers;
  private final long storedMask;
  private final long[] addedBytes;

  /** What this checkpoint has written for the keys that it may read again. */
  private final Map<byte[], byte[]> writtenValues = new TreeMap<>(Arrays::compareUnsigned);

  /**
   * @param layers in the order of their timestamps
   * @param storedMask the partitions of those that an earlier checkpoint has listed
   * @param addedBytes counts the written bytes by partition
   */
  LayerWriter(
      Store store, StoreWriter output, List<Layer> layers, long storedMask, long[] addedBytes) {
    this.store = store;
    this.output = output;
    this.layers = layers;
    this.storedMask = storedMask;
    this.addedBytes = addedBytes;
  }

  List<Layer> getLayers() {
    return layers;
  }

  /** Returns the newest layer that is kept and precedes {@code timestamp}, or null. */
  @Nullable Layer findLayerBefore(long timestamp) {
    for (int i = layers.size() - 1; i >= 0; i--) {
      if (layers.get(i).timestamp() < timestamp && !layers.get(i).isDropped()) {
        return layers.get(i);
      }
    }
    return null;
  }

  /** Returns the first value of a key in the layers from {@code first} to {@code endTimestamp}. */
  byte @Nullable [] findValue(byte[] storeKey, Layer first, long endTimestamp) {
    for (Layer layer : layers) {
      if (layer.timestamp() >= first.timestamp() && layer.timestamp() < endTimestamp) {
        byte[] layerKey = layer.encodeKey(storeKey);
        byte[] value = writtenValues.isEmpty() ? null : writtenValues.get(layerKey);
        value = value != null ? value : store.get(layerKey);
        if (value != null) {
          return value;
        }
      }
    }
    return null;
  }

  /** Writes the stamped {@code value}. {@link #findValue} sees it only if it {@code isReread}. */
  void putValue(Layer layer, byte[] storeKey, byte[] value, boolean isReread) {
    byte[] layerKey = layer.encodeKey(storeKey);
    if (value.length > MAX_ATOMIC_VALUE_BYTES && (storedMask & 1L << layer.partition()) != 0) {
      // No limit bounds these, and they stay right if a crash makes the replica replay its log.
      output.putSeparately(layerKey, value);
    } else {
      output.put(layerKey, value);
    }
    addedBytes[layer.partition()] += storeKey.length - StoreKeys.DATA_HEADER_BYTES + value.length;
    if (isReread) {
      writtenValues.put(layerKey, value);
    }
  }
}
