package io.probekv.core.replication.raft;

import io.probekv.core.replication.apply.Applier;
import io.probekv.core.replication.apply.ReplicaHealth;
import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.context.Timeouts;
import io.probekv.core.replication.format.EntryTypes;
import io.probekv.core.replication.state.HardStateStore;
import io.probekv.core.replication.state.LeaderTracker;
import io.probekv.core.replication.state.RaftLog;
import io.probekv.core.replication.state.ReplicaState;
import io.probekv.core.replication.stream.LogSender;
import io.probekv.core.replication.stream.StreamSource;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.peer.Incarnation;
import io.probekv.protocol.peer.RaftMessage;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The leader's role for one term: it starts and stops the state machine's service, confirms the
 * leadership and transfers it. It owns the term's {@link LogReplicator} and {@link
 * MembershipChanger}.
 *
 * <p>The state machine serves once every entry in the log is applied, and stops while a transfer is
 * in progress.
 */
public final class LeaderState implements Applier.Proposer {
  /**
   * Two followers can commit without the leader's disk. The leader steps down before it buffers
   * more than this.
   */
  private static final long MAX_UNSYNCED_BYTES = 128 << 20;

  private static final long FIT_VOTER_TIMEOUT_MS = 500;

  /**
   * It completes when a quorum has answered a request after {@code sequence} and {@code readIndex}
   * is applied.
   */
  private record Confirmation(long sequence, long readIndex, Runnable onConfirmed) {}

  private final HostContext context;
  private final int groupId;
  private final RaftLog log;
  private final HardStateStore hardStateStore;
  private final LeaderTracker leaderTracker;
  private final ReplicaHealth health;
  private final StreamSource source;
  private final Applier applier;
  private final LogReplicator replicator;
  private final MembershipChanger membershipChanger;
  private final ArrayDeque<Confirmation> confirmations = new ArrayDeque<>();
  private boolean isConfirmationScheduled;
  private @Nullable LogSender transferTarget;
  private long transferAllowedAtMs;
  private long fitVoterDeadlineMs = Long.MAX_VALUE;

  public LeaderState(
      ReplicaState state, ReplicaHealth health, StreamSource source, Applier applier) {
    context = state.context();
    groupId = state.groupId();
    log = state.log();
    hardStateStore = state.hardStateStore();
    leaderTracker = state.leaderTracker();
    this.health = health;
    this.source = source;
    this.applier = applier;
    replicator = new LogReplicator(state, source);
    membershipChanger = new MembershipChanger(state, applier, replicator);
  }

  /** Appends the term's first entry, whose commit also commits those of earlier terms. */
  public void start() {
    replicator.appendEntry(EntryTypes.NO_OP, new byte[0]);
  }

  public MembershipChanger getMembershipChanger() {
    return membershipChanger;
  }

  public List<ReplicaStatus.Follower> getFollowerStatuses() {
    return replicator.streamSenders().map(LogSender::getStatus).toList();
  }

  /** Returns the index that every streaming follower has acknowledged. */
  public long getReplicatedIndex() {
    return replicator.getReplicatedIndex();
  }

  public String describeWait() {
    if (transferTarget != null) {
      return "transferring leadership to server " + transferTarget.peerId;
    }
    return applier.isServing()
        ? ""
        : "elected; waiting to commit and apply entry " + log.getLastIndex();
  }

  public boolean mustStepDown() {
    return replicator.getQuorumReplyAgeMs() > Timeouts.UNRESPONSIVE_MS
        || log.getUnsyncedBytes() > MAX_UNSYNCED_BYTES;
  }

  public void tick() {
    replicator.tick();
    if (transferTarget != null && !applier.isServing() && !leaderTracker.isTransferring()) {
      transferTarget = null;
      leaderTracker.setTransferTargetId(0);
      transferAllowedAtMs = context.getNowMs() + Timeouts.TRANSFER_RETRY_MS;
    }
    if (health.shouldAvoidLeading()) {
      startTransfer(0);
    }
  }

  /** Precedes every tick. Returns whether the leader needs no further ones. */
  public boolean checkIdle() {
    return replicator.quiescence.isDue()
        && hasNoPendingWork()
        && replicator.quiescence.tryQuiesce();
  }

  /** Replaces {@link #tick} while the leader is idle. */
  public void tickWhileIdle() {
    if (hasNoPendingWork()) {
      replicator.quiescence.probeUnresponsiveFollowers();
    } else {
      replicator.quiescence.recordActivity();
    }
  }

  private boolean hasNoPendingWork() {
    return applier.isServing()
        && applier.getAppliedIndex() == log.getLastIndex()
        && transferTarget == null
        && confirmations.isEmpty()
        && log.getMembership().learners().isEmpty()
        && !log.getMembership().isJoint()
        && !health.shouldAvoidLeading()
        && !mustStepDown();
  }

  /** Precedes the handling of every message. Only a follower's replies keep it quiescent. */
  public void observeMessage(int from, RaftMessage message) {
    if (message instanceof RaftMessage.QuiesceAccepted acceptance) {
      LogSender sender = replicator.findSender(from);
      if (sender != null) {
        replicator.quiescence.handleAcceptance(sender, acceptance);
      }
    } else if (message instanceof RaftMessage.AppendAccepted) {
      context.tickSchedule.activateGroup(groupId);
    } else {
      replicator.quiescence.recordActivity();
    }
  }

  @Override
  public long getIndexOnAllMembers() {
    return replicator
        .streamSenders()
        .mapToLong(LogSender::getMatchIndex)
        .reduce(log.getDurableIndex(), Math::min);
  }

