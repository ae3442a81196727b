package io.probekv.core.replication.host;

import io.probekv.core.replication.KeyRanges;
import io.probekv.core.replication.LossEpochs;
import io.probekv.core.replication.apply.AppliedState;
import io.probekv.core.replication.apply.ApplyListener;
import io.probekv.core.replication.apply.ReplicaHealth;
import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.exclusion.ExclusionAuthor;
import io.probekv.core.replication.exclusion.ExclusionHolder;
import io.probekv.core.replication.format.HardState;
import io.probekv.core.replication.format.ReplicaRecord;
import io.probekv.core.replication.raft.Elector;
import io.probekv.core.replication.raft.FollowerQuiescence;
import io.probekv.core.replication.raft.LeaderState;
import io.probekv.core.replication.recovery.Recovery;
import io.probekv.core.replication.recovery.RecoveryResponder;
import io.probekv.core.replication.state.HardStateStore;
import io.probekv.core.replication.state.IncarnationFencing;
import io.probekv.core.replication.state.LeaderTracker;
import io.probekv.core.replication.state.RaftLog;
import io.probekv.core.replication.state.RecoveryStatus;
import io.probekv.core.replication.state.ReplicaState;
import io.probekv.core.replication.state.StoredState;
import io.probekv.core.replication.stream.CatchUpStreams;
import io.probekv.core.replication.stream.LogReceiver;
import io.probekv.core.replication.stream.StreamSource;
import io.probekv.core.storage.LogStore;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.peer.Incarnation;
import io.probekv.protocol.peer.LogPosition;
import io.probekv.protocol.peer.RaftMessage;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One server's member of one group. It passes messages and events to its roles, and makes every
 * transition between them.
 *
 * <pre>
 * start, disk not proven current      -> RECOVERING ({@link Recovery})
 * start, disk proven current          -> FOLLOWER
 * FOLLOWER, bound to a removed voter  -> RECOVERING
 * RECOVERING, caught up               -> FOLLOWER
 * FOLLOWER, timeout or transfer       -> CANDIDATE ({@link Elector})
 * CANDIDATE, quorum of votes          -> LEADER ({@link LeaderState})
 * CANDIDATE, leader or higher term    -> FOLLOWER
 * LEADER, higher term or no quorum    -> FOLLOWER
 * any, its log is accepted as lost    -> quarantined, until an empty replica replaces it
 * </pre>
 *
 * <p>A LEARNER is a follower that is not a voter, and never campaigns.
 */
