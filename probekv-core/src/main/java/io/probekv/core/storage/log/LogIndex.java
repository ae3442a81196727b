package io.probekv.core.storage.log;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The in-memory description of the log's segments and of each group's entries in them. */
final class LogIndex {
  private final NavigableMap<Integer, GroupIndex> groups = new TreeMap<>();
  private final IntArrayList closedSegmentSizes = new IntArrayList();
  private final int segmentBytes;
  private long closedSegmentBytes;
  private int lastSegment;
  private int endOffset;

  LogIndex(int segmentBytes) {
    this.segmentBytes = segmentBytes;
  }

  GroupIndex applyRecord(LogRecord record, long position) {
    GroupIndex group = groups.computeIfAbsent(record.groupId(), GroupIndex::new);
    group.applyRecord(record, position);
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
    }
    lastSegment = segment;
    endOffset = 0;
  }

  void removeFirstSegment() {
    for (GroupIndex group : groups.values()) {
      group.trimEntries(getFirstSegment());
    }
    closedSegmentBytes -= closedSegmentSizes.removeInt(0);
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
