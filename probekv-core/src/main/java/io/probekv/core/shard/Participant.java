package io.probekv.core.shard;

import io.probekv.core.lock.LockTable;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.core.shard.state.ShardState;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.Write;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.Vote;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A shard leader's side of two-phase locking and of the one-round commit. */
final class Participant implements LockService.Listener {
  static final String LOCKS_LOST =
      "lost the transaction's locks in a leader change or after its coordinator was silent";

  /** New transactions are refused while this much of the log awaits a quorum. */
  private static final long MAX_UNAPPLIED_BYTES = 32 << 20;

  private static final int MAX_UNAPPLIED_FENCES = 10_000;

  private static final Vote.Refused CANCELLED =
      new Vote.Refused(
          ErrorCode.UNAVAILABLE, "had not prepared the transaction when it was cancelled");

  private final Leadership leadership;
  private final ShardEnvironment environment;
  private final ShardState state;
  private final LockService locks;
  private final Set<TxnId> unappliedFences = new HashSet<>();
  private IntOpenHashSet unresolvedShardIds = new IntOpenHashSet();

  Participant(Leadership leadership) {
    this.leadership = leadership;
    this.environment = leadership.environment;
    this.state = leadership.state;
    this.locks = new LockService(leadership, this);
  }

  LockService getLocks() {
    return locks;
  }

  /**
   * Refuses new transactions with any of {@code shardIds}, which already leave too many in doubt.
   */
  void setUnresolvedShards(IntOpenHashSet shardIds) {
    unresolvedShardIds = shardIds;
  }

  /**
   * Takes the locks of the transactions that earlier leaders prepared. It must precede every call.
   */
  void restorePrepares() {
    Set<TxnId> decided = new HashSet<>();
    for (ShardCommand.Outcome outcome : state.listUnloggedOutcomes()) {
      decided.add(outcome.txnId());
      leadership.log.appendLazily(outcome);
    }
    for (ShardCommand.Prepare prepare : state.listPrepares()) {
      if (!decided.contains(prepare.txnId())) {
        restoreLocks(prepare);
      }
    }
  }

  void handleLockingCall(ShardMessage.LockingCall call) {
    ShardTransaction transaction = locks.findTransaction(call.txnId());
    if (isRepeatedCall(transaction, call)) {
      return;
    }
    int maxSlot = Leadership.getMaxSlot(call);
    Vote.Refused refusal =
        maxSlot >= leadership.endSlot
            ? new Vote.Refused(ErrorCode.UNAVAILABLE, environment.reportMovedSlots(call))
            : findRefusal(transaction, call);
    if (refusal != null) {
      if (transaction != null) {
        locks.releaseTransaction(transaction, null);
      }
      onCallFailed(call, refusal.code(), refusal.message());
      return;
    }
    if (transaction == null) {
      transaction =
          locks.addTransaction(call.txnId(), call.options().age(), call.options().label());
    }
    if (call instanceof ShardMessage.Prepare request) {
      transaction.phase = ShardTransaction.Phase.PREPARING;
      transaction.request = request;
    }
    transaction.maxSlot = Math.max(transaction.maxSlot, maxSlot);
    locks.acquireLocks(transaction, call);
  }

  void releaseUnprepared(ShardMessage.Release release) {
    ShardTransaction transaction = locks.findTransaction(release.txnId());
    if (transaction != null && transaction.prepare == null) {
      locks.releaseTransaction(transaction, release.successor());
    }
  }

  void cancelPrepare(ShardMessage.Cancel cancel) {
    forceVote(
        new ShardCommand.Fence(cancel.txnId(), cancel.startTimestamp(), CANCELLED),
        cancel.successor(),
        vote -> sendVote(cancel, vote, false));
  }

