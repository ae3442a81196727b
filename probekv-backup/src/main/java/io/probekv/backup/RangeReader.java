package io.probekv.backup;

import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Merges one range's snapshot with its changes, and yields the result in {@link Key} order. */
final class RangeReader {
  /**
   * Not counted against a TTL, because timestamps can lead the clock that expires keys. The rest of
   * the documented second allows for the age of a cutoff.
   */
  private static final long EXPIRY_MARGIN_MS = 750;

  /** A part of a bucket that exceeds this is read in several passes. */
  private static final long MAX_LOADED_BYTES = 16 << 20;

  private static final int KEY_OVERHEAD_BYTES = 100;

  /** The effect of all changes to one key. */
  private static final class KeyChanges {
    ChangeBuckets.@Nullable Change lastReplacement;
    boolean hasAdds;
    long delta;

    long getValueBytes() {
      return lastReplacement != null && lastReplacement.write() instanceof Write.Put put
          ? put.value().length
          : 0;
    }

    void addChange(ChangeBuckets.Change change) {
      hasAdds = change.write() instanceof Write.Add;
      delta = change.write() instanceof Write.Add add ? delta + add.delta() : 0;
      lastReplacement = hasAdds ? lastReplacement : change;
    }
  }

  private final RestorePoint point;
  private final int rangeIndex;
  private final Iterator<StoredBlocks> parts;
  private Iterator<BackupBlock> pages = Collections.emptyIterator();
  private final TreeMap<Key, KeyChanges> changesByKey = new TreeMap<>();
  private final ArrayDeque<BackupEntry> snapshotEntries = new ArrayDeque<>();
  private int nextBucketSlot;
  private int nextPartIndex;
  private long loadedBytes;

  /** The first key of the next part that is not loaded, or null if none of them was. */
  private @Nullable Key nextPartKey;

  private @Nullable IdleTime idleTime;

  RangeReader(RestorePoint point, int rangeIndex) throws IOException {
    this.point = point;
    this.rangeIndex = rangeIndex;
    parts = point.index.listPages(rangeIndex).iterator();
    nextBucketSlot = SlotRanges.getFirstSlot(rangeIndex);
  }

  /** Returns the next key, or null after the last. */
  @Nullable BackupEntry readEntry() throws IOException {
    long snapshotTimestamp = point.getSnapshotTimestamp(rangeIndex);
    while (true) {
      loadInputs(snapshotTimestamp);
      BackupEntry stored = snapshotEntries.peek();
      if (stored == null && changesByKey.isEmpty()) {
        return null;
      }
      int order =
          stored == null
              ? 1
              : changesByKey.isEmpty() ? -1 : stored.key().compareTo(changesByKey.firstKey());
      BackupEntry entry;
      if (order < 0) {
        entry = reduceTtl(snapshotEntries.remove(), snapshotTimestamp);
      } else {
        Map.Entry<Key, KeyChanges> changed = Objects.requireNonNull(changesByKey.pollFirstEntry());
        entry =
            applyChanges(
                changed.getKey(), order == 0 ? snapshotEntries.remove() : null, changed.getValue());
      }
      if (entry != null && !point.isSkipped(entry.key())) {
        return entry;
      }
    }
  }

  private void loadInputs(long snapshotTimestamp) throws IOException {
    while (snapshotEntries.isEmpty() && (pages.hasNext() || parts.hasNext())) {
      pages = pages.hasNext() ? pages : parts.next().readBlocks().iterator();
      for (BackupEntry entry : BackupBlock.decodePage(pages.next(), snapshotTimestamp)) {
        if (SlotRanges.findIndex(entry.key()) == rangeIndex
            && entry.key().startsWith(point.prefix)) {
          snapshotEntries.add(entry);
        }
      }
    }
    while (changesByKey.isEmpty() && nextBucketSlot < SlotRanges.getFirstSlot(rangeIndex + 1)) {
      Key firstKey = nextPartKey;
      nextPartKey = null;
      loadedBytes = 0;
      point.changes.readPart(
          nextBucketSlot,
          nextPartIndex,
          change -> {
            Key key = change.write().key();
            if ((firstKey == null || key.compareTo(firstKey) >= 0)
                && (nextPartKey == null || key.compareTo(nextPartKey) < 0)) {
              loadChange(key, change);
            }
          });
      if (nextPartKey == null && ++nextPartIndex == point.changes.countParts(nextBucketSlot)) {
        nextPartIndex = 0;
        nextBucketSlot += point.changes.getSlotsPerBucket();
      }
    }
  }

  /** Leaves the greatest keys to the next pass if the loaded ones exceed their limit. */
  private void loadChange(Key key, ChangeBuckets.Change change) {
    KeyChanges changes = changesByKey.get(key);
    if (changes == null) {
      changes = new KeyChanges();
      changesByKey.put(key, changes);
      loadedBytes += KEY_OVERHEAD_BYTES + key.getBytes().length;
    }
    loadedBytes -= changes.getValueBytes();
    changes.addChange(change);
    loadedBytes += changes.getValueBytes();
    while (loadedBytes > MAX_LOADED_BYTES) {
      Map.Entry<Key, KeyChanges> last = Objects.requireNonNull(changesByKey.pollLastEntry());
      nextPartKey = last.getKey();
      loadedBytes -=
          KEY_OVERHEAD_BYTES + nextPartKey.getBytes().length + last.getValue().getValueBytes();
    }
  }

  private @Nullable BackupEntry applyChanges(
      Key key, @Nullable BackupEntry stored, KeyChanges changes) {
    ChangeBuckets.Change replacement = changes.lastReplacement;
    BackupEntry entry = stored;
    if (replacement != null) {
      entry =
          replacement.write() instanceof Write.Put put
              ? new BackupEntry(key, put.value(), put.ttlMs(), put.kind())
              : null;
      if (!changes.hasAdds) {
        return entry == null ? null : reduceTtl(entry, replacement.timestamp());
      }
    }
    // The feed shows an add to a key with a TTL only if the key had expired.
    byte[] counter = entry == null || !entry.isPersistent() ? null : entry.value();
    long value =
        Decimals.parseLong(counter)
            .orElseThrow(
                () ->
                    new IllegalStateException(
                        "the backup adds to " + key + ", which is no integer"));
    return new BackupEntry(key, Decimals.formatLong(value + changes.delta), 0, ValueKind.PLAIN);
  }

  /** Returns {@code entry} with the TTL that it has at the restore point, or null if it expired. */
  private @Nullable BackupEntry reduceTtl(BackupEntry entry, long entryTimestamp) {
    if (entry.isPersistent()) {
      return entry;
    }
    if (idleTime == null || entry.key().getSlot() >= idleTime.getEndSlot()) {
      idleTime = point.computeIdleTime(entry.key().getSlot());
    }
    long elapsedMs = idleTime.computeRunningMicros(entryTimestamp) / 1000 - EXPIRY_MARGIN_MS;
    if (elapsedMs <= 0) {
      return entry;
    }
    return entry.ttlMs() <= elapsedMs
        ? null
        : new BackupEntry(entry.key(), entry.value(), entry.ttlMs() - elapsedMs, entry.kind());
  }
}
