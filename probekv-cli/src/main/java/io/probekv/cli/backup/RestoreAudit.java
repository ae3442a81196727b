package io.probekv.cli.backup;

import io.probekv.client.ProbeKvClient;
import io.probekv.client.ScanPage;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.ScanEntry;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a cluster holds only what one restore wrote. Each range of the cluster and of the
 * backup is in key order, so one merge finds each created or changed key, and the marker's counters
 * find deleted ones.
 *
 * <p>A key's TTL may differ from the backup's by at most the restore's age. A loaded key that is
 * absent counts as one with no lifetime left.
 */
final class RestoreAudit {
  /** Covers the interval between expiry cutoffs, and the age of the snapshot. */
  private static final long AGE_TOLERANCE_MS = 1000;

  /** The clocks of two machines may differ in rate by 1 part in this many. */
  private static final long CLOCK_DRIFT_DIVISOR = 1000;

  private final RestoreMarker marker;
  private final RangeReader reader;
  private final boolean isLoadComplete;
  private long persistentKeyCount;
  private long hashSum;

  /**
   * The loaded keys with a TTL minus those read so far. It is negative at one that is not loaded.
   */
  private long unreadLoadedCount;

  private long maxTtlDifferenceMs;
  private @Nullable Key maxTtlDifferenceKey;

  private RestoreAudit(
      RestoreMarker marker, RangeReader reader, boolean isLoadComplete, long loadedExpiringCount) {
    unreadLoadedCount = loadedExpiringCount;
    this.marker = marker;
    this.reader = reader;
    this.isLoadComplete = isLoadComplete;
  }

  /** Throws {@link IllegalStateException} if anything else wrote to the restored keys. */
  static void checkCluster(
      ProbeKvClient client,
      RestorePoint point,
      boolean isLoadComplete,
      int threadCount,
      PrintWriter messages)
      throws IOException, InterruptedException {
    RestoreMarker marker = new RestoreMarker(point);
    List<ScanEntry> markerEntries = SnapshotScanner.readAllKeys(client, RestoreMarker.PREFIX);
    ProgressReporter progress =
        new ProgressReporter(messages, "Comparing", point.listRanges().size());
    List<Totals> totals = Collections.synchronizedList(new ArrayList<>());
    // The first conflict in key order is reported, whatever the order of the ranges.
    ConcurrentSkipListMap<Integer, IllegalStateException> conflictsByRange =
        new ConcurrentSkipListMap<>();
    SlotRanges.processRanges(
        point.listRanges(),
        threadCount,
        rangeIndex -> {
          if (conflictsByRange.lowerKey(rangeIndex) != null) {
            return;
          }
          long loadedExpiringCount =
              findCount(markerEntries, marker.getProgressKey(rangeIndex)).orElse(0);
          try {
            totals.add(
                SnapshotScanner.scanRange(
                    client,
                    SnapshotScanner.OPTIONS,
                    point.prefix,
                    rangeIndex,
                    progress,
                    scanner ->
                        new RestoreAudit(
                                marker,
                                point.openRange(rangeIndex),
                                isLoadComplete,
                                loadedExpiringCount)
                            .checkRange(scanner, progress)));
          } catch (IllegalStateException conflict) {
            conflictsByRange.put(rangeIndex, conflict);
          }
          progress.recordFinishedRange();
        });
    if (!conflictsByRange.isEmpty()) {
      throw conflictsByRange.firstEntry().getValue();
    }
    // Read last, so that the age covers every range's snapshot.
    checkTotals(marker, SnapshotScanner.readAllKeys(client, RestoreMarker.PREFIX), totals);
  }

  /** What one range's comparison leaves to be checked against the marker. */
  private record Totals(
      long persistentKeyCount,
      long hashSum,
      long maxTtlDifferenceMs,
      @Nullable Key maxTtlDifferenceKey) {}

