package io.probekv.core.replication;

import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.peer.Incarnation;
import io.probekv.protocol.peer.LogPosition;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.RaftMessage.DiskState;
import io.probekv.protocol.peer.RaftMessage.RecoveryReply;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The role of a replica whose disk may be empty or old, so that it may have forgotten votes and
 * acknowledgements.
 *
 * <p>Every vote and acknowledgement went to some member, which therefore has at least that term and
 * that entry. So the replica asks all members, and is finished once it has the highest term and the
 * best log that they report. It catches up from the leader or, if it hears none, from the member
 * with that log.
 *
 * <p>That argument needs one disk of each quorum to be intact. If a whole quorum has lost its
 * disks, the replica waits for an operator to accept the loss. If no copy is left, see {@link
 * TotalLoss}.
 */
final class Recovery {
  /**
   * All members are asked again at this interval, because the best log may be truncated or lost.
   */
  private static final int POLL_MS = 1000;

  /** A member that has not replied for this long may have stopped, and have another disk. */
  private static final int MAX_REPLY_AGE_MS = 3 * POLL_MS;

  private final Replica replica;
  private final HostContext context;
  private final RaftLog log;

  private final long startedAtMs;
  private final Set<Integer> hintedServers = new TreeSet<>();
  private final Map<Integer, RecoveryReply> replies = new TreeMap<>();
  private final Map<Integer, Long> replyTimesMs = new TreeMap<>();
  private final TotalLoss totalLoss;

  /** Any complete set of replies gives a safe target, so this is the lowest one so far. */
  private @Nullable LogPosition target;

  /** 0 until the replica has claimed an incarnation. */
  private long nonce;

  private boolean isClaimDurable;

  private boolean isDiskTrusted;
  private boolean isLossAccepted;
  private long lossResumeMs = Long.MAX_VALUE;
  private int sourceId;
  private long catchUpId;
  private long sourceContactAtMs;

  Recovery(Replica replica) {
    this.replica = replica;
    context = replica.context;
    log = replica.log;
    startedAtMs = context.nowMs;
    totalLoss = new TotalLoss(replica, replies);
  }

  /**
   * Claims a number above the server's earlier ones in every group, because a member may have
   * inherited one of them from a parent group. It does nothing until all hosts have started, or a
   * second time.
   */
  void start() {
    if (nonce != 0) {
      return;
    }
    context
        .localReplicas
        .findHighestStoredIncarnationNumber()
        .ifPresent(
            highest ->
                claimIncarnationAfter(
                    Math.max(highest, replica.fencing.getOwnIncarnation().number())));
  }

  /** Starts again, because another disk has claimed {@code predecessor} for this replica. */
  void restartAfter(Incarnation predecessor) {
    replica.saveHardState(replica.getHardState().withLostData());
    claimIncarnationAfter(predecessor.number());
  }

  private void claimIncarnationAfter(long previousNumber) {
    long claimNonce = context.drawNonce();
    nonce = claimNonce;
    isClaimDurable = false;
    replies.clear();
    target = null;
    replica.fencing.claimIncarnationAfter(previousNumber);
    replica.fencing.runWhenDurable(
        () -> {
          if (nonce == claimNonce) {
            isClaimDurable = true;
            sendRequests(true);
          }
        });
  }

  /**
   * The replica is silent until this holds. After another reboot it would otherwise take its own
   * claim for another disk's.
   */
  boolean isClaimDurable() {
    return isClaimDurable;
  }

  /** Names a server to ask while no membership is known. */
  void addHint(int serverId) {
    if (serverId != context.serverId && hintedServers.add(serverId)) {
      sendRequests(false);
    }
  }

  /**
   * Stops waiting for silent members, on an operator's word that the disk is current. Returns false
   * if it provably is not.
   */
  boolean tryTrustDisk() {
    isDiskTrusted = replica.getDiskState() == DiskState.INTACT;
    return isDiskTrusted;
  }

