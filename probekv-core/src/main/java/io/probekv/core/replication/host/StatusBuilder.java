package io.probekv.core.replication.host;

import io.probekv.core.replication.apply.AppliedState;
import io.probekv.core.replication.raft.Elector;
import io.probekv.core.replication.raft.LeaderState;
import io.probekv.core.replication.recovery.Recovery;
import io.probekv.core.replication.state.ReplicaState;
import io.probekv.core.replication.stream.LogReceiver;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.cluster.ReplicaStatus.Role;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Describes a replica with its current roles, for operators and for placement. */
record StatusBuilder(
    ReplicaState state,
    AppliedState appliedState,
    Elector elector,
    LogReceiver receiver,
    @Nullable LeaderState leader,
    @Nullable Recovery recovery,
    boolean isQuarantined) {

  ReplicaStatus buildStatus() {
    return new ReplicaStatus(
        state.groupId(),
        state.context().serverId,
        getRole(),
        state.hardStateStore().getTerm(),
        state.leaderTracker().getLeaderId(),
        state.log().getMembership(),
        state.log().getCommittedMembership(),
        state.log().getLastIndex(),
        state.log().getCommitIndex(),
        appliedState.getAppliedIndex(),
        leader == null ? List.of() : leader.getFollowerStatuses(),
        describeWait(),
        recovery == null ? null : recovery.describePossibleLoss());
  }

  private Role getRole() {
    if (recovery != null || isQuarantined) {
      return Role.RECOVERING;
    }
    if (leader != null) {
      return Role.LEADER;
    }
    if (elector.isCampaigning()) {
      return Role.CANDIDATE;
    }
    return state.log().getMembership().isVoter(state.context().serverId)
        ? Role.FOLLOWER
        : Role.LEARNER;
  }

  private String describeWait() {
    if (isQuarantined) {
      return "recovering: its log is from before an accepted loss";
    }
    if (recovery != null) {
      return recovery.describeWait();
    }
    if (leader != null) {
      return leader.describeWait();
    }
    if (!appliedState.isComplete()) {
      return "waiting for a complete snapshot";
    }
    if (state.leaderTracker().getLeaderId() != 0 && !receiver.hasReachedSenderCommitIndex()) {
      return "catching up with the leader's log";
    }
    return state.leaderTracker().getLeaderId() == 0
        ? "no leader: an election needs "
            + state.log().getMembership().getQuorumSize()
            + " of servers "
            + state.log().getMembership().voters()
        : "";
  }
}
