package io.probekv.core.replication;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreBatch;
import java.util.List;

/**
 * Changes a stored state that takes no part in its group any more. It serves no requests, and its
 * commands need not have committed.
 */
public interface CopyEditor {
  /**
   * The keys of another group in {@code ranges}, and the {@code state} that completes them.
   *
   * @param timestamp their {@link #getMaxTimestamp}
   */
  record Part(int groupId, List<KeyRange> ranges, long timestamp, StoreBatch state) {}

  /** A logged split. The log has no commit after {@code timestamp} in the slots that it moved. */
  record SkippedSplit(int splitSlot, long timestamp) {}

  /** Applies {@code command} except for its splits, which it returns. */
  List<SkippedSplit> applyCommand(byte[] command, long term);

  /** Removes the keys that the map assigns to other groups, as of the next checkpoint. */
  List<Part> splitByMap(List<SkippedSplit> splits);

  /** See {@link StateMachine#takeCheckpoint}. */
  StoreBatch takeCheckpoint();

  void onCheckpointWritten();

  List<KeyRange> getKeyRanges();

  /** Returns the last timestamp up to which the log has covered all keys of the state. */
  long getMaxTimestamp(List<SkippedSplit> splits);

  void close();
}