  /**
   * Resumes from the best surviving log. Returns false unless the replica waits for that decision.
   */
  boolean tryAcceptLoss() {
    if (describePossibleLoss() == null) {
      return false;
    }
    isLossAccepted = true;
    totalLoss.acceptIfDetected();
    lossResumeMs = context.nowMs + context.getLossDelayMs.getAsLong();
    replica.observeTerm(replica.getTerm() + LossEpochs.TERM_COUNT);
    return true;
  }

  boolean isCurrentCatchUp(long id) {
    return id == catchUpId;
  }

  void recordSourceContact() {
    sourceContactAtMs = context.nowMs;
  }

  /**
   * Refuses the catch-up source's delayed requests, which could otherwise replace a leader's
   * entries.
   */
  void cancelCatchUp() {
    sourceId = 0;
    catchUpId = 0;
  }

  void tick() {

    if (!isClaimDurable) {
      return;
    }
    if (context.isHeartbeatTick()) {

      sendRequests(context.nowMs % POLL_MS == 0);
      requestCatchUp();
    }
    if (context.nowMs % POLL_MS == 0) {
      totalLoss.sendQueries(nonce);
    }
    if (context.nowMs >= lossResumeMs) {
      totalLoss.recreateIfAccepted();
    }
    updateTarget();
  }

  private void sendRequests(boolean includesAnswered) {
    if (!isClaimDurable) {
      return;
    }
    Map<Integer, Long> recipients = getRequiredMembers();
    if (recipients.isEmpty()) {
      hintedServers.forEach(serverId -> recipients.put(serverId, 0L));
    }
    recipients.forEach(
        (serverId, membershipIndex) -> {
          if (serverId != context.serverId
              && (includesAnswered || !replies.containsKey(serverId))) {
            context.loop.send(
                serverId,
                new RaftMessage.RecoveryRequest(
                    replica.groupId, replica.fencing.getOwnIncarnation(), nonce, membershipIndex));
          }
        });
  }

  void handleReply(int from, RecoveryReply reply) {
    replica.fencing.mergeIncarnations(from, reply.incarnations());
    if (reply.nonce() != nonce) {
      return;
    }
    replica.observeTerm(reply.term());
    replies.put(from, reply);
    replyTimesMs.put(from, context.nowMs);
    if (reply.forkPoint() != null) {
      replica.setForkPoint(reply.forkPoint());
    }
    // A learner is in no quorum. Every later leader knows its incarnation, so it will be promoted
    // only on the acknowledgements of this recovery.
    if (reply.isConfirmedLearner()) {
      lowerTarget(reply.lastPosition());
    }
    updateTarget();
  }