  @Override
  public boolean areAllVotersStreaming() {
    return replicator
        .streamSenders()
        .filter(sender -> log.getMembership().isVoter(sender.peerId))
        .allMatch(LogSender::isStreaming);
  }

  @Override
  public long appendCommand(byte[] command) {
    return replicator.appendEntry(EntryTypes.COMMAND, command);
  }

  public void sendHeartbeats() {
    replicator.sendHeartbeats();
  }

  public void handleReply(int from, RaftMessage.StreamReply reply) {
    LogSender sender = replicator.findSender(from);
    if (sender != null) {
      sender.handleReply(reply);
      continueTransfer();
      advanceCommitIndex();
    }
  }

  /** See {@link LogSender#discardAcknowledgements}. */
  public void discardAcknowledgements(int serverId, long nonce) {
    LogSender sender = replicator.findSender(serverId);
    if (sender != null) {
      sender.discardAcknowledgements(nonce);
    }
  }

  public void advanceCommitIndex() {
    replicator.advanceCommitIndex();
    membershipChanger.notifyRemovedServer();
    applier.applyCommittedEntries();
  }

  public void onEntriesApplied() {
    if (!applier.isServing()
        && transferTarget == null
        && applier.getAppliedIndex() == log.getLastIndex()) {
      applier.startServing(this);
    }
    completeConfirmations();
  }

  @Override
  public void confirmLeadership(Runnable onConfirmed) {
    addConfirmation(log.getCommitIndex(), onConfirmed);
  }

  /** Like {@link #confirmLeadership}, but also logs {@code incarnation} and awaits its commit. */
  public void commitIncarnation(Incarnation incarnation, Runnable onConfirmed) {
    if (applier.isServing()) {
      long index = membershipChanger.logIncarnation(incarnation);
      addConfirmation(Math.max(index, log.getCommitIndex()), onConfirmed);
    }
  }

  private void addConfirmation(long readIndex, Runnable onConfirmed) {
    confirmations.addLast(new Confirmation(source.allocateSequence(), readIndex, onConfirmed));
    if (!isConfirmationScheduled) {
      isConfirmationScheduled = true;
      context.loop.runAtTurnEnd(this::requestConfirmations);
    }
  }

  private void requestConfirmations() {
    isConfirmationScheduled = false;
    if (confirmations.isEmpty()) {
      return;
    }
    replicator.sendConfirmation(confirmations.getLast().sequence());
    completeConfirmations();
  }

  private void completeConfirmations() {
    if (confirmations.isEmpty()) {
      return;
    }
    long confirmedSequence = replicator.getConfirmedSequence();
    while (!confirmations.isEmpty()
        && confirmations.getFirst().sequence() < confirmedSequence
        && confirmations.getFirst().readIndex() <= applier.getAppliedIndex()) {
      confirmations.removeFirst().onConfirmed().run();
    }
  }

  /**
   * Starts a transfer to {@code targetId}, or to the best voter if it is 0. Returns whether such a
   * transfer is in progress.
   */
  public boolean startTransfer(int targetId) {
    if (transferTarget != null) {
      return targetId == 0 || targetId == transferTarget.peerId;
    }
    // A successor would start a snapshot again from its first chunk.
    boolean shouldFinishSnapshot =
        !health.shouldAvoidLeading()
            && replicator.streamSenders().anyMatch(LogSender::isSendingSnapshot);
    if (shouldFinishSnapshot || context.getNowMs() < transferAllowedAtMs) {
      return false;
    }
    boolean awaitsFitVoter = targetId == 0 && shouldAwaitFitVoter();
    transferTarget =
        replicator
            .streamSenders()
            .filter(
                sender ->
                    (targetId == 0 || sender.peerId == targetId)
                        && log.getMembership().isVoter(sender.peerId)
                        && sender.isCaughtUp()
                        && (!awaitsFitVoter || isFitVoter(sender)))
            .max(
                Comparator.comparing(this::isFitVoter)
                    .thenComparing(sender -> sender.peerId != context.getLastTransferTargetId())
                    .thenComparingLong(LogSender::getMatchIndex))
            .orElse(null);
    if (transferTarget == null) {
      return false;
    }
    leaderTracker.restartTransferTimer();
    leaderTracker.setTransferTargetId(transferTarget.peerId);
    replicator.quiescence.recordActivity();
    context.setLastTransferTargetId(transferTarget.peerId);
    applier
        .getStateMachine()
        .drainLeadership(
            context.isHandingOver(),
            () -> {
              leaderTracker.restartTransferTimer();
              stopServing();
              continueTransfer();
            });
    return true;
  }

  private boolean isFitVoter(LogSender sender) {
    return log.getMembership().isVoter(sender.peerId)
        && !context.cluster.isIneligibleLeader(sender.peerId);
  }

  /**
   * A busy voter is often behind for a moment, which must not send the leadership to a slow one.
   */
  private boolean shouldAwaitFitVoter() {
    fitVoterDeadlineMs = Math.min(fitVoterDeadlineMs, context.getNowMs() + FIT_VOTER_TIMEOUT_MS);
    return context.getNowMs() < fitVoterDeadlineMs
        && replicator
            .streamSenders()
            .anyMatch(sender -> isFitVoter(sender) && sender.isStreaming());
  }

  private void continueTransfer() {
    if (transferTarget != null
        && !applier.isServing()
        && transferTarget.getMatchIndex() == log.getLastIndex()) {
      context.loop.send(
          transferTarget.peerId, new RaftMessage.TimeoutNow(groupId, hardStateStore.getTerm()));
    }
  }

  private void stopServing() {
    replicator.serveAllFollowers();
    confirmations.clear();
    applier.stopServing();
  }

  public void close() {
    replicator.close();
    stopServing();
  }
}
