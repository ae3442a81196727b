package io.probekv.server.storage;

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
      long largestSequence) {}

  long getSizeBytes() {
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
