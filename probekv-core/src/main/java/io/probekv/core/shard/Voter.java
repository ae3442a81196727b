package io.probekv.core.shard;

import io.micrometer.core.instrument.Counter;
import io.probekv.core.replication.LossEpochs;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.core.shard.state.ShardState;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.Vote;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A shard leader's side of the one-round commit: logs prepares and fences, votes, and applies
 * outcomes.
 *
 * <p>A prepare with dependencies is logged at once, but has no vote until they have all committed,
 * and is refused if one aborts. Every leader derives the same vote from the log and those outcomes.
 *
 * <p>A vote is on one attempt of a transaction, which its start timestamp identifies.
 */
final class Voter {
  static final Vote.Refused CANCELLED =
      new Vote.Refused(
          ErrorCode.UNAVAILABLE, "had not prepared the transaction when it was cancelled");

  private static final Vote.Refused DEPENDENCY_FAILED =
      new Vote.Refused(
          ErrorCode.ABORTED,
          "aborted the transaction because the previous writer of a key aborted or is in doubt");
  private static final Vote.Refused REPEATED_DECLINE =
      new Vote.Refused(ErrorCode.UNAVAILABLE, "declined the transaction, but its reply was lost");
  private static final Vote.Refused WITHDRAWN =
      new Vote.Refused(ErrorCode.UNAVAILABLE, "withdrew this attempt to commit");
  private static final Vote.Withdrawn REPEATED_WITHDRAWAL = new Vote.Withdrawn(null, List.of());
  private static final int MAX_UNAPPLIED_FENCES = 10_000;

  /** Further listeners are dropped; their senders ask again. */
  private static final int MAX_FENCE_LISTENERS = 4;

  private record AttemptId(TxnId txnId, long startTimestamp) {}

  private record DependencyOutcome(
      ShardTransaction dependent, ShardTransaction writer, boolean committed) {}

  private final LeaderContext context;
  private final ShardState state;
  private final LockService locks;
  private final EarlyRelease earlyRelease;
  private final Counter dependencyAbortCounter;

  /** The fences that are in the log and not yet applied, each with the listeners for its vote. */
  private final Map<AttemptId, List<Consumer<Vote>>> unappliedFences = new HashMap<>();

  /** A work queue, because a chain of dependencies can be too long for recursion. */
  private final ArrayDeque<DependencyOutcome> dependencyOutcomes = new ArrayDeque<>();

  Voter(LeaderContext context, LockService locks) {
    this.context = context;
    this.state = context.state;
    this.locks = locks;
    this.earlyRelease = locks.getEarlyRelease();
    this.dependencyAbortCounter =
        context.loop.getMeters().counter("probekv.transactions.dependency.aborts");
  }

  /** Logs {@code request}, whose locks are all granted. */
  void logPrepare(ShardTransaction transaction, ShardMessage.Prepare request) {
    List<Key> refusedKeys = locks.getStripes().listRefusedKeys(transaction, request);
    if (!refusedKeys.isEmpty()) {
      withdrawPrepare(transaction, request, new Vote.Withdrawn(null, refusedKeys));
      return;
    }
    PrepareBuilder builder = new PrepareBuilder(request, context);
    String failure = builder.resolveWrites(transaction, locks.getTable());
    if (failure != null) {
      locks.declinePrepare(transaction, request, failure);
      return;
    }
    earlyRelease.addWriteDependencies(transaction, request.writes());
    ShardCommand.Prepare prepare = builder.buildPrepare(transaction.dependencies);
    transaction.phase = ShardTransaction.Phase.PROPOSED;
    transaction.prepare = prepare;
    locks.getStripes().recordPrepare(transaction, prepare.writes());
    context.feed.describePrepare(request, prepare);
    context.log.appendCommand(
        prepare,
        builder.getPayloadBytes(),
        isAheadOfOtherParticipant(request),
        () -> onPrepareApplied(transaction, prepare));
    if (request.holdsAllLocks()) {
      transaction.releasesEarly = true;
      earlyRelease.releaseContendedLocks(transaction, prepare.writes());
    }
  }

  /**
   * Returns whether this shard is on the coordinator's server, and so votes one round trip before a
   * participant that is not. In a cluster of three, each turn already has a packet for every peer.
   */
  private boolean isAheadOfOtherParticipant(ShardMessage.Prepare request) {
    int serverId = context.loop.getServerId();
    if (request.txnId().serverId() == serverId
        && context.environment.router.getClusterMap().servers().size()
            > ClusterMap.REPLICATION_FACTOR) {
      for (int shardId : request.participants()) {
        if (context.getLeaderId(shardId) != serverId) {
          return true;
        }
      }
    }
    return false;
  }

