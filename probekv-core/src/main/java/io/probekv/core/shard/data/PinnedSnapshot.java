package io.probekv.core.shard.data;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.protocol.Key;
import io.probekv.protocol.ScanEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keys as of one timestamp, readable for any length of time: a store view, less the later commits
 * that it shows.
 */
public final class PinnedSnapshot {
  // These bound the time for which one page occupies the loop.
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int MAX_PAGE_SEEKS = 500;

  /** Entries in key order; {@code nextCursor} is null at the end of the range. */
  public record Page(List<ScanEntry> entries, byte @Nullable [] nextCursor) {}

  private final StoreView view;
  private final NavigableMap<byte[], Optional<byte[]>> earlierValues;
  private final ExpiryCutoff cutoff;

  PinnedSnapshot(
      StoreView view, NavigableMap<byte[], Optional<byte[]>> earlierValues, ExpiryCutoff cutoff) {
    this.view = view;
    this.earlierValues = earlierValues;
    this.cutoff = cutoff;
  }

  /**
   * Reads up to {@code limit} keys with {@code prefix}, from the store key {@code cursor} up to
   * {@code endSlot}.
   */
  public Page readPage(Key prefix, byte[] cursor, int endSlot, int limit) {
    byte[] end = StoreKeys.encodeDataKey(endSlot, new byte[0]);
    PageBuilder page = new PageBuilder(prefix, limit);
    byte[] position = cursor;
    for (int seeks = 0; seeks < MAX_PAGE_SEEKS && !page.isFull(); seeks++) {
      position = page.readFrom(new KeyRange(position, end));
      if (position == null || Arrays.compareUnsigned(position, end) >= 0) {
        return new Page(page.entries, null);
      }
    }
    return new Page(page.entries, position);
  }

  public void close() {
    view.close();
  }

  private final class PageBuilder {
    final List<ScanEntry> entries = new ArrayList<>();
    private final Key prefix;
    private final int limit;
    private long visitedBytes;
    private byte @Nullable [] nextChangedKey;
    private byte @Nullable [] resumePosition;

    PageBuilder(Key prefix, int limit) {
      this.prefix = prefix;
      this.limit = limit;
    }

    boolean isFull() {
      return entries.size() >= limit || visitedBytes >= MAX_PAGE_BYTES;
    }

    /**
     * Reads until the page is full or a key lacks the prefix. Returns where to resume, or null at
     * the end.
     */
    byte @Nullable [] readFrom(KeyRange range) {
      resumePosition = null;
      nextChangedKey = earlierValues.ceilingKey(range.start());
      view.scan(
          range,
          (storeKey, stored) ->
              visitChangedKeysBefore(storeKey)
                  && (Arrays.equals(storeKey, nextChangedKey) || visitKey(storeKey, stored)));
      if (resumePosition == null) {
        visitChangedKeysBefore(range.end());
      }
      return resumePosition;
    }

    private boolean visitChangedKeysBefore(byte[] end) {
      while (nextChangedKey != null && Arrays.compareUnsigned(nextChangedKey, end) < 0) {
        byte[] storeKey = nextChangedKey;
        if (!visitKey(
            storeKey, earlierValues.getOrDefault(storeKey, Optional.empty()).orElse(null))) {
          return false;
        }
        nextChangedKey = earlierValues.higherKey(storeKey);
      }
      return true;
    }

    private boolean visitKey(byte[] storeKey, byte @Nullable [] stored) {
      if (isFull()) {
        resumePosition = storeKey;
        return false;
      }
      Key key = StoreKeys.decodeDataKey(storeKey);
      if (!key.startsWith(prefix)) {
        boolean isPastPrefix = Arrays.compareUnsigned(key.getBytes(), prefix.getBytes()) > 0;
        resumePosition =
            StoreKeys.encodeDataKey(
                StoreKeys.decodeSlot(storeKey, 0) + (isPastPrefix ? 1 : 0), prefix.getBytes());
        return false;
      }
      visitedBytes += storeKey.length + (stored == null ? 0 : stored.length);
      byte[] value = StoredValues.decodeValue(cutoff.filterExpired(key, stored));
      if (value != null && !key.isStripe()) {
        entries.add(
            new ScanEntry(
                key,
                value,
                StoredValues.computeTtlMs(stored, cutoff.shardTime()),
                StoredValues.getKind(stored)));
      }
      return true;
    }
  }
}
