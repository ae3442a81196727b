package io.probekv.core.feed;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;

/** The sizes and ages of a replica's feed entries, in the units in which they are dropped. */
final class FeedSegments {
  /** A segment is about this fraction of the retention, or of the stored bytes. */
  private static final int TARGET_SEGMENT_COUNT = 32;

  private static final long MIN_SEGMENT_BYTES = 1 << 20;
  private static final long MIN_SEGMENT_MICROS = 1_000_000;

  /** The mutable form of a {@link FeedMetadata.Segment}. */
  private static final class Segment {
    final long firstTimestamp;
    long maxTimestamp;
    long sizeBytes;
    long extendedAtMs;

    Segment(FeedMetadata.Segment stored) {
      firstTimestamp = stored.firstTimestamp();
      maxTimestamp = stored.maxTimestamp();
      sizeBytes = stored.sizeBytes();
      extendedAtMs = stored.extendedAtMs();
    }

    FeedMetadata.Segment toStored() {
      return new FeedMetadata.Segment(firstTimestamp, maxTimestamp, sizeBytes, extendedAtMs);
    }
  }

  private final ArrayDeque<Segment> segments = new ArrayDeque<>();
  private long totalBytes;

  void addSegment(FeedMetadata.Segment segment) {
    segments.add(new Segment(segment));
    totalBytes += segment.sizeBytes();
  }

  void addEntry(long timestamp, int sizeBytes, long retentionMicros, long nowMs) {
    Segment last = segments.peekLast();
    if (last == null
        || last.sizeBytes >= Math.max(MIN_SEGMENT_BYTES, totalBytes / TARGET_SEGMENT_COUNT)
        || timestamp - last.firstTimestamp
            >= Math.max(MIN_SEGMENT_MICROS, retentionMicros / TARGET_SEGMENT_COUNT)) {
      addSegment(new FeedMetadata.Segment(timestamp, timestamp, sizeBytes, nowMs));
      return;
    }
    last.maxTimestamp = Math.max(last.maxTimestamp, timestamp);
    last.sizeBytes += sizeBytes;
    last.extendedAtMs = nowMs;
    totalBytes += sizeBytes;
  }

  /**
   * Drops the oldest segments while they are {@code isObsolete} or exceed {@code maxBytes}. Returns
   * the highest timestamp in them, or 0.
   */
  long dropSegments(Predicate<FeedMetadata.Segment> isObsolete, long maxBytes) {
    long droppedTimestamp = 0;
    while (!segments.isEmpty()
        && (totalBytes > maxBytes || isObsolete.test(segments.element().toStored()))) {
      Segment dropped = segments.remove();
      totalBytes -= dropped.sizeBytes;
      droppedTimestamp = Math.max(droppedTimestamp, dropped.maxTimestamp);
    }
    return droppedTimestamp;
  }

  long getTotalBytes() {
    return totalBytes;
  }

  long findMaxTimestamp() {
    return segments.stream().mapToLong(segment -> segment.maxTimestamp).max().orElse(0);
  }

  List<FeedMetadata.Segment> listSegments() {
    return segments.stream().map(Segment::toStored).toList();
  }
}