  void refusePrepare(ShardMessage.Prepare request, Vote.Refused refusal) {
    if (refusal.code() == ErrorCode.CONDITION_FAILED) {
      declinePrepare(request, refusal.message());
      return;
    }
    forceVote(
        new ShardCommand.Fence(request.txnId(), request.startTimestamp(), refusal),
        vote -> sendVote(request, vote, false));
  }

  /** A decline reports a read, so the writes of every later leader must follow its timestamp. */
  private void declinePrepare(ShardMessage.Prepare request, String violation) {
    Vote declined = new Vote.Declined(context.raiseCeilingToClock(), violation);
    forceVote(
        new ShardCommand.Fence(request.txnId(), request.startTimestamp(), REPEATED_DECLINE),
        vote -> sendVote(request, vote.equals(REPEATED_DECLINE) ? declined : vote, false));
  }

  /** Refuses the attempt {@code request}, which is not logged, so that it can be repeated. */
  void withdrawPrepare(
      ShardTransaction transaction, ShardMessage.Prepare request, Vote.Withdrawn cause) {
    abortAttempt(transaction, request.startTimestamp());
    forceVote(
        new ShardCommand.Fence(request.txnId(), request.startTimestamp(), WITHDRAWN),
        vote -> sendVote(request, vote.equals(WITHDRAWN) ? cause : vote, false));
  }

  /** Answers once a late copy of the attempt's prepare would be refused. */
  void handleWithdrawal(ShardMessage.Withdraw withdraw) {
    long startTimestamp = withdraw.startTimestamp();
    ShardTransaction transaction = locks.findTransaction(withdraw.txnId());
    if (transaction != null
        && transaction.withdrawnTimestamp < startTimestamp
        && transaction.getStartTimestamp() <= startTimestamp) {
      abortAttempt(transaction, startTimestamp);
    }
    forceVote(
        new ShardCommand.Fence(withdraw.txnId(), startTimestamp, WITHDRAWN),
        vote -> sendVote(withdraw, vote, false));
  }

  /**
   * Returns the transaction {@code txnId}, without any attempt before {@code startTimestamp}. A
   * coordinator starts an attempt only after a durable refusal of the one before.
   */
  @Nullable ShardTransaction endEarlierAttempt(TxnId txnId, long startTimestamp) {
    ShardTransaction transaction = locks.findTransaction(txnId);
    long currentTimestamp = transaction == null ? 0 : transaction.getStartTimestamp();
    if (transaction == null || currentTimestamp == 0 || currentTimestamp >= startTimestamp) {
      return transaction;
    }
    abortAttempt(transaction, currentTimestamp);
    return transaction.released ? null : transaction;
  }

  /** Aborts the attempts up to {@code startTimestamp}, and keeps the read locks if it can. */
  private void abortAttempt(ShardTransaction transaction, long startTimestamp) {
    if (transaction.hasAbortedDependency
        || transaction.releasesEarly
        || transaction.phase == ShardTransaction.Phase.ABORTING) {
      decideTransaction(transaction.getTxnId(), ShardMessage.ABORTED);
      return;
    }
    logOutcome(transaction, ShardMessage.ABORTED);
    locks.releaseAttempt(transaction, startTimestamp);
    transaction.notifyVoteListeners(WITHDRAWN);
  }

  void handleDecision(ShardMessage.Decide decide) {
    ShardTransaction transaction = locks.findTransaction(decide.txnId());
    // A deposed leader may still have an earlier attempt.
    if (decide.commitTimestamp() == ShardMessage.ABORTED
        || (transaction != null && transaction.getStartTimestamp() == decide.startTimestamp())) {
      decideTransaction(decide.txnId(), decide.commitTimestamp());
    }
  }

  void cancelPrepare(ShardMessage.Cancel cancel) {
    ShardTransaction transaction = locks.findTransaction(cancel.txnId());
    if (transaction != null && transaction.prepare == null) {
      locks.releaseTransaction(transaction);
    }
    forceVote(
        new ShardCommand.Fence(cancel.txnId(), cancel.startTimestamp(), CANCELLED),
        vote -> sendVote(cancel, vote, false));
  }

  /**
   * Returns whether {@code request} was received before or is obsolete, and repeats the vote if
   * there is one.
   */
  boolean answerRepeatedPrepare(
      @Nullable ShardTransaction transaction, ShardMessage.Prepare request) {
    if ((transaction != null && transaction.getStartTimestamp() > request.startTimestamp())
        || (!unappliedFences.isEmpty()
            && unappliedFences.containsKey(
                new AttemptId(request.txnId(), request.startTimestamp())))) {
      return true;
    }
    // The lost response may have carried a blocking notice, so the repeated one always does.
    if (transaction != null
        && (transaction.phase == ShardTransaction.Phase.PREPARING || transaction.isVotePending())) {
      if (transaction.request == null) {
        transaction.addVoteListener(vote -> sendVote(request, vote, true));
      }
      return true;
    }
    Vote vote = state.findVote(request.txnId(), request.startTimestamp());
    if (vote != null) {
      sendVote(request, vote, true);
    }
    return vote != null;
  }

