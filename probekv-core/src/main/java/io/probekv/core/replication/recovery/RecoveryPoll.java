package io.probekv.core.replication.recovery;

import io.probekv.core.replication.LossEpochs;
import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.state.IncarnationFencing;
import io.probekv.core.replication.state.RaftLog;
import io.probekv.core.replication.state.RecoveryStatus;
import io.probekv.core.replication.state.ReplicaState;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.LogPosition;
import io.probekv.protocol.peer.RaftMessage.DiskState;
import io.probekv.protocol.peer.RaftMessage.RecoveryReply;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * The replies to one {@link Recovery}. They determine who must answer, and whether a quorum is
 * lost.
 */
final class RecoveryPoll {
  private final ReplicaState state;
  private final HostContext context;
  private final int groupId;
  private final RaftLog log;
  private final RecoveryStatus recoveryStatus;
  private final IncarnationFencing fencing;
  private final Map<Integer, RecoveryReply> replies = new TreeMap<>();

  /** The servers that had recorded the claim when the current round started. */
  private final Set<Integer> claimHolderIds = new TreeSet<>();

  /** The servers whose entry in {@link #replies} is from an earlier round. */
  private final Set<Integer> outdatedReplyIds = new TreeSet<>();

  private boolean isClaimConfirmed;

  RecoveryPoll(ReplicaState state) {
    this.state = state;
    context = state.context();
    groupId = state.groupId();
    log = state.log();
    recoveryStatus = state.recoveryStatus();
    fencing = state.fencing();
  }

  /** Returns a view of the newest replies, by server id. */
  Map<Integer, RecoveryReply> getReplies() {
    return Collections.unmodifiableMap(replies);
  }

  void recordReply(int from, RecoveryReply reply) {
    replies.put(from, reply);
    outdatedReplyIds.remove(from);
  }

  void clearReplies() {
    replies.clear();
    claimHolderIds.clear();
    isClaimConfirmed = false;
  }

  /** Requires a new reply from every member. The earlier ones still name the members. */
  void startRound() {
    claimHolderIds.addAll(replies.keySet());
    outdatedReplyIds.addAll(replies.keySet());
  }

  boolean hasAnsweredRound(int serverId) {
    return replies.containsKey(serverId) && !outdatedReplyIds.contains(serverId);
  }

  /**
   * Returns whether all members that answered this complete round, or an earlier one, had recorded
   * the claim before that round started. Later members learn it from their leader.
   */
  boolean tryConfirmClaim() {
    isClaimConfirmed |=
        getRequiredMembers().keySet().stream()
            .filter(this::hasAnsweredRound)
            .allMatch(claimHolderIds::contains);
    return isClaimConfirmed;
  }

  /**
   * Discards the replies of replaced incarnations, and those of tombstones whose server has been
   * added again. The next request makes such a server create a replica.
   */
  void discardObsoleteReplies() {
    Membership committed = getNewestMembership();
    replies
        .entrySet()
        .removeIf(
            entry -> {
              RecoveryReply reply = entry.getValue();
              return reply.sender() != null
                  ? fencing.isReplaced(reply.sender())
                  : committed.isMember(entry.getKey())
                      && (committed.index() > reply.membership().index()
                          || LossEpochs.getEpoch(reply.term())
                              < LossEpochs.getEpoch(state.hardStateStore().getTerm()));
            });
  }

  /** Returns whether {@code term} precedes a loss after which another log has continued. */
  private boolean isFromLostEpoch(long term) {
    return LossEpochs.getEpoch(term) < LossEpochs.getEpoch(getBestPosition().term());
  }

  /** Returns the replies whose membership indexes are comparable with those of the best log. */
  private Stream<RecoveryReply> streamComparableReplies() {
    return replies.values().stream()
        .filter(reply -> !isFromLostEpoch(getLogTerm(reply.lastPosition(), reply.term())));
  }

  private boolean isOwnLogComparable() {
    return !isFromLostEpoch(getLogTerm(log.getLastPosition(), state.hardStateStore().getTerm()));
  }

  private static long getLogTerm(LogPosition lastPosition, long currentTerm) {
    return lastPosition.equals(LogPosition.EMPTY) ? currentTerm : lastPosition.term();
  }

  private Membership getCommittedMembership() {
    return streamComparableReplies()
        .map(RecoveryReply::committedMembership)
        .reduce(
            isOwnLogComparable() ? state.getNewestCommittedMembership() : Membership.UNKNOWN,
            BinaryOperator.maxBy(Comparator.comparingLong(Membership::index)));
  }

  /** Returns the newest committed membership and every later one. */
  private List<Membership> listRequiredMemberships() {
    Membership committed = getCommittedMembership();
    List<Membership> memberships =
        new ArrayList<>(isOwnLogComparable() ? List.of(log.getMembership()) : List.of());
    streamComparableReplies().forEach(reply -> memberships.add(reply.membership()));
    memberships.removeIf(membership -> membership.index() <= committed.index());
    memberships.add(committed);
    return memberships;
  }

