package io.probekv.core.replication;

import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.peer.Incarnation;
import io.probekv.protocol.peer.LogEntry;
import io.probekv.protocol.peer.RaftMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The leader's role for one term: replication, commit, confirmation of leadership, membership
 * change and transfer.
 *
 * <p>The state machine serves once every entry in the log is applied, and stops while a transfer is
 * in progress.
 */
final class Leadership {
  /**
   * Two followers can commit without the leader's disk. The leader steps down before it buffers
   * more than this.
   */
  private static final long MAX_UNSYNCED_BYTES = 128 << 20;

  /**
   * It completes when a quorum has answered a request after {@code sequence} and {@code readIndex}
   * is applied.
   */
  private record Confirmation(long sequence, long readIndex, Runnable onConfirmed) {}

  private final Replica replica;
  private final HostContext context;
  private final RaftLog log;
  private final Applier applier;
  private final long firstIndex;
  private final List<LogSender> senders = new ArrayList<>();
  private final ArrayDeque<Confirmation> confirmations = new ArrayDeque<>();
  private final Map<Incarnation, Long> incarnationIndexes = new HashMap<>();
  private final AppendScheduler scheduler;
  private boolean isConfirmationScheduled;
  private int removedServerId;
  private @Nullable LogSender transferTarget;

  private long transferAllowedAtMs;

  Leadership(Replica replica, Applier applier) {
    this.replica = replica;
    this.applier = applier;
    context = replica.context;
    log = replica.log;
    firstIndex = log.getLastIndex() + 1;
    scheduler = new AppendScheduler(replica, senders);
    for (int memberId : log.getMembership().getMembers()) {
      if (memberId != context.serverId) {
        senders.add(new LogSender(replica, memberId, 0));
      }
    }
  }

  /** Returns where requests should go: to the target during a transfer. */
  int getEffectiveLeaderId() {
    return transferTarget == null ? context.serverId : transferTarget.peerId;
  }

  List<ReplicaStatus.Follower> getFollowerStatuses() {
    return senders.stream().map(LogSender::getStatus).toList();
  }

  String describeWait() {
    if (transferTarget != null) {
      return "transferring leadership to server " + transferTarget.peerId;
    }
    return applier.isServing()
        ? ""
        : "elected; waiting to commit and apply entry " + log.getLastIndex();
  }

  /** Returns the index that every streaming follower has acknowledged. */
  long getReplicatedIndex() {
    long index = Long.MAX_VALUE;
    for (LogSender sender : senders) {
      if (!sender.isProbing()) {
        index = Math.min(index, sender.getMatchIndex());
      }
    }
    return index;
  }

  @Nullable LogSender findSender(int serverId) {
    for (LogSender sender : senders) {
      if (sender.peerId == serverId) {
        return sender;
      }
    }
    return null;
  }

  void tick() {
    long quorumSilenceMs =
        context.nowMs - getQuorumValue(context.nowMs, LogSender::getLastReplyAtMs);
    if (quorumSilenceMs > Timeouts.UNRESPONSIVE_MS || log.getUnsyncedBytes() > MAX_UNSYNCED_BYTES) {
      replica.becomeFollower();
      return;
    }
    scheduler.tick();
    senders.forEach(LogSender::tick);
    if (transferTarget != null && !applier.isServing() && !replica.isTransferring()) {
      transferTarget = null;
      transferAllowedAtMs = context.nowMs + Timeouts.TRANSFER_RETRY_MS;
    }
    if (replica.shouldAvoidLeading()) {
      startTransfer(0);
    }
  }

  long appendEntry(int type, byte[] payload) {
    log.appendEntries(
        log.getLastIndex() + 1, List.of(new LogEntry(replica.getTerm(), type, payload)));
    scheduler.sendEntry(payload.length);
    return log.getLastIndex();
  }

  void sendHeartbeats() {
    senders.forEach(LogSender::sendHeartbeat);
  }

  void handleReply(int from, RaftMessage.StreamReply reply) {
    LogSender sender = findSender(from);
    if (sender != null) {
      sender.handleReply(reply);
      continueTransfer();
      advanceCommitIndex();
    }
  }

