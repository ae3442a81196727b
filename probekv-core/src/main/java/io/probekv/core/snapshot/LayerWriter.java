package io.probekv.core.snapshot;

import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreKeys;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads and extends the layers of one shard during one checkpoint, on the store's writer. */
final class LayerWriter {
  /** Receives the values of all layers of one checkpoint. */
  interface Output {
    /** Returns whether it has written {@code value}, which it omits if the layer is lost. */
    boolean tryPutValue(Layer layer, byte[] layerKey, byte[] value, boolean isStored);
  }

  private final Store store;
  private final Output output;
  private final List<Layer> layers;
  private final long[] addedBytes;

  /** What this checkpoint has written for the keys that it may read again. */
  private final Map<byte[], byte[]> writtenValues = new TreeMap<>(Arrays::compareUnsigned);

  /**
   * @param layers in the order of their timestamps
   * @param addedBytes counts the written bytes by partition
   */
  LayerWriter(Store store, Output output, List<Layer> layers, long[] addedBytes) {
    this.store = store;
    this.output = output;
    this.layers = layers;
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

  /**
   * Writes the stamped {@code value}. {@link #findValue} sees it only if it {@code isReread}.
   *
   * @param isStored whether it was read from the last checkpoint, so that no limit of the loop has
   *     counted it
   */
  void putValue(Layer layer, byte[] storeKey, byte[] value, boolean isReread, boolean isStored) {
    byte[] layerKey = layer.encodeKey(storeKey);
    if (!output.tryPutValue(layer, layerKey, value, isStored)) {
      return;
    }
    addedBytes[layer.partition()] += storeKey.length - StoreKeys.DATA_HEADER_BYTES + value.length;
    if (isReread) {
      writtenValues.put(layerKey, value);
    }
  }
}
