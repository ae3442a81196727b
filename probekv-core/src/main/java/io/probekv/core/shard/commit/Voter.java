package io.probekv.core.shard.commit;

import io.micrometer.core.instrument.Counter;
import io.probekv.core.replication.LossEpochs;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.shard.locking.EarlyRelease;
import io.probekv.core.shard.locking.LockService;
import io.probekv.core.shard.locking.ShardTransaction;
import io.probekv.core.shard.locking.TransactionRegistry;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.core.shard.state.ShardState;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.Vote;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;

/**
 * A shard leader's side of the one-round commit: logs prepares, votes, and applies outcomes.
 *
 * <p>A prepare with dependencies is logged at once, but has no vote until they have all committed,
 * and is refused if one aborts. Every leader derives the same vote from the log and those outcomes.
 *
 * <p>A vote is on one attempt of a transaction, which its start timestamp identifies.
 */
public final class Voter {

  public static final Vote.Refused DEPENDENCY_FAILED =
      new Vote.Refused(
          ErrorCode.ABORTED,
          "aborted the transaction because the previous writer of a key aborted or is in doubt");
  static final Vote.Refused WITHDRAWN =
      new Vote.Refused(ErrorCode.UNAVAILABLE, "withdrew this attempt to commit");
  private static final Vote.Withdrawn REPEATED_WITHDRAWAL = new Vote.Withdrawn(null, List.of());

  private record DependencyOutcome(
      ShardTransaction dependent, ShardTransaction writer, boolean committed) {}

  /** Equal listeners are registered once, however often a call is resent. */
  private record VoteSender(Voter voter, TxnId txnId, int waitId, boolean blocksOthers)
      implements Consumer<Vote> {
    @Override
    public void accept(Vote vote) {
      voter.sendVote(txnId, waitId, vote, blocksOthers);
    }
  }

  private final LeaderContext context;
  private final ShardState state;
  private final LockService locks;
  private final TransactionRegistry registry;
  private final EarlyRelease earlyRelease;
  private final Counter dependencyAbortCounter;

  /** A work queue, because a chain of dependencies can be too long for recursion. */
  private final ArrayDeque<DependencyOutcome> dependencyOutcomes = new ArrayDeque<>();

  Voter(LeaderContext context, LockService locks) {
    this.context = context;
    this.state = context.state;
    this.locks = locks;
    this.registry = locks.getRegistry();
    this.earlyRelease = locks.getEarlyRelease();
    this.dependencyAbortCounter =
        context.loop.getMeters().counter("probekv.transactions.dependency.aborts");
  }

  /** Logs {@code request}, whose locks are all granted and whose writes {@code builder} has. */
  void logPrepare(
      ShardTransaction transaction, ShardMessage.Prepare request, PrepareBuilder builder) {
    earlyRelease.addWriteDependencies(transaction, request.writes());
    ShardCommand.Prepare prepare = builder.buildPrepare(transaction, request);
    transaction.setPrepare(ShardTransaction.Phase.PROPOSED, prepare);

    context.feed.describePrepare(request, prepare);
    context.log.appendCommand(
        prepare,
        countPayloadBytes(request, prepare),
        isAheadOfOtherParticipant(request),
        () -> onPrepareApplied(transaction, prepare));
    if (request.holdsAllLocks()) {
      earlyRelease.releaseContendedLocks(transaction, prepare.writes());
    }
  }

