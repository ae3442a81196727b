package io.probekv.core.replication;

import io.probekv.core.storage.LogStore;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.cluster.ReplicaStatus.Role;
import io.probekv.protocol.peer.LogPosition;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.RaftMessage.Condition;
import io.probekv.protocol.peer.RaftMessage.DiskState;
import io.probekv.protocol.peer.RaftMessage.ForkPoint;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One server's member of one group. It owns the term and the vote, and passes messages to its
 * roles.
 *
 * <pre>
 * start, disk not proven current      -> RECOVERING ({@link Recovery})
 * start, disk proven current          -> FOLLOWER
 * RECOVERING, caught up               -> FOLLOWER
 * FOLLOWER, timeout or transfer       -> CANDIDATE ({@link Elector})
 * CANDIDATE, quorum of votes          -> LEADER ({@link Leadership})
 * CANDIDATE, leader or higher term    -> FOLLOWER
 * LEADER, higher term or no quorum    -> FOLLOWER
 * </pre>
 *
 * <p>A LEARNER is a follower that is not a voter, and never campaigns.
 */
final class Replica {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

  /** A replica with more committed entries left to apply would delay its group if it led. */
  private static final int MAX_HEALTHY_BACKLOG_ENTRIES = 256;

  final HostContext context;
  final int groupId;
  final RaftLog log;
  final StoredState state;
  final Elector elector;
  final RecoveryResponder responder;
  final Fencing fencing;
  private final LogReceiver receiver;
  private HardState hardState;
  private @Nullable ForkPoint forkPoint;
  private @Nullable Recovery recovery;
  private @Nullable Leadership leadership;
  private int leaderId;
  private long sequence;
  private long transferDeadlineMs;

  /** The newest membership that, according to a peer, includes this server. */
  private long reportedMembershipIndex;

  private boolean isClosed;

  Replica(HostContext context, ReplicaRecord record, HardState hardState) {
    this.context = context;
    this.groupId = record.groupId();
    this.hardState = hardState.withIncarnations(record.inheritedIncarnations());
    forkPoint = record.forkPoint();
    log = new RaftLog(context, record, this::onEntriesDurable);
    state = new StoredState(this, record);
    elector = new Elector(this);
    responder = new RecoveryResponder(this);
    receiver = new LogReceiver(this);
    fencing = new Fencing(this);
  }

  /** Starts from {@code storedLog}, which is null for a replica that is new to the log. */
  void start(LogStore.@Nullable RecoveredLog storedLog) {
    ReplicaRecord record = state.getRecord();
    boolean isStoreBehindLog =
        storedLog != null && storedLog.firstIndex() > record.applied().index() + 1;
    long continuityId = context.logStore.getContinuityId();
    boolean isProven =
        hardState.continuityId() == continuityId || record.creationContinuityId() == continuityId;
    boolean hasLostData =
        isStoreBehindLog || (!isProven && storedLog != null && context.logStore.hasLostWrites());
    if (hasLostData) {
      hardState = hardState.withLostData();
    }
    if (hasLostData || storedLog == null) {
      saveHardState(hardState);
    }
    log.loadEntries(storedLog);
    recovery = isProven && !hardState.hasLostData() ? null : new Recovery(this);
    observeTerm(log.getLastPosition().term());
    elector.stopCampaign();
    state.openStateMachine();
    publishLostIndex();
    if (recovery != null) {
      recovery.start();
    }
  }

  long getTerm() {
    return hardState.term();
  }

  int getVotedFor() {
    return hardState.votedFor();
  }

  HardState getHardState() {
    return hardState;
  }

  int getLeaderId() {
    return leadership != null ? leadership.getEffectiveLeaderId() : leaderId;
  }

  @Nullable Leadership getLeadership() {
    return leadership;
  }

  @Nullable Recovery getRecovery() {
    return recovery;
  }

  boolean isClosed() {
    return isClosed;
  }

  boolean isRecovering() {
    return recovery != null;
  }

