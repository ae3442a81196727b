package io.probekv.server.storage;

import java.util.Arrays;
import java.util.List;

/** Table files of users' keys that do not overlap: one file of level 0, or a whole deeper level. */
record SortedRun(int level, List<TableFile> files) {
  record TableFile(
      String name,
      long sizeBytes,
      byte[] smallestKey,
      byte[] largestKey,
      long entryCount,
      long deletionCount,
      long smallestSequence,
      long largestSequence) {}

  /**
   * Returns the files that overlap the keys from {@code lowKey} to {@code highKey}. Like RocksDB,
   * it adds each neighbour that shares a boundary key, as the parts of one range deletion do.
   */
  List<TableFile> selectFiles(byte[] lowKey, byte[] highKey) {
    int start = 0;
    while (start < files.size()
        && Arrays.compareUnsigned(files.get(start).largestKey(), lowKey) < 0) {
      start++;
    }
    int end = start;
    while (end < files.size()
        && (Arrays.compareUnsigned(files.get(end).smallestKey(), highKey) <= 0
            || (end > start && sharesKeyWithPrevious(end)))) {
      end++;
    }
    while (end > start && start > 0 && sharesKeyWithPrevious(start)) {
      start--;
    }
    return files.subList(start, end);
  }

  private boolean sharesKeyWithPrevious(int index) {
    return Arrays.equals(files.get(index - 1).largestKey(), files.get(index).smallestKey());
  }

  /** Returns whether the run may have a change at or before {@code sequence}. */
  boolean reachesBackTo(long sequence) {
    return files.stream().anyMatch(file -> file.smallestSequence() <= sequence);
  }

  long getSizeBytes() {
    return sumFileSizes(files);
  }

  static long sumFileSizes(List<TableFile> files) {
    long sizeBytes = 0;
    for (TableFile file : files) {
      sizeBytes += file.sizeBytes();
    }
    return sizeBytes;
  }

  static long sumSizes(List<SortedRun> runs) {
    return runs.stream().mapToLong(SortedRun::getSizeBytes).sum();
  }
}
