package io.probekv.core.replication.exclusion;

import io.probekv.core.replication.LossEpochs;
import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.context.Timeouts;
import io.probekv.core.replication.state.Exclusions;
import io.probekv.core.replication.state.RaftLog;
import io.probekv.core.replication.state.ReplicaState;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.Exclusion;
import io.probekv.protocol.peer.Exclusion.Decision;
import io.probekv.protocol.peer.Exclusion.Ticket;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.RaftMessage.ExclusionUpdate;
import io.probekv.protocol.wire.ClusterVersions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one record of this replica at the other running voter while the third is silent, and
 * revokes its records at all other times. Each round compares that goal with the stored records.
 *
 * <p>Safety rests on two rules of this class. Only a record that has bound the replica without
 * interruption since its creation is offered. And a record is removed only on the reply of its
 * holder, or of a majority of its witnesses.
 */
public final class ExclusionAuthor {
  /** How long a suspected voter may leave the probes unanswered before it is excluded. */
  private static final int PROBE_MS = 1000;

  /** The interval of the rounds that only probe the suspected voter and check the holder. */
  private static final int REFRESH_MS = 1000;

  /** How long a revocation may fail before a recovery replaces it, if the holder is removed. */
  private static final int REMOVED_HOLDER_TIMEOUT_MS = 3000;

  private enum OfferState {
    SAVING,
    OFFERED,
    HELD
  }

  private final ReplicaState state;
  private final HostContext context;
  private final RaftLog log;
  private final Exclusions exclusions;
  private final CrashEvidence crashEvidence;
  private final Map<Long, WitnessPoll> revocationsById = new HashMap<>();

  /** The silent voter, or 0. */
  private int suspectedId;

  private long exclusionDueAtMs;
  private long nextRoundAtMs;
  private boolean isStarted;

  /** The server that gets the updates, or 0. */
  private int holderId;

  /** The holder's newest token, or 0. */
  private long holderToken;

  private long holderReplyAtMs;

  /** The holder's first update ends this, and lets the record be renewed at once. */
  private boolean isHolderRecovering;

  /**
   * Changes with {@link #holderId} and {@link #offer}, so that a reply confirms the current goal.
   */
  private long nonce;

  private ExclusionUpdate.@Nullable Offer offer;
  private OfferState offerState = OfferState.SAVING;
  private boolean hasWitnesses;
  private boolean isRevoking;
  private long revokingSinceMs;

  public ExclusionAuthor(ReplicaState state) {
    this.state = state;
    context = state.context();
    log = state.log();
    exclusions = state.exclusions();
    crashEvidence = new CrashEvidence(context);
  }

  /** Starts to probe {@code voterId}, unless it is 0 or another voter is suspected. */
  public void suspectVoter(int voterId) {
    if (suspectedId == 0
        && voterId != 0
        && voterId != context.serverId
        && context.cluster.getClusterVersion() >= ClusterVersions.THIRD) {
      suspectedId = voterId;
      exclusionDueAtMs = context.getNowMs() + PROBE_MS;
    }
  }

  /** Adopts the suspicion of the other running voter. */
  public void observeUpdate(int from, ExclusionUpdate update) {
    suspectVoter(update.suspectedId());
    if (update.hasSuspectCrashed()) {
      crashEvidence.recordRunning(update.suspectedId());
    }
    if (from == holderId && isHolderRecovering) {
      // Only once, because a round may cause another update.
      isHolderRecovering = false;
      runRoundNow();
    }
  }

  public void handleShutdownNotice(int from) {
    crashEvidence.recordShutdownNotice(from);
  }

  public void sendShutdownNotices() {
    if (context.cluster.getClusterVersion() >= ClusterVersions.THIRD) {
      for (int voterId : log.getMembership().voters()) {
        if (voterId != context.serverId) {
          context.loop.send(voterId, new RaftMessage.ShutdownNotice(state.groupId()));
        }
      }
    }
  }

  /** Precedes the handling of every member's message. */
  public void observeSender(int serverId) {
    crashEvidence.recordRunning(serverId);
    if (serverId == suspectedId) {
      suspectedId = 0;
      if (!exclusions.getOwnRecords().isEmpty()) {
        runRoundNow();
      }
    }
  }

  /** A holder that recovers drops the record, and may revoke it at the witnesses. */
  public void onPeerReplaced(int serverId) {
    if (serverId == holderId) {
      isHolderRecovering = true;
      holderToken = 0;
      setOffer(null);
    }
  }

  /** Returns whether a shutdown should wait, because the holder is about to store a record. */
  public boolean isRecordPending() {
    return !state.recoveryStatus().isRecovering()
        && findRunningVoter() != 0
        && isHolderResponsive()
        && canExclude()
        && (offer == null || offerState != OfferState.HELD);
  }

