package io.probekv.core.storage.log;

/**
 * The numbered segment files of a log. An I/O error other than a full disk throws an unchecked
 * exception.
 */
public interface LogFiles {
  /** Returns the segment numbers in ascending order. */
  int[] listSegments();

  /**
   * Durably creates a segment, filled with zeros or with a deleted segment's bytes. Returns false
   * if the disk is full.
   */
  boolean createSegment(int segment);

  /** Writes the first {@code length} bytes of {@code source}. Returns false if the disk is full. */
  boolean writeBytes(int segment, int offset, byte[] source, int length);

  void syncSegment(int segment);

  /** Durably records that {@code segment} has a synced frame. Returns false if the disk is full. */
  default boolean markSegmentWritten(int segment) {
    return true;
  }

  /** Returns the highest segment that was marked as written, or 0 if there is no such record. */
  default int getLastWrittenSegment() {
    return 0;
  }

  /**
   * Durably records, outside the segments, the last synced frame. Returns false if the disk is
   * full.
   */
  default boolean saveSyncedSequence(long sequence) {
    return true;
  }

  /** Returns the frame that the log must reach, by the record of earlier runs, or 0 without one. */
  default long getRequiredSequence() {
    return 0;
  }

  /**
   * Returns up to {@code maxLength} bytes, fewer at the end of the file and none if the segment is
   * deleted. Any thread may call it.
   */
  byte[] readBytes(int segment, int offset, int maxLength);

  /**
   * Deletes a segment, possibly later, but durably before the next one. With {@code mayRecycle},
   * its space may be kept for a later segment.
   */
  void deleteSegment(int segment, boolean mayRecycle);
}
