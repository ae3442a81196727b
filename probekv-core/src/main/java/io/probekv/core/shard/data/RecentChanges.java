package io.probekv.core.shard.data;

import io.probekv.core.storage.SnapshotTooOldException;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoredValues;
import io.probekv.core.stripe.StoredCounters;
import io.probekv.protocol.Key;
import io.probekv.protocol.KeyView;
import io.probekv.protocol.stripe.StripedKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds in the undo log what one replica has changed after a scan's timestamp. */
public final class RecentChanges {
  /**
   * Bounds the log record that completes a retained snapshot, and so the changes tracked for it.
   */
  public static final int MAX_EARLIER_BYTES = 4 << 20;

  /** Examining this many undo records takes about a millisecond. */
  private static final int MAX_CHEAP_RECORD_COUNT = 90_000;

  private final ShardData data;
  private final ValueTable cache;
  private final UndoLog undoLog;
  private final List<SnapshotChanges> trackedChanges = new ArrayList<>();

  RecentChanges(ShardData data, ValueTable cache) {
    this.data = data;
    this.cache = cache;
    undoLog = cache.getUndoLog();
  }

  /**
   * Pins the slots from {@code firstSlot} up to {@code endSlot} at {@code timestamp}. The store
   * must already show every commit at or before it.
   */
  public PinnedSnapshot pinSnapshot(long timestamp, int firstSlot, int endSlot)
      throws SnapshotTooOldException {
    return pinSnapshot(readChanges(timestamp, firstSlot, endSlot));
  }

  /** Likewise, with {@code changes} that were read in this turn. */
  public PinnedSnapshot pinSnapshot(SnapshotChanges changes) {
    NavigableMap<byte[], byte[]> earlierValues = new TreeMap<>(Arrays::compareUnsigned);
    changes
        .getValues()
        .forEach(
            (key, stored) ->
                earlierValues.put(
                    StoreKeys.encodeDataKey(key), stored == null ? EarlierValues.ABSENT : stored));
    return new PinnedSnapshot(
        data.getStore().openView(), new EarlierValues.InMemory(earlierValues), changes.getCutoff());
  }

  /** Returns whether finding the keys that changed after {@code timestamp} is expensive. */
  public boolean hasManyVersionsAfter(long timestamp) {
    return undoLog.countExaminedRecords(timestamp) > MAX_CHEAP_RECORD_COUNT;
  }

  /** Returns about the heap that {@link #readChanges} needs, without copying anything. */
  public long estimateEarlierBytes(long timestamp, int firstSlot, int endSlot)
      throws SnapshotTooOldException {
    data.requireHistory(timestamp);
    long[] sizeBytes = {0};
    undoLog.forEachChangeAfter(
        timestamp,
        firstSlot,
        endSlot,
        (keyHash, slot, changeBytes) ->
            sizeBytes[0] += SnapshotChanges.VALUE_OVERHEAD_BYTES + changeBytes);
    return sizeBytes[0];
  }

  /** Returns what has changed in a range of slots after {@code timestamp}. */
  public SnapshotChanges readChanges(long timestamp, int firstSlot, int endSlot)
      throws SnapshotTooOldException {
    SnapshotChanges changes =
        new SnapshotChanges(
            firstSlot,
            endSlot,
            timestamp,
            data.getExpiryHistory().getCutoffAt(timestamp),
            listStripedKeys(timestamp, firstSlot, endSlot));
    for (Key key : listChangedKeys(timestamp, firstSlot, endSlot)) {
      changes.addValue(key, data.readAt(key, timestamp));
    }
    return changes;
  }

  /**
   * Adds the values that later writes replace to {@code changes}, up to {@link #MAX_EARLIER_BYTES}.
   * Returns false if it is already larger. Every commit at or before its timestamp must be applied.
   */
  public boolean trackChanges(SnapshotChanges changes) {
    return changes.getSizeBytes() <= MAX_EARLIER_BYTES && trackedChanges.add(changes);
  }

  /** Returns false if {@code changes} has missed a write. */
  public boolean stopTracking(SnapshotChanges changes) {
    return trackedChanges.remove(changes);
  }

  /** Lists at least the stripes that the keys in a range of slots had at {@code timestamp}. */
  public List<StripedKey> listStripedKeys(long timestamp, int firstSlot, int endSlot)
      throws SnapshotTooOldException {
    data.requireHistory(timestamp);
    List<StripedKey> keys = new ArrayList<>(data.getStripeIndex().listKeys(firstSlot, endSlot));
    if (data.getStripeIndex().hasMergeAfter(timestamp)) {
      for (Key key : listChangedKeys(timestamp, firstSlot, endSlot)) {
        int stripeCount = StoredCounters.getStripeCount(data.readAt(key, timestamp));
        if (stripeCount > 0) {
          keys.add(new StripedKey(key, stripeCount));
        }
      }
    }
    return keys;
  }

  private Set<Key> listChangedKeys(long timestamp, int firstSlot, int endSlot) {
    Set<Key> changedKeys = new LinkedHashSet<>();
    undoLog.forEachChangeAfter(
        timestamp,
        firstSlot,
        endSlot,
        (keyHash, slot, changeBytes) ->
            cache.forEachEntryWithHash(
                keyHash,
                entry -> {
                  if (data.isValid(entry)
                      && entry.getSlot() == slot
                      && entry.getMaxTimestamp() > timestamp) {
                    changedKeys.add(entry.copyKey());
                  }
                }));
    return changedKeys;
  }

  /** Precedes a write of {@code key}, whose {@code entry} is null if it is not cached. */
  void trackWrite(KeyView key, @Nullable TableEntry entry) {
    for (int i = trackedChanges.size() - 1; i >= 0; i--) {
      SnapshotChanges changes = trackedChanges.get(i);
      if (changes.needsValue(key)) {
        changes.addValue(
            key.toKey(),
            entry != null ? entry.copyStored() : StoredValues.removeStamp(data.readUncached(key)));
        if (changes.getSizeBytes() > MAX_EARLIER_BYTES) {
          trackedChanges.remove(i);
        }
      }
    }
  }
}
