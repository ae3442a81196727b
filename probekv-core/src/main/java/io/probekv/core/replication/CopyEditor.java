package io.probekv.core.replication;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreBatch;
import java.util.List;

/**
 * Changes a stored state that takes no part in its group any more. It serves no requests, and its
 * commands need not have committed.
 */
public interface CopyEditor {
  /** The keys of another group in {@code ranges}, and the {@code state} that completes them. */
  record Part(int groupId, List<KeyRange> ranges, StoreBatch state) {}

  void applyCommand(byte[] command, long term);

  /** Removes the keys that the map assigns to other groups, as of the next checkpoint. */
  List<Part> splitByMap();

  /** See {@link StateMachine#takeCheckpoint}. */
  StoreBatch takeCheckpoint();

  void onCheckpointWritten();

  List<KeyRange> getKeyRanges();

  /** Returns a timestamp that no commit in the state exceeds. */
  long getMaxTimestamp();

  void close();
}
