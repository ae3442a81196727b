package io.probekv.core.replication;

import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.peer.LogPosition;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.RaftMessage.RecoveryReply;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The role of a replica whose disk may be empty or old, so that it may have forgotten votes and
 * acknowledgements.
 *
 * <p>Every vote and acknowledgement went to some member, which therefore has at least that term and
 * that entry. So the replica asks all members, and is finished once it has the highest term and the
 * best log that they report. It catches up from the leader or, if it hears none, from the member
 * with that log.
 */
final class Recovery {
  /**
   * All members are asked again at this interval, because the best log may be truncated or lost.
   */
  private static final int POLL_MS = 1000;

  private final Replica replica;
  private final HostContext context;
  private final RaftLog log;
  private final long nonce;
  private final long startedAtMs;
  private final Set<Integer> hintedServers = new TreeSet<>();
  private final Map<Integer, RecoveryReply> replies = new TreeMap<>();

  /** Any complete set of replies gives a safe target, so this is the lowest one so far. */
  private @Nullable LogPosition target;

  private boolean isVouched;
  private int donorId;
  private long catchUpId;
  private long donorContactAtMs;

  Recovery(Replica replica) {
    this.replica = replica;
    context = replica.context;
    log = replica.log;
    nonce = context.drawNonce();
    startedAtMs = context.nowMs;
  }

  /** Names a server to ask while no membership is known. */
  void addHint(int serverId) {
    if (serverId != context.serverId && hintedServers.add(serverId)) {
      sendRequests(false);
    }
  }

  /** Stops waiting for silent members, on an operator's word that they hold nothing newer. */
  void vouch() {
    isVouched = true;
  }

  boolean isCurrentCatchUp(long id) {
    return id == catchUpId;
  }

  void recordDonorContact() {
    donorContactAtMs = context.nowMs;
  }

  /** Refuses the donor's delayed requests, which could otherwise replace a leader's entries. */
  void cancelCatchUp() {
    donorId = 0;
    catchUpId = 0;
  }

  void tick() {
    if (context.isHeartbeatTick()) {
      sendRequests(context.nowMs % POLL_MS == 0);
      requestCatchUp();
    }
    updateTarget();
  }

  void sendRequests(boolean includesAnswered) {
    Map<Integer, Long> recipients = getRequiredMembers();
    if (recipients.isEmpty()) {
      hintedServers.forEach(serverId -> recipients.put(serverId, 0L));
    }
    recipients.forEach(
        (serverId, membershipIndex) -> {
          if (serverId != context.serverId
              && (includesAnswered || !replies.containsKey(serverId))) {
            context.loop.send(
                serverId, new RaftMessage.RecoveryRequest(replica.groupId, nonce, membershipIndex));
          }
        });
  }

  void handleReply(int from, RecoveryReply reply) {
    if (reply.nonce() != nonce) {
      return;
    }
    replica.observeTerm(reply.term());
    replies.put(from, reply);
    // A learner is in no quorum, and will be promoted only on the acknowledgements of this
    // recovery.
    if (reply.isConfirmedLearner()) {
      lowerTarget(reply.lastPosition());
    }
    updateTarget();
  }

  /**
   * Returns the members of the newest committed membership and of every later one, each with the
   * newest index that lists it.
   */
  private Map<Integer, Long> getRequiredMembers() {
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
    Map<Integer, Long> members = new TreeMap<>();
    for (Membership membership : memberships) {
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

  private void updateTarget() {
    boolean ignoresSilentMembers = isVouched && context.nowMs - startedAtMs >= POLL_MS;
    if (getRequiredMembers().containsKey(context.serverId)
        && (ignoresSilentMembers || getSilentMembers().isEmpty())) {
      lowerTarget(
          replies.values().stream()
              .map(RecoveryReply::lastPosition)
              .max(Comparator.naturalOrder())
              .orElse(LogPosition.EMPTY));
    }
    finishIfCaughtUp();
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
    if (bestId != donorId || context.nowMs - donorContactAtMs > POLL_MS) {
      donorId = bestId;
      catchUpId = context.drawNonce();
      recordDonorContact();
      context.loop.send(donorId, new RaftMessage.CatchUpRequest(replica.groupId, catchUpId, best));
    }
  }

  String describeWait() {
    if (getRequiredMembers().isEmpty()) {
      return "recovering: no server that holds the group has answered";
    }
    if (target == null) {
      return "recovering: the disk may be old, and servers "
          + getSilentMembers()
          + " have not answered";
    }
    return replica.state.isComplete()
        ? "recovering: catching up to entry " + target.index() + " of term " + target.term()
        : "recovering: waiting for a complete snapshot";
  }
}
