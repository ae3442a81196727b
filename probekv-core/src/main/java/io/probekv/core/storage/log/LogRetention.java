package io.probekv.core.storage.log;

import io.probekv.protocol.peer.LogEntry;
import java.util.ArrayList;
import java.util.List;

/**
 * Bounds the log by deleting its oldest segments.
 *
 * <p>Above the limit, a segment goes as soon as its entries are released. A group without a quorum
 * cannot release its last entries, so above 1.5 times the limit they are copied to the end of the
 * log. A segment whose groups have all left the server goes at once.
 */
final class LogRetention {
  private static final double RELOCATION_USAGE = 1.5;
  private static final long MAX_RELOCATION_BYTES = 128 << 20;

  /** Writes wait for no smaller size limit, which one entry could exceed. A server has none. */
  private static final long MIN_ENFORCED_BYTES = 32 << 20;

  private final LogFiles files;
  private final LogIndex index;
  private final LogFrameWriter writer;
  private final LogSettings settings;
  private int nextRelocationSegment;

  LogRetention(LogFiles files, LogIndex index, LogFrameWriter writer, LogSettings settings) {
    this.files = files;
    this.index = index;
    this.writer = writer;
    this.settings = settings;
  }

  boolean exceedsSizeLimit() {
    return index.getSizeBytes() > settings.retainedBytes();
  }

  /**
   * Deletes the first segment if it is in excess and no longer needed, and returns whether it did.
   */
  boolean deleteExcessSegment(boolean isSpaceLow) {
    if (!hasExcessSegment(isSpaceLow)) {
      return false;
    }
    int segment = index.getFirstSegment();
    for (GroupIndex group : index.getGroups()) {
      if (group.isPinning(segment) && !relocateEntries(group)) {
        return false;
      }
    }
    boolean mayRecycle = hasEntryInFirstSegment();
    index.removeFirstSegment();
    files.deleteSegment(segment, mayRecycle);
    return true;
  }

  /**
   * Returns whether the first segment should go. The last one always stays, and needs its summary
   * first.
   */
  private boolean hasExcessSegment(boolean isSpaceLow) {
    return index.getFirstSegment() < index.getLastSegment()
        && index.getEndOffset() > 0
        && (isSpaceLow || computeUsage() > 1 || !hasEntryInFirstSegment());
  }

  /**
   * Returns the last segment whose entries should be released now. They are due half of either
   * limit early, so that writes need not wait for the store's flush.
   */
  int findLastDueSegment(boolean isSpaceLow) {
    long segmentCount =
        Math.max(MIN_ENFORCED_BYTES, settings.retainedBytes()) / settings.segmentBytes() / 2;
    return (int)
        Math.max(
            Math.max(
                index.getLastSegment() - segmentCount,
                index.findLastSegmentFollowedBy(settings.retainedEntryCount() / 2)),
            hasExcessSegment(isSpaceLow) ? index.getFirstSegment() : 0);
  }

  /** Returns the groups whose unreleased entries keep the log above its size limit. */
  List<Integer> listBlockingGroupIds() {
    boolean exceedsLimit = index.getSizeBytes() > MIN_ENFORCED_BYTES && computeUsage() > 1;
    return !exceedsLimit || !hasExcessSegment(false)
        ? List.of()
        : index.getGroups().stream()
            .filter(group -> group.isPinning(index.getFirstSegment()))
            .map(GroupIndex::getGroupId)
            .toList();
  }

  private boolean hasEntryInFirstSegment() {
    for (GroupIndex group : index.getGroups()) {
      if (group.hasEntryIn(index.getFirstSegment())) {
        return true;
      }
    }
    return false;
  }

  private double computeUsage() {
    return Math.max(
        (double) index.getSizeBytes() / settings.retainedBytes(),
        (double) index.countEntries() / settings.retainedEntryCount());
  }

  /**
   * Rewrites all of the group's unreleased entries in one frame, so a crash keeps the old or the
   * new copy.
   */
  private boolean relocateEntries(GroupIndex group) {
    if (computeUsage() <= RELOCATION_USAGE || index.getLastSegment() < nextRelocationSegment) {
      return false;
    }
    long nextIndex = group.getFirstUnreleasedIndex();
    long[] positions = group.copyPositions(nextIndex, Long.MAX_VALUE);
    long maxBytes = Math.min(MAX_RELOCATION_BYTES, settings.retainedBytes() / 4);
    List<LogEntry> entries =
        positions.length
                > Math.min(
                    settings.retainedEntryCount() / 4, maxBytes / LogFrame.RECORD_HEADER_BYTES)
            ? List.of()
            : new EntryReader(files, group.getGroupId(), nextIndex, positions)
                .readEntries(maxBytes);
    if (entries.size() < positions.length) {
      // Failed attempts read no more than the log grows.
      nextRelocationSegment =
          index.getLastSegment() + 1 + (int) (maxBytes / settings.segmentBytes());
      return false;
    }
    List<LogRecord> records = new ArrayList<>();
    records.add(new LogRecord.Reset(group.getGroupId(), nextIndex));
    for (LogEntry entry : entries) {
      records.add(new LogRecord.Append(group.getGroupId(), nextIndex++, entry));
    }
    boolean written = writer.writeFrame(records);
    writer.syncFrame();
    return written && writer.saveSyncedSequence();
  }
}
