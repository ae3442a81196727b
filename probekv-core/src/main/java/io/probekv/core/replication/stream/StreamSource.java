package io.probekv.core.replication.stream;

import io.probekv.core.replication.apply.AppliedState;
import io.probekv.core.replication.state.ReplicaState;

/**
 * What the {@link LogSender}s of one replica share. They number their requests from one sequence,
 * so that a new sender can tell the replies to an earlier one from its own.
 */
public final class StreamSource {
  final ReplicaState state;
  final AppliedState appliedState;
  private long sequence;

  public StreamSource(ReplicaState state, AppliedState appliedState) {
    this.state = state;
    this.appliedState = appliedState;
  }

  public long allocateSequence() {
    return ++sequence;
  }
}
