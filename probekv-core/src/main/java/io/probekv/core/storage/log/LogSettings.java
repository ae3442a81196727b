package io.probekv.core.storage.log;

/**
 * Size limits of the shared log.
 *
 * @param segmentBytes the preallocated size of a segment; only a single larger frame exceeds it
 * @param retainedBytes released entries are deleted while the log is larger; at least two segments
 * @param retainedEntryCount the same limit in entries, each of which takes 8 bytes of heap
 */
public record LogSettings(int segmentBytes, long retainedBytes, int retainedEntryCount) {
  public LogSettings {
    if (segmentBytes <= 0 || retainedBytes < 2L * segmentBytes) {
      throw new IllegalArgumentException(
          "retainedBytes "
              + retainedBytes
              + " must be at least twice segmentBytes "
              + segmentBytes
              + ", which must be positive");
    }
  }
}