  /**
   * Passes this shard's vote to {@code onVote}, after logging {@code fence} if it has none. There
   * is no answer while the transaction's prepare or fence is being logged; the sender asks again.
   */
  void forceVote(ShardCommand.Fence fence, @Nullable TxnId successor, Consumer<Vote> onVote) {
    ShardTransaction transaction = locks.findTransaction(fence.txnId());
    if (transaction != null && transaction.phase == ShardTransaction.Phase.PROPOSED) {
      return;
    }
    if (transaction != null && transaction.prepare == null) {
      locks.releaseTransaction(transaction, successor);
    }
    Vote vote = state.findVote(fence.txnId(), fence.startTimestamp());
    if (vote != null) {
      onVote.accept(vote);
      return;
    }
    if (unappliedFences.size() >= MAX_UNAPPLIED_FENCES || !unappliedFences.add(fence.txnId())) {
      return;
    }
    leadership.log.appendCommand(
        fence,
        () -> {
          unappliedFences.remove(fence.txnId());
          onVote.accept(fence.vote());
        });
  }

  /**
   * Applies an outcome that durable votes decided, and releases the locks without waiting for the
   * log.
   */
  void decideTransaction(TxnId txnId, long commitTimestamp, @Nullable TxnId successor) {
    ShardTransaction transaction = locks.findTransaction(txnId);
    if (transaction == null) {
      return;
    }
    if (transaction.phase == ShardTransaction.Phase.PROPOSED
        && commitTimestamp != ShardMessage.ABORTED) {
      // Only a later leader can have cast this shard's vote. The writes are not applied here, so
      // the locks stay.
      return;
    }
    if (transaction.prepare != null) {
      state.applyOutcomeEarly(txnId, commitTimestamp);
      // Appending before the release puts the outcome ahead of every record that depends on it.
      leadership.log.appendLazily(new ShardCommand.Outcome(txnId, commitTimestamp));
    }
    locks.releaseTransaction(transaction, successor);
  }

  @Override
  public void onCallGranted(ShardTransaction transaction, ShardMessage.LockingCall call) {
    if (call instanceof ShardMessage.Acquire acquire) {
      sendValues(transaction, acquire);
    } else {
      logPrepare(transaction, (ShardMessage.Prepare) call);
    }
  }

  @Override
  public void onCallFailed(ShardMessage.LockingCall call, ErrorCode code, String reason) {
    if (call instanceof ShardMessage.Prepare request) {
      forceVote(
          new ShardCommand.Fence(
              call.txnId(), request.startTimestamp(), new Vote.Refused(code, reason)),
          null,
          vote -> sendVote(call, vote, false));
    } else {
      environment.rejectCall(call, code, reason);
    }
  }

  /**
   * Returns whether {@code call} is already in progress or obsolete, and repeats the vote if there
   * is one.
   */
  private boolean isRepeatedCall(
      @Nullable ShardTransaction transaction, ShardMessage.LockingCall call) {
    ShardTransaction.Phase phase =
        transaction == null ? ShardTransaction.Phase.READING : transaction.phase;
    if (!(call instanceof ShardMessage.Prepare request)) {
      return phase != ShardTransaction.Phase.READING
          || (transaction != null && transaction.findWait(call.waitId()) != null);
    }
    if (phase == ShardTransaction.Phase.PREPARING || phase == ShardTransaction.Phase.PROPOSED) {
      return true;
    }
    Vote vote = state.findVote(call.txnId(), request.startTimestamp());
    if (vote != null) {
      // The lost response may have carried a blocking notice.
      sendVote(call, vote, true);
    }
    return vote != null;
  }

  private Vote.@Nullable Refused findRefusal(
      @Nullable ShardTransaction transaction, ShardMessage.LockingCall call) {
    if (call instanceof ShardMessage.Prepare request) {
      String reason = findPrepareObstacle(transaction, request);
      if (reason != null) {
        return new Vote.Refused(ErrorCode.UNAVAILABLE, reason);
      }
    }
    if (transaction != null || !call.options().first()) {
      return null;
    }
    if (leadership.replica.getUnappliedBytes() > MAX_UNAPPLIED_BYTES) {
      return new Vote.Refused(
          ErrorCode.OVERLOADED,
          "has more than " + MAX_UNAPPLIED_BYTES + " bytes waiting for replication");
    }
    Key overloadedKey = locks.findOverloadedKey(call);
    return overloadedKey == null
        ? null
        : new Vote.Refused(
            ErrorCode.OVERLOADED,
            "admits no new transaction to the lock queue of " + overloadedKey);
  }