final class Replica
    implements Elector.Transitions,
        Recovery.Transitions,
        IncarnationFencing.Listener,
        ApplyListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

  /** Starts the replicas that {@code parent} has forked, which may belong to other loops. */
  @FunctionalInterface
  interface ForkStarter {
    void startChildren(Replica parent, List<ReplicaRecord> children, Runnable onStarted);
  }

  final HostContext context;
  final int groupId;
  final HardStateStore hardStateStore;
  final StoredState storedState;
  final AppliedState appliedState;
  final ReplicaState state;
  final ExclusionAuthor exclusionAuthor;
  private final RaftLog log;
  private final RecoveryStatus recoveryStatus;
  private final IncarnationFencing fencing;
  private final LeaderTracker leaderTracker;
  private final ReplicaHealth health;
  private final StreamSource streamSource;
  private final CatchUpStreams catchUpStreams;
  private final LogReceiver receiver;
  private final Elector elector;
  private final FollowerQuiescence quiescence;
  private final RecoveryResponder responder;
  private final ExclusionHolder exclusionHolder;
  private final ForkStarter forkStarter;
  private @Nullable Recovery recovery;
  private @Nullable LeaderState leader;

  /**
   * The newest membership that, according to a peer, includes this server. It has the sender's loss
   * epoch, because indexes repeat after an accepted loss.
   */
  private long reportedMembershipVersion;

  private boolean isQuarantined;
  private boolean isClosed;

  Replica(HostContext context, ReplicaRecord record, HardState hardState, ForkStarter forkStarter) {
    this.context = context;
    this.forkStarter = forkStarter;
    state = ReplicaState.create(context, record, hardState, this::onEntriesDurable, this);
    groupId = state.groupId();
    log = state.log();
    hardStateStore = state.hardStateStore();
    storedState = state.storedState();
    recoveryStatus = state.recoveryStatus();
    fencing = state.fencing();
    leaderTracker = state.leaderTracker();
    appliedState = new AppliedState(state, this);
    health = new ReplicaHealth(state, appliedState);
    streamSource = new StreamSource(state, appliedState);
    catchUpStreams = new CatchUpStreams(streamSource);
    receiver = new LogReceiver(state, appliedState, health, catchUpStreams, this::isCurrentStream);
    elector = new Elector(state, appliedState, health, this);
    quiescence = new FollowerQuiescence(state, appliedState, health, elector);
    responder = new RecoveryResponder(state, appliedState, this::commitIncarnation);
    exclusionAuthor = new ExclusionAuthor(state);
    exclusionHolder = new ExclusionHolder(state);
  }

  /** Starts from {@code storedLog}, which is null for a replica that is new to the log. */
  void start(LogStore.@Nullable RecoveredLog storedLog) {
    recoveryStatus.checkDisk(storedLog);
    log.loadEntries(storedLog);
    recovery = recoveryStatus.isRecovering() ? new Recovery(state, appliedState, this) : null;
    observeTerm(log.getLastPosition().term());
    elector.stopCampaign();
    appliedState.openStateMachine();
    recoveryStatus.publishLostIndex();
    if (recovery != null) {
      recovery.start();
    }
  }

  /** Lets the designated leader of a new group campaign before the other members. */
  void startFirstElection(boolean isFirstLeader) {
    if (isFirstLeader) {
      elector.startPreVote();
    } else {
      elector.delayCampaign();
    }
  }

  int getLeaderId() {
    return leaderTracker.getEffectiveLeaderId();
  }

  boolean isLeader() {
    return leader != null;
  }

  @Nullable LeaderState getLeaderState() {
    return leader;
  }

  @Nullable Recovery getRecovery() {
    return recovery;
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
   * Stops all messages in both directions, and turns the state and the log into a retained copy.
   */
  void quarantineLog() {
    isQuarantined = true;
    recovery = null;
    fencing.close();
    becomeFollower();
    receiver.close();
    if (appliedState.isComplete()) {
      appliedState.retainState();
    }
  }

  boolean isQuarantined() {
    return isQuarantined;
  }

  /** Returns whether the state may be deleted now, given {@code removal} from {@code senderId}. */
  boolean tryPrepareRemoval(int senderId, RaftMessage.Removed removal) {
    if (removal.confirmedRanges().isEmpty()) {
      return storedState.getRecord().isEmpty();
    }
    becomeFollower();
    return appliedState.tryPrepareDeletion(
        senderId, KeyRanges.decodeRanges(removal.confirmedRanges()));
  }

  HardState createTombstone(RaftMessage.Removed removal) {
    return recoveryStatus.createTombstone(removal);
  }

  void tick() {
    log.tick();
    if (isQuarantined) {
      appliedState.tick();
      return;
    }
    if (leader == null ? quiescence.checkIdle() : leader.checkIdle()) {
      context.tickSchedule.deactivateGroup(groupId);
    } else if (leader == null) {
      if (context.isHeartbeatTick()
          && context.isDelayedBySlowMessage(
              leaderTracker.getLeaderId(), leaderTracker.getContactAgeMs())) {
        elector.postponeTimeout();
        // The repeat has an old sequence number, so it confirms no read.
        receiver.scheduleAcknowledgement();
      }
      elector.tick();
    } else if (leader.mustStepDown()) {
      becomeFollower();
    } else {
      leader.tick();
    }
    if (recovery != null) {
      recoveryStatus.publishLostIndex();
      recovery.tick();
    }
    if (context.isHeartbeatTick()) {
      tickExclusions();
    }
    catchUpStreams.tick();
    appliedState.tick();
  }

  private void tickExclusions() {
    if (leader != null) {
      exclusionAuthor.suspectVoter(leader.findSilentVoter());
    }
    if (context.isHandingOver()) {
      exclusionAuthor.sendShutdownNotices();
    }
    exclusionAuthor.tick();
    if (exclusionAuthor.needsRecovery()) {
      becomeFollower();
      exclusionAuthor.onRecoveryStarted();
      recoveryStatus.markRecovering();
      recovery = new Recovery(state, appliedState, this);
      recovery.start();
    }
  }

  /** Replaces {@link #tick} while the replica is quiescent, at longer intervals. */
  void tickWhileIdle() {
    log.tick();
    appliedState.tick();
    tickExclusions();
    if (leader != null) {
      leader.tickWhileIdle();
    } else if (!quiescence.checkIdle()) {
      context.tickSchedule.activateGroup(groupId);
    }
  }

  /**
   * Resolves what waits for an absent server, because an operator has declared the disk current.
   * Returns false if the disk provably is not.
   */
  boolean tryTrustDisk() {
    boolean isTrusted = recovery == null || recovery.tryTrustDisk();
    if (isTrusted) {
      state.exclusions().releaseOwnRecords();
    }
    return isTrusted;
  }

  boolean awaitsAbsentServer() {
    return recovery != null || !exclusionAuthor.describeWait().isEmpty();
  }

  /** Returns whether {@code message} concerns exclusion records. Those wake no idle group. */
  private boolean tryHandleExclusionMessage(int from, RaftMessage message) {
    if (message instanceof RaftMessage.WitnessReply reply) {
      if (recovery != null) {
        recovery.handleWitnessReply(from, reply);
      } else {
        exclusionAuthor.handleWitnessReply(from, reply);
      }
      return true;
    }
    if (message instanceof RaftMessage.ShutdownNotice) {
      exclusionAuthor.handleShutdownNotice(from);
      return true;
    }
    exclusionAuthor.observeSender(from);
    if (message instanceof RaftMessage.ExclusionUpdate update) {
      if (admitMessage(update)) {
        exclusionHolder.handleUpdate(from, update);
        exclusionAuthor.observeUpdate(from, update);
      }
    } else if (message instanceof RaftMessage.ExclusionReply reply) {
      if (admitMessage(reply)) {
        exclusionAuthor.handleReply(from, reply);
      }
    } else {
      return false;
    }
    return true;
  }

  private boolean admitMessage(RaftMessage message) {
    return (recovery == null || recovery.isClaimDurable())
        && !(message instanceof RaftMessage.FromIncarnation stamped
            && stamped.sender() != null
            && !fencing.admitSender(stamped.sender()));
  }

  void handleMessage(int from, RaftMessage message) {
    if (tryHandleExclusionMessage(from, message)) {
      return;
    }
    if (leader != null) {
      leader.observeMessage(from, message);
    } else {
      quiescence.observeMessage(message);
    }
    if (message instanceof RaftMessage.ToMember request) {
      long term = LossEpochs.getSenderTerm(request);
      reportedMembershipVersion =
          Math.max(
              reportedMembershipVersion, LossEpochs.encodeVersion(term, request.membershipIndex()));
      if (recovery != null) {
        recovery.addHint(from);
      }
    }
    if (!admitMessage(message)) {
      return;
    }
    if (message instanceof RaftMessage.Fenced fenced) {
      if (recovery != null || mayBeMember(from)) {
        fencing.mergeIncarnations(from, List.of(fenced.current()));
      }
    } else if (message instanceof RaftMessage.StreamReply reply) {
      handleStreamReply(from, reply);
    } else if (message instanceof RaftMessage.StreamMessage request) {
      handleStreamRequest(from, request);
    } else {
      handleControlMessage(from, message);
    }
  }

  /**
   * A former member's records are stale, and decide no quorum. The local membership may be stale
   * too, so a leader or the map must confirm it. See
   * journal/bugs/removed-voter-fences-successor.md.
   */
  private boolean mayBeMember(int serverId) {
    List<Integer> knownMembers = context.cluster.listKnownMembers(groupId);
    return log.getMembership().isMember(serverId)
        || knownMembers.contains(serverId)
        || (knownMembers.isEmpty() && getLeaderId() == 0);
  }

  private void handleControlMessage(int from, RaftMessage message) {
    state.notifyIfRemoved(from);
    if (message instanceof RaftMessage.VoteRequest request) {
      elector.handleVoteRequest(from, request);
    } else if (message instanceof RaftMessage.VoteReply reply) {
      elector.handleVoteReply(from, reply);
    } else if (message instanceof RaftMessage.RecoveryRequest request) {
      discardResponses(from, Recovery.getClaimId(request.nonce()));
      responder.handleRecoveryRequest(from, request);
    } else if (message instanceof RaftMessage.RecoveryReply reply && recovery != null) {
      recovery.handleReply(from, reply);
    } else if (message instanceof RaftMessage.CatchUpRequest request && leader == null) {
      catchUpStreams.handleCatchUpRequest(from, request);
    } else if (message instanceof RaftMessage.Quiesce offer) {
      quiescence.handleOffer(from, offer);
    } else if (message instanceof RaftMessage.TimeoutNow request
        && request.term() == hardStateStore.getTerm()
        // A delayed request may have timed out. Otherwise the leader repeats it.
        && !leaderTracker.isInputDelayed()) {
      leaderTracker.restartTransferTimer();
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
                new RaftMessage.Header(hardStateStore.getTerm(), 0, 0),
                LogPosition.EMPTY,
                health.getCondition()));
      }
      return;
    }
    if (!state.mayFollow(from)) {
      return;
    }
    if (header.catchUpId() == 0) {
      leaderTracker.setLeaderId(from);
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
  private boolean isCurrentStream(RaftMessage.Header header) {
    if (isClosed || isQuarantined) {
      return false;
    }
    return header.catchUpId() == 0
        ? header.term() == hardStateStore.getTerm() && leader == null
        : recovery != null && recovery.isCurrentCatchUp(header.catchUpId());
  }

  private void handleStreamReply(int from, RaftMessage.StreamReply reply) {
    observeTerm(reply.header().term());
    if (reply.header().catchUpId() != 0) {
      catchUpStreams.handleReply(from, reply);
    } else if (leader != null && reply.header().term() == hardStateStore.getTerm()) {
      leader.handleReply(from, reply);
    }
  }

  @Override
  public void onPeerReplaced(Incarnation successor) {
    discardResponses(successor.serverId(), successor.continuityId());
    exclusionAuthor.onPeerReplaced(successor.serverId());
  }

  @Override
  public void onClaimSuperseded(Incarnation successor) {
    Objects.requireNonNull(recovery).restartAfter(successor);
  }

  /** Discards the votes and acknowledgements of {@code serverId}, once for each {@code nonce}. */
  private void discardResponses(int serverId, long nonce) {
    elector.discardVote(serverId);
    if (leader != null) {
      leader.discardAcknowledgements(serverId, nonce);
    }
  }

  private void commitIncarnation(Incarnation incarnation, Runnable onCommitted) {
    if (leader != null) {
      leader.commitIncarnation(incarnation, onCommitted);
    }
  }

  private void onEntriesDurable() {
    if (isQuarantined) {
      return;
    }
    if (leader != null) {
      leader.advanceCommitIndex();
      return;
    }
    if (recovery != null && !isClosed) {
      recovery.finishIfCaughtUp();
    }
    receiver.scheduleAcknowledgement();
  }

  @Override
  public void onEntriesApplied() {
    log.evictEntries(
        appliedState.getAppliedIndex(),
        leader == null ? Long.MAX_VALUE : leader.getReplicatedIndex());
    if (leader != null) {
      leader.onEntriesApplied();
    }
  }

  @Override
  public void onStateClearing() {
    catchUpStreams.closeStreams();
  }

  @Override
  public void onForkApplied() {
    if (leader != null) {
      // The child has no quorum until the followers learn that its entry has committed.
      leader.sendHeartbeats();
    }
  }

  @Override
  public void onForksDurable(List<ReplicaRecord> children, Runnable onStarted) {
    forkStarter.startChildren(this, children, onStarted);
  }

  @Override
  public void observeTerm(long term) {
    if (term > hardStateStore.getTerm()) {
      hardStateStore.saveVote(term, 0);
      becomeFollower();
    }
  }

  @Override
  public void becomeFollower() {
    LeaderState ended = leader;
    leader = null;
    leaderTracker.setLeaderId(0);
    elector.stopCampaign();
    quiescence.end();
    if (ended != null) {
      ended.close();
    }
  }

  @Override
  public void becomeLeader() {
    if (context.logsElections) {
      LOGGER.info(
          "Server {} leads group {} in term {}",
          context.serverId,
          groupId,
          hardStateStore.getTerm());
    }
    catchUpStreams.closeStreams();
    leaderTracker.setLeaderId(context.serverId);
    leader =
        new LeaderState(
            state, health, streamSource, Objects.requireNonNull(appliedState.getApplier()));
    leader.start();
  }

  @Override
  public void finishRecovery() {
    LOGGER.info(
        "Server {} has recovered group {} up to entry {}",
        context.serverId,
        groupId,
        log.getLastIndex());
    recovery = null;
    context.metrics.recoveries.increment();
    recoveryStatus.markRecovered(log.getLastIndex());
    context.logStore.sync(receiver::scheduleAcknowledgement);
    exclusionAuthor.tick();
  }

  /** The replica keeps its log and its vote, as it does during any snapshot. */
  @Override
  public void onStateRejected(String reason) {
    LOGGER.warn("Server {} discards its state of group {}: {}", context.serverId, groupId, reason);
    context.metrics.discardedStates.increment();
    becomeFollower();
    appliedState.retainState();
  }

  /** Stops all activity. The replica's claim on its key ranges remains. */
  void close() {
    isClosed = true;
    fencing.close();
    becomeFollower();
    catchUpStreams.closeStreams();
    receiver.close();
    appliedState.close();
    log.close();
  }

  ReplicaStatus getStatus() {
    return new StatusBuilder(
            state,
            appliedState,
            elector,
            receiver,
            exclusionAuthor,
            leader,
            recovery,
            isQuarantined)
        .buildStatus();
  }
}
