package io.probekv.core.txn.commit;

import io.probekv.core.flow.Costs;
import io.probekv.core.flow.RefusalCounters;
import io.probekv.core.txn.context.ShardLinks;
import io.probekv.core.txn.lifecycle.CoordinatorOperation;
import io.probekv.core.txn.state.CommitAttempt;
import io.probekv.core.txn.state.ShardCall;
import io.probekv.protocol.Condition;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.FailureReason;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.FeedMessage;
import io.probekv.protocol.peer.LockIntent;
import io.probekv.protocol.peer.LogicalWrites;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.Vote;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to commit, in one replication round. The transaction is committed exactly when every
 * participant has logged its prepare, so an abort needs one participant's durable refusal.
 *
 * <p>A {@link Decline} must be as right as a commit. It is reported only after every shard that
 * served a read has voted, which proves that the read's lock was never lost, and has logged a
 * timestamp that is no earlier than the decline's.
 */
final class WriteCommit extends CoordinatorOperation implements CommitAttempt {
  private final CommitSequence sequence;
  private final WriteList writes;
  private final List<Condition> conditions;
  private final LogicalWrites logicalWrites;

  /** Null until the attempt runs. */
  private @Nullable Participants participants;

  private @Nullable Decline decline;
  private boolean hasSentConfirmations;

  /** 0 until the prepares are sent. */
  private long startTimestamp;

  private long maxPrepareTimestamp;
  private int forgottenShardId;
  private Reply.@Nullable Failure cancellation;

  private boolean isWithdrawn;

  /** {@code writes} and {@code conditions} are the physical form of the client's request. */
  WriteCommit(
      CommitSequence sequence,
      WriteList writes,
      List<Condition> conditions,
      LogicalWrites logicalWrites) {
    super(
        sequence.transaction,
        sequence.requestId,
        Costs.estimateOperations(writes) + Costs.estimateOperations(conditions));
    this.sequence = sequence;
    this.writes = writes;
    this.conditions = conditions;
    this.logicalWrites = logicalWrites;
  }

  WriteCommit createRepetition() {
    return new WriteCommit(sequence, writes, conditions, logicalWrites);
  }

  Participants getParticipants() {
    return Objects.requireNonNull(participants);
  }

  long getStartTimestamp() {
    return startTimestamp;
  }

  @Override
  public int prefetchFields() {
    return participants == null ? 0 : participants.size();
  }

  @Nullable Write findWrite(Key key) {
    return writes.stream().filter(write -> write.key().equals(key)).findFirst().orElse(null);
  }

  boolean hasCondition(Key key) {
    return conditions.stream().anyMatch(condition -> condition.key().equals(key));
  }

  @Override
  public List<LockIntent> listIntents() {
    return startTimestamp == 0 ? listLocksExcept(List.of()) : List.of();
  }

  /**
   * Returns the locks of this attempt, other than those on {@code requestedKeys}. A stripe may be
   * merged at any time, so its base key stands for it. Whoever reads a stripe holds that too.
   */
  List<LockIntent> listLocksExcept(List<Key> requestedKeys) {
    Map<Key, LockIntent> intents = new LinkedHashMap<>();
    for (Write write : writes) {
      Key key = write.key().getBaseKey();
      Write.Add add = write.asAdd();
      if (add != null) {
        intents.put(key, new LockIntent(key, LockMode.ADD, add.delta(), add.floor()));
      } else if (!locks.coversPut(write.key())) {
        intents.put(key, new LockIntent(key, LockMode.EXCLUSIVE));
      }
    }
    for (Condition condition : conditions) {
      intents.merge(
          condition.key(),
          new LockIntent(condition.key(), LockMode.SHARED),
          (first, second) ->
              first.equals(second) ? first : new LockIntent(first.key(), LockMode.EXCLUSIVE));
    }
    requestedKeys.forEach(intents::remove);
    return List.copyOf(intents.values());
  }

  @Override
  public void run() {
    participants =
        new Participants(
            context.router().getClusterMap(),
            locks.getTokens(),
            writes,
            conditions,
            context.cursor());
    checkProgress();
  }

  @Override
  public void checkProgress() {
    if (startTimestamp == 0 && participants != null && checkParticipants()) {
      sendPrepares();
    }
  }

  @Override
  public void cancelPrepares(Reply.Failure failure) {
    cancellation = failure;
    if (decline != null) {
      reportAbort(failure);
      return;
    }
    for (ShardCall call : transaction.getCalls()) {
      call.replaceMessage(
          new ShardMessage.Cancel(
              call.getShardId(), transaction.getTxnId(), call.getWaitId(), startTimestamp));
    }
  }

