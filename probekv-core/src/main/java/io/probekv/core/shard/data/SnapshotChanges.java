package io.probekv.core.shard.data;

import io.probekv.core.expiry.ExpiryCutoff;
import io.probekv.protocol.Key;
import io.probekv.protocol.KeyView;
import io.probekv.protocol.stripe.StripedKey;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What separates a range of slots from its state at one timestamp. It is taken from the undo log,
 * and outlasts that while {@link RecentChanges#trackChanges} keeps it current.
 */
public final class SnapshotChanges {
  /** The objects that hold one earlier value. */
  static final int VALUE_OVERHEAD_BYTES = 200;

  private final int firstSlot;
  private final int endSlot;
  private final long timestamp;
  private final ExpiryCutoff cutoff;
  private final List<StripedKey> stripedKeys;
  private final Map<Key, byte @Nullable []> valuesByKey = new LinkedHashMap<>();
  private long sizeBytes;

  SnapshotChanges(
      int firstSlot,
      int endSlot,
      long timestamp,
      ExpiryCutoff cutoff,
      List<StripedKey> stripedKeys) {
    this.firstSlot = firstSlot;
    this.endSlot = endSlot;
    this.timestamp = timestamp;
    this.cutoff = cutoff;
    this.stripedKeys = stripedKeys;
  }

  public boolean isOf(long snapshotTimestamp, int snapshotFirstSlot, int snapshotEndSlot) {
    return timestamp == snapshotTimestamp
        && firstSlot == snapshotFirstSlot
        && endSlot == snapshotEndSlot;
  }

  /** Returns the cutoff in force at the timestamp. */
  public ExpiryCutoff getCutoff() {
    return cutoff;
  }

  /** Lists at least the stripes that the keys had at the timestamp. */
  public List<StripedKey> getStripedKeys() {
    return stripedKeys;
  }

  /** Returns the stored values at the timestamp of the keys that have changed since. */
  public Map<Key, byte @Nullable []> getValues() {
    return Collections.unmodifiableMap(valuesByKey);
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns whether a write of {@code key} is its first after the timestamp. */
  boolean needsValue(KeyView key) {
    return key.getSlot() >= firstSlot
        && key.getSlot() < endSlot
        && !valuesByKey.containsKey(key.toKey());
  }

  void addValue(Key key, byte @Nullable [] stored) {
    valuesByKey.put(key, stored);
    sizeBytes += VALUE_OVERHEAD_BYTES + key.getKeyLength() + (stored == null ? 0 : stored.length);
  }
}
