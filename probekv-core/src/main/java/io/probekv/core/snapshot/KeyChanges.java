package io.probekv.core.snapshot;

import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.Key;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The writes between two checkpoints that may cross a snapshot's timestamp, in the order of their
 * application. The loop collects them, and the store's writer, which can read the stamps, resolves
 * them.
 */
public final class KeyChanges {
  /** The replaced value of a key that was missing. No stored value is empty. */
  public static final byte[] MISSING = {};

  private static final long UNKNOWN_STAMP = -1;

  /** Applies an add to a stored value. */
  public interface Addition extends Function<byte @Nullable [], byte[]> {}

  /**
   * A write at {@code timestamp}.
   *
   * @param previousTimestamp at most that of the key's latest write
   * @param replaced null if the last checkpoint has the replaced value
   * @param addition present if it is an add that may be applied after a later one
   */
  private record Change(
      Key key,
      long timestamp,
      long previousTimestamp,
      byte @Nullable [] replaced,
      @Nullable Addition addition) {}

  private final List<Change> changes = new ArrayList<>();
  private final Set<Key> lateKeys = new HashSet<>();

  /** The stamp of every written key without a change here. */
  private final long defaultStamp;

  KeyChanges(long defaultStamp) {
    this.defaultStamp = defaultStamp;
  }

  long getDefaultStamp() {
    return defaultStamp;
  }

  /** See {@link Change}. */
  public void addChange(
      Key key,
      long timestamp,
      long previousTimestamp,
      byte @Nullable [] replaced,
      @Nullable Addition addition) {
    changes.add(new Change(key, timestamp, previousTimestamp, replaced, addition));
    if (addition != null) {
      lateKeys.add(key);
    }
  }

  /** Moves the replaced values to their layers, and returns the stamps that are not the default. */
  Object2LongMap<Key> writeReplacedValues(Store store, IntFunction<LayerWriter> writersBySlot) {
    Object2LongMap<Key> stamps = new Object2LongOpenHashMap<>();
    stamps.defaultReturnValue(UNKNOWN_STAMP);
    for (Change change : changes) {
      LayerWriter writer = writersBySlot.apply(change.key().getSlot());
      byte[] storeKey = StoreKeys.encodeDataKey(change.key());
      long knownStamp = stamps.getLong(change.key());
      byte[] stored = knownStamp == UNKNOWN_STAMP ? store.get(storeKey) : null;
      long stamp =
          Math.max(
              Math.max(knownStamp, StoredValues.getStamp(stored)),
              getTimestamp(writer.findLayerBefore(change.previousTimestamp())));
      Layer layer = writer.findLayerBefore(change.timestamp());
      if (layer != null && layer.timestamp() > stamp) {
        byte[] replaced = change.replaced() != null ? change.replaced() : stored;
        if (replaced != null
            && replaced.length > 0
            && !isUncovered(writer, layer, storeKey, replaced)) {
          writer.putValue(
              layer,
              storeKey,
              StoredValues.setStamp(replaced, stamp),
              lateKeys.contains(change.key()));
        }
        stamp = layer.timestamp();
      } else if (change.addition() != null && change.timestamp() <= stamp) {
        addToLayers(writer, storeKey, change.timestamp(), stamp, change.addition());
      }
      // Most changes create a key, and a later change of it has its stamp as previousTimestamp.
      if (stamp != defaultStamp || stored != null || knownStamp != UNKNOWN_STAMP) {
        stamps.put(change.key(), stamp);
      }
    }
    stamps.values().removeIf((long stamp) -> stamp == defaultStamp);
    return stamps;
  }

  /** The deletion of an expiry partition can uncover a copy that had long been replaced. */
  private static boolean isUncovered(
      LayerWriter writer, Layer layer, byte[] storeKey, byte[] value) {
    return StoredValues.getExpiry(value) != StoredValues.NO_EXPIRY
        && writer.findValue(storeKey, layer, Long.MAX_VALUE) != null;
  }

  /**
   * Adds commute, so one at {@code timestamp} can be applied after the key has passed the snapshots
   * up to {@code stamp}. Each of those gets a value of its own, and so does the one before them.
   */
  private static void addToLayers(
      LayerWriter writer, byte[] storeKey, long timestamp, long stamp, Addition addition) {
    Layer previous = writer.findLayerBefore(timestamp);
    byte[] unchanged = previous == null ? null : readValue(writer, storeKey, previous);
    if (previous != null && unchanged != null) {
      writer.putValue(previous, storeKey, unchanged, true);
    }
    for (Layer layer : writer.getLayers()) {
      if (!layer.isDropped() && layer.timestamp() >= timestamp && layer.timestamp() <= stamp) {
        byte[] sum = addition.apply(StoredValues.removeStamp(readValue(writer, storeKey, layer)));
        writer.putValue(layer, storeKey, StoredValues.setStamp(sum, getTimestamp(previous)), true);
        previous = layer;
      }
    }
  }

  private static byte @Nullable [] readValue(LayerWriter writer, byte[] storeKey, Layer layer) {
    byte[] value = writer.findValue(storeKey, layer, Long.MAX_VALUE);
    return StoredValues.getStamp(value) < layer.timestamp() ? value : null;
  }

  private static long getTimestamp(@Nullable Layer layer) {
    return layer == null ? StoredValues.NO_STAMP : layer.timestamp();
  }
}
