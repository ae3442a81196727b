package io.probekv.server.storage;

import java.util.ArrayDeque;

/** The estimated size of the table files' entries that a merge can drop. It has one thread. */
final class GarbageLedger {
  /** A view that is older than {@code sequence} may still need these bytes. */
  private record Report(long sequence, long byteCount) {}

  /** The state when a merge of all runs starts. */
  record Mark(
      long sequence, long garbageBytes, long reportedBytes, long droppedBytes, long pinnedBytes) {}

  /** The counted reports that an open view precedes. */
  private final ArrayDeque<Report> pinnedReports = new ArrayDeque<>();

  /** What a merge had to keep for a view. It counts again once that is closed. */
  private final ArrayDeque<Report> deferredReports = new ArrayDeque<>();

  private long garbageBytes;
  private long reportedBytes;
  private long droppedBytes;

  long getGarbageBytes() {
    return garbageBytes;
  }

  /** Adds garbage that the changes up to {@code sequence} have caused. */
  void addGarbage(long byteCount, long sequence) {
    countGarbage(byteCount);
    pinnedReports.add(new Report(sequence, byteCount));
  }

  /** Adds the garbage that the table files had at the start, less what merges dropped since. */
  void addInitialGarbage(long byteCount) {
    countGarbage(Math.max(0, byteCount - droppedBytes));
  }

  void recordDroppedBytes(long byteCount) {
    droppedBytes += byteCount;
    garbageBytes = Math.max(0, garbageBytes - byteCount);
  }

  /** Records that no view is older than {@code oldestSequence}. */
  void releaseViews(long oldestSequence) {
    while (!pinnedReports.isEmpty() && pinnedReports.getFirst().sequence() <= oldestSequence) {
      pinnedReports.remove();
    }
    while (!deferredReports.isEmpty() && deferredReports.getFirst().sequence() <= oldestSequence) {
      countGarbage(deferredReports.remove().byteCount());
    }
  }

  Mark createMark() {
    return new Mark(
        pinnedReports.isEmpty() ? 0 : pinnedReports.getLast().sequence(),
        garbageBytes,
        reportedBytes,
        droppedBytes,
        pinnedReports.stream().mapToLong(Report::byteCount).sum());
  }

  long sumDroppedBytesSince(Mark mark) {
    return droppedBytes - mark.droppedBytes();
  }

  /** Discards the estimates before {@code mark} and their errors, after a merge of all runs. */
  void completeFullMerge(Mark mark) {
    garbageBytes = reportedBytes - mark.reportedBytes();
    long keptBytes = Math.min(mark.pinnedBytes(), mark.garbageBytes() - sumDroppedBytesSince(mark));
    if (keptBytes > 0) {
      deferredReports.add(new Report(mark.sequence(), keptBytes));
    }
  }

  private void countGarbage(long byteCount) {
    garbageBytes += byteCount;
    reportedBytes += byteCount;
  }
}