  /**
   * Returns whether a transfer from or to this replica has started, and has neither produced a
   * leader nor timed out.
   */
  boolean isTransferring() {
    return context.nowMs < transferDeadlineMs;
  }

  void restartTransferTimer() {
    transferDeadlineMs = context.nowMs + Timeouts.TRANSFER_MS;
  }

  void endTransfer() {
    transferDeadlineMs = 0;
  }

  long drawSequence() {
    return ++sequence;
  }

  boolean mayHaveAppliedOnLostDisk(long index) {
    return recovery != null || index <= hardState.recoveredIndex();
  }

  DiskState getDiskState() {
    if (hardState.continuityId() != 0 || state.getRecord().creationContinuityId() != 0) {
      return hardState.hasLostData() ? DiskState.OUTDATED : DiskState.INTACT;
    }
    // A server that missed a fork has lost nothing.
    return forkPoint == null || context.localReplicas.mayHaveForkedOnLostDisk(forkPoint)
        ? DiskState.RECREATED
        : DiskState.INTACT;
  }

  @Nullable ForkPoint getForkPoint() {
    return forkPoint;
  }

  void setForkPoint(ForkPoint point) {
    forkPoint = point;
  }

  private void publishLostIndex() {
    context.localReplicas.setLostIndex(
        groupId, getDiskState() == DiskState.INTACT ? hardState.lostIndex() : Long.MAX_VALUE);
  }

  boolean shouldAvoidLeading() {
    Applier applier = state.getApplier();
    return context.isHandingOver
        || log.isSyncStalled()
        || (applier != null && applier.isCheckpointStalled())
        || context.logStore.isDiskFull();
  }

  Condition getCondition() {
    if (recovery != null) {
      return Condition.RECOVERING;
    }
    boolean isBehind =
        !state.isComplete()
            || !fencing.isDurable()
            || log.getCommitIndex() - state.getAppliedIndex() > MAX_HEALTHY_BACKLOG_ENTRIES;
    return isBehind || shouldAvoidLeading() ? Condition.IMPAIRED : Condition.HEALTHY;
  }

  /**
   * Returns whether this server is known to have been a member after {@code index}, which outdates
   * a removal as of it.
   */
  boolean isMemberAfter(long index) {
    Membership membership =
        log.getMembership().isMember(context.serverId)
            ? log.getMembership()
            : log.getCommittedMembership();
    return reportedMembershipIndex > index
        || (membership.isMember(context.serverId) && membership.index() > index);
  }

  void tick() {
    log.tick();
    if (leadership != null) {
      leadership.tick();
    } else {
      elector.tick();
    }
    if (recovery != null) {
      publishLostIndex();
      recovery.tick();
    }
    responder.tick();
    Applier applier = state.getApplier();
    if (applier != null) {
      applier.tick();
    }
  }

  void handleMessage(int from, RaftMessage message) {
    if (message instanceof RaftMessage.ToMember request) {
      reportedMembershipIndex = Math.max(reportedMembershipIndex, request.membershipIndex());
      if (recovery != null) {
        recovery.addHint(from);
      }
    }
    if (recovery != null && !recovery.isClaimDurable()) {
      return;
    }
    if (message instanceof RaftMessage.FromIncarnation stamped
        && stamped.sender() != null
        && !fencing.admitSender(stamped.sender())) {
      return;
    }
    if (message instanceof RaftMessage.Fenced fenced) {
      fencing.mergeIncarnations(from, List.of(fenced.current()));
    } else if (message instanceof RaftMessage.StreamReply reply) {
      handleStreamReply(from, reply);
    } else if (message instanceof RaftMessage.StreamMessage request) {
      handleStreamRequest(from, request);
    } else {
      handleControlMessage(from, message);
    }
  }