  private @Nullable String findPrepareObstacle(
      @Nullable ShardTransaction transaction, ShardMessage.Prepare request) {
    if (!unappliedFences.isEmpty() && unappliedFences.contains(request.txnId())) {
      return CANCELLED.message();
    }
    if (request.lockToken() != 0
        && (transaction == null || transaction.lockToken != request.lockToken())) {
      return LOCKS_LOST;
    }
    if (!request.writes().isEmpty() && environment.isDiskFull.getAsBoolean()) {
      // A refusal must be logged, so the coordinator is told to send no more prepares for a while.
      environment.sendLocation(request, CoordinatorMessage.Location.DISK_FULL);
      return "refuses writes because its leader's disk is full";
    }
    for (int shardId : request.participants()) {
      if (unresolvedShardIds.contains(shardId)) {
        return "has too many transactions in doubt because shard " + shardId + " does not vote";
      }
    }
    return null;
  }

  private void sendValues(ShardTransaction transaction, ShardMessage.Acquire acquire) {
    long timestamp = leadership.clock.nextTimestamp();
    List<byte @Nullable []> values =
        environment.readValues(acquire, acquire.keys(), timestamp, state.getData()::readLatest);
    if (values != null) {
      environment.sendResponse(
          new CoordinatorMessage.Granted(
              acquire.txnId(),
              acquire.waitId(),
              transaction.lockToken,
              timestamp,
              locks.getDetector().takeBlockingNotice(transaction),
              leadership.loop.getQueueingDelayMicros(),
              values));
    }
  }

  private void logPrepare(ShardTransaction transaction, ShardMessage.Prepare request) {
    leadership.clock.observeTimestamp(request.startTimestamp());
    PrepareBuilder builder = new PrepareBuilder(request, leadership.clock.nextTimestamp());
    String failure = builder.resolveWrites(transaction, locks.getTable(), state.getData());
    if (failure != null) {
      onCallFailed(request, ErrorCode.CONDITION_FAILED, failure);
      return;
    }
    ShardCommand.Prepare prepare = builder.buildPrepare();
    transaction.phase = ShardTransaction.Phase.PROPOSED;
    transaction.prepare = prepare;
    leadership.log.appendCommand(
        prepare,
        builder.getPayloadBytes(),
        () -> {
          transaction.phase = ShardTransaction.Phase.PREPARED;
          if (prepare.participants().length == 1) {
            sendVote(request, new Vote.Committed(prepare.timestamp()), false);
            locks.releaseTransaction(transaction, null);
          } else if (!transaction.released) {
            sendVote(
                request,
                new Vote.Prepared(prepare.timestamp()),
                locks.getDetector().takeBlockingNotice(transaction));
          }
        });
  }

  private void sendVote(ShardMessage.Call call, Vote vote, boolean blocksOthers) {
    environment.sendResponse(
        new CoordinatorMessage.Voted(
            call.txnId(),
            call.waitId(),
            vote,
            blocksOthers,
            leadership.loop.getQueueingDelayMicros()));
  }

  private void restoreLocks(ShardCommand.Prepare prepare) {
    ShardTransaction transaction = locks.addTransaction(prepare.txnId(), prepare.age(), "");
    transaction.phase = ShardTransaction.Phase.PREPARED;
    transaction.prepare = prepare;
    transaction.maxSlot = leadership.endSlot - 1;
    LockTable<ShardTransaction> table = locks.getTable();
    for (Write write : prepare.writes()) {
      if (write instanceof Write.Add add) {
        table.restoreLock(transaction, add.key(), LockMode.ADD, add.delta(), add.floor());
      } else {
        table.restoreLock(transaction, write.key(), LockMode.EXCLUSIVE, 0, Write.NO_FLOOR);
      }
    }
    prepare
        .replacements()
        .forEach(
            entry ->
                table.restoreLock(transaction, entry.key(), LockMode.EXCLUSIVE, 0, Write.NO_FLOOR));
    prepare
        .readKeys()
        .forEach(key -> table.restoreLock(transaction, key, LockMode.SHARED, 0, Write.NO_FLOOR));
  }
}
