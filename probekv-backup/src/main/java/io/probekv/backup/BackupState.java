package io.probekv.backup;

import io.probekv.client.feed.FeedCursor;
import java.util.Arrays;
import java.util.List;

/**
 * What a backup has so far. Each range is a snapshot at its own timestamp, and the changes take all
 * of them to any one timestamp from the latest snapshot on.
 *
 * @param resolvedTimestamp the backup has every change up to it
 * @param snapshotTimestamps by range; 0 for one that is not complete
 */
public record BackupState(
    BackupBlock.Header header, long resolvedTimestamp, long[] snapshotTimestamps) {
  static BackupState createEmpty(BackupBlock.Header header) {
    return new BackupState(header, header.startTimestamp(), new long[SlotRanges.COUNT]);
  }

  /** Returns the state after {@code block}. */
  BackupState addBlock(BackupBlock block) {
    if (block instanceof BackupBlock.Changes changes) {
      return new BackupState(header, changes.resolvedTimestamp(), snapshotTimestamps);
    }
    if (block instanceof BackupBlock.Keys keys && keys.isLast()) {
      long[] timestamps = snapshotTimestamps.clone();
      timestamps[keys.rangeIndex()] = keys.snapshotTimestamp();
      return new BackupState(header, resolvedTimestamp, timestamps);
    }
    return this;
  }

  List<Integer> listMissingRanges() {
    return SlotRanges.listIndexes(SnapshotScanner.ALL_KEYS).stream()
        .filter(index -> snapshotTimestamps[index] == 0)
        .toList();
  }

  long getEarliestTimestamp() {
    return Arrays.stream(snapshotTimestamps).max().orElseThrow();
  }

  boolean isRestorable() {
    return listMissingRanges().isEmpty() && resolvedTimestamp >= getEarliestTimestamp();
  }

  public String describeRestorableRange() {
    return !isRestorable()
        ? "no time is restorable, because the snapshot is incomplete"
        : "restorable from "
            + FeedCursor.toInstant(getEarliestTimestamp())
            + " to "
            + FeedCursor.toInstant(resolvedTimestamp);
  }
}
