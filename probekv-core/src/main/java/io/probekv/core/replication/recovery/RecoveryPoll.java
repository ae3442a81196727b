package io.probekv.core.replication.recovery;

import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.context.Timeouts;
import io.probekv.core.replication.state.Fencing;
import io.probekv.core.replication.state.RaftLog;
import io.probekv.core.replication.state.RecoveryStatus;
import io.probekv.core.replication.state.ReplicaState;
import io.probekv.protocol.cluster.Membership;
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

/**
 * The replies to one {@link Recovery}. They determine who must answer, and whether a quorum is
 * lost.
 */
final class RecoveryPoll {
  /** A member that has not replied for this long may have stopped, and have another disk. */
  private static final int MAX_REPLY_AGE_MS = 3 * Timeouts.RECOVERY_POLL_MS;

  private final HostContext context;
  private final int groupId;
  private final RaftLog log;
  private final RecoveryStatus recoveryStatus;
  private final Fencing fencing;
  private final Map<Integer, RecoveryReply> replies = new TreeMap<>();
  private final Map<Integer, Long> replyTimesMs = new TreeMap<>();

  RecoveryPoll(ReplicaState state) {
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

  void discardReplacedReplies() {
    replies
        .values()
        .removeIf(reply -> reply.sender() != null && fencing.isReplaced(reply.sender()));
  }

  /** Returns the newest committed membership and every later one. */
  private List<Membership> listRequiredMemberships() {
    Membership committed = log.getCommittedMembership();
    List<Membership> memberships = new ArrayList<>(List.of(log.getMembership()));
    for (RecoveryReply reply : replies.values()) {
      memberships.add(reply.membership());
      if (reply.committedMembership().index() > committed.index()) {
        committed = reply.committedMembership();
      }
    }
    long committedIndex = committed.index();
    memberships.removeIf(membership -> membership.index() <= committedIndex);
    memberships.add(committed);
    return memberships;
  }

  /** Returns the members to ask, each with the index of the newest membership that lists it. */
  Map<Integer, Long> getRequiredMembers() {
    Map<Integer, Long> members = new TreeMap<>();
    // The lost disks may have been the only ones to know of a newer member, which has their log.
    if (!listLostQuorum().isEmpty()) {
      context.listener.listKnownMembers(groupId).forEach(id -> members.put(id, 0L));
    }
    for (Membership membership : listRequiredMemberships()) {
      membership
          .getMembers()
          .forEach(serverId -> members.merge(serverId, membership.index(), Math::max));
    }
    return members;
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

  /** Returns the servers that have lost their disks, if they include this one and a quorum. */
  List<Integer> listLostQuorum() {
    if (recoveryStatus.getDiskState() == DiskState.INTACT) {
      return List.of();
    }
    Set<Integer> lostIds = new TreeSet<>(List.of(context.serverId));
    replies.forEach(
        (serverId, reply) -> {
          if (reply.diskState() != DiskState.INTACT) {
            lostIds.add(serverId);
          }
        });
    return listRequiredMemberships().stream()
            .anyMatch(membership -> membership.containsQuorum(lostIds))
        ? List.copyOf(lostIds)
        : List.of();
  }
}
