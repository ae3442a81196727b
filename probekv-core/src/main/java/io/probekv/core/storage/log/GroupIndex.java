package io.probekv.core.storage.log;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One group's durable state in the shared log: its hard state and the position of each entry. */
final class GroupIndex {
  private final LongArrayList positions = new LongArrayList();
  private final int groupId;
  private long firstIndex = 1;
  private long releasedIndex;
  private byte @Nullable [] hardState;

  GroupIndex(int groupId) {
    this.groupId = groupId;
  }

  void applyRecord(LogRecord record, long position) {
    if (record instanceof LogRecord.Append append) {
      firstIndex = Math.min(firstIndex, append.index());
      positions.removeElements((int) (append.index() - firstIndex), positions.size());
      releasedIndex = Math.min(releasedIndex, append.index() - 1);
      positions.add(position);
    } else if (record instanceof LogRecord.SaveHardState save) {
      hardState = save.hardState();
    } else if (record instanceof LogRecord.Reset reset) {
      resetEntries(reset.nextIndex());
    } else if (record instanceof LogRecord.Release release) {
      releasedIndex = Math.max(releasedIndex, Math.min(release.index(), getNextIndex() - 1));
    } else if (record instanceof LogRecord.Summary summary) {
      hardState = summary.hardState();
      if (positions.isEmpty()) {
        firstIndex = summary.nextIndex();
        releasedIndex = summary.releasedIndex();
      }
    }
  }

  private void resetEntries(long nextIndex) {
    positions.clear();
    positions.trim();
    firstIndex = nextIndex;
    releasedIndex = nextIndex - 1;
  }

  int getGroupId() {
    return groupId;
  }

  long getFirstIndex() {
    return firstIndex;
  }

  long getNextIndex() {
    return firstIndex + positions.size();
  }

  long getFirstUnreleasedIndex() {
    return releasedIndex + 1;
  }

  int getEntryCount() {
    return positions.size();
  }

  LogRecord.Summary createSummary() {
    return new LogRecord.Summary(groupId, getNextIndex(), releasedIndex, hardState);
  }

  /**
   * Returns the positions of the entries from {@code fromIndex} to at most {@code toIndex}; none if
   * the first is not retained.
   */
  long[] copyPositions(long fromIndex, long toIndex) {
    long lastIndex = Math.min(toIndex, getNextIndex() - 1);
    if (fromIndex < firstIndex || fromIndex > lastIndex) {
      return new long[0];
    }
    return Arrays.copyOfRange(
        positions.elements(), (int) (fromIndex - firstIndex), (int) (lastIndex + 1 - firstIndex));
  }

  /** Returns whether an unreleased entry is in {@code segment} or an earlier one. */
  boolean isPinning(int segment) {
    long index = getFirstUnreleasedIndex();
    return index < getNextIndex()
        && LogPositions.getSegment(positions.getLong((int) (index - firstIndex))) <= segment;
  }

  /** Returns whether any entry, released or not, is in {@code segment} or an earlier one. */
  boolean hasEntryIn(int segment) {
    return !positions.isEmpty() && LogPositions.getSegment(positions.getLong(0)) <= segment;
  }

  /** Forgets the entries in {@code segment} and earlier ones. */
  void trimEntries(int segment) {
    int count = 0;
    while (count < positions.size()
        && LogPositions.getSegment(positions.getLong(count)) <= segment) {
      count++;
    }
    positions.removeElements(0, count);
    if (positions.size() < positions.elements().length / 4) {
      positions.trim();
    }
    firstIndex += count;
  }
}
