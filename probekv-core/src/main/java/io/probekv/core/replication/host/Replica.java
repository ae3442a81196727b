package io.probekv.core.replication.host;

import io.probekv.core.replication.KeyRanges;
import io.probekv.core.replication.apply.AppliedState;
import io.probekv.core.replication.apply.ApplyListener;
import io.probekv.core.replication.apply.ReplicaHealth;
import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.format.HardState;
import io.probekv.core.replication.format.ReplicaRecord;
import io.probekv.core.replication.raft.Elector;
import io.probekv.core.replication.raft.FollowerQuiescence;
import io.probekv.core.replication.raft.LeaderState;
import io.probekv.core.replication.recovery.Recovery;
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
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.peer.Incarnation;
import io.probekv.protocol.peer.RaftMessage;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One server's member of one group. It owns its roles, and makes every transition between them.
 * {@link MessageDispatcher} passes them their messages.
 *
 * <pre>
 * start, disk not proven current      -> RECOVERING ({@link Recovery})
 * start, own exclusion record         -> RECOVERING
 * start, disk proven current          -> FOLLOWER
 * any, two leaders of one term        -> RECOVERING, until a loss is accepted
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
  final MembershipEvidence membershipEvidence;
  final MessageDispatcher dispatcher;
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
  private final ForkStarter forkStarter;
  private @Nullable Recovery recovery;
  private @Nullable LeaderState leader;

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
    membershipEvidence = new MembershipEvidence(state);
    dispatcher = new MessageDispatcher(this, health, catchUpStreams, receiver, elector, quiescence);
  }

  /** Starts from {@code storedLog}, which is null for a replica that is new to the log. */
  void start(LogStore.@Nullable RecoveredLog storedLog) {
    recoveryStatus.checkDisk(storedLog);
    log.loadEntries(storedLog);
    state.exclusions().removeHeldRecords();
    if (recoveryStatus.isRecovering()) {
      recovery = new Recovery(state, appliedState, this);
    } else if (!state.exclusions().listHolderIds().isEmpty()) {
      recoveryStatus.markRecovering();
      recovery = new Recovery(state, appliedState, this);
      // The disk is proven, so only the holders must answer.
      recovery.tryTrustDisk();
    }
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

  /** Leaves every quorum. Its recovery requests make the other members do the same. */
  void stopAfterConflict() {
    LOGGER.error(
        "Server {} stops group {}, whose replicas may differ, because one term had the leaders {}",
        context.serverId,
        groupId,
        state.termLeaders().listLeaders());
    becomeFollower();
    recoveryStatus.markRecovering();
    recoveryStatus.publishLostIndex();
    context.tickSchedule.activateGroup(groupId);
    recovery = new Recovery(state, appliedState, this);
    recovery.start();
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
    catchUpStreams.tick();
    appliedState.tick();
  }

  /** Replaces {@link #tick} while the replica is quiescent, at longer intervals. */
  void tickWhileIdle() {
    log.tick();
    appliedState.tick();
    if (leader != null) {
      leader.tickWhileIdle();
    } else if (!quiescence.checkIdle()) {
      context.tickSchedule.activateGroup(groupId);
    }
  }

  /**
   * Returns whether {@code header} comes from the current term's leader or from the catch-up
   * source.
   */
  boolean isCurrentStream(RaftMessage.Header header) {
    if (isClosed || isQuarantined) {
      return false;
    }
    return header.catchUpId() == 0
        ? header.term() == hardStateStore.getTerm() && leader == null
        : recovery != null && recovery.isCurrentCatchUp(header.catchUpId());
  }

  @Override
  public void onPeerReplaced(Incarnation successor) {
    discardResponses(successor.serverId(), successor.continuityId());
  }

  @Override
  public void onClaimSuperseded(Incarnation successor) {
    Objects.requireNonNull(recovery).restartAfter(successor);
  }

  /** Discards the votes and acknowledgements of {@code serverId}, once for each {@code nonce}. */
  void discardResponses(int serverId, long nonce) {
    elector.discardVote(serverId);
    if (leader != null) {
      leader.discardAcknowledgements(serverId, nonce);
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
    if (state.termLeaders().recordLeader(hardStateStore.getTerm(), fencing.getOwnIncarnation())) {
      stopAfterConflict();
      return;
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
            state, appliedState, elector, receiver, leader, recovery, isQuarantined)
        .buildStatus();
  }
}
