package io.probekv.core.storage.log;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The in-memory description of the log's segments and of each group's entries in them. */
final class LogIndex {
  private final NavigableMap<Integer, GroupIndex> groups = new TreeMap<>();
  private final IntArrayList closedSegmentSizes = new IntArrayList();

  /** The value of {@link #appendCount} at the end of each closed segment. */
  private final LongArrayList closedAppendCounts = new LongArrayList();

  private final int segmentBytes;
  private long appendCount;
  private long closedSegmentBytes;
  private int lastSegment;
  private int endOffset;

  LogIndex(int segmentBytes) {
    this.segmentBytes = segmentBytes;
  }

  GroupIndex applyRecord(LogRecord record, long position) {
    GroupIndex group = groups.computeIfAbsent(record.groupId(), GroupIndex::new);
    group.applyRecord(record, position);
    if (record instanceof LogRecord.Append) {
      appendCount++;
    }
    return group;
  }

  Collection<GroupIndex> getGroups() {
    return groups.values();
  }

  @Nullable GroupIndex findGroup(int groupId) {
    return groups.get(groupId);
  }

  void addSegment(int segment) {
    if (lastSegment != 0) {
      closedSegmentBytes += getLastSegmentBytes();
      closedSegmentSizes.add(getLastSegmentBytes());
      closedAppendCounts.add(appendCount);
    }
    lastSegment = segment;
    endOffset = 0;
  }

  void removeFirstSegment() {
    for (GroupIndex group : groups.values()) {
      group.trimEntries(getFirstSegment());
    }
    closedSegmentBytes -= closedSegmentSizes.removeInt(0);
    closedAppendCounts.removeLong(0);
  }

  /** Returns the last segment that at least {@code entryCount} appended entries follow, or 0. */
  int findLastSegmentFollowedBy(int entryCount) {
    for (int i = closedAppendCounts.size() - 1; i >= 0; i--) {
      if (appendCount - closedAppendCounts.getLong(i) >= entryCount) {
        return getFirstSegment() + i;
      }
    }
    return 0;
  }

  int getFirstSegment() {
    return lastSegment - closedSegmentSizes.size();
  }

  /** Returns the segment that is being written, or 0 if there is none yet. */
  int getLastSegment() {
    return lastSegment;
  }

  /** Returns the offset of the next frame in the last segment. */
  int getEndOffset() {
    return endOffset;
  }

  void setEndOffset(int endOffset) {
    this.endOffset = endOffset;
  }

  long getSizeBytes() {
    return closedSegmentBytes + getLastSegmentBytes();
  }

  long countEntries() {
    return groups.values().stream().mapToLong(GroupIndex::getEntryCount).sum();
  }

  private int getLastSegmentBytes() {
    return Math.max(segmentBytes, endOffset);
  }
}