  @Override
  public void abandonVotes(String reason) {
    if (decline == null) {
      transaction.end(transaction.createFailure(ErrorCode.OUTCOME_UNKNOWN, reason));
    } else {
      reportAbort(transaction.createFailure(ErrorCode.UNAVAILABLE, reason));
    }
  }

  @Override
  protected void onResponse(ShardCall call, int senderId, CoordinatorMessage.Response response) {
    if (!hasSentConfirmations) {
      recordVote(call.getShardId(), ((CoordinatorMessage.Voted) response).vote());
    }
    if (decline != null && !transaction.hasEnded() && !hasUnvalidatedReads()) {
      advanceDecline(decline);
    }
  }

  private void recordVote(int shardId, Vote vote) {
    if (vote instanceof Vote.Prepared prepared) {
      maxPrepareTimestamp = Math.max(maxPrepareTimestamp, prepared.timestamp());
      getParticipants().recordPrepareTimestamp(shardId, prepared.timestamp());
    } else if (vote instanceof Vote.Committed committed) {
      reportCommit(committed.commitTimestamp());
    } else if (vote instanceof Vote.Forgotten) {
      forgottenShardId = shardId;
    } else if (cancellation != null) {
      reportAbort(cancellation);
    } else if (vote instanceof Vote.Refused refused) {
      reportAbort(
          transaction
              .createFailure(refused.code(), "shard " + shardId + " " + refused.message())
              .withReason(FailureReason.fromId(refused.reasonId())));
    } else if (vote instanceof Vote.Withdrawn withdrawn) {
      handleWithdrawal(shardId, withdrawn);
    } else {
      recordDecline(shardId, (Vote.Declined) vote);
    }
  }

  private void handleWithdrawal(int shardId, Vote.Withdrawn vote) {
    isWithdrawn = true;
    if (decline != null) {
      // The shard has kept its read locks, which the decline must confirm.
      getParticipants().recordPrepareTimestamp(shardId, 0);
    } else if (transaction.getSession().isInternal()) {
      reportAbort(transaction.createFailure(ErrorCode.ABORTED, "the counter is in use or changed"));
    } else {
      transaction.markWithdrawn(this);
      transaction.removeRequest(this);
      sequence.repeatAttempt(this, shardId, vote);
    }
  }

  private void recordDecline(int shardId, Vote.Declined vote) {
    context.links().observeShardClock(vote.timestamp());
    if (decline == null) {
      decline = new Decline(transaction, shardId, vote);
    } else {
      decline.addVote(shardId, vote);
    }
  }

  /** Every shard that served a read has answered the current round. */
  private void advanceDecline(Decline pending) {
    if (forgottenShardId != 0) {
      reportAbort(transaction.createFailure(ErrorCode.UNAVAILABLE, describeForgottenOutcome()));
      return;
    }
    if (!hasSentConfirmations) {
      hasSentConfirmations = true;
      pending.createConfirmations(getParticipants()::getPrepareTimestamp).forEach(this::sendCall);
    }
    if (!hasUnvalidatedReads()) {
      reportAbort(pending.createFailure());
    }
  }

  private boolean hasUnvalidatedReads() {
    return transaction.getCalls().stream()
        .anyMatch(call -> locks.getTokens().containsShard(call.getShardId()));
  }

  private String describeForgottenOutcome() {
    return "shard " + forgottenShardId + " no longer has the outcome";
  }

  private void reportAbort(Reply.Failure failure) {
    sendDecision(ShardMessage.ABORTED);
    transaction.end(failure);
  }

  @Override
  protected void onRoundCompleted() {
    if (isWithdrawn) {
      return;
    }
    if (forgottenShardId == 0) {
      reportCommit(maxPrepareTimestamp);
    } else {
      abandonVotes(describeForgottenOutcome());
    }
  }

  /**
   * Returns whether every participant can take a prepare. One that does not answer would leave the
   * others in doubt.
   */
  private boolean checkParticipants() {
    if (transaction.precedesLoss()) {
      transaction.abort(
          ErrorCode.UNAVAILABLE, "the transaction began before an accepted loss of data");
      return false;
    }
    int[] shardIds = getParticipants().getShardIds();
    for (int shardId : shardIds) {
      ShardLinks.Link link = context.links().getLink(shardId);
      if (link.isDiskFull()) {
        transaction.abort(
            ErrorCode.UNAVAILABLE,
            "shard " + shardId + " refuses writes because its leader's disk is full");
        return false;
      }
      if (link.isSuspected()) {
        // No call exists yet whose timeout would send the client to another server.
        if (link.isUnavailable()
            || (transaction.getOptions().idempotent()
                && context.loop().getPeerMonitor().isIsolated())) {
          transaction.abortAsUnreachable(shardId);
        }
        return false;
      }
      if (link.isBacklogged() && !link.hasLastingBacklog()) {
        return false;
      }
      if (link.isBacklogged() || link.refusesPrepare()) {
        context.metrics().recordRefusal(RefusalCounters.Rule.PREPARE_LIMIT);
        // Clients retry through a failover, but give up in overload.
        transaction.abort(
            link.hasNewLeader() ? ErrorCode.UNAVAILABLE : ErrorCode.OVERLOADED,
            "shard " + shardId + " has too many unanswered commits");
        return false;
      }
    }
    if (!context.links().isClockCurrent()) {
      context.links().getLink(shardIds[0]).findLeader();
      return false;
    }
    return true;
  }