  private void handleControlMessage(int from, RaftMessage message) {
    notifyIfRemoved(from);
    if (message instanceof RaftMessage.VoteRequest request) {
      elector.handleVoteRequest(from, request);
    } else if (message instanceof RaftMessage.VoteReply reply) {
      elector.handleVoteReply(from, reply);
    } else if (message instanceof RaftMessage.RecoveryRequest request) {
      responder.handleRecoveryRequest(from, request);
    } else if (message instanceof RaftMessage.RecoveryReply reply && recovery != null) {
      recovery.handleReply(from, reply);
    } else if (message instanceof RaftMessage.CopyReply reply && recovery != null) {
      recovery.handleCopyReply(from, reply);
    } else if (message instanceof RaftMessage.CatchUpRequest request) {
      responder.handleCatchUpRequest(from, request);
    } else if (message instanceof RaftMessage.TimeoutNow request && request.term() == getTerm()) {
      restartTransferTimer();
      elector.startElection();
    }
  }

  private void handleStreamRequest(int from, RaftMessage.StreamMessage request) {
    RaftMessage.Header header = request.header();
    observeTerm(header.term());
    if (!isCurrentStream(header)) {
      if (header.catchUpId() == 0) {
        context.loop.send(
            from,
            new RaftMessage.AppendRejected(
                groupId,
                fencing.getOwnIncarnation(),
                new RaftMessage.Header(getTerm(), 0, 0),
                LogPosition.EMPTY,
                getCondition()));
      }
      return;
    }
    if (header.catchUpId() == 0) {
      setLeaderId(from);
      if (request instanceof RaftMessage.Append append) {
        elector.setRoundTripMs(append.roundTripMs());
        fencing.mergeIncarnations(from, append.incarnations());
      }
      elector.recordLeaderContact();
      if (recovery != null) {
        recovery.cancelCatchUp();
      }
    } else if (recovery != null) {
      recovery.recordSourceContact();
    }
    receiver.handleRequest(from, request);
  }

  /**
   * Returns whether {@code header} comes from the current term's leader or from the catch-up
   * source.
   */
  boolean isCurrentStream(RaftMessage.Header header) {
    if (isClosed) {
      return false;
    }
    return header.catchUpId() == 0
        ? header.term() == getTerm() && leadership == null
        : recovery != null && recovery.isCurrentCatchUp(header.catchUpId());
  }

  private void handleStreamReply(int from, RaftMessage.StreamReply reply) {
    observeTerm(reply.header().term());
    if (reply.header().catchUpId() != 0) {
      responder.handleReply(from, reply);
    } else if (leadership != null && reply.header().term() == getTerm()) {
      leadership.handleReply(from, reply);
    }
  }

  /** Voids the votes and acknowledgements of {@code serverId}, once for each {@code nonce}. */
  void discardResponses(int serverId, long nonce) {
    elector.discardVote(serverId);
    LogSender sender = leadership == null ? null : leadership.findSender(serverId);
    if (sender != null) {
      sender.discardAcknowledgements(nonce);
    }
  }

  void notifyIfRemoved(int serverId) {
    Membership committed = log.getCommittedMembership();
    if (committed.index() > 0
        && !committed.isMember(serverId)
        && !log.getMembership().isMember(serverId)) {
      context.loop.send(
          serverId, new RaftMessage.Removed(groupId, log.getCommitIndex(), committed));
    }
  }

  private void onEntriesDurable() {
    if (leadership != null) {
      leadership.advanceCommitIndex();
      return;
    }
    if (recovery != null && !isClosed) {
      recovery.finishIfCaughtUp();
    }
    receiver.scheduleAcknowledgement();
  }

  void onEntriesApplied() {
    log.evictEntries(
        state.getAppliedIndex(),
        leadership == null ? Long.MAX_VALUE : leadership.getReplicatedIndex());
    if (leadership != null) {
      leadership.onEntriesApplied();
    }
  }

  void observeTerm(long term) {
    if (term > getTerm()) {
      saveVote(term, 0);
      becomeFollower();
    }
  }

  /** Queues the write. The caller syncs the log before it tells anyone of a vote. */
  void saveVote(long term, int candidateId) {
    saveHardState(hardState.withVote(term, candidateId));
  }

  void saveHardState(HardState next) {
    hardState = next;
    context.logStore.saveHardState(groupId, next.encode());
  }

