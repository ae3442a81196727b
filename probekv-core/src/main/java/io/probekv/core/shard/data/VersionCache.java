package io.probekv.core.shard.data;

import io.probekv.protocol.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One loop's recent versions of keys: at once its read cache, write-back buffer and snapshot
 * history.
 *
 * <p>Versions are appended to large byte arrays and chained into hash buckets by position, so the
 * collector sees no object per key. The oldest segment is evicted whole once the store has its
 * writes. A chain ends at the first evicted position, so eviction touches no bucket. A key that was
 * overwritten or read from the store is likely to be used again, so its newest version is copied
 * forward a few times. So is a small value, such as a counter, which saves as much as a large one
 * for less space.
 */
public final class VersionCache {
  /** Just under 4 MiB, so that the array and its header fill whole collector regions. */
  private static final int MAX_SEGMENT_BYTES = (1 << Version.OFFSET_BITS) - 64;

  private static final int MIN_SEGMENT_COUNT = 16;
  private static final int BYTES_PER_BUCKET = 128;
  private static final int REUSED_KEY_CREDIT = 4;
  private static final int SMALL_VALUE_CREDIT = 2;

  /** The stored size of a counter with 15 digits. */
  private static final int MAX_SMALL_VALUE_BYTES = 16;

  private static final class Segment {
    final byte[] bytes;
    int usedBytes;
    long maxTimestamp;

    Segment(byte[] bytes) {
      this.bytes = bytes;
    }
  }

  /** A position, and the number of replicas that had opened when it was taken. */
  record Mark(long position, int generation) {}

  private final long capacityBytes;
  private final int segmentBytes;
  private final long[] buckets;
  private final List<Segment> segments = new ArrayList<>();
  private final List<LongSupplier> evictionLimits = new ArrayList<>();
  private final KeyPrefetcher prefetcher = new KeyPrefetcher(this);
  private long firstSegmentNumber = 1;
  private long allocatedBytes;
  private long maxEvictedTimestamp;
  private long firstRenewablePosition;
  private int generation;

