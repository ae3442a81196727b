package io.probekv.backup;

import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.backup.RangeTask;
import io.probekv.protocol.feed.FeedEntry;
import io.probekv.protocol.feed.IdlePeriod;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The keys with a prefix that a backup has at one timestamp. They are computed from the files, so a
 * restore writes each key once and replays no add.
 */
final class RestorePoint implements Closeable {
  static final long MAX_BUFFERED_BYTES = 64 << 20;

  final BackupIndex index;
  final long timestamp;
  final Key prefix;
  final ChangeBuckets changes;
  private final List<IdlePeriod> idlePeriods = new ArrayList<>();
  private final BitSet ranges = new BitSet();
  private final BitSet skippedSlots = new BitSet();

  /** Collects the changes of {@code rangeIndexes}. {@code timestamp} must be restorable. */
  RestorePoint(
      BackupIndex index,
      long timestamp,
      Key prefix,
      List<Integer> rangeIndexes,
      long maxBufferedBytes,
      Path temporaryDirectory)
      throws IOException {
    this.index = index;
    this.timestamp = timestamp;
    this.prefix = prefix;
    rangeIndexes.forEach(ranges::set);
    List<BackupIndex.ChangeBlock> blocks =
        index.listChangeBlocks().stream()
            .filter(block -> block.afterTimestamp() < timestamp)
            .toList();
    changes =
        new ChangeBuckets(
            blocks.stream().mapToLong(BackupIndex.ChangeBlock::originalBytes).sum(),
            maxBufferedBytes,
            temporaryDirectory);
    try {
      for (BackupIndex.ChangeBlock block : blocks) {
        block.forEachEntry(this::addChanges);
      }
      changes.divideLargeBuckets();
    } catch (IOException | RuntimeException e) {
      changes.close();
      throw e;
    }
  }

  private void addChanges(FeedEntry entry) throws IOException {
    if (entry.timestamp() > timestamp) {
      return;
    }
    FeedEntry.Content content = entry.decodeContent();
    if (content instanceof IdlePeriod period) {
      idlePeriods.add(period);
    } else if (content instanceof FeedEntry.Writes part) {
      addWrites(entry.timestamp(), part.listWritesAtCommit());
    }
  }

  private void addWrites(long commitTimestamp, List<Write> writes) throws IOException {
    for (Write write : writes) {
      // A range's snapshot includes the commits up to its timestamp.
      if (commitTimestamp > getSnapshotTimestamp(SlotRanges.findIndex(write.key()))
          && ranges.get(SlotRanges.findIndex(write.key()))
          && write.key().startsWith(prefix)) {
        changes.addChange(new ChangeBuckets.Change(commitTimestamp, write));
      }
    }
  }

  /** Omits the keys of {@code intervals}. It precedes {@link #openRange}. */
  void skipSlots(List<RangeTask.Slots> intervals) {
    intervals.forEach(
        slots -> skippedSlots.set(slots.firstSlot(), Math.min(slots.endSlot(), Key.SLOT_COUNT)));
  }

  boolean isSkipped(Key key) {
    return skippedSlots.get(key.getSlot());
  }

  long getSnapshotTimestamp(int rangeIndex) {
    return index.getState().snapshotTimestamps()[rangeIndex];
  }

  IdleTime computeIdleTime(int slot) {
    return new IdleTime(idlePeriods, slot, timestamp);
  }

  List<Integer> listRanges() {
    return SlotRanges.listIndexes(prefix).stream().filter(ranges::get).toList();
  }

  RangeReader openRange(int rangeIndex) throws IOException {
    return new RangeReader(this, rangeIndex);
  }

  @Override
  public void close() throws IOException {
    changes.close();
  }
}
