package io.probekv.core.replication.recovery;

import io.probekv.core.replication.apply.AppliedState;
import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.state.HardStateStore;
import io.probekv.core.replication.state.IncarnationFencing;
import io.probekv.core.replication.state.RaftLog;
import io.probekv.core.replication.state.RecoveryStatus;
import io.probekv.core.replication.state.ReplicaState;
import io.probekv.protocol.peer.Incarnation;
import io.probekv.protocol.peer.RaftMessage;
import java.util.List;

/** Answers the requests of other members' {@link Recovery}. */
public final class RecoveryResponder {
  /** Commits a learner's incarnation if the replica leads at the time of the call. */
  @FunctionalInterface
  public interface IncarnationCommitter {
    void commitIncarnation(Incarnation incarnation, Runnable onCommitted);
  }

  private final ReplicaState state;
  private final HostContext context;
  private final int groupId;
  private final RaftLog log;
  private final HardStateStore hardStateStore;
  private final RecoveryStatus recoveryStatus;
  private final IncarnationFencing fencing;
  private final AppliedState appliedState;
  private final IncarnationCommitter committer;

  public RecoveryResponder(
      ReplicaState state, AppliedState appliedState, IncarnationCommitter committer) {
    this.state = state;
    context = state.context();
    groupId = state.groupId();
    log = state.log();
    hardStateStore = state.hardStateStore();
    recoveryStatus = state.recoveryStatus();
    fencing = state.fencing();
    this.appliedState = appliedState;
    this.committer = committer;
  }

  public void handleRecoveryRequest(int from, RaftMessage.RecoveryRequest request) {
    fencing.runWhenDurable(
        () -> {
          sendReply(from, request, false);
          if (isLearner(from)) {
            committer.commitIncarnation(
                request.sender(), () -> sendReply(from, request, isLearner(from)));
          }
        });
  }

  private boolean isLearner(int serverId) {
    return log.getMembership().isLearner(serverId)
        && log.getCommittedMembership().isLearner(serverId);
  }

  private void sendReply(
      int serverId, RaftMessage.RecoveryRequest request, boolean isConfirmedLearner) {
    context.loop.send(
        serverId,
        new RaftMessage.RecoveryReply(
            groupId,
            fencing.getOwnIncarnation(),
            request.nonce(),
            hardStateStore.getTerm(),
            log.getLastPosition(),
            appliedState.isComplete(),
            recoveryStatus.getDiskState(),
            fencing.getIncarnations(),
            recoveryStatus.getForkPoint(),
            state.getNewestCommittedMembership(),
            log.getMembership(),
            isConfirmedLearner,
            hardStateStore.getHardState().getHistory().learnerVoteTerm(),
            List.of()));
  }
}
