package io.probekv.core.replication.apply;

import io.probekv.core.replication.format.ReplicaRecord;
import java.util.List;

/** Learns what happens to a replica's {@link AppliedState}. Each call comes at once. */
public interface ApplyListener {
  /** Follows each attempt to apply entries, even one that applied none. */
  void onEntriesApplied();

  /** The state machine has found that its state contradicts a committed command. */
  void onStateRejected(String reason);

  /** The state is about to be deleted, so nothing may go on copying it. */
  void onStateClearing();

  /** An applied command has forked a child group. */
  void onForkApplied();

  /**
   * The forked {@code children} can start. {@code onStarted} must run once they have claimed their
   * ranges.
   */
  void onForksDurable(List<ReplicaRecord> children, Runnable onStarted);
}