  private static OptionalLong findCount(List<ScanEntry> markerEntries, Key key) {
    return markerEntries.stream()
        .filter(entry -> entry.key().equals(key))
        .mapToLong(entry -> Decimals.parseLong(entry.value()).orElse(0))
        .findAny();
  }

  static IllegalStateException createConflict(String change) {
    return new IllegalStateException(
        change
            + " since the restore started, so the cluster cannot match the backup;"
            + " restore into a new cluster, and start applications afterwards");
  }

  private Totals checkRange(SnapshotScanner scanner, ProgressReporter progress) throws IOException {
    for (ScanPage page; (page = scanner.readPage()) != null; ) {
      for (ScanEntry entry : page.entries()) {
        if (!marker.isOwnKey(entry.key())) {
          checkEntry(BackupEntry.fromScanEntry(entry));
        }
      }
      progress.recordKeys(page.entries().size());
    }
    skipToKey(null);
    return new Totals(persistentKeyCount, hashSum, maxTtlDifferenceMs, maxTtlDifferenceKey);
  }

  private void checkEntry(BackupEntry actual) throws IOException {
    BackupEntry expected = skipToKey(actual.key());
    if (expected == null
        || !expected.matchesEntry(actual)
        || (!expected.isPersistent() && unreadLoadedCount < 0)) {
      throw createConflict("key " + actual.key() + " was written");
    }
    if (expected.isPersistent()) {
      persistentKeyCount++;
      hashSum += RestoreMarker.hashKey(expected.key());
    }
    recordRemainingTtl(expected, actual.ttlMs());
  }

  private void recordRemainingTtl(BackupEntry expected, long remainingTtlMs) {
    long differenceMs = Math.abs(expected.ttlMs() - remainingTtlMs);
    if (differenceMs > maxTtlDifferenceMs) {
      maxTtlDifferenceMs = differenceMs;
      maxTtlDifferenceKey = expected.key();
    }
  }

  private static void checkTotals(
      RestoreMarker marker, List<ScanEntry> markerEntries, List<Totals> totals) {
    long ageMs = Limits.MAX_TTL_MS;
    for (ScanEntry entry : markerEntries) {
      if (entry.key().equals(marker.getStartTimeKey())) {
        ageMs =
            RestoreMarker.computeAgeMs(
                BackupEntry.fromScanEntry(entry), System.currentTimeMillis());
      }
    }
    long maxAgeMs = ageMs + ageMs / CLOCK_DRIFT_DIVISOR + AGE_TOLERANCE_MS;
    for (Totals range : totals) {
      if (range.maxTtlDifferenceMs() > maxAgeMs) {
        throw createConflict(
            "key " + range.maxTtlDifferenceKey() + " was deleted or got another TTL");
      }
    }
    if (findCount(markerEntries, marker.getCounterKey()).orElse(-1)
            != totals.stream().mapToLong(Totals::persistentKeyCount).sum()
        || findCount(markerEntries, marker.getHashSumKey()).orElse(0)
            != totals.stream().mapToLong(Totals::hashSum).sum()) {
      throw createConflict("keys were created or deleted");
    }
  }

  /**
   * Returns the backup's next entry that is not before {@code key}, or null. A null {@code key}
   * skips all entries.
   */
  private @Nullable BackupEntry skipToKey(@Nullable Key key) throws IOException {
    for (BackupEntry entry; (entry = reader.readEntry()) != null; ) {
      unreadLoadedCount -= entry.isPersistent() ? 0 : 1;
      if (key != null && entry.key().compareTo(key) >= 0) {
        return entry;
      }
      if (isLoadComplete || (!entry.isPersistent() && unreadLoadedCount >= 0)) {
        checkAbsentEntry(entry);
      }
    }
    return null;
  }

  private void checkAbsentEntry(BackupEntry expected) {
    if (expected.isPersistent()) {
      throw createConflict("key " + expected.key() + " was deleted");
    }
    recordRemainingTtl(expected, 0);
  }
}