  /**
   * Without witnesses, the group stops if the holder fails and the suspected voter returns. So such
   * a record lasts only for a restart, and servers that stop cleanly in turn create none.
   */
  private boolean canExclude() {
    return hasWitnesses || (context.isHandingOver() && crashEvidence.hasCrashed(suspectedId));
  }

  /**
   * Returns whether the map shows that the holder was removed, and neither its tombstone nor the
   * witnesses confirm the revocation. A recovery from all members then ends the records.
   */
  public boolean needsRecovery() {
    if (!isRevoking
        || !exclusions.isBound()
        || state.recoveryStatus().isRecovering()
        || context.getNowMs() - revokingSinceMs < REMOVED_HOLDER_TIMEOUT_MS) {
      return false;
    }
    ShardInfo group = context.cluster.findKnownGroup(state.groupId());
    return group != null
        && !group.hasMember(holderId)
        && group.configVersion()
            > LossEpochs.encodeVersion(
                state.hardStateStore().getTerm(),
                exclusions.getOwnRecords().get(0).membershipIndex());
  }

  /** Abandons the offer and the revocations, because the recovery decides on the records. */
  public void onRecoveryStarted() {
    isRevoking = false;
    revocationsById.clear();
    setHolder(0);
  }

  /** Returns what keeps this replica from its quorums, or an empty string. */
  public String describeWait() {
    if (!isRevoking || !exclusions.isBound() || isHolderResponsive()) {
      return "";
    }
    List<Integer> witnessIds =
        exclusions.getOwnRecords().get(0).witnesses().stream().map(Ticket::serverId).toList();
    return ReplicaStatus.REVOCATION_WAIT_REASON
        + holderId
        + (witnessIds.isEmpty() ? "" : " or the witnesses " + witnessIds)
        + " (start it, or run 'probekv trust-disk')";
  }

  private void runRoundNow() {
    nextRoundAtMs = 0;
    tick();
  }

  public void tick() {
    List<Exclusion> ownRecords = exclusions.getOwnRecords();
    if (state.recoveryStatus().isRecovering()) {
      if (!ownRecords.isEmpty()) {
        // A claimed record blocks the holder's recovery, so it must be replaced without delay.
        context.witnesses.startPolling();
      }
      return;
    }
    if (!isStarted) {
      isStarted = true;
      for (Exclusion record : ownRecords) {
        suspectedId = record.excludedId();
        exclusionDueAtMs = 0;
      }
    }
    if (suspectedId != 0 && !log.getMembership().isVoter(suspectedId)) {
      suspectedId = 0;
    }
    if (suspectedId == 0 && ownRecords.isEmpty()) {
      return;
    }
    updateGoal(ownRecords);
    if (context.getNowMs() >= nextRoundAtMs) {
      sendRound();
    }
  }

  /** Returns the voter beside this one and the suspected one, or 0 unless there are three. */
  private int findRunningVoter() {
    Membership membership = log.getMembership();
    if (membership.voters().size() != ClusterMap.REPLICATION_FACTOR
        || !membership.isVoter(context.serverId)
        || !membership.isVoter(suspectedId)) {
      return 0;
    }
    return membership.voters().stream()
        .filter(voterId -> voterId != context.serverId && voterId != suspectedId)
        .findAny()
        .orElse(0);
  }

  private void updateGoal(List<Exclusion> ownRecords) {
    int runningId = findRunningVoter();
    setHolder(ownRecords.isEmpty() ? runningId : ownRecords.get(0).holderId());
    List<Ticket> witnesses =
        runningId == 0
            ? List.of()
            : context.witnesses.selectWitnesses(log.getMembership().voters(), runningId);
    hasWitnesses = !witnesses.isEmpty();
    boolean staysBound =
        runningId != 0
            && !exclusions.isReleased()
            && ownRecords.stream().allMatch(record -> record.holderId() == runningId)
            && (canExclude() || !context.witnesses.isComplete());
    boolean wasRevoking = isRevoking;
    isRevoking = !staysBound && !ownRecords.isEmpty();
    if (isRevoking && !wasRevoking) {
      revokingSinceMs = context.getNowMs();
      setOffer(null);
    } else if (staysBound && canExclude() && isRecordDue(witnesses)) {
      createRecord(witnesses);
    }
  }

  private void setHolder(int serverId) {
    if (serverId != holderId) {
      holderId = serverId;
      holderToken = 0;
      setOffer(null);
    }
  }

  private void setOffer(ExclusionUpdate.@Nullable Offer next) {
    offer = next;
    offerState = OfferState.SAVING;
    nonce = context.generateNonce();
    nextRoundAtMs = 0;
  }

  private boolean isHolderResponsive() {
    return holderToken != 0
        && context.getNowMs() - holderReplyAtMs <= REFRESH_MS + Timeouts.LEADER_CONTACT_MS;
  }

