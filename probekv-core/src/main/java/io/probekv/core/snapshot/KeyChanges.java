package io.probekv.core.snapshot;

import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.Key;
import io.probekv.protocol.KeyView;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The writes between two checkpoints that may cross a snapshot's timestamp, in the order of their
 * application. The loop collects them, and the store's writer resolves them. It reads the store
 * only for a late write, and for a value that is large or not cached.
 */
public final class KeyChanges {
  /** The replaced value of a key that was missing. No stored value is empty. */
  public static final byte[] MISSING = {};

  private static final long UNKNOWN_STAMP = -1;

  private static final int MIN_CHUNK_BYTES = 1 << 10;
  private static final int MAX_CHUNK_BYTES = 64 << 10;

  /** Precedes the store key and the replaced value of an encoded change. */
  private static final int HEADER_BYTES = 2 * Long.BYTES + 3 * Integer.BYTES + 1;

  /** The length of an unknown value, and the index of no addition. */
  private static final int ABSENT = -1;

  /** Applies an add to a stored value. */
  public interface Addition extends Function<byte @Nullable [], byte[]> {}

  /**
   * A write at {@code timestamp}.
   *
   * @param previousTimestamp at most that of the key's latest write
   * @param replaced null if it must be read from the last checkpoint
   * @param needsStoredStamp false if {@code previousTimestamp} implies the stamp of {@code
   *     replaced}
   * @param addition present if it is an add that may be applied after a later one
   */
  private record Change(
      byte[] storeKey,
      long timestamp,
      long previousTimestamp,
      byte @Nullable [] replaced,
      boolean needsStoredStamp,
      @Nullable Addition addition) {}

  /** The encoded changes, so that the collector sees no object for each. */
  private final List<ByteBuffer> chunks = new ArrayList<>();

  private final List<Addition> additions = new ArrayList<>();
  private final Set<Key> lateKeys = new HashSet<>();

  /** The stamp of every written key without a change here. */
  private final long defaultStamp;

  KeyChanges(long defaultStamp) {
    this.defaultStamp = defaultStamp;
  }

  long getDefaultStamp() {
    return defaultStamp;
  }

  /** Adds a {@link Change}, and returns its size in bytes. */
  public int addChange(
      KeyView key,
      long timestamp,
      long previousTimestamp,
      byte @Nullable [] replaced,
      boolean needsStoredStamp,
      @Nullable Addition addition) {
    int keyLength = StoreKeys.DATA_HEADER_BYTES + key.getKeyLength();
    int sizeBytes = HEADER_BYTES + keyLength + (replaced == null ? 0 : replaced.length);
    ByteBuffer chunk =
        reserveSpace(sizeBytes)
            .putLong(timestamp)
            .putLong(previousTimestamp)
            .putInt(keyLength)
            .putInt(replaced == null ? ABSENT : replaced.length)
            .putInt(addition == null ? ABSENT : additions.size())
            .put((byte) (needsStoredStamp ? 1 : 0));
    StoreKeys.writeDataHeader(key.getSlot(), chunk.array(), chunk.arrayOffset() + chunk.position());
    chunk
        .position(chunk.position() + StoreKeys.DATA_HEADER_BYTES)
        .put(key.getKeyBuffer(), key.getKeyOffset(), key.getKeyLength())
        .put(replaced == null ? MISSING : replaced);
    if (addition != null) {
      additions.add(addition);
      lateKeys.add(key.toKey());
    }
    return sizeBytes;
  }

  private ByteBuffer reserveSpace(int sizeBytes) {
    if (chunks.isEmpty() || chunks.get(chunks.size() - 1).remaining() < sizeBytes) {
      int chunkBytes = Math.min(MAX_CHUNK_BYTES, MIN_CHUNK_BYTES * (chunks.size() + 1));
      chunks.add(ByteBuffer.allocate(Math.max(chunkBytes, sizeBytes)));
    }
    return chunks.get(chunks.size() - 1);
  }

  private Change readChange(ByteBuffer input) {
    long timestamp = input.getLong();
    long previousTimestamp = input.getLong();
    byte[] storeKey = new byte[input.getInt()];
    int replacedLength = input.getInt();
    int additionIndex = input.getInt();
    boolean needsStoredStamp = input.get() != 0;
    byte[] replaced = replacedLength == ABSENT ? null : new byte[replacedLength];
    input.get(storeKey).get(replaced == null ? MISSING : replaced);
    return new Change(
        storeKey,
        timestamp,
        previousTimestamp,
        replaced,
        needsStoredStamp,
        additionIndex == ABSENT ? null : additions.get(additionIndex));
  }

  /** Moves the replaced values to their layers, and returns the stamps that are not the default. */
  Object2LongMap<Key> writeReplacedValues(Store store, IntFunction<LayerWriter> writersBySlot) {
    Object2LongMap<Key> stamps = new Object2LongOpenHashMap<>();
    stamps.defaultReturnValue(UNKNOWN_STAMP);
    for (ByteBuffer chunk : chunks) {
      for (ByteBuffer input = chunk.duplicate().flip(); input.hasRemaining(); ) {
        Change change = readChange(input);
        Key key = StoreKeys.decodeDataKey(change.storeKey());
        long knownStamp = stamps.isEmpty() ? UNKNOWN_STAMP : stamps.getLong(key);
        long stamp =
            writeChange(store, writersBySlot.apply(key.getSlot()), key, change, knownStamp);
        // A later change of a key with the default stamp finds that from its previousTimestamp.
        if (stamp != defaultStamp || knownStamp != UNKNOWN_STAMP) {
          stamps.put(key, stamp);
        }
      }
    }
    stamps.values().removeIf((long stamp) -> stamp == defaultStamp);
    return stamps;
  }

  /** Returns the key's stamp after {@code change}. {@code knownStamp} is that of an earlier one. */
  private long writeChange(
      Store store, LayerWriter writer, Key key, Change change, long knownStamp) {
    byte[] storeKey = change.storeKey();
    byte[] stored =
        knownStamp == UNKNOWN_STAMP && (change.replaced() == null || change.needsStoredStamp())
            ? store.get(storeKey)
            : null;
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
            !lateKeys.isEmpty() && lateKeys.contains(key),
            change.replaced() == null);
      }
      return layer.timestamp();
    }
    if (change.addition() != null && change.timestamp() <= stamp) {
      addToLayers(writer, storeKey, change.timestamp(), stamp, change.addition());
    }
    return stamp;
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
      writer.putValue(previous, storeKey, unchanged, true, false);
    }
    for (Layer layer : writer.getLayers()) {
      if (!layer.isDropped() && layer.timestamp() >= timestamp && layer.timestamp() <= stamp) {
        byte[] sum = addition.apply(StoredValues.removeStamp(readValue(writer, storeKey, layer)));
        writer.putValue(
            layer, storeKey, StoredValues.setStamp(sum, getTimestamp(previous)), true, false);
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
