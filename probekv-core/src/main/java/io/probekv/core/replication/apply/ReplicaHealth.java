package io.probekv.core.replication.apply;

import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.state.IncarnationFencing;
import io.probekv.core.replication.state.RaftLog;
import io.probekv.core.replication.state.RecoveryStatus;
import io.probekv.core.replication.state.ReplicaState;
import io.probekv.protocol.peer.RaftMessage.Condition;

/** Decides whether a replica could lead or vote without delaying its group. */
public final class ReplicaHealth {
  /** A replica with more committed entries left to apply would delay its group if it led. */
  private static final int MAX_HEALTHY_BACKLOG_ENTRIES = 256;

  private final HostContext context;
  private final RaftLog log;
  private final RecoveryStatus recoveryStatus;
  private final IncarnationFencing fencing;
  private final AppliedState appliedState;

  public ReplicaHealth(ReplicaState state, AppliedState appliedState) {
    context = state.context();
    log = state.log();
    recoveryStatus = state.recoveryStatus();
    fencing = state.fencing();
    this.appliedState = appliedState;
  }

  public boolean shouldAvoidLeading() {
    Applier applier = appliedState.getApplier();
    return context.isHandingOver()
        || log.isSyncStalled()
        || (applier != null && applier.isCheckpointStalled())
        || context.logStore.isDiskFull();
  }

  public Condition getCondition() {
    if (recoveryStatus.isRecovering()) {
      return Condition.RECOVERING;
    }
    boolean isBehind =
        !appliedState.isComplete()
            || !fencing.isDurable()
            || log.getCommitIndex() - appliedState.getAppliedIndex() > MAX_HEALTHY_BACKLOG_ENTRIES;
    return isBehind || shouldAvoidLeading() ? Condition.IMPAIRED : Condition.HEALTHY;
  }
}
