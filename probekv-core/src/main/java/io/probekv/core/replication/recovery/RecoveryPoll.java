package io.probekv.core.replication.recovery;

import io.probekv.core.replication.LossEpochs;
import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.context.Timeouts;
import io.probekv.core.replication.state.Fencing;
import io.probekv.core.replication.state.RaftLog;
import io.probekv.core.replication.state.RecoveryStatus;
import io.probekv.core.replication.state.ReplicaState;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.LogPosition;
import io.probekv.protocol.peer.RaftMessage.DiskState;
import io.probekv.protocol.peer.RaftMessage.RecoveryReply;
import io.probekv.protocol.wire.ClusterVersions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;

/**
 * The replies to one {@link Recovery}. They determine who must answer, and whether a quorum is
 * lost.
 */
final class RecoveryPoll {
  /** A member that has not replied for this long may have stopped, and have another disk. */
  private static final int MAX_REPLY_AGE_MS = 3 * Timeouts.RECOVERY_POLL_MS;

  private final ReplicaState state;
  private final HostContext context;
  private final int groupId;
  private final RaftLog log;
  private final RecoveryStatus recoveryStatus;
  private final Fencing fencing;
  private final Map<Integer, RecoveryReply> replies = new TreeMap<>();
  private final Map<Integer, Long> replyTimesMs = new TreeMap<>();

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
    recordContact(from);
  }

  void recordContact(int from) {
    replyTimesMs.put(from, context.getNowMs());
  }

  void clearReplies() {
    replies.clear();
  }

  /**
   * Discards the replies of replaced incarnations, and those of tombstones whose server has been
   * added again. The next request makes such a server create a replica.
   */
  void discardObsoleteReplies() {
    Membership committed = getCommittedMembership();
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

  private Membership getCommittedMembership() {
    return replies.values().stream()
        .map(RecoveryReply::committedMembership)
        .reduce(
            state.getNewestCommittedMembership(),
            BinaryOperator.maxBy(Comparator.comparingLong(Membership::index)));
  }

  /** Returns the newest committed membership and every later one. */
  private List<Membership> listRequiredMemberships() {
    Membership committed = getCommittedMembership();
    List<Membership> memberships = new ArrayList<>(List.of(log.getMembership()));
    replies.values().forEach(reply -> memberships.add(reply.membership()));
    memberships.removeIf(membership -> membership.index() <= committed.index());
    memberships.add(committed);
    return memberships;
  }

  /**
   * Returns the map's membership if it has replaced those of the known logs, and otherwise {@link
   * Membership#UNKNOWN}.
   */
  private Membership findNewerMapMembership() {
    ShardInfo group = context.listener.findKnownGroup(groupId);
    long index = listRequiredMemberships().stream().mapToLong(Membership::index).max().orElse(0);
    return group != null
            && index > 0
            && group.configVersion()
                > LossEpochs.encodeVersion(state.hardStateStore().getTerm(), index)
        ? new Membership(
            LossEpochs.decodeIndex(group.configVersion()), group.replicas(), group.learners())
        : Membership.UNKNOWN;
  }

  /** Returns the members to ask, each with the index of the newest membership that lists it. */
  Map<Integer, Long> getRequiredMembers() {
    Map<Integer, Long> members = new TreeMap<>();
    // The lost disks may have been the only ones to know of a newer member, which has their log.
    if (!listLostQuorum().isEmpty()) {
      context.listener.listKnownMembers(groupId).forEach(id -> members.put(id, 0L));
    }
    if (isSoleVoter()) {
      context.listener.listKnownServers().forEach(id -> members.put(id, 0L));
    }
    findNewerMapMembership().getMembers().forEach(id -> members.put(id, 0L));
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

  /** Returns whether every server that may know of a later commit has answered. */
  boolean isComplete() {
    List<Integer> unresponsiveIds = listUnresponsiveMembers();
    return (unresponsiveIds.isEmpty() || areDispensableLearners(unresponsiveIds))
        && listUnresponsiveSeeds().isEmpty();
  }

  /**
   * Returns whether {@code serverIds} are learners whose promotion has not committed, and that lead
   * in no current term. One that holds its promotion learns the new incarnation from a vote reply,
   * which release 1.0.0 does not ensure. See journal/absent-learner.md.
   */
  private boolean areDispensableLearners(List<Integer> serverIds) {
    Set<Integer> unknownIds = getSuspectIds();
    unknownIds.addAll(serverIds);
    return context.getClusterVersion() >= ClusterVersions.SECOND
        && getBestPosition().term() == state.hardStateStore().getTerm()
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

  /** Returns the seeds that may know of servers that a sole voter's old map lacks. */
  List<String> listUnresponsiveSeeds() {
    return isSoleVoter() ? context.listener.listUnconfirmedSeeds() : List.of();
  }

  List<Integer> listUnresponsiveMembers() {
    return getRequiredMembers().keySet().stream()
        .filter(serverId -> serverId != context.serverId && !replies.containsKey(serverId))
        .toList();
  }

  /** Returns the members, also of the map, that have no recent reply to base a loss on. */
  List<Integer> listUnconfirmedMembers() {
    Set<Integer> memberIds = new TreeSet<>(getRequiredMembers().keySet());
    memberIds.addAll(context.listener.listKnownMembers(groupId));
    memberIds.remove(context.serverId);
    memberIds.removeIf(
        serverId ->
            replies.containsKey(serverId)
                && replyTimesMs.getOrDefault(serverId, Long.MIN_VALUE)
                    >= context.getNowMs() - MAX_REPLY_AGE_MS);
    return List.copyOf(memberIds);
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
