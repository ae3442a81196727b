package io.probekv.core.shard.data;

import io.probekv.core.expiry.ExpiryCutoff;
import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.Key;
import io.probekv.protocol.ScanBounds;
import io.probekv.protocol.ScanEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * Keys as of one timestamp, readable for any length of time: a store view, less the later commits
 * that it shows. Pages are read off the loop.
 */
public final class PinnedSnapshot {
  // These bound the size and the duration of one page.
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int MAX_PAGE_SEEKS = 500;
  private static final int MAX_PAGE_SKIPPED_BYTES = 8 << 20;
  private static final int MIN_WINDOW_KEYS = 256;

  /**
   * A seek visits every sorted run of every partition. It costs about as much as stepping over this
   * many bytes of other keys, with {@link #SKIPPED_KEY_OVERHEAD_BYTES} for each.
   */
  private static final int SEEK_COST_BYTES = 64 << 10;

  private static final int SKIPPED_KEY_OVERHEAD_BYTES = 100;

  /** Entries in scan order; {@code nextCursor} is null at the end of the range. */
  public record Page(List<ScanEntry> entries, byte @Nullable [] nextCursor) {}

  private final StoreView view;
  private final EarlierValues earlierValues;
  private final ExpiryCutoff cutoff;

  PinnedSnapshot(StoreView view, EarlierValues earlierValues, ExpiryCutoff cutoff) {
    this.view = view;
    this.earlierValues = earlierValues;
    this.cutoff = cutoff;
  }

  /**
   * Reads up to {@code limit} keys with {@code prefix}, from the store key {@code cursor} up to
   * {@code endSlot}.
   *
   * @param bounds requires a prefix with a hash tag. In reverse, {@code cursor} is the exclusive
   *     upper bound, unless it is the prefix itself.
   */
  public Page readPage(Key prefix, ScanBounds bounds, byte[] cursor, int endSlot, int limit) {
    KeyRange range =
        prefix.hasHashTag()
            ? computeRange(prefix, bounds, cursor)
            : new KeyRange(cursor, StoreKeys.encodeDataKey(endSlot, new byte[0]));
    if (range.isEmpty()) {
      return new Page(List.of(), null);
    }
    EarlierValues.Window window =
        earlierValues.readWindow(view, range, bounds.isReverse(), Math.max(limit, MIN_WINDOW_KEYS));
    PageBuilder page = new PageBuilder(window.values(), prefix, bounds.isReverse(), limit);
    byte[] nextCursor =
        prefix.hasHashTag() ? page.readRange(window.range()) : page.readSlots(window.range());
    if (nextCursor == null && !window.range().equals(range)) {
      nextCursor = bounds.isReverse() ? window.range().start() : window.range().end();
    }
    return new Page(page.entries, nextCursor);
  }

  /** Returns the entry of {@code key}, or null if it is missing or has expired. */
  public @Nullable ScanEntry readEntry(Key key) {
    byte[] storeKey = StoreKeys.encodeDataKey(key);
    byte[] earlier = earlierValues.findValue(view, storeKey);
    return createEntry(key, earlier == null ? view.get(storeKey) : filterAbsent(earlier));
  }

  private static byte @Nullable [] filterAbsent(byte[] earlier) {
    return earlier.length == 0 ? null : earlier;
  }

  private @Nullable ScanEntry createEntry(Key key, byte @Nullable [] stamped) {
    byte[] stored = earlierValues.hasValue(stamped) ? StoredValues.removeStamp(stamped) : null;
    byte[] value = StoredValues.decodeValue(cutoff.filterExpired(key, stored));
    return value == null
        ? null
        : new ScanEntry(
            key,
            value,
            StoredValues.computeTtlMs(stored, cutoff.shardTime()),
            StoredValues.getKind(stored));
  }

  public void close() {
    view.close();
  }

  /** Returns exactly the unread keys of a scan within one slot. */
  private static KeyRange computeRange(Key prefix, ScanBounds bounds, byte[] cursor) {
    byte[] first = StoreKeys.encodeDataKey(prefix);
    KeyRange range = KeyRange.ofPrefix(first);
    if (bounds.from() != null) {
      range =
          range.withMinStart(StoreKeys.encodeDataKey(prefix.getSlot(), bounds.from().getBytes()));
    }
    if (bounds.to() != null) {
      range = range.withMaxEnd(StoreKeys.encodeDataKey(prefix.getSlot(), bounds.to().getBytes()));
    }
    if (!bounds.isReverse()) {
      return range.withMinStart(cursor);
    }
    return Arrays.equals(cursor, first) ? range : range.withMaxEnd(cursor);
  }

