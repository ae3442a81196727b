package io.probekv.core.feed;

import io.probekv.protocol.feed.FeedEntry;
import io.probekv.protocol.feed.FeedPosition;
import io.probekv.protocol.feed.FeedReply;
import io.probekv.protocol.feed.FeedRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects the earliest entries that a read selects, from overlapping sources. Whenever the page is
 * full, its end moves back.
 */
final class FeedPageBuilder {
  /** Bounds the duration of a read whose filter selects little. */
  private static final long MAX_SCANNED_BYTES = 8 << 20;

  private final FeedRequest.Read read;

  /** A checkpoint's entries may be both in memory and in the store, and be listed twice. */
  private final List<FeedEntry> entries = new ArrayList<>();

  private FeedPosition end;
  private long pageBytes;
  private long scannedBytes;

  FeedPageBuilder(FeedRequest.Read read, long resolvedTimestamp) {
    this.read = read;
    FeedPosition resolved = FeedPosition.createAfter(resolvedTimestamp);
    end = resolved.compareTo(read.after()) > 0 ? resolved : read.after();
  }

  /** Adds a stored chunk, and returns whether a later one may have an entry of the page. */
  boolean addChunk(List<FeedEntry> chunk) {
    chunk.forEach(this::addEntry);
    trimIfFull();
    long lastTimestamp = chunk.get(chunk.size() - 1).timestamp();
    if (scannedBytes >= MAX_SCANNED_BYTES && lastTimestamp < end.timestamp()) {
      end = FeedPosition.createAfter(lastTimestamp);
    }
    return lastTimestamp - ChunkBuffer.MAX_SPAN_MICROS <= end.timestamp();
  }

  FeedReply.Page buildPage(List<ChunkBuffer.Slice> unstoredChunks) {
    for (ChunkBuffer.Slice chunk : unstoredChunks) {
      chunk.visitEntries(read.after().timestamp(), end.timestamp(), this::addEntry);
      trimIfFull();
    }
    trimEntries();
    return new FeedReply.Page(entries, end);
  }

  private void trimIfFull() {
    if (pageBytes > read.maxBytes()) {
      trimEntries();
    }
  }

  /** Sorts the entries, and removes duplicates and those beyond the page's end or size. */
  private void trimEntries() {
    entries.sort(FeedEntry::compareEntries);
    int keptCount = 0;
    pageBytes = 0;
    for (FeedEntry entry : entries) {
      FeedEntry previous = keptCount == 0 ? null : entries.get(keptCount - 1);
      if (entry.getPosition().compareTo(end) > 0) {
        break;
      } else if (previous != null && FeedEntry.compareEntries(previous, entry) == 0) {
        continue;
      } else if (previous != null && pageBytes + entry.getSizeBytes() > read.maxBytes()) {
        end = previous.getPosition();
        break;
      }
      entries.set(keptCount++, entry);
      pageBytes += entry.getSizeBytes();
    }
    entries.subList(keptCount, entries.size()).clear();
  }

  /** Only backups, which hold a lease, receive idle periods. */
  private @Nullable FeedEntry selectEntry(FeedEntry entry) {
    if (entry.isIdlePeriod()) {
      return read.leaseId() == FeedRequest.NO_LEASE ? null : entry;
    }
    return read.filter().filterEntry(entry);
  }

  private void addEntry(FeedEntry candidate) {
    FeedPosition position = candidate.getPosition();
    if (position.compareTo(read.after()) <= 0 || position.compareTo(end) > 0) {
      return;
    }
    scannedBytes += candidate.getSizeBytes();
    FeedEntry entry = selectEntry(candidate);
    if (entry != null) {
      entries.add(entry);
      pageBytes += entry.getSizeBytes();
    }
  }
}
