package io.probekv.core.replication;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreBatch;
import java.util.List;

/**
 * The replicated state of one group, kept in memory and checkpointed to the {@code Store}.
 *
 * <p>An instance loads its state from the store when it is created, and is created only when the
 * store holds a complete state: an initial one, a checkpoint or an installed snapshot. Before a
 * snapshot is installed or the replica is removed, the instance is closed.
 */
public interface StateMachine {
  /**
   * Applies a committed command. Indexes increase, with gaps for the replication layer's entries.
   */
  void applyCommand(long index, byte[] command);

  /**
   * Starts to load what a committed {@code command} needs from the disk, and returns false if that
   * is nothing. It may be called early, and more than once.
   */
  default boolean startLoading(byte[] command, Runnable onLoaded) {
    return false;
  }

  /**
   * This replica leads, and has applied every entry in its log. It may propose until it loses
   * leadership.
   */
  void onLeadershipGained();

  /**
   * Proposals may or may not commit, and pending confirmations are dropped. Also precedes a
   * transfer and closing.
   */
  void onLeadershipLost();

  /**
   * Precedes a transfer, even by a leader that does not serve yet, which starts when {@code
   * onDrained} runs. That must be within a fraction of a second, or a second if {@code isShutdown},
   * and never after the leadership is lost.
   */
  default void drainLeadership(boolean isShutdown, Runnable onDrained) {
    onDrained.run();
  }

  /** Returns the changes since the previous checkpoint. At most one checkpoint is in progress. */
  StoreBatch takeCheckpoint();

  /** The store now shows the last checkpoint. */
  void onCheckpointWritten();

  /** Returns whether so much awaits a checkpoint that applying must pause until one is written. */
  boolean isBacklogged();

  /**
   * Returns the ranges that hold the state as of now. A snapshot copies them and a removal deletes
   * them.
   */
  List<KeyRange> getKeyRanges();

  void close();
}