  void advanceCommitIndex() {

    long index = getQuorumValue(log.getDurableIndex(), LogSender::getMatchIndex);
    // Counting replicas commits only entries of the leader's own term.
    if (index >= firstIndex) {
      log.advanceCommitIndex(index);
    }
    scheduler.recordProgress(getConfirmedSequence());
    if (removedServerId != 0 && !isMembershipChanging()) {
      replica.notifyIfRemoved(removedServerId);
      removedServerId = 0;
    }
    applier.applyCommittedEntries();
  }

  void onEntriesApplied() {
    if (!applier.isServing()
        && transferTarget == null
        && applier.getAppliedIndex() == log.getLastIndex()) {
      applier.startServing();
    }
    completeConfirmations();
  }

  /**
   * Returns the largest value that a quorum of voters has reached. The leader is always a voter.
   */
  private long getQuorumValue(long ownValue, ToLongFunction<LogSender> getValue) {
    return log.getMembership()
        .getQuorumValue(voterId -> getVoterValue(voterId, ownValue, getValue));
  }

  private long getVoterValue(int voterId, long ownValue, ToLongFunction<LogSender> getValue) {
    if (voterId == context.serverId) {
      return ownValue;
    }
    LogSender sender = Objects.requireNonNull(findSender(voterId));
    return sender.isRecovering() ? 0 : getValue.applyAsLong(sender);
  }

  void confirmLeadership(Runnable onConfirmed) {
    if (applier.isServing()) {
      addConfirmation(log.getCommitIndex(), onConfirmed);
    }
  }

  /** Like {@link #confirmLeadership}, but also logs {@code incarnation} and awaits its commit. */
  void commitIncarnation(Incarnation incarnation, Runnable onConfirmed) {
    if (applier.isServing()) {
      long index =
          incarnationIndexes.computeIfAbsent(
              incarnation,
              added ->
                  appendEntry(EntryTypes.INCARNATION, EntryTypes.INCARNATION_CODEC.encode(added)));
      addConfirmation(Math.max(index, log.getCommitIndex()), onConfirmed);
    }
  }

  private void addConfirmation(long readIndex, Runnable onConfirmed) {
    confirmations.addLast(new Confirmation(replica.drawSequence(), readIndex, onConfirmed));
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
    scheduler.sendConfirmation(confirmations.getLast().sequence());
    completeConfirmations();
  }

  private void completeConfirmations() {
    if (confirmations.isEmpty()) {
      return;
    }
    long confirmedSequence = getConfirmedSequence();
    while (!confirmations.isEmpty()
        && confirmations.getFirst().sequence() < confirmedSequence
        && confirmations.getFirst().readIndex() <= applier.getAppliedIndex()) {
      confirmations.removeFirst().onConfirmed().run();
    }
  }

  private long getConfirmedSequence() {
    return getQuorumValue(Long.MAX_VALUE, LogSender::getAcknowledgedSequence);
  }

  boolean isMembershipChanging() {
    return log.getMembership().index() > log.getCommitIndex();
  }

  /**
   * A serving leader has committed an entry of its term, without which single-server changes are
   * unsafe.
   */
  private boolean canChangeMembership() {
    return applier.isServing() && transferTarget == null && !isMembershipChanging();
  }

  boolean addLearner(int serverId) {
    Membership membership = log.getMembership();
    if (!canChangeMembership() || membership.isMember(serverId)) {
      return false;
    }
    senders.add(new LogSender(replica, serverId, 0));
    proposeMembership(
        membership.voters(),
        addServer(membership.learners(), serverId),
        membership.stayingVoters());
    return true;
  }

  boolean promoteLearner(int serverId, int outgoingId) {
    Membership membership = log.getMembership();
    LogSender sender = findSender(serverId);
    if (!canChangeMembership()
        || membership.isVoter(serverId)
        || sender == null
        || !sender.isCaughtUp()) {
      return false;
    }
    if (membership.isJoint()) {
      leaveJointMembership();
      return false;
    }
    List<Integer> voters = membership.voters();
    boolean isReplacement =
        voters.size() == ClusterMap.REPLICATION_FACTOR && membership.isVoter(outgoingId);
    proposeMembership(
        addServer(voters, serverId),
        removeServer(membership.learners(), serverId),
        isReplacement ? removeServer(voters, outgoingId) : List.of());
    return true;
  }

