package io.probekv.cli.backup;

import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import java.io.IOException;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a snapshot holds only what a restore of one backup wrote. Both are in key order, so
 * one merge finds each created or changed key, and the marker's counters find deleted ones.
 *
 * <p>A key's TTL may differ from the backup's by at most the restore's age. After a complete load,
 * an absent key counts as one with no lifetime left.
 */
final class RestoreAudit {
  /** Covers the interval between expiry cutoffs, and the age of the snapshot. */
  private static final long AGE_TOLERANCE_MS = 1000;

  /** The clocks of two machines may differ in rate by 1 part in this many. */
  private static final long CLOCK_DRIFT_DIVISOR = 1000;

  private final RestoreMarker marker;
  private final BackupReader reader;
  private final boolean isLoadComplete;

  /** By TTL class, the keys that the restore wrote minus the keys in the snapshot. */
  private final long[] missingKeyCounts = new long[RestoreMarker.TTL_CLASS_COUNT];

  private Iterator<BackupEntry> backupEntries = Collections.emptyIterator();
  private boolean hasMarker;
  private @Nullable BackupEntry startTime;
  private long maxTtlDifferenceMs;
  private @Nullable Key maxTtlDifferenceKey;

  private RestoreAudit(RestoreMarker marker, BackupReader reader, boolean isLoadComplete) {
    this.marker = marker;
    this.reader = reader;
    this.isLoadComplete = isLoadComplete;
  }

  /** Throws {@link IllegalStateException} if anything else wrote to the cluster. */
  static void checkSnapshot(
      VerifiedBackup backup,
      boolean isLoadComplete,
      SnapshotScanner scanner,
      ProgressReporter progress)
      throws IOException {
    try (BackupReader reader = backup.openReader()) {
      RestoreAudit audit = new RestoreAudit(new RestoreMarker(backup), reader, isLoadComplete);
      List<BackupEntry> entries = scanner.readEntries();
      // The first page fixes the snapshot.
      long wallClockMs = System.currentTimeMillis();
      for (; entries != null; entries = scanner.readEntries()) {
        for (BackupEntry entry : entries) {
          audit.checkEntry(entry);
        }
        progress.recordEntries(entries);
      }
      audit.skipToKey(null);
      audit.checkTotals(wallClockMs);
    }
  }

  private static IllegalStateException createConflict(String change) {
    return new IllegalStateException(
        change
            + " since the restore started, so the cluster cannot match the backup;"
            + " restore into a new cluster, and start applications afterwards");
  }

  private void checkEntry(BackupEntry actual) throws IOException {
    int countedClass = marker.findCountedClass(actual.key());
    if (countedClass >= 0) {
      hasMarker |= countedClass == 0;
      missingKeyCounts[countedClass] += Decimals.parseLong(actual.value()).orElse(0);
    } else if (actual.key().equals(marker.getStartTimeKey())) {
      startTime = actual;
    } else {
      BackupEntry expected = skipToKey(actual.key());
      if (expected == null || !expected.matchesEntry(actual)) {
        throw createConflict("key " + actual.key() + " was written");
      }
      missingKeyCounts[RestoreMarker.getTtlClass(expected.ttlMs())]--;
      recordRemainingTtl(expected, actual.ttlMs());
    }
  }

  private void recordRemainingTtl(BackupEntry expected, long remainingTtlMs) {
    long differenceMs = Math.abs(expected.ttlMs() - remainingTtlMs);
    if (differenceMs > maxTtlDifferenceMs) {
      maxTtlDifferenceMs = differenceMs;
      maxTtlDifferenceKey = expected.key();
    }
  }

  private void checkTotals(long wallClockMs) {
    long ageMs =
        startTime == null ? Limits.MAX_TTL_MS : RestoreMarker.computeAgeMs(startTime, wallClockMs);
    long maxAgeMs = ageMs + ageMs / CLOCK_DRIFT_DIVISOR + AGE_TOLERANCE_MS;
    if (maxTtlDifferenceMs > maxAgeMs) {
      throw createConflict("key " + maxTtlDifferenceKey + " was deleted or got another TTL");
    }
    for (int ttlClass = 0; ttlClass < missingKeyCounts.length; ttlClass++) {
      if (!hasMarker
          || (missingKeyCounts[ttlClass] != 0
              && !RestoreMarker.mayHaveExpired(ttlClass, maxAgeMs))) {
        throw createConflict("keys were created or deleted");
      }
    }
  }

  /**
   * Returns the backup's next entry that is not before {@code key}, or null. A null {@code key}
   * skips all entries.
   */
  private @Nullable BackupEntry skipToKey(@Nullable Key key) throws IOException {
    while (true) {
      while (backupEntries.hasNext()) {
        BackupEntry entry = backupEntries.next();
        if (key != null && entry.key().compareTo(key) >= 0) {
          return entry;
        }
        if (isLoadComplete) {
          checkAbsentEntry(entry);
        }
      }
      List<BackupEntry> entries = reader.readEntries();
      if (entries == null) {
        return null;
      }
      backupEntries = entries.iterator();
    }
  }

  private void checkAbsentEntry(BackupEntry expected) {
    if (expected.isPersistent()) {
      throw createConflict("key " + expected.key() + " was deleted");
    }
    recordRemainingTtl(expected, 0);
  }
}
