package io.probekv.server.storage;

import io.probekv.core.storage.KeyRange;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.PerfContext;
import org.rocksdb.PerfLevel;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/** Iterates over a snapshot's keys, and finds and skips the {@link EmptyRanges} within a slot. */
final class RangeScanner {
  /** Stepping over this many tombstones takes about as long as the rest of a short scan. */
  private static final int MIN_TOMBSTONE_COUNT = 500;

  private final RocksDB database;
  private final EmptyRanges emptyRanges;

  RangeScanner(RocksDB database, EmptyRanges emptyRanges) {
    this.database = database;
    this.emptyRanges = emptyRanges;
  }

  void scanRange(
      ColumnFamilyHandle family,
      Snapshot snapshot,
      KeyRange range,
      boolean isReverse,
      BiPredicate<byte[], byte[]> visitor)
      throws RocksDBException {
    if (range.isEmpty() || !EmptyRanges.isWithinSlot(range)) {
      visitKeys(family, snapshot, range, isReverse, visitor);
      return;
    }
    GapFinder gaps = new GapFinder(range, isReverse);
    if (visitNonEmptyParts(
        family,
        snapshot,
        range,
        isReverse,
        (key, value) -> {
          gaps.endGap(key);
          return visitor.test(key, value);
        })) {
      gaps.endGap(null);
    }
    if (gaps.largestGap != null) {
      addEmptyRange(family, gaps.largestGap);
    }
  }

  /**
   * The scan's snapshot may be old, so a new one decides how much of {@code gap} is still empty.
   */
  private void addEmptyRange(ColumnFamilyHandle family, KeyRange gap) throws RocksDBException {
    EmptyRanges.Candidate candidate = emptyRanges.tryAddCandidate(gap);
    if (candidate == null) {
      return;
    }
    Snapshot latest = database.getSnapshot();
    try {
      if (visitNonEmptyParts(
          family,
          latest,
          gap,
          false,
          (key, value) -> {
            candidate.confirm(key, latest.getSequenceNumber());
            return false;
          })) {
        candidate.confirm(gap.end(), latest.getSequenceNumber());
      }
    } finally {
      database.releaseSnapshot(latest);
    }
  }

  /** Returns false if {@code visitor} did. */
  private boolean visitNonEmptyParts(
      ColumnFamilyHandle family,
      Snapshot snapshot,
      KeyRange range,
      boolean isReverse,
      BiPredicate<byte[], byte[]> visitor)
      throws RocksDBException {
    List<KeyRange> parts = emptyRanges.subtractFrom(range, snapshot.getSequenceNumber());
    for (int i = 0; i < parts.size(); i++) {
      if (!visitKeys(
          family, snapshot, parts.get(isReverse ? parts.size() - 1 - i : i), isReverse, visitor)) {
        return false;
      }
    }
    return true;
  }

  /** Returns false if {@code visitor} did. */
  private boolean visitKeys(
      ColumnFamilyHandle family,
      Snapshot snapshot,
      KeyRange range,
      boolean isReverse,
      BiPredicate<byte[], byte[]> visitor)
      throws RocksDBException {
    try (Slice start = new Slice(range.start());
        Slice end = new Slice(range.end());
        ReadOptions options =
            new ReadOptions()
                .setSnapshot(snapshot)
                .setFillCache(false)
                .setIterateLowerBound(start)
                .setIterateUpperBound(end);
        RocksIterator iterator = database.newIterator(family, options)) {
      if (isReverse) {
        iterator.seekToLast();
      } else {
        iterator.seek(range.start());
      }
      while (iterator.isValid()) {
        if (!visitor.test(iterator.key(), iterator.value())) {
          return false;
        }
        if (isReverse) {
          iterator.prev();
        } else {
          iterator.next();
        }
      }
      iterator.status();
      return true;
    }
  }

  /** Finds the two neighbouring keys of one scan between which it stepped over most tombstones. */
  private final class GapFinder {
    @Nullable KeyRange largestGap;
    private final KeyRange range;
    private final boolean isReverse;
    private final PerfContext threadCounters;
    private byte @Nullable [] previousKey;
    private long previousCount;
    private long largestCount = MIN_TOMBSTONE_COUNT;

    GapFinder(KeyRange range, boolean isReverse) {
      this.range = range;
      this.isReverse = isReverse;
      database.setPerfLevel(PerfLevel.ENABLE_COUNT);
      threadCounters = database.getPerfContext();
      previousCount = threadCounters.getInternalDeleteSkippedCount();
    }

    /** {@code key} is null at the end of the range. */
    void endGap(byte @Nullable [] key) {
      long count = threadCounters.getInternalDeleteSkippedCount();
      if (count - previousCount > largestCount) {
        largestCount = count - previousCount;
        byte[] lowerKey = isReverse ? key : previousKey;
        byte[] upperKey = isReverse ? previousKey : key;
        largestGap =
            new KeyRange(
                lowerKey == null ? range.start() : Arrays.copyOf(lowerKey, lowerKey.length + 1),
                upperKey == null ? range.end() : upperKey);
      }
      previousCount = count;
      previousKey = key;
    }
  }
}