  /** Ends any campaign or leadership, and forgets the leader. */
  void becomeFollower() {
    Leadership ended = leadership;
    leadership = null;
    setLeaderId(0);
    elector.stopCampaign();
    if (ended != null) {
      ended.close();
    }
  }

  void becomeLeader() {
    LOGGER.info("Server {} leads group {} in term {}", context.serverId, groupId, getTerm());
    responder.closeStreams();
    setLeaderId(context.serverId);
    leadership = new Leadership(this, Objects.requireNonNull(state.getApplier()));
    leadership.appendEntry(EntryTypes.NO_OP, new byte[0]);
  }

  void finishRecovery() {
    LOGGER.info(
        "Server {} has recovered group {} up to entry {}",
        context.serverId,
        groupId,
        log.getLastIndex());
    recovery = null;
    context.metrics.recoveries.increment();
    saveHardState(
        hardState.withRecoveryFinished(
            context.logStore.getContinuityId(),
            log.getLastIndex(),
            getDiskState() == DiskState.INTACT));
    publishLostIndex();
    context.logStore.sync(receiver::scheduleAcknowledgement);
  }

  /** The replica keeps its log and its vote, as it does during any snapshot. */
  void discardState(String reason) {
    LOGGER.warn("Server {} discards its state of group {}: {}", context.serverId, groupId, reason);
    context.metrics.discardedStates.increment();
    becomeFollower();
    if (!state.tryClearForSnapshot(state.getRanges(), () -> {})) {
      throw new IllegalStateException(
          "group " + groupId + " cannot discard its state during a split: " + reason);
    }
  }

  /** Starts to replace the incomplete state by {@code group}, as a snapshot would. */
  boolean tryInstallEmptyGroup(EmptyGroup group, LogPosition position, Membership membership) {
    if (!state.tryClearForSnapshot(group.ranges(), () -> {})) {
      return false;
    }
    LOGGER.warn(
        "Server {} recreates group {}, of which no copy is left", context.serverId, groupId);
    receiver.close();
    state.completeSnapshot(group.state(), position, membership, () -> {});
    return true;
  }

  private void setLeaderId(int newLeaderId) {
    if (newLeaderId != leaderId) {
      leaderId = newLeaderId;
      if (newLeaderId != 0 && newLeaderId != context.serverId) {
        endTransfer();
      }
      long term = getTerm();
      context.notifyListener(listener -> listener.onLeaderChanged(groupId, newLeaderId, term));
    }
  }

  /** Stops all activity. The replica's claim on its key ranges remains. */
  void close() {
    isClosed = true;
    becomeFollower();
    responder.closeStreams();
    receiver.close();
    state.closeStateMachine();
    log.close();
  }

  ReplicaStatus getStatus() {
    return new ReplicaStatus(
        groupId,
        context.serverId,
        getRole(),
        getTerm(),
        leaderId,
        log.getMembership(),
        log.getCommittedMembership(),
        log.getLastIndex(),
        log.getCommitIndex(),
        state.getAppliedIndex(),
        leadership == null ? List.of() : leadership.getFollowerStatuses(),
        describeWait(),
        recovery == null ? null : recovery.describePossibleLoss());
  }

  private Role getRole() {
    if (recovery != null) {
      return Role.RECOVERING;
    }
    if (leadership != null) {
      return Role.LEADER;
    }
    if (elector.isCampaigning()) {
      return Role.CANDIDATE;
    }
    return log.getMembership().isVoter(context.serverId) ? Role.FOLLOWER : Role.LEARNER;
  }

  private String describeWait() {
    if (recovery != null) {
      return recovery.describeWait();
    }
    if (leadership != null) {
      return leadership.describeWait();
    }
    if (!state.isComplete()) {
      return "waiting for a complete snapshot";
    }
    return leaderId == 0
        ? "no leader: an election needs "
            + log.getMembership().getQuorumSize()
            + " of servers "
            + log.getMembership().voters()
        : "";
  }
}
