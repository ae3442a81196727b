package io.probekv.core.replication.raft;

import io.probekv.core.replication.apply.Applier;
import io.probekv.core.replication.format.EntryTypes;
import io.probekv.core.replication.state.LeaderTracker;
import io.probekv.core.replication.state.RaftLog;
import io.probekv.core.replication.state.ReplicaState;
import io.probekv.core.replication.stream.LogSender;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.peer.Incarnation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's changes of membership, one server and one uncommitted change at a time. Each method
 * returns false if its change is not possible now. See journal/decisions/joint-membership.md.
 */
public final class MembershipChanger {
  private static final Logger LOGGER = LoggerFactory.getLogger(MembershipChanger.class);

  private final RaftLog log;
  private final LeaderTracker leaderTracker;
  private final ReplicaState state;
  private final Applier applier;
  private final LogReplicator replicator;
  private final Map<Incarnation, Long> incarnationIndexes = new HashMap<>();
  private int removedServerId;

  MembershipChanger(ReplicaState state, Applier applier, LogReplicator replicator) {
    log = state.log();
    leaderTracker = state.leaderTracker();
    this.state = state;
    this.applier = applier;
    this.replicator = replicator;
  }

  /** Tells the last removed server of its removal, once that has committed. */
  void notifyRemovedServer() {
    if (removedServerId != 0 && !isMembershipChanging()) {
      state.notifyIfRemoved(removedServerId);
      removedServerId = 0;
    }
  }

  private boolean isMembershipChanging() {
    return log.getMembership().index() > log.getCommitIndex();
  }

  /**
   * A serving leader has committed an entry of its term, without which single-server changes are
   * unsafe. A group of one or two voters never changes: an old disk of it would name too few of its
   * later voters. See journal/decisions/no-sole-voter.md.
   */
  private boolean canChangeMembership() {
    return applier.isServing()
        && !leaderTracker.hasTransferTarget()
        && !isMembershipChanging()
        && log.getMembership().voters().size() >= ClusterMap.REPLICATION_FACTOR;
  }

  public boolean addLearner(int serverId) {
    Membership membership = log.getMembership();
    if (!canChangeMembership() || membership.isMember(serverId)) {
      return false;
    }
    replicator.addSender(serverId);
    proposeMembership(
        membership.voters(),
        addServer(membership.learners(), serverId),
        membership.stayingVoters());
    return true;
  }

  /** Returns the index of this term's entry with {@code incarnation}, which it appends once. */
  long logIncarnation(Incarnation incarnation) {
    return incarnationIndexes.computeIfAbsent(
        incarnation,
        added ->
            replicator.appendEntry(
                EntryTypes.INCARNATION, EntryTypes.INCARNATION_CODEC.encode(added)));
  }

  public boolean promoteLearner(int serverId, int outgoingId) {
    Membership membership = log.getMembership();
    LogSender sender = replicator.findSender(serverId);
    if (!canChangeMembership()
        || membership.isVoter(serverId)
        || sender == null
        || !sender.isCaughtUp()) {
      return false;
    }
    if (membership.isJoint()) {
      leaveJointMembership();
      return false;
    }
    List<Integer> voters = membership.voters();
    boolean isReplacement =
        voters.size() == ClusterMap.REPLICATION_FACTOR && membership.isVoter(outgoingId);
    proposeMembership(
        addServer(voters, serverId),
        removeServer(membership.learners(), serverId),
        isReplacement ? removeServer(voters, outgoingId) : List.of());
    LOGGER.info(
        "Server {} promotes learner {} of group {}",
        state.context().serverId,
        serverId,
        state.groupId());
    return true;
  }

  /**
   * Refuses to remove a voter if fewer than three would remain, or if the remaining ones that keep
   * up would be no quorum.
   */
  public boolean removeMember(int serverId) {
    Membership membership = log.getMembership();
    LogSender sender = replicator.findSender(serverId);
    List<Integer> voters = removeServer(membership.voters(), serverId);

    if (!canChangeMembership()
        || sender == null
        || (membership.isVoter(serverId)
            && (voters.size() < ClusterMap.REPLICATION_FACTOR || !hasHealthyMajority(voters)))) {
      return false;
    }
    if (membership.stayingVoters().contains(serverId)) {
      leaveJointMembership();
      return false;
    }
    // If the removed server got the entry, its longer log could block an election that it may not
    // win.
    replicator.removeSender(sender);
    removedServerId = serverId;
    List<Integer> learners = removeServer(membership.learners(), serverId);
    boolean endsJointMembership =
        membership.isVoter(serverId) || (membership.isPromotionBarrier() && learners.isEmpty());
    proposeMembership(
        voters, learners, endsJointMembership ? List.of() : membership.stayingVoters());
    return true;
  }

  /**
   * Must precede the removal of a staying voter, or a fifth voter. Either would allow a majority
   * that has neither staying voter.
   */
  private void leaveJointMembership() {
    Membership membership = log.getMembership();
    if (hasHealthyMajority(membership.voters())) {
      proposeMembership(membership.voters(), membership.learners(), List.of());
    }
  }

  private boolean hasHealthyMajority(List<Integer> voters) {
    return 1
            + replicator
                .streamSenders()
                .filter(sender -> voters.contains(sender.peerId) && sender.isCaughtUp())
                .count()
        > voters.size() / 2;
  }

  private void proposeMembership(
      List<Integer> voters, List<Integer> learners, List<Integer> stayingVoters) {
    replicator.serveAllFollowers();
    replicator.appendEntry(
        EntryTypes.MEMBERSHIP,
        EntryTypes.MEMBERSHIP_CODEC.encode(
            new Membership(log.getLastIndex() + 1, voters, learners, stayingVoters)));
  }

  private static List<Integer> addServer(List<Integer> serverIds, int serverId) {
    List<Integer> result = new ArrayList<>(serverIds);
    result.add(serverId);
    return result;
  }

  private static List<Integer> removeServer(List<Integer> serverIds, int serverId) {
    return serverIds.stream().filter(id -> id != serverId).toList();
  }
}
