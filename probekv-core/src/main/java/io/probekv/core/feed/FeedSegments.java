package io.probekv.core.feed;

import java.util.ArrayDeque;
import java.util.List;

/** The sizes and ages of a replica's feed entries, in the units in which they are dropped. */
final class FeedSegments {
  /** A segment is about this fraction of the retention, or of the stored bytes. */
  private static final int TARGET_SEGMENT_COUNT = 32;

  private static final long MIN_SEGMENT_BYTES = 1 << 20;
  private static final long MIN_SEGMENT_MICROS = 1_000_000;

  private final ArrayDeque<FeedMetadata.Segment> segments = new ArrayDeque<>();
  private long totalBytes;

  void addSegment(FeedMetadata.Segment segment) {
    segments.add(segment);
    totalBytes += segment.sizeBytes();
  }

  void addEntry(long timestamp, int sizeBytes, long retentionMicros, long nowMs) {
    FeedMetadata.Segment last = segments.peekLast();
    if (last == null
        || last.sizeBytes() >= Math.max(MIN_SEGMENT_BYTES, totalBytes / TARGET_SEGMENT_COUNT)
        || timestamp - last.firstTimestamp()
            >= Math.max(MIN_SEGMENT_MICROS, retentionMicros / TARGET_SEGMENT_COUNT)) {
      last = new FeedMetadata.Segment(timestamp, timestamp, 0, nowMs);
    } else {
      segments.removeLast();
    }
    segments.add(
        new FeedMetadata.Segment(
            last.firstTimestamp(),
            Math.max(last.maxTimestamp(), timestamp),
            last.sizeBytes() + sizeBytes,
            nowMs));
    totalBytes += sizeBytes;
  }

  /**
   * Drops the segments last extended before {@code minTimeMs}, and the oldest ones beyond {@code
   * maxBytes}. Returns the highest timestamp in them, or 0.
   */
  long dropSegments(long minTimeMs, long maxBytes) {
    long droppedTimestamp = 0;
    while (!segments.isEmpty()
        && (segments.element().extendedAtMs() < minTimeMs || totalBytes > maxBytes)) {
      FeedMetadata.Segment dropped = segments.remove();
      totalBytes -= dropped.sizeBytes();
      droppedTimestamp = Math.max(droppedTimestamp, dropped.maxTimestamp());
    }
    return droppedTimestamp;
  }

  long getTotalBytes() {
    return totalBytes;
  }

  long findMaxTimestamp() {
    return segments.stream().mapToLong(FeedMetadata.Segment::maxTimestamp).max().orElse(0);
  }

  List<FeedMetadata.Segment> listSegments() {
    return List.copyOf(segments);
  }
}