  public VersionCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    this.segmentBytes = (int) Math.min(MAX_SEGMENT_BYTES, capacityBytes / MIN_SEGMENT_COUNT);
    this.buckets =
        new long
            [Integer.highestOneBit((int) Math.min(1 << 28, capacityBytes / BYTES_PER_BUCKET + 1))];
    segments.add(new Segment(new byte[0]));
  }

  /** Keeps every version at or after the position that {@code limit} supplies. */
  void addEvictionLimit(LongSupplier limit) {
    evictionLimits.add(limit);
  }

  void removeEvictionLimit(LongSupplier limit) {
    evictionLimits.remove(limit);
  }

  /** Returns the size of the segments, which exceeds the capacity only if eviction is blocked. */
  public long getAllocatedBytes() {
    return allocatedBytes;
  }

  /** Returns whether versions that the store lacks keep the cache above its capacity. */
  boolean isFull() {
    return allocatedBytes > capacityBytes && getSegmentPosition(1) > computeEvictionLimit();
  }

  /** Returns the timestamp below which snapshots are incomplete. */
  long getMaxEvictedTimestamp() {
    return maxEvictedTimestamp;
  }

  /** Returns a position above every existing version, and not above any future one. */
  long getEndPosition() {
    return getSegmentPosition(segments.size() - 1) + getLastSegment().usedBytes;
  }

  /**
   * Returns {@link #getEndPosition}, and guarantees that no existing version is ever copied beyond
   * it.
   */
  long markGenerationStart() {
    generation++;
    firstRenewablePosition = getEndPosition();
    return firstRenewablePosition;
  }

  Mark createMark(long position) {
    return new Mark(position, generation);
  }

  /**
   * Returns whether every write at or after {@code mark} is still cached. What a concurrent read of
   * the store returned for a key is then current, unless the key is cached.
   */
  boolean hasAllWritesSince(Mark mark) {
    return mark.generation() == generation && isRetained(mark.position());
  }

  /** Returns the fraction of the capacity that was appended after {@code position}. */
  double computeAge(long position) {
    long segmentCount = (getEndPosition() - position) >> Version.OFFSET_BITS;
    return (double) segmentCount * segmentBytes / capacityBytes;
  }

  boolean isRetained(long position) {
    return (position >>> Version.OFFSET_BITS) >= firstSegmentNumber;
  }

  /** Returns a view that is valid until the next append. */
  Version getVersion(long position) {
    return new Version(
        segments.get((int) ((position >>> Version.OFFSET_BITS) - firstSegmentNumber)).bytes,
        position);
  }

  /**
   * Returns a form of {@link #getVersion} that another thread may use for versions under an
   * eviction limit.
   */
  LongFunction<Version> shareSegments() {
    byte[][] arrays = segments.stream().map(segment -> segment.bytes).toArray(byte[][]::new);
    long firstNumber = firstSegmentNumber;
    return position ->
        new Version(arrays[(int) ((position >>> Version.OFFSET_BITS) - firstNumber)], position);
  }

  /** Returns the position of the newest version of {@code key}, or {@code NO_POSITION}. */
  long findNewest(Key key) {
    long position = getChainStart(key.hashCode());
    while (isRetained(position)) {
      Version version = getVersion(position);
      if (version.hasKey(key)) {
        return position;
      }
      position = version.getNextInBucket();
    }
    return Version.NO_POSITION;
  }

  /** Appends the newest version of {@code key}, which supersedes the one at {@code superseded}. */
  Version appendVersion(Key key, byte @Nullable [] stored, long superseded, long commitTimestamp) {
    int sizeBytes = Version.computeSize(key, stored);
    boolean isReused = commitTimestamp == 0;
    if (isRetained(superseded)) {
      // This precedes the eviction below, which would otherwise copy an outdated version forward.
      getVersion(superseded).setCredit(0);
      isReused |= getVersion(superseded).hasValue();
    }
    if (getLastSegment().bytes.length - getLastSegment().usedBytes < sizeBytes) {
      addSegment(sizeBytes);
    }
    Segment segment = getLastSegment();
    Version version = new Version(segment.bytes, getEndPosition());
    segment.usedBytes += sizeBytes;
    segment.maxTimestamp = Math.max(segment.maxTimestamp, commitTimestamp);
    version.initialize(key, stored);
    version.setCredit(computeCredit(stored, isReused));
    linkVersion(version);
    if (isRetained(superseded)) {
      unlinkVersion(version.position(), superseded);
    }
    return version;
  }

  /**
   * Visits each retained version that committed after {@code timestamp}. The visitor must not
   * append. Returns the number of versions examined.
   */
  long forEachVersionAfter(long timestamp, Consumer<Version> visitor) {
    long versionCount = 0;
    for (int i = 0; i < segments.size(); i++) {
      Segment segment = segments.get(i);
      int offset = segment.maxTimestamp > timestamp ? 0 : segment.usedBytes;
      while (offset < segment.usedBytes) {
        Version version = new Version(segment.bytes, getSegmentPosition(i) + offset);
        if (version.getCommitTimestamp() > timestamp) {
          visitor.accept(version);
        }
        offset += version.getSizeBytes();
        versionCount++;
      }
    }
    return versionCount;
  }

  /** Returns whether {@link #forEachVersionAfter} would examine more than two full segments. */
  boolean hasManyVersionsAfter(long timestamp) {
    return segments.stream()
            .filter(segment -> segment.maxTimestamp > timestamp)
            .mapToLong(segment -> segment.usedBytes)
            .sum()
        > 2L * MAX_SEGMENT_BYTES;
  }

  KeyPrefetcher getPrefetcher() {
    return prefetcher;
  }

  /** Returns the position of the first version in the hash chain of {@code keyHash}. */
  long getChainStart(int keyHash) {
    return buckets[getBucket(keyHash)];
  }

  private static int computeCredit(byte @Nullable [] stored, boolean isReused) {
    if (stored == null) {
      return 0;
    }
    if (isReused) {
      return REUSED_KEY_CREDIT;
    }
    return stored.length <= MAX_SMALL_VALUE_BYTES ? SMALL_VALUE_CREDIT : 0;
  }

  private void linkVersion(Version version) {
    int bucket = getBucket(version.getKeyHash());
    version.setNextInBucket(buckets[bucket]);
    buckets[bucket] = version.position();
  }

  private void unlinkVersion(long head, long target) {
    long position = head;
    while (getVersion(position).getNextInBucket() != target) {
      position = getVersion(position).getNextInBucket();
    }
    getVersion(position).setNextInBucket(getVersion(target).getNextInBucket());
  }

  private long computeEvictionLimit() {
    return evictionLimits.stream().mapToLong(LongSupplier::getAsLong).min().orElse(Long.MAX_VALUE);
  }

  /** Adds a segment with at least {@code freeBytes} unused. */
  private void addSegment(int freeBytes) {
    int sizeBytes = Math.max(freeBytes, segmentBytes);
    long limit = computeEvictionLimit();
    Segment reusable = null;
    long reusablePosition = Version.NO_POSITION;
    while (allocatedBytes + sizeBytes > capacityBytes
        && segments.size() > 1
        && getSegmentPosition(1) <= limit) {
      Segment evicted = segments.remove(0);
      firstSegmentNumber++;
      allocatedBytes -= evicted.bytes.length;
      maxEvictedTimestamp = Math.max(maxEvictedTimestamp, evicted.maxTimestamp);
      if (evicted.bytes.length == sizeBytes) {
        reusable = evicted;
        reusablePosition = getSegmentPosition(-1);
      }
    }
    segments.add(new Segment(reusable == null ? new byte[sizeBytes] : reusable.bytes));
    allocatedBytes += sizeBytes;
    if (reusable != null && reusablePosition >= firstRenewablePosition) {
      renewVersions(reusable, Math.min(sizeBytes / 2, sizeBytes - freeBytes));
    }
  }

  /**
   * Copies up to {@code maxBytes} of versions with credit to the last segment, which reuses the
   * array of {@code evicted}.
   */
  private void renewVersions(Segment evicted, int maxBytes) {
    Segment target = getLastSegment();
    for (int offset = 0; offset < evicted.usedBytes; ) {
      Version version = new Version(evicted.bytes, offset);
      int sizeBytes = version.getSizeBytes();
      offset += sizeBytes;
      if (version.getCredit() > 0 && target.usedBytes + sizeBytes <= maxBytes) {
        Version copy = new Version(target.bytes, getEndPosition());
        version.copyTo(copy);
        copy.setCredit(copy.getCredit() - 1);
        linkVersion(copy);
        target.usedBytes += sizeBytes;
      }
    }
  }

  private int getBucket(int keyHash) {
    return keyHash & (buckets.length - 1);
  }

  private Segment getLastSegment() {
    return segments.get(segments.size() - 1);
  }

  private long getSegmentPosition(int index) {
    return (firstSegmentNumber + index) << Version.OFFSET_BITS;
  }
}
