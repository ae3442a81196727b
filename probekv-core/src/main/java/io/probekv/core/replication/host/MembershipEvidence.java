package io.probekv.core.replication.host;

import io.probekv.core.replication.LossEpochs;
import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.state.RaftLog;
import io.probekv.core.replication.state.ReplicaState;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.peer.RaftMessage;
import java.util.List;

/** Decides who may be a member of a group, although the local log's membership may be stale. */
final class MembershipEvidence {
  private final ReplicaState state;
  private final HostContext context;
  private final RaftLog log;

  /**
   * The newest membership that, according to a peer, includes this server. It has the sender's loss
   * epoch, because indexes repeat after an accepted loss.
   */
  private long reportedMembershipVersion;

  MembershipEvidence(ReplicaState state) {
    this.state = state;
    context = state.context();
    log = state.log();
  }

  void observeMessage(RaftMessage.ToMember request) {
    long term = LossEpochs.getSenderTerm(request);
    reportedMembershipVersion =
        Math.max(
            reportedMembershipVersion, LossEpochs.encodeVersion(term, request.membershipIndex()));
  }

  /**
   * Returns whether this server may have been a member after {@code removal}, which is then
   * outdated.
   */
  boolean isMemberAfter(RaftMessage.Removed removal) {
    if (state.precedesAcceptedLoss(removal)) {
      return true;
    }
    if (log.getLastIndex() > 0
        && LossEpochs.getEpoch(log.getLastPosition().term()) < removal.lossEpoch()) {
      // The indexes of this log may refer to entries that have been lost.
      return false;
    }
    long index = removal.commitIndex();
    Membership membership =
        log.getMembership().isMember(context.serverId)
            ? log.getMembership()
            : log.getCommittedMembership();
    return reportedMembershipVersion
            > LossEpochs.encodeVersion(removal.lossEpoch() * LossEpochs.TERM_COUNT, index)
        || (membership.isMember(context.serverId) && membership.index() > index);
  }

  /**
   * A former member's records are stale, and decide no quorum. The local membership may be stale
   * too, so a leader or the map must confirm it. See
   * journal/bugs/removed-voter-fences-successor.md.
   */
  boolean mayBeMember(int serverId) {
    List<Integer> knownMembers = context.cluster.listKnownMembers(state.groupId());
    return log.getMembership().isMember(serverId)
        || knownMembers.contains(serverId)
        || (knownMembers.isEmpty() && state.leaderTracker().getEffectiveLeaderId() == 0);
  }
}