  private boolean isRecordDue(List<Ticket> witnesses) {
    long membershipIndex = log.getMembership().index();
    if (context.getNowMs() < exclusionDueAtMs
        || !isHolderResponsive()
        || membershipIndex != log.getCommittedMembership().index()) {
      return false;
    }
    return offer == null
        || offer.exclusion().membershipIndex() != membershipIndex
        || (offerState == OfferState.HELD && !areCurrent(offer.exclusion().witnesses(), witnesses));
  }

  private static boolean areCurrent(List<Ticket> recorded, List<Ticket> newest) {
    return recorded.size() == newest.size()
        && IntStream.range(0, recorded.size())
            .allMatch(
                index ->
                    recorded.get(index).continuityId() == newest.get(index).continuityId()
                        && newest.get(index).decisionCount() - recorded.get(index).decisionCount()
                            < Witness.MAX_DECISION_COUNT / 2);
  }

  private void createRecord(List<Ticket> witnesses) {
    Exclusion record =
        new Exclusion(
            context.generateNonce(),
            context.serverId,
            holderId,
            suspectedId,
            log.getMembership().index(),
            witnesses);
    exclusions.addRecord(record);
    setOffer(
        new ExclusionUpdate.Offer(
            record,
            state.hardStateStore().getTerm(),
            log.getLastPosition(),
            state.fencing().getIncarnations()));
    long offerNonce = nonce;
    state
        .fencing()
        .runWhenDurable(
            () -> {
              if (nonce == offerNonce) {
                offerState = OfferState.OFFERED;
                sendRound();
              }
            });
  }

  private void sendRound() {
    boolean isOffering = offer != null && offerState == OfferState.OFFERED;
    boolean isUrgent =
        isOffering
            || isRevoking
            || (offer == null && (context.isHandingOver() || exclusions.isBound()));
    nextRoundAtMs = context.getNowMs() + (isUrgent ? Timeouts.HEARTBEAT_MS : REFRESH_MS);
    if (holderId != 0) {
      sendUpdate(
          holderId,
          isOffering || isRevoking ? holderToken : 0,
          isOffering ? offer : null,
          suspectedId);
    }
    if (suspectedId != 0 && suspectedId != holderId) {
      sendUpdate(suspectedId, 0, null, 0);
    }
    if (isRevoking) {
      exclusions.getOwnRecords().forEach(record -> getRevocation(record).sendRequests());
    }
  }

  private void sendUpdate(
      int serverId, long token, ExclusionUpdate.@Nullable Offer sentOffer, int silentId) {
    long membershipIndex =
        exclusions.getOwnRecords().stream()
            .filter(record -> record.holderId() == serverId)
            .mapToLong(Exclusion::membershipIndex)
            .max()
            .orElse(0);
    context.loop.send(
        serverId,
        new ExclusionUpdate(
            state.groupId(),
            state.fencing().getOwnIncarnation(),
            nonce,
            token,
            sentOffer,
            membershipIndex,
            silentId,
            crashEvidence.hasCrashed(silentId)));
  }

  private WitnessPoll getRevocation(Exclusion record) {
    return revocationsById.computeIfAbsent(
        record.id(), id -> new WitnessPoll(state, record, Decision.REVOKED));
  }

  public void handleReply(int from, RaftMessage.ExclusionReply reply) {
    if (from != holderId || reply.nonce() != nonce) {
      return;
    }
    boolean isNewToken = reply.token() != 0 && holderToken == 0;
    holderToken = reply.token();
    holderReplyAtMs = context.getNowMs();
    if (offer == null) {
      if (reply.isApplied()) {
        removeOwnRecords(record -> record.holderId() == from);
      }
    } else if (reply.heldId() == offer.exclusion().id()) {
      offerState = OfferState.HELD;
      removeOwnRecords(record -> record.holderId() == from && record.id() != reply.heldId());
    } else if (offerState == OfferState.HELD) {
      setOffer(null);
    }
    if (isNewToken) {
      nextRoundAtMs = 0;
    }
    // The next tick of an idle replica may come too late to take this reply for a recent one.
    tick();
  }

  public void handleWitnessReply(int from, RaftMessage.WitnessReply reply) {
    WitnessPoll poll = revocationsById.get(reply.exclusionId());
    if (poll != null) {
      poll.handleReply(from, reply);
      if (poll.hasMajority()) {
        removeOwnRecords(record -> record.id() == reply.exclusionId());
      }
    }
  }

  private void removeOwnRecords(Predicate<Exclusion> isRevoked) {
    for (Exclusion record : exclusions.getOwnRecords()) {
      if (isRevoked.test(record)) {
        // The witnesses then refuse the record even if both disks return to images that have it.
        getRevocation(record).sendRequests();
        revocationsById.remove(record.id());
        exclusions.removeRecords(record::equals);
      }
    }
    if (exclusions.getOwnRecords().isEmpty()) {
      isRevoking = false;
      setHolder(0);
    }
  }
}