  private final class PageBuilder {
    final List<ScanEntry> entries = new ArrayList<>();
    private final NavigableMap<byte[], byte[]> changedValues;
    private final Key prefix;
    private final boolean isReverse;
    private final int limit;
    private long visitedBytes;
    private long skippedBytes;
    private long skippedBytesBeforeSlot;
    private int lastSkippedSlot = -1;
    private Iterator<Map.Entry<byte[], byte[]>> changes = Collections.emptyIterator();
    private Map.@Nullable Entry<byte[], byte[]> nextChange;
    private byte @Nullable [] lastVisitedKey;
    private byte @Nullable [] resumePosition;

    PageBuilder(
        NavigableMap<byte[], byte[]> changedValues, Key prefix, boolean isReverse, int limit) {
      this.changedValues = changedValues;
      this.prefix = prefix;
      this.isReverse = isReverse;
      this.limit = limit;
    }

    boolean isFull() {
      return entries.size() >= limit
          || visitedBytes >= MAX_PAGE_BYTES
          || skippedBytes >= MAX_PAGE_SKIPPED_BYTES;
    }

    /**
     * Reads until the page is full or a slot has many keys without the prefix. Returns where to
     * resume, or null at the end.
     */
    byte @Nullable [] readRange(KeyRange range) {
      resumePosition = null;
      if (range.isEmpty()) {
        return null;
      }
      NavigableMap<byte[], byte[]> changed =
          changedValues.subMap(range.start(), true, range.end(), false);
      changes = (isReverse ? changed.descendingMap() : changed).entrySet().iterator();
      advanceChanges();
      view.scan(
          range,
          isReverse,
          (storeKey, stored) ->
              visitChangesBefore(storeKey)
                  && ((nextChange != null && Arrays.equals(storeKey, nextChange.getKey()))
                      || visitKey(storeKey, stored)));
      if (resumePosition == null) {
        visitChangesBefore(null);
      }
      return resumePosition;
    }

    /** Like {@link #readRange}, but seeks past the other keys of a large slot. */
    byte @Nullable [] readSlots(KeyRange range) {
      byte[] position = range.start();
      for (int seeks = 0; seeks < MAX_PAGE_SEEKS && !isFull(); seeks++) {
        position = readRange(new KeyRange(position, range.end()));
        if (position == null || Arrays.compareUnsigned(position, range.end()) >= 0) {
          return null;
        }
      }
      return position;
    }

    private void advanceChanges() {
      nextChange = changes.hasNext() ? changes.next() : null;
    }

    /**
     * Visits the changed keys that precede {@code storeKey} in scan order, or all if it is null.
     */
    private boolean visitChangesBefore(byte @Nullable [] storeKey) {
      int direction = isReverse ? -1 : 1;
      while (nextChange != null
          && (storeKey == null
              || direction * Arrays.compareUnsigned(nextChange.getKey(), storeKey) < 0)) {
        if (!visitKey(nextChange.getKey(), filterAbsent(nextChange.getValue()))) {
          return false;
        }
        advanceChanges();
      }
      return true;
    }

    /** Returns false if a seek should replace further steps. */
    private boolean skipKey(Key key, int sizeBytes) {
      if (key.getSlot() != lastSkippedSlot) {
        lastSkippedSlot = key.getSlot();
        skippedBytesBeforeSlot = skippedBytes;
      }
      skippedBytes += SKIPPED_KEY_OVERHEAD_BYTES + sizeBytes;
      if (skippedBytes - skippedBytesBeforeSlot < SEEK_COST_BYTES) {
        return true;
      }
      boolean isPastPrefix = Arrays.compareUnsigned(key.getBytes(), prefix.getBytes()) > 0;
      resumePosition =
          StoreKeys.encodeDataKey(key.getSlot() + (isPastPrefix ? 1 : 0), prefix.getBytes());
      return false;
    }

    private boolean visitKey(byte[] storeKey, byte @Nullable [] stored) {
      if (isFull()) {
        resumePosition = isReverse ? lastVisitedKey : storeKey;
        return false;
      }
      Key key = StoreKeys.decodeDataKey(storeKey);
      if (!key.startsWith(prefix)) {
        return skipKey(key, storeKey.length + (stored == null ? 0 : stored.length));
      }
      lastVisitedKey = storeKey;
      visitedBytes += storeKey.length + (stored == null ? 0 : stored.length);
      ScanEntry entry = key.isStripe() ? null : createEntry(key, stored);
      if (entry != null) {
        entries.add(entry);
      }
      return true;
    }
  }
}
