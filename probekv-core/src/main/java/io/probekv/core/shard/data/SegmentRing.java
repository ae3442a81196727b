package io.probekv.core.shard.data;

import java.util.Arrays;

/**
 * A first-in, first-out queue of records in large arrays.
 *
 * <p>A record's position never repeats, and increases in the order of appends. Its low bits suffice
 * to find a retained record, so a reference may be truncated. A record that exceeds a segment has
 * its own array, and spans the positions of several segments.
 */
final class SegmentRing {
  /** A segment's header starts with the size of its records. The rest is the owner's. */
  static final int FIRST_OWNER_FIELD = Integer.BYTES;

  private static final int USED_BYTES = 0;
  private static final byte[] NO_SEGMENT = {};
  private static final int PREFETCH_BYTES = 1024;

  /** Truncated references wrap around here. A ring starts just before it, so that tests pass it. */
  private static final long WRAP_POSITION = 1L << 36;

  private final SegmentPool pool;
  private final int segmentBytes;
  private final int segmentShift;

  /** Indexed by the low bits of the segment number. */
  private byte[][] segments = {NO_SEGMENT};

  private long head;
  private long tail;

  /** The position up to which the last segment takes records. */
  private long tailLimit;

  /** The position up to which the space after the tail is in the CPU's cache. */
  private long prefetchedPosition;

  /** Keeps the compiler from dropping the prefetching loads. */
  @SuppressWarnings("UnusedVariable")
  private int touchedSum;

  SegmentRing(SegmentPool pool) {
    this.pool = pool;
    segmentBytes = pool.getSegmentBytes();
    segmentShift = Integer.numberOfTrailingZeros(segmentBytes);
    head = WRAP_POSITION - 4L * segmentBytes;
    tail = head;
    tailLimit = head;
  }

  /** Returns a copy that another thread may read, while this ring retains the records. */
  SegmentRing shareSegments() {
    SegmentRing copy = new SegmentRing(pool);
    copy.segments = segments.clone();
    return copy;
  }

  /** Returns the position of the oldest record, or the tail if there is none. */
  long getHead() {
    return head;
  }

  /** Returns a position above every record, and not above any future one. */
  long getTail() {
    return tail;
  }

  long getUsedBytes() {
    return tail - head;
  }

  byte[] getSegment(long position) {
    return segments[getSegmentIndex(position)];
  }

  int getOffset(long position) {
    return SegmentPool.HEADER_BYTES + ((int) position & (segmentBytes - 1));
  }

  /** Returns the retained position whose bits in {@code mask} are {@code lowBits}. */
  long expandPosition(long lowBits, long mask) {
    return head + ((lowBits - head) & mask);
  }

  /** Returns the position of a new record with undefined content. It evicts nothing. */
  long appendRecord(int sizeBytes) {
    if (tail + sizeBytes > tailLimit) {
      return appendToNewSegment(sizeBytes);
    }
    long position = tail;
    tail += sizeBytes;
    if (tail > prefetchedPosition) {
      prefetchFrom(position);
    }
    Bytes.setInt(getSegment(position), USED_BYTES, (int) tail & (segmentBytes - 1));
    return position;
  }

  /** Returns the position that follows a record: that of the next one, or the tail. */
  long getNextRecord(long position, int sizeBytes) {
    int endOffset = ((int) position & (segmentBytes - 1)) + sizeBytes;
    return endOffset < Bytes.getInt(getSegment(position), USED_BYTES)
        ? position + sizeBytes
        : getNextSegment(position);
  }

  /** Returns the first position of the segment after that of {@code position}, or the tail. */
  long getNextSegment(long position) {
    int usedBytes = Bytes.getInt(getSegment(position), USED_BYTES);
    return Math.min(tail, (position & -segmentBytes) + Bytes.alignUp(usedBytes, segmentBytes));
  }

  /**
   * Loads the range from {@code start} up to {@code end}, or its segment's, into the CPU's cache.
   */
  int touchRange(long start, long end) {
    byte[] segment = getSegment(start);
    int endOffset = (int) Math.min(segment.length, getOffset(start) + end - start);
    int sum = 0;
    for (int offset = getOffset(start); offset < endOffset; offset += TableEntry.LINE_BYTES) {
      sum += segment[offset];
    }
    return sum;
  }

  /** Drops the records before {@code position}, which is that of a record, or the tail. */
  void advanceHead(long position) {
    long newHead = position;
    if (position == tail) {
      tail = alignToSegment(tail);
      tailLimit = tail;
      newHead = tail;
    }
    for (long start = head & -segmentBytes;
        start + segmentBytes <= newHead;
        start += segmentBytes) {
      int index = getSegmentIndex(start);
      if (segments[index].length > 0) {
        pool.releaseSegment(segments[index]);
        segments[index] = NO_SEGMENT;
      }
    }
    head = newHead;
  }

  private long appendToNewSegment(int sizeBytes) {
    long position = alignToSegment(tail);
    boolean isOversized = sizeBytes > pool.getUsableBytes();
    long newTail = isOversized ? alignToSegment(position + sizeBytes) : position + sizeBytes;
    while ((newTail >>> segmentShift) - (head >>> segmentShift) >= segments.length) {
      growSegments();
    }
    byte[] segment = pool.takeSegment(sizeBytes);
    Arrays.fill(segment, 0, SegmentPool.HEADER_BYTES, (byte) 0);
    Bytes.setInt(segment, USED_BYTES, sizeBytes);
    segments[getSegmentIndex(position)] = segment;
    tail = newTail;
    tailLimit = isOversized ? tail : position + pool.getUsableBytes();
    return position;
  }

  /**
   * A reused segment is in no cache. The misses of these loads overlap, unlike those of appends.
   */
  private void prefetchFrom(long position) {
    prefetchedPosition = Math.min(tailLimit, position + PREFETCH_BYTES);
    touchedSum = touchRange(position, prefetchedPosition);
  }

  private void growSegments() {
    byte[][] grown = new byte[2 * segments.length][];
    Arrays.fill(grown, NO_SEGMENT);
    for (long start = head & -segmentBytes; start < tail; start += segmentBytes) {
      grown[(int) (start >>> segmentShift) & (grown.length - 1)] = getSegment(start);
    }
    segments = grown;
  }

  private int getSegmentIndex(long position) {
    return (int) (position >>> segmentShift) & (segments.length - 1);
  }

  private long alignToSegment(long position) {
    return (position + segmentBytes - 1) & -segmentBytes;
  }
}
