package io.probekv.core.feed;

import io.probekv.protocol.KeyView;
import io.probekv.protocol.feed.EntryCursor;
import io.probekv.protocol.feed.FeedEntry;
import io.probekv.protocol.feed.FeedFilter;
import io.probekv.protocol.feed.FeedPosition;
import io.probekv.protocol.feed.FeedReply;
import io.probekv.protocol.feed.FeedRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Collects the earliest entries that a read selects, from overlapping sources. Whenever the page is
 * full, its end moves back. An entry's bytes are copied, unless the filter selects only a part.
 */
final class FeedPageBuilder {
  /** Bounds the duration of a read whose filter selects little. */
  private static final long MAX_SCANNED_BYTES = 8 << 20;

  /** One entry within a chunk. */
  private record EncodedEntry(
      long timestamp, byte[] buffer, int offset, int length, int sizeBytes) {
    static EncodedEntry of(EntryCursor cursor) {
      return new EncodedEntry(
          cursor.getTimestamp(),
          cursor.getBuffer(),
          cursor.getOffset(),
          cursor.getLength(),
          cursor.getSizeBytes());
    }

    FeedPosition getPosition() {
      return new FeedPosition(timestamp, readFirstEntry(buffer, offset, length).getTxnId());
    }

    int compareWith(EncodedEntry other) {
      return timestamp != other.timestamp
          ? Long.compare(timestamp, other.timestamp)
          : getPosition().compareTo(other.getPosition());
    }

    boolean isAfter(FeedPosition position) {
      return timestamp >= position.timestamp() && getPosition().compareTo(position) > 0;
    }
  }

  private final FeedRequest.Read read;
  private final Predicate<KeyView> matchesKey;

  /** A checkpoint's entries may be both in memory and in the store, and be listed twice. */
  private final List<EncodedEntry> entries = new ArrayList<>();

  private FeedPosition end;
  private long pageBytes;
  private long scannedBytes;

  FeedPageBuilder(FeedRequest.Read read, long resolvedTimestamp) {
    this.read = read;
    matchesKey = read.filter()::matchesKey;
    FeedPosition resolved = FeedPosition.createAfter(resolvedTimestamp);
    end = resolved.compareTo(read.after()) > 0 ? resolved : read.after();
  }

  /** Adds a stored chunk, and returns whether a later one may have an entry of the page. */
  boolean addChunk(ChunkBuffer.Slice chunk) {
    long lastTimestamp = addEntries(chunk);
    if (scannedBytes >= MAX_SCANNED_BYTES && lastTimestamp < end.timestamp()) {
      end = FeedPosition.createAfter(lastTimestamp);
    }
    return lastTimestamp - ChunkBuffer.MAX_SPAN_MICROS <= end.timestamp();
  }

  FeedReply.Page buildPage(List<ChunkBuffer.Slice> unstoredChunks) {
    unstoredChunks.forEach(this::addEntries);
    trimEntries();
    boolean isDeferred =
        read.defersLargeEntries() && pageBytes > read.maxBytes() && tryDeferSoleEntry();
    byte[] bytes = new byte[entries.stream().mapToInt(EncodedEntry::length).sum()];
    int offset = 0;
    for (EncodedEntry entry : entries) {
      System.arraycopy(entry.buffer(), entry.offset(), bytes, offset, entry.length());
      offset += entry.length();
    }
    return read.acceptsEncodedEntries()
        ? new FeedReply.Page(List.of(), end, bytes, isDeferred)
        : new FeedReply.Page(EntryCursor.decodeEntries(bytes), end, null, isDeferred);
  }

  /** The consumer would have to keep the entry until every other shard has reached it. */
  private boolean tryDeferSoleEntry() {
    long previousTimestamp = entries.get(0).timestamp() - 1;
    if (previousTimestamp > read.deliveredTimestamp()) {
      FeedPosition previous = FeedPosition.createAfter(previousTimestamp);
      end = previous.compareTo(read.after()) > 0 ? previous : read.after();
      entries.clear();
    }
    return entries.isEmpty();
  }

  /** Returns the timestamp of the last entry of {@code chunk}. */
  private long addEntries(ChunkBuffer.Slice chunk) {
    EntryCursor cursor = chunk.openCursor();
    while (cursor.next()) {
      if (cursor.compareWith(read.after()) > 0 && cursor.compareWith(end) <= 0) {
        scannedBytes += cursor.getSizeBytes();
        EncodedEntry entry = selectEntry(cursor);
        if (entry != null) {
          entries.add(entry);
          pageBytes += entry.sizeBytes();
        }
      }
    }
    if (pageBytes > read.maxBytes()) {
      trimEntries();
    }
    return cursor.getTimestamp();
  }

  /** Sorts the entries, and removes duplicates and those beyond the page's end or size. */
  private void trimEntries() {
    entries.sort(EncodedEntry::compareWith);
    int keptCount = 0;
    pageBytes = 0;
    for (EncodedEntry entry : entries) {
      EncodedEntry previous = keptCount == 0 ? null : entries.get(keptCount - 1);
      if (entry.isAfter(end)) {
        break;
      } else if (previous != null && previous.compareWith(entry) == 0) {
        continue;
      } else if (previous != null && pageBytes + entry.sizeBytes() > read.maxBytes()) {
        end = previous.getPosition();
        break;
      }
      entries.set(keptCount++, entry);
      pageBytes += entry.sizeBytes();
    }
    entries.subList(keptCount, entries.size()).clear();
  }

  /** Only backups, which hold a lease, receive idle periods. */
  private @Nullable EncodedEntry selectEntry(EntryCursor cursor) {
    if (cursor.isIdlePeriod()) {
      return read.leaseId() == FeedRequest.NO_LEASE ? null : EncodedEntry.of(cursor);
    }
    FeedFilter filter = read.filter();
    if (cursor.computePartition(filter.partitionCount()) != filter.partitionIndex()) {
      return null;
    }
    return filter.matchesAllKeys() ? EncodedEntry.of(cursor) : selectWrites(cursor);
  }

  private @Nullable EncodedEntry selectWrites(EntryCursor cursor) {
    FeedEntry.Writes content = cursor.readWrites();
    FeedEntry.Writes selected = content.selectKeys(matchesKey);
    if (selected.writes().size() == content.writes().size()) {
      return EncodedEntry.of(cursor);
    }
    if (selected.writes().isEmpty()) {
      return null;
    }
    byte[] bytes =
        FeedEntry.encodeEntries(
            List.of(FeedEntry.ofWrites(cursor.getTimestamp(), cursor.getTxnId(), selected)));
    return EncodedEntry.of(readFirstEntry(bytes, 0, bytes.length));
  }

  private static EntryCursor readFirstEntry(byte[] buffer, int offset, int length) {
    EntryCursor cursor = new EntryCursor(buffer, offset, length);
    cursor.next();
    return cursor;
  }
}
