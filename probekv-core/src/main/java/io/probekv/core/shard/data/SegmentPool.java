package io.probekv.core.shard.data;

import java.util.ArrayDeque;

/**
 * The arrays of one loop's {@link SegmentRing}s. They are reused, so a full table allocates nothing
 * unless a record exceeds a segment.
 */
final class SegmentPool {
  /**
   * Precedes the records of a segment. With the array's own header it fills one cache line, so the
   * records of a segment that starts a collector region are aligned.
   */
  static final int HEADER_BYTES = 48;

  /** One collector region. The collector never copies an array of over half that size. */
  private static final int MAX_SEGMENT_BYTES = 4 << 20;

  private static final int MIN_SEGMENT_BYTES = 512;
  private static final long MAX_SMALL_CAPACITY_BYTES = 64 << 20;
  private static final int SMALL_SEGMENT_COUNT = 64;

  /** What a segment leaves to the headers, so that its array stays within a power of two. */
  private static final int OVERHEAD_BYTES = 128;

  private final long capacityBytes;
  private final int segmentBytes;
  private final ArrayDeque<byte[]> freeSegments = new ArrayDeque<>();
  private long allocatedBytes;

  SegmentPool(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    segmentBytes =
        capacityBytes > MAX_SMALL_CAPACITY_BYTES
            ? MAX_SEGMENT_BYTES
            : Math.max(
                MIN_SEGMENT_BYTES,
                Integer.highestOneBit((int) capacityBytes / SMALL_SEGMENT_COUNT));
  }

  /** Returns the positions that one segment spans, which is a power of two. */
  int getSegmentBytes() {
    return segmentBytes;
  }

  /** Returns how many bytes of records a segment holds. */
  int getUsableBytes() {
    return segmentBytes - OVERHEAD_BYTES;
  }

  long getAllocatedBytes() {
    return allocatedBytes;
  }

  /** Returns a segment with undefined content, which is larger than usual if the record is. */
  byte[] takeSegment(int recordBytes) {
    if (recordBytes <= getUsableBytes() && !freeSegments.isEmpty()) {
      return freeSegments.pop();
    }
    int length = HEADER_BYTES + Math.max(recordBytes, getUsableBytes());
    allocatedBytes += length;
    dropExcessSegments();
    return new byte[length];
  }

  void releaseSegment(byte[] segment) {
    if (segment.length == HEADER_BYTES + getUsableBytes()) {
      freeSegments.push(segment);
      dropExcessSegments();
    } else {
      allocatedBytes -= segment.length;
    }
  }

  private void dropExcessSegments() {
    while (allocatedBytes > capacityBytes && !freeSegments.isEmpty()) {
      allocatedBytes -= freeSegments.pop().length;
    }
  }
}
