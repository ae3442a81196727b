package io.probekv.backup;

import io.probekv.client.ProbeKvClient;
import io.probekv.client.ScanPage;
import io.probekv.protocol.Key;
import io.probekv.protocol.ScanEntry;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Compares one loaded range of a cluster with a restore point. Both are in {@link Key} order. */
final class RangeComparer {
  /** Covers the interval between expiry cutoffs, and the lead of a timestamp. */
  private static final long AGE_TOLERANCE_MS = 1000;

  /** The clocks of two machines may differ in rate by 1 part in this many. */
  private static final long DRIFT_DIVISOR = 1000;

  private final RestorePoint point;
  private final RangeReader reader;
  private final long startTimestamp;

  /** How much of its TTL a key can have used at the scan's snapshot. */
  private long maxAgeMs;

  private RangeComparer(RestorePoint point, int rangeIndex, long startTimestamp)
      throws IOException {
    this.point = point;
    reader = point.openRange(rangeIndex);
    this.startTimestamp = startTimestamp;
  }

  /** Throws at the first difference. No key was loaded before {@code startTimestamp}. */
  static void compareRange(
      ProbeKvClient client,
      RestorePoint point,
      int rangeIndex,
      long startTimestamp,
      ProgressReporter progress)
      throws IOException {
    Optional<Key> difference =
        SnapshotScanner.scanRange(
            client,
            SnapshotScanner.OPTIONS,
            point.prefix,
            rangeIndex,
            progress,
            scanner ->
                Optional.ofNullable(
                    new RangeComparer(point, rangeIndex, startTimestamp).findDifference(scanner)));
    if (difference.isPresent()) {
      throw new IOException("key " + difference.get() + " differs from the backup after its load");
    }
  }

  private @Nullable Key findDifference(SnapshotScanner scanner) throws IOException {
    BackupEntry expected = readExpected();
    for (ScanPage page; (page = scanner.readPage()) != null; ) {
      // Either clock alone can advance less than a shard's time, which would fail a correct
      // restore.
      long ageMs =
          Math.max(page.snapshotTimestamp() / 1000, System.currentTimeMillis())
              - startTimestamp / 1000;
      maxAgeMs = ageMs + ageMs / DRIFT_DIVISOR + AGE_TOLERANCE_MS;
      for (ScanEntry actual : page.entries()) {
        if (actual.key().startsWith(RestoreIntervals.MARKER_PREFIX)
            || point.isSkipped(actual.key())) {
          continue;
        }
        while (expected != null && expected.key().compareTo(actual.key()) < 0) {
          if (!mayHaveExpired(expected)) {
            return expected.key();
          }
          expected = readExpected();
        }
        if (expected == null
            || !expected.matchesEntry(BackupEntry.fromScanEntry(actual))
            || Math.abs(expected.ttlMs() - actual.ttlMs()) > maxAgeMs) {
          return actual.key();
        }
        expected = readExpected();
      }
    }
    while (expected != null && mayHaveExpired(expected)) {
      expected = readExpected();
    }
    return expected == null ? null : expected.key();
  }

  private boolean mayHaveExpired(BackupEntry entry) {
    return !entry.isPersistent() && entry.ttlMs() <= maxAgeMs;
  }

  /** Skips markers, since the cluster also has that of this restore. */
  private @Nullable BackupEntry readExpected() throws IOException {
    BackupEntry entry = reader.readEntry();
    while (entry != null && entry.key().startsWith(RestoreIntervals.MARKER_PREFIX)) {
      entry = reader.readEntry();
    }
    return entry;
  }
}