  /** Refuses to remove a voter if the remaining ones that keep up would be no quorum. */
  boolean removeMember(int serverId) {
    Membership membership = log.getMembership();
    LogSender sender = findSender(serverId);
    List<Integer> voters = removeServer(membership.voters(), serverId);

    if (!canChangeMembership()
        || sender == null
        || (membership.isVoter(serverId) && !hasHealthyMajority(voters))) {
      return false;
    }
    if (membership.stayingVoters().contains(serverId)) {
      leaveJointMembership();
      return false;
    }
    // If the removed server got the entry, its longer log could block an election that it may not
    // win.
    sender.close();
    senders.remove(sender);
    removedServerId = serverId;
    proposeMembership(
        voters,
        removeServer(membership.learners(), serverId),
        membership.isVoter(serverId) ? List.of() : membership.stayingVoters());
    return true;
  }

  /**
   * Must precede the removal of a staying voter, or a fifth voter. Either would allow a majority
   * that has neither staying voter.
   */
  private void leaveJointMembership() {
    Membership membership = log.getMembership();
    if (hasHealthyMajority(membership.voters())) {
      proposeMembership(membership.voters(), membership.learners(), List.of());
    }
  }

  private boolean hasHealthyMajority(List<Integer> voters) {
    return 1
            + senders.stream()
                .filter(sender -> voters.contains(sender.peerId) && sender.isCaughtUp())
                .count()
        > voters.size() / 2;
  }

  private void proposeMembership(
      List<Integer> voters, List<Integer> learners, List<Integer> stayingVoters) {
    scheduler.serveAllFollowers();
    appendEntry(
        EntryTypes.MEMBERSHIP,
        EntryTypes.MEMBERSHIP_CODEC.encode(
            new Membership(log.getLastIndex() + 1, voters, learners, stayingVoters)));
  }

  private static List<Integer> addServer(List<Integer> serverIds, int serverId) {
    List<Integer> result = new ArrayList<>(serverIds);
    result.add(serverId);
    return result;
  }

  private static List<Integer> removeServer(List<Integer> serverIds, int serverId) {
    return serverIds.stream().filter(id -> id != serverId).toList();
  }

  /**
   * Starts a transfer to {@code targetId}, or to the best voter if it is 0. Returns whether such a
   * transfer is in progress.
   */
  boolean startTransfer(int targetId) {
    if (transferTarget != null) {
      return targetId == 0 || targetId == transferTarget.peerId;
    }
    // A successor would start a snapshot again from its first chunk.
    boolean shouldFinishSnapshot =
        !replica.shouldAvoidLeading() && senders.stream().anyMatch(LogSender::isSendingSnapshot);
    if (shouldFinishSnapshot || context.nowMs < transferAllowedAtMs) {
      return false;
    }
    transferTarget =
        senders.stream()
            .filter(
                sender ->
                    (targetId == 0 || sender.peerId == targetId)
                        && log.getMembership().isVoter(sender.peerId)
                        && sender.isCaughtUp())
            .max(
                Comparator.comparing(
                        (LogSender sender) -> sender.peerId != context.lastTransferTargetId)
                    .thenComparingLong(LogSender::getMatchIndex))
            .orElse(null);
    if (transferTarget == null) {
      return false;
    }
    replica.restartTransferTimer();
    context.lastTransferTargetId = transferTarget.peerId;
    applier
        .getStateMachine()
        .drainLeadership(
            () -> {
              replica.restartTransferTimer();
              stopServing();
              continueTransfer();
            });
    return true;
  }

  private void continueTransfer() {
    if (transferTarget != null
        && !applier.isServing()
        && transferTarget.getMatchIndex() == log.getLastIndex()) {
      context.loop.send(
          transferTarget.peerId, new RaftMessage.TimeoutNow(replica.groupId, replica.getTerm()));
    }
  }

  private void stopServing() {
    scheduler.serveAllFollowers();
    confirmations.clear();
    applier.stopServing();
  }

  void close() {
    scheduler.close();
    senders.forEach(LogSender::close);
    stopServing();
  }
}