  /**
   * Passes this shard's vote to {@code onVote}, after logging {@code fence} if it has none. There
   * may be no answer while the vote is pending; the sender asks again.
   */
  void forceVote(ShardCommand.Fence fence, Consumer<Vote> onVote) {
    ShardTransaction transaction = endEarlierAttempt(fence.txnId(), fence.startTimestamp());
    if (transaction != null && transaction.getStartTimestamp() > fence.startTimestamp()) {
      onVote.accept(WITHDRAWN);
      return;
    }
    if (transaction != null && transaction.isVotePending()) {
      transaction.addVoteListener(onVote);
      return;
    }
    if (transaction != null
        && transaction.prepare == null
        && transaction.withdrawnTimestamp < fence.startTimestamp()) {
      locks.releaseTransaction(transaction);
    }
    Vote vote = state.findVote(fence.txnId(), fence.startTimestamp());
    if (vote != null) {
      onVote.accept(vote);
      return;
    }
    AttemptId attemptId = new AttemptId(fence.txnId(), fence.startTimestamp());
    List<Consumer<Vote>> listeners = unappliedFences.get(attemptId);
    if (listeners != null && listeners.size() < MAX_FENCE_LISTENERS) {
      listeners.add(onVote);
    } else if (listeners == null && unappliedFences.size() < MAX_UNAPPLIED_FENCES) {
      unappliedFences.put(attemptId, new ArrayList<>(List.of(onVote)));
      context.log.appendCommand(
          fence,
          () ->
              Objects.requireNonNull(unappliedFences.remove(attemptId))
                  .forEach(listener -> listener.accept(fence.vote())));
    }
  }

  /**
   * Applies an outcome that durable votes decided, and releases the locks without waiting for the
   * log.
   */
  void decideTransaction(TxnId txnId, long commitTimestamp) {
    ShardTransaction transaction = locks.findTransaction(txnId);
    if (transaction == null) {
      return;
    }
    boolean committed = commitTimestamp != ShardMessage.ABORTED;
    if (committed && transaction.isVotePending()) {
      // Another leader cast this shard's vote. The prepare or a dependency is not applied here yet,
      // so the locks stay, and recovery learns the outcome again.
      return;
    }
    logOutcome(
        transaction, committed ? raiseToVote(transaction, commitTimestamp) : commitTimestamp);
    finishTransaction(transaction, committed);
  }

  /**
   * An accepted loss can replace the vote that decided {@code commitTimestamp} by a later one,
   * which a deposed leader had logged for a resent prepare.
   */
  private long raiseToVote(ShardTransaction transaction, long commitTimestamp) {
    return transaction.prepare != null && LossEpochs.isAfterLoss(context.replica.getTerm())
        ? Math.max(commitTimestamp, transaction.prepare.timestamp())
        : commitTimestamp;
  }

  /** Precedes the release, which puts the outcome ahead of every record that relies on it. */
  private void logOutcome(ShardTransaction transaction, long commitTimestamp) {
    if (transaction.prepare != null) {
      state.applyOutcomeEarly(transaction.getTxnId(), commitTimestamp);
      context.log.appendLazily(new ShardCommand.Outcome(transaction.getTxnId(), commitTimestamp));
    }
  }

  /**
   * Proposes an abort that holds only if this leader still leads, so nothing follows from it until
   * it is applied.
   */
  void proposeAbort(ShardTransaction transaction, Vote vote) {
    transaction.phase = ShardTransaction.Phase.ABORTING;
    transaction.releasesEarly = false;
    context.log.appendCommand(
        new ShardCommand.Outcome(transaction.getTxnId(), ShardMessage.ABORTED),
        () -> {
          if (!transaction.released) {
            finishTransaction(transaction, false);
            publishVote(transaction, vote, false);
          }
        });
  }

  /**
   * Links a transaction that an earlier leader prepared to its dependencies, which precede it in
   * the log.
   */
  void restoreVote(ShardTransaction transaction, ShardCommand.Prepare prepare) {
    for (TxnId writerId : prepare.dependencies()) {
      ShardTransaction writer = locks.findTransaction(writerId);
      if (writer == null) {
        transaction.hasAbortedDependency = true;
      } else {
        transaction.addDependency(writer);
      }
    }
    transaction.phase = ShardTransaction.Phase.DEPENDENT;
    tryCastVote(transaction);
  }

