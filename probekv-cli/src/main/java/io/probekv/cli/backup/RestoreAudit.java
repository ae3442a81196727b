package io.probekv.cli.backup;

import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import java.io.IOException;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a snapshot holds only what a restore of one backup wrote. Both are in key order, so
 * one merge finds each created or changed key, and the marker's count finds deleted ones.
 */
final class RestoreAudit {
  private final BackupReader reader;
  private Iterator<BackupEntry> backupEntries = Collections.emptyIterator();

  private RestoreAudit(BackupReader reader) {
    this.reader = reader;
  }

  /** Throws {@link IllegalStateException} if anything else wrote to the cluster. */
  static void checkSnapshot(
      VerifiedBackup backup, SnapshotScanner scanner, ProgressReporter progress)
      throws IOException {
    Key markerKey = backup.getMarkerKey();
    OptionalLong writtenKeyCount = OptionalLong.empty();
    long persistentKeyCount = 0;
    try (BackupReader reader = backup.openReader()) {
      RestoreAudit audit = new RestoreAudit(reader);
      for (List<BackupEntry> entries; (entries = scanner.readEntries()) != null; ) {
        for (BackupEntry entry : entries) {
          if (entry.key().equals(markerKey)) {
            writtenKeyCount = Decimals.parseLong(entry.value());
          } else {
            audit.checkEntry(entry);
            persistentKeyCount += entry.isPersistent() ? 1 : 0;
          }
        }
        progress.recordEntries(entries);
      }
    }
    if (!writtenKeyCount.equals(OptionalLong.of(persistentKeyCount))) {
      throw createConflict("keys were created or deleted");
    }
  }

  private static IllegalStateException createConflict(String change) {
    return new IllegalStateException(
        change
            + " since the restore started, so the cluster cannot match the backup;"
            + " restore into a new cluster, and start applications afterwards");
  }

  private void checkEntry(BackupEntry actual) throws IOException {
    BackupEntry expected = skipToKey(actual.key());
    if (expected == null || !expected.matchesEntry(actual)) {
      throw createConflict("key " + actual.key() + " was written");
    }
  }

  /** Returns the backup's next entry that is not before {@code key}, or null. */
  private @Nullable BackupEntry skipToKey(Key key) throws IOException {
    while (true) {
      while (backupEntries.hasNext()) {
        BackupEntry entry = backupEntries.next();
        if (entry.key().compareTo(key) >= 0) {
          return entry;
        }
      }
      List<BackupEntry> entries = reader.readEntries();
      if (entries == null) {
        return null;
      }
      backupEntries = entries.iterator();
    }
  }
}