  /**
   * Returns the map's membership if it has replaced those of the known logs, and otherwise {@link
   * Membership#UNKNOWN}.
   */
  private Membership findNewerMapMembership() {
    ShardInfo group = context.cluster.findKnownGroup(groupId);
    long index = listRequiredMemberships().stream().mapToLong(Membership::index).max().orElse(0);
    return group != null
            && index > 0
            && group.configVersion() > LossEpochs.encodeVersion(getBestPosition().term(), index)
        ? new Membership(
            LossEpochs.decodeIndex(group.configVersion()), group.replicas(), group.learners())
        : Membership.UNKNOWN;
  }

  /** Returns the newest committed membership of the logs and the map. */
  private Membership getNewestMembership() {
    Membership mapMembership = findNewerMapMembership();
    return mapMembership.voters().isEmpty() ? getCommittedMembership() : mapMembership;
  }

  /** Returns the members to ask, each with the index of the newest membership that lists it. */
  Map<Integer, Long> getRequiredMembers() {
    Map<Integer, Long> members = new TreeMap<>();
    // The lost disks may have been the only ones to know of a newer member, which has their log.
    if (!listLostQuorum().isEmpty()) {
      context.cluster.listKnownMembers(groupId).forEach(id -> members.put(id, 0L));
    }
    if (isSoleVoter()) {
      context.cluster.listKnownServers().forEach(id -> members.put(id, 0L));
    }
    Membership mapMembership = findNewerMapMembership();
    mapMembership.getMembers().forEach(id -> members.put(id, mapMembership.index()));
    for (Membership membership : listRequiredMemberships()) {
      membership
          .getMembers()
          .forEach(serverId -> members.merge(serverId, membership.index(), Math::max));
    }
    return members;
  }

  /**
   * Returns whether this server could have changed the membership alone. Any server that has joined
   * may then be a member.
   */
  private boolean isSoleVoter() {
    return getCommittedMembership().voters().equals(List.of(context.serverId));
  }

  /**
   * Returns whether no replies can show that the disk is current, or what it has lost. Only earlier
   * releases gave a sole voter peers, and this disk may be an image from before they became voters.
   */
  boolean isSoleVoterWithPeers() {
    return isSoleVoter() && context.cluster.listKnownServers().size() > 1;
  }

  /** Returns whether every server that may know of a later commit has answered. */
  boolean isComplete() {
    List<Integer> unresponsiveIds = listUnresponsiveMembers();
    return (unresponsiveIds.isEmpty() || canIgnoreLearners(unresponsiveIds))
        && !isSoleVoterWithPeers();
  }

  /**
   * Returns whether {@code serverIds} are learners whose promotion has not committed, and that lead
   * in no current term. One that holds its promotion learns the new incarnation from a vote reply.
   * Behind a barrier, no promotion exists. See journal/bugs/absent-learner.md.
   */
  private boolean canIgnoreLearners(List<Integer> serverIds) {
    Set<Integer> unknownIds = getSuspectIds();
    unknownIds.addAll(serverIds);
    boolean isPromotionBlocked =
        findNewerMapMembership().voters().isEmpty()
            && listRequiredMemberships().stream()
                .filter(membership -> !Collections.disjoint(membership.learners(), serverIds))
                .allMatch(Membership::isPromotionBarrier);
    boolean isElectionBlocked =
        getBestPosition().term()
            >= state.hardStateStore().getHardState().getHistory().learnerVoteTerm();
    return (isPromotionBlocked || isElectionBlocked)
        && Collections.disjoint(findNewerMapMembership().voters(), serverIds)
        && listRequiredMemberships().stream()
            .allMatch(
                membership ->
                    Collections.disjoint(membership.voters(), serverIds)
                        && !MembershipSuccessors.containsAnyQuorum(membership, unknownIds));
  }

  /** Returns whether a member with a complete state lists this server as a committed voter. */
  boolean isVoterOfAnyCopy() {
    return replies.values().stream()
        .anyMatch(
            reply -> reply.hasState() && reply.committedMembership().isVoter(context.serverId));
  }

  List<Integer> listUnresponsiveMembers() {
    return getRequiredMembers().keySet().stream()
        .filter(serverId -> serverId != context.serverId && !hasAnsweredRound(serverId))
        .toList();
  }

  boolean hasAnyState() {
    return replies.values().stream().anyMatch(RecoveryReply::hasState);
  }

  LogPosition getBestPosition() {
    return replies.values().stream()
        .map(RecoveryReply::lastPosition)
        .reduce(
            log.getPosition(log.getDurableIndex()),
            BinaryOperator.maxBy(Comparator.naturalOrder()));
  }

  /**
   * Returns the servers that have lost their disks, if they include this one and could have
   * committed without any other.
   */
  List<Integer> listLostQuorum() {
    if (recoveryStatus.getDiskState() == DiskState.INTACT) {
      return List.of();
    }
    Set<Integer> lostIds = getSuspectIds();
    return findNewerMapMembership().containsQuorum(lostIds)
            || listRequiredMemberships().stream()
                .anyMatch(membership -> MembershipSuccessors.containsAnyQuorum(membership, lostIds))
        ? List.copyOf(lostIds)
        : List.of();
  }

  /** Returns this server, and those that report a disk that is not intact. */
  private Set<Integer> getSuspectIds() {
    Set<Integer> serverIds = new TreeSet<>(List.of(context.serverId));
    replies.forEach(
        (serverId, reply) -> {
          if (reply.diskState() != DiskState.INTACT) {
            serverIds.add(serverId);
          }
        });
    return serverIds;
  }
}
