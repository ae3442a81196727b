package io.probekv.core.feed;

import io.probekv.protocol.feed.FeedEntry;
import io.probekv.protocol.feed.FeedPosition;
import io.probekv.protocol.feed.FeedReply;
import io.probekv.protocol.feed.FeedRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Collects the earliest entries that a read selects, from overlapping sources. Whenever the page is
 * full, its end moves back.
 */
final class FeedPageBuilder {
  /** Bounds the duration of a read whose filter selects little. */
  private static final long MAX_SCANNED_BYTES = 8 << 20;

  private final FeedRequest.Read read;

  /** A set, because a checkpoint's entries may be both in memory and in the store. */
  private final TreeSet<FeedEntry> entries = new TreeSet<>(FeedEntry::compareEntries);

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
    long lastTimestamp = chunk.get(chunk.size() - 1).timestamp();
    if (scannedBytes >= MAX_SCANNED_BYTES && lastTimestamp < end.timestamp()) {
      end = FeedPosition.createAfter(lastTimestamp);
    }
    return lastTimestamp - FeedChunks.MAX_SPAN_MICROS <= end.timestamp();
  }

  FeedReply.Page buildPage(List<FeedEntry> unstoredEntries) {
    unstoredEntries.forEach(this::addEntry);
    return new FeedReply.Page(new ArrayList<>(entries), end);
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
    if (entry == null || !entries.add(entry)) {
      return;
    }
    pageBytes += entry.getSizeBytes();
    while (pageBytes > read.maxBytes() && entries.size() > 1) {
      pageBytes -= Objects.requireNonNull(entries.pollLast()).getSizeBytes();
      end = entries.last().getPosition();
    }
  }
}