  private static int countPayloadBytes(ShardMessage.Prepare request, ShardCommand.Prepare prepare) {
    long byteCount = request.writes().getSizeBytes();
    for (int i = 0; i < prepare.readKeys().size(); i++) {
      byteCount += prepare.readKeys().get(i).getKeyLength();
    }
    return Math.toIntExact(byteCount);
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

  public void handleDecision(ShardMessage.Decide decide) {
    ShardTransaction transaction = registry.findTransaction(decide.txnId());
    // A deposed leader may still have an earlier attempt.
    if (transaction != null
        && (decide.commitTimestamp() == ShardMessage.ABORTED
            || transaction.getStartTimestamp() == decide.startTimestamp())) {
      decideTransaction(transaction, decide.commitTimestamp());
    }
  }

  /**
   * Applies an outcome that durable votes decided, and releases the locks without waiting for the
   * log.
   */
  public void decideTransaction(TxnId txnId, long commitTimestamp) {
    ShardTransaction transaction = registry.findTransaction(txnId);
    if (transaction != null) {
      decideTransaction(transaction, commitTimestamp);
    }
  }

  private void decideTransaction(ShardTransaction transaction, long commitTimestamp) {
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
    return transaction.getPrepare() != null
            && transaction.getPrepare().lossEpoch() < LossEpochs.getEpoch(context.replica.getTerm())
        ? Math.max(commitTimestamp, transaction.getPrepare().timestamp())
        : commitTimestamp;
  }

  boolean hasUncommittedWrites(ShardTransaction transaction) {
    return earlyRelease.hasWrites(transaction);
  }

  /** Precedes the release, which puts the outcome ahead of every record that relies on it. */
  void logOutcome(ShardTransaction transaction, long commitTimestamp) {
    if (transaction.getPrepare() != null) {
      state.applyOutcomeEarly(transaction.getTxnId(), commitTimestamp);
      context.log.appendLazily(new ShardCommand.Outcome(transaction.getTxnId(), commitTimestamp));
    }
  }

  /**
   * Proposes an abort that holds only if this leader still leads, so nothing follows from it until
   * it is applied.
   */
  public void proposeAbort(ShardTransaction transaction, Vote vote) {
    transaction.startAbort();
    context.log.appendCommand(
        new ShardCommand.Outcome(transaction.getTxnId(), ShardMessage.ABORTED),
        () -> {
          if (!transaction.isReleased()) {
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
      ShardTransaction writer = registry.findTransaction(writerId);
      if (writer == null) {
        transaction.recordAbortedDependency();
      } else {
        transaction.addDependency(writer);
      }
    }
    transaction.setPrepare(ShardTransaction.Phase.DEPENDENT, prepare);
    tryCastVote(transaction);
  }

  /**
   * Aborts the dependents of stalled writers, so that an in-doubt transaction leaves no others in
   * doubt.
   */
  public void abortStalledDependents() {
    for (ShardTransaction writer : earlyRelease.restoreStalledWriters()) {
      for (ShardTransaction dependent : List.copyOf(writer.getDependents())) {
        if (dependent.isReleased() || dependent.getPhase() == ShardTransaction.Phase.ABORTING) {
          continue;
        }
        if (dependent.getPrepare() == null) {
          abortDependent(dependent);
        } else if (!dependent.getPrepare().isCommit()) {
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
    } else if (!transaction.isReleased()
        && transaction.getPhase() == ShardTransaction.Phase.PROPOSED
        && transaction.getStartTimestamp() == prepare.startTimestamp()) {
      transaction.setPrepare(ShardTransaction.Phase.DEPENDENT, prepare);
      tryCastVote(transaction);
    }
  }

  /** Votes if the prepare is durable and the outcomes of its dependencies determine the vote. */
  private void tryCastVote(ShardTransaction transaction) {
    tryCastVote(transaction, /* isUrgent= */ false);
  }

  private void tryCastVote(ShardTransaction transaction, boolean isUrgent) {
    if (transaction.getPhase() != ShardTransaction.Phase.DEPENDENT) {
      return;
    }
    if (transaction.hasAbortedDependency()) {
      publishVote(transaction, DEPENDENCY_FAILED, false);
      decideTransaction(transaction.getTxnId(), ShardMessage.ABORTED);
    } else if (transaction.getDependencies().isEmpty()) {
      ShardCommand.Prepare prepare = state.getTransactions().getPrepare(transaction.getTxnId());
      transaction.setPrepare(ShardTransaction.Phase.PREPARED, prepare);
      if (prepare.participants().length == 1) {
        publishVote(transaction, new Vote.Committed(prepare.timestamp()), false);
        decideTransaction(prepare.txnId(), prepare.timestamp());
      } else {
        Vote vote = new Vote.Prepared(prepare.timestamp());
        boolean blocksOthers = locks.getDetector().takeBlockingNotice(transaction);
        ShardMessage.Call request = transaction.getRequest();
        if (isUrgent && request != null) {
          context.loop.runUrgently(() -> sendVote(request, vote, blocksOthers));
          transaction.notifyVoteListeners(vote);
        } else {
          publishVote(transaction, vote, blocksOthers);
        }
      }
    }
  }

  private void finishTransaction(ShardTransaction transaction, boolean committed) {
    earlyRelease.removeWrites(transaction, committed);
    registry.releaseDecidedTransaction(transaction);
    notifyDependents(transaction, committed);
  }

  private void notifyDependents(ShardTransaction writer, boolean committed) {
    if (writer.getDependents().isEmpty()) {
      return;
    }
    boolean isNested = !dependencyOutcomes.isEmpty();
    writer
        .getDependents()
        .forEach(
            dependent ->
                dependencyOutcomes.add(new DependencyOutcome(dependent, writer, committed)));
    writer.clearDependents();
    while (!isNested && !dependencyOutcomes.isEmpty()) {
      resolveDependency(dependencyOutcomes.element());
      dependencyOutcomes.remove();
    }
  }

  private void resolveDependency(DependencyOutcome outcome) {
    ShardTransaction dependent = outcome.dependent();
    if (dependent.isReleased()) {
      return;
    }
    if (outcome.committed()) {
      dependent.removeDependency(outcome.writer());
      // Writers of the same keys decide one after another, so these hops limit their rate.
      tryCastVote(dependent, /* isUrgent= */ true);
    } else {
      abortDependent(dependent);
    }
  }

  private void abortDependent(ShardTransaction dependent) {
    dependencyAbortCounter.increment();
    if (dependent.getPrepare() == null) {
      registry.recordAbortedDependent(dependent.getTxnId());
      locks
          .getCallLocker()
          .failTransaction(dependent, DEPENDENCY_FAILED.code(), DEPENDENCY_FAILED.message());
      return;
    }
    // The refusal must wait until the prepare is durable, but the chain must not grow meanwhile.
    dependent.recordAbortedDependency();
    earlyRelease.removeWrites(dependent, false);
    notifyDependents(dependent, false);
    tryCastVote(dependent);
  }

  private void publishVote(ShardTransaction transaction, Vote vote, boolean blocksOthers) {
    if (transaction.getRequest() != null) {
      sendVote(transaction.getRequest(), vote, blocksOthers);
    }
    transaction.notifyVoteListeners(vote);
  }

  Consumer<Vote> createVoteSender(ShardMessage.Call call, boolean blocksOthers) {
    return new VoteSender(this, call.txnId(), call.waitId(), blocksOthers);
  }

  void sendVote(ShardMessage.Call call, Vote vote, boolean blocksOthers) {
    sendVote(call.txnId(), call.waitId(), vote, blocksOthers);
  }

  private void sendVote(TxnId txnId, int waitId, Vote vote, boolean blocksOthers) {
    context.loop.send(
        txnId.serverId(),
        new CoordinatorMessage.Voted(
            txnId,
            waitId,
            WITHDRAWN.equals(vote) ? REPEATED_WITHDRAWAL : vote,
            blocksOthers,
            context.loop.getQueueingDelayMicros()));
  }
}
