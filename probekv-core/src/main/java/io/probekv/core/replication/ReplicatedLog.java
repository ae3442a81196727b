package io.probekv.core.replication;

import io.probekv.core.storage.StoreBatch;
import org.jspecify.annotations.Nullable;

/** What a {@link StateMachine} may ask of its replica. No method calls back before it returns. */
public interface ReplicatedLog {
  /** The {@code childGroupId} of a {@link #forkGroup} that creates no group. Logs store it. */
  int NO_CHILD = -1;

  /** Returns the server that is believed to lead the group, or 0. */
  int getLeaderId();

  long getTerm();

  /**
   * Returns whether this replica is the source or target of a leadership transfer that is expected
   * to end soon.
   */
  boolean isTransferring();

  /** Appends {@code command} and returns its index. Only a leader may call it. */
  long propose(byte[] command);

  /**
   * Runs {@code onConfirmed} once a quorum has confirmed, after this call, that this replica leads.
   * It never runs unless the calling state machine leads from this call until then.
   */
  void confirmLeadership(Runnable onConfirmed);

  /** Returns the term of the entry that is being applied. */
  long getAppliedTerm();

  /** Returns a monotonic time by which this replica had every command that its log has now. */
  long getLastCommandAppendMicros();

  /** Returns the size of the commands that were proposed and are not yet applied. */
  long getUnappliedBytes();

  /** Returns whether new writes must be refused until the store lets the server's log shrink. */
  default boolean isLogFull() {
    return false;
  }

  /**
   * Takes a checkpoint after this call, even if nothing was applied since the last one. {@code
   * onWritten} runs when the store shows it, before the next one starts. Replicas also checkpoint
   * periodically without being asked.
   */
  void requestCheckpoint(Runnable onWritten);

  /**
   * Replaces this replica's state by a snapshot, from within {@link StateMachine#applyCommand},
   * because it contradicts the command. The state machine is closed once that call returns.
   */
  void discardState(String reason);

  /**
   * Creates the group {@code childGroupId} with this group's members, from within {@link
   * StateMachine#applyCommand}. {@code childState} is written atomically with this group's next
   * checkpoint, and the child's replica starts once both are durable.
   *
   * <p>With {@link #NO_CHILD}, that checkpoint instead deletes the keys that the command has
   * removed from the end of each of the state machine's ranges.
   *
   * @param incarnations the command's, or null if an earlier release proposed it
   */
  void forkGroup(int childGroupId, StoreBatch childState, @Nullable ForkIncarnations incarnations);

  /** Returns what a command that calls {@link #forkGroup} must contain when it is proposed. */
  ForkIncarnations getForkIncarnations();

  /** Returns the last index that is durable on every member, or 0 unless this replica leads. */
  long getIndexOnAllMembers();

  /** Returns whether this replica leads, and every voter is receiving its newest entries. */
  boolean areAllVotersStreaming();
}