  private void sendPrepares() {
    Participants shards = getParticipants();
    startTimestamp = context.clock().nextTimestamp();
    transaction.markPreparesSent(this);
    int addCount = 0;
    for (int i = 0; i < writes.size(); i++) {
      addCount += writes.locksAsAdd(i) ? 1 : 0;
    }
    // After a split, a locked key's write may go to a shard that granted no lock.
    boolean holdsAllLocks =
        addCount == 0
            && conditions.isEmpty()
            && !sequence.isRepeated()
            && shards.size() == locks.getTokens().size();
    for (int i = 0; holdsAllLocks && i < writes.size(); i++) {
      holdsAllLocks = locks.coversPut(context.cursor().moveTo(writes, i));
    }
    boolean isFirst = isSubjectToAdmission();
    long expiryTimestamp = transaction.getOptions().expiryTimestamp();
    for (int index = 0; index < shards.size(); index++) {
      int shardId = shards.getShardIds()[index];
      int maxAddWaitMs =
          mayHoldAddWhileWaiting(index, addCount) ? sequence.getMaxAddWaitMs(addCount) : 0;
      ShardMessage.Prepare prepare =
          new ShardMessage.Prepare(
              shardId,
              transaction.getTxnId(),
              transaction.allocateWaitId(),
              maxAddWaitMs > 0 ? createLockOptions(isFirst, null) : createLockOptions(isFirst),
              startTimestamp,
              locks.getTokens().findToken(shardId),
              holdsAllLocks,
              maxAddWaitMs,
              shards.getShardIds(),
              shards.getWrites(index),
              shards.getConditions(index),
              getLogicalWrites(shardId),
              expiryTimestamp != 0 ? expiryTimestamp : sequence.deadlineTimestamp,
              sequence.omitsRangeChecks(),
              expiryTimestamp != 0);
      if (maxAddWaitMs > 0) {
        sendCall(prepare);
      } else {
        sendLockingCall(prepare);
      }
    }
  }

  /** A prepare whose only lock is the commit's only add holds no add while it waits. */
  private boolean mayHoldAddWhileWaiting(int participantIndex, int addCount) {
    WriteList shardWrites = getParticipants().getWrites(participantIndex);
    return addCount > 1
        || (addCount == 1
            && (shardWrites.size() != 1
                || !shardWrites.locksAsAdd(0)
                || !getParticipants().getConditions(participantIndex).isEmpty()));
  }

  @Override
  public void resendWrites(int serverId, int shardId) {
    int index = getParticipants().findIndex(shardId);
    if (index >= 0) {
      context
          .loop()
          .send(
              serverId,
              new FeedMessage.PreparedWrites(
                  shardId,
                  transaction.getTxnId(),
                  startTimestamp,
                  getParticipants().getWrites(index),
                  getLogicalWrites(shardId)));
    }
  }

  private LogicalWrites getLogicalWrites(int shardId) {
    return logicalWrites.isUnchanged()
        ? logicalWrites
        : logicalWrites.filterAddedWrites(write -> findRecordingShard(write) == shardId);
  }

  /** Prefers the key's own shard, which alone knows when its TTL started. */
  private int findRecordingShard(Write write) {
    Participants shards = getParticipants();
    int shardId = shards.findShardId(write.key());
    return shards.findIndex(shardId) >= 0 ? shardId : shards.getShardIds()[0];
  }

  private void reportCommit(long commitTimestamp) {
    context.links().observeShardClock(commitTimestamp);
    sendDecision(commitTimestamp);
    transaction.end(
        transaction.getOptions().reportsTimestamp() ? new Reply.Ok(commitTimestamp) : OK);
  }

  /** A single participant decides by itself, unless it has kept locks for another attempt. */
  @Override
  public void sendDecision(long commitTimestamp) {
    if (getParticipants().size() > 1 || isWithdrawn) {
      for (int shardId : getParticipants().getShardIds()) {
        context.sendToLeader(
            new ShardMessage.Decide(
                shardId, transaction.getTxnId(), startTimestamp, commitTimestamp));
      }
    }
  }
}