  /**
   * Aborts the dependents of stalled writers, so that an in-doubt transaction leaves no others in
   * doubt.
   */
  void abortStalledDependents() {
    for (ShardTransaction writer : earlyRelease.restoreStalledWriters()) {
      for (ShardTransaction dependent : List.copyOf(writer.dependents)) {
        if (dependent.released || dependent.phase == ShardTransaction.Phase.ABORTING) {
          continue;
        }
        if (dependent.prepare == null) {
          abortDependent(dependent);
        } else if (!dependent.prepare.isCommit()) {
          // This leader proposed the prepare, so no earlier one can have voted for it.
          dependencyAbortCounter.increment();
          proposeAbort(dependent, DEPENDENCY_FAILED);
        }
      }
    }
  }

  private void onPrepareApplied(ShardTransaction transaction, ShardCommand.Prepare prepare) {
    if (prepare.isCommit()) {
      publishVote(transaction, new Vote.Committed(prepare.timestamp()), false);
      finishTransaction(transaction, true);
    } else if (!transaction.released
        && transaction.phase == ShardTransaction.Phase.PROPOSED
        && transaction.getStartTimestamp() == prepare.startTimestamp()) {
      transaction.phase = ShardTransaction.Phase.DEPENDENT;
      tryCastVote(transaction);
    }
  }

  /** Votes if the prepare is durable and the outcomes of its dependencies determine the vote. */
  private void tryCastVote(ShardTransaction transaction) {
    if (transaction.phase != ShardTransaction.Phase.DEPENDENT) {
      return;
    }
    if (transaction.hasAbortedDependency) {
      publishVote(transaction, DEPENDENCY_FAILED, false);
      decideTransaction(transaction.getTxnId(), ShardMessage.ABORTED);
    } else if (transaction.dependencies.isEmpty()) {
      ShardCommand.Prepare prepare = state.getPrepare(transaction.getTxnId());
      transaction.prepare = prepare;
      transaction.phase = ShardTransaction.Phase.PREPARED;
      if (prepare.participants().length == 1) {
        publishVote(transaction, new Vote.Committed(prepare.timestamp()), false);
        decideTransaction(prepare.txnId(), prepare.timestamp());
      } else {
        publishVote(
            transaction,
            new Vote.Prepared(prepare.timestamp()),
            locks.getDetector().takeBlockingNotice(transaction));
      }
    }
  }

  private void finishTransaction(ShardTransaction transaction, boolean committed) {
    earlyRelease.removeWrites(transaction, committed);
    locks.releaseDecidedTransaction(transaction);
    notifyDependents(transaction, committed);
  }

  private void notifyDependents(ShardTransaction writer, boolean committed) {
    if (writer.dependents.isEmpty()) {
      return;
    }
    boolean isNested = !dependencyOutcomes.isEmpty();
    writer.dependents.forEach(
        dependent -> dependencyOutcomes.add(new DependencyOutcome(dependent, writer, committed)));
    writer.dependents = List.of();
    while (!isNested && !dependencyOutcomes.isEmpty()) {
      resolveDependency(dependencyOutcomes.element());
      dependencyOutcomes.remove();
    }
  }

  private void resolveDependency(DependencyOutcome outcome) {
    ShardTransaction dependent = outcome.dependent();
    if (dependent.released) {
      return;
    }
    if (outcome.committed()) {
      dependent.dependencies.remove(outcome.writer());
      tryCastVote(dependent);
    } else {
      abortDependent(dependent);
    }
  }

  private void abortDependent(ShardTransaction dependent) {
    dependencyAbortCounter.increment();
    if (dependent.prepare == null) {
      locks.failTransaction(dependent, DEPENDENCY_FAILED.code(), DEPENDENCY_FAILED.message());
      return;
    }
    // The refusal must wait until the prepare is durable, but the chain must not grow meanwhile.
    dependent.hasAbortedDependency = true;
    earlyRelease.removeWrites(dependent, false);
    notifyDependents(dependent, false);
    tryCastVote(dependent);
  }

  private void publishVote(ShardTransaction transaction, Vote vote, boolean blocksOthers) {
    if (transaction.request != null) {
      sendVote(transaction.request, vote, blocksOthers);
    }
    transaction.notifyVoteListeners(vote);
  }

  private void sendVote(ShardMessage.Call call, Vote vote, boolean blocksOthers) {
    context.environment.sendResponse(
        new CoordinatorMessage.Voted(
            call.txnId(),
            call.waitId(),
            vote.equals(WITHDRAWN) ? REPEATED_WITHDRAWAL : vote,
            blocksOthers,
            context.loop.getQueueingDelayMicros()));
  }
}