  void handleCopyReply(int from, RaftMessage.CopyReply reply) {
    if (reply.nonce() == nonce) {
      replyTimesMs.put(from, context.nowMs);
      totalLoss.handleReply(from, reply);
    }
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
  private Map<Integer, Long> getRequiredMembers() {
    Map<Integer, Long> members = new TreeMap<>();
    // The lost disks may have been the only ones to know of a newer member, which has their log.
    if (!listLostQuorum().isEmpty()) {
      context.listener.listKnownMembers(replica.groupId).forEach(id -> members.put(id, 0L));
    }
    for (Membership membership : listRequiredMemberships()) {
      membership
          .getMembers()
          .forEach(serverId -> members.merge(serverId, membership.index(), Math::max));
    }
    return members;
  }

  private List<Integer> getSilentMembers() {
    return getRequiredMembers().keySet().stream()
        .filter(serverId -> serverId != context.serverId && !replies.containsKey(serverId))
        .toList();
  }

  /** Returns the members, also of the map, that have no recent reply to base a loss on. */
  private List<Integer> listUnconfirmedMembers() {
    Set<Integer> memberIds = new TreeSet<>(getRequiredMembers().keySet());
    memberIds.addAll(context.listener.listKnownMembers(replica.groupId));
    memberIds.remove(context.serverId);
    memberIds.removeIf(
        serverId ->
            replies.containsKey(serverId)
                && replyTimesMs.getOrDefault(serverId, Long.MIN_VALUE)
                    >= context.nowMs - MAX_REPLY_AGE_MS);
    return List.copyOf(memberIds);
  }

  private void updateTarget() {
    replies
        .values()
        .removeIf(reply -> reply.sender() != null && replica.fencing.isReplaced(reply.sender()));
    boolean ignoresSilentMembers =
        isDiskTrusted
            && replica.getDiskState() == DiskState.INTACT
            && context.nowMs - startedAtMs >= POLL_MS;
    if (getRequiredMembers().containsKey(context.serverId)
        && (ignoresSilentMembers || getSilentMembers().isEmpty())
        && (context.nowMs >= lossResumeMs || listLostQuorum().isEmpty())) {
      lowerTarget(getBestPosition());
    }
    finishIfCaughtUp();
  }

  private LogPosition getBestPosition() {
    return replies.values().stream()
        .map(RecoveryReply::lastPosition)
        .reduce(
            log.getPosition(log.getDurableIndex()),
            BinaryOperator.maxBy(Comparator.naturalOrder()));
  }

  /** Returns the servers that have lost their disks, if they include this one and a quorum. */
  private List<Integer> listLostQuorum() {
    if (replica.getDiskState() == DiskState.INTACT) {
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

  /**
   * Describes the commits that may be missing if the replica waits for an operator, or returns
   * null.
   */
  @Nullable String describePossibleLoss() {
    if (!listUnconfirmedMembers().isEmpty()) {
      return null;
    }
    if (totalLoss.isDetected()) {
      return totalLoss.isAccepted() ? null : TotalLoss.DESCRIPTION;
    }
    List<Integer> lostIds = listLostQuorum();
    if (target != null || isLossAccepted || lostIds.isEmpty()) {
      return null;
    }
    LogPosition best = getBestPosition();
    return "servers "
        + lostIds
        + " have lost their disks, so any commit after entry "
        + best.index()
        + " of term "
        + best.term()
        + " is missing";
  }

  private void lowerTarget(LogPosition position) {
    if (target == null || position.isBefore(target)) {
      target = position;
    }
  }

  void finishIfCaughtUp() {
    if (target != null
        && replica.state.isComplete()
        && !log.getPosition(log.getDurableIndex()).isBefore(target)) {
      replica.finishRecovery();
    }
  }

  private void requestCatchUp() {
    if (target == null || replica.elector.getLeaderSilenceMs() < Timeouts.LEADER_CONTACT_MS) {
      return;
    }
    int bestId = 0;
    LogPosition best = log.getLastPosition();
    for (Map.Entry<Integer, RecoveryReply> entry : replies.entrySet()) {
      LogPosition position = entry.getValue().lastPosition();
      if (entry.getValue().hasState() && best.isBefore(position) && !position.isBefore(target)) {
        bestId = entry.getKey();
        best = position;
      }
    }
    if (bestId == 0) {
      return;
    }
    if (bestId != sourceId || context.nowMs - sourceContactAtMs > POLL_MS) {
      sourceId = bestId;
      catchUpId = context.drawNonce();
      recordSourceContact();
      context.loop.send(sourceId, new RaftMessage.CatchUpRequest(replica.groupId, catchUpId, best));
    }
  }

  String describeWait() {
    String possibleLoss = describePossibleLoss();
    if (possibleLoss != null) {
      return "stopped: " + possibleLoss + "; see 'probekv accept-loss'";
    }
    if (getRequiredMembers().isEmpty()) {
      return "recovering: no server that holds the group has answered";
    }
    if (target == null) {
      return "recovering: the disk "
          + (replica.getDiskState() == DiskState.INTACT ? "may be old" : "is empty or old")
          + ", and servers "
          + (listLostQuorum().isEmpty() ? getSilentMembers() : listUnconfirmedMembers())
          + " have not answered";
    }
    return replica.state.isComplete()
        ? "recovering: catching up to entry " + target.index() + " of term " + target.term()
        : "recovering: waiting for a complete snapshot";
  }
}
