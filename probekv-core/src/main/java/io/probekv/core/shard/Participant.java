package io.probekv.core.shard;

import io.probekv.core.flow.Costs;
import io.probekv.core.lock.LockTable;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.core.shard.state.ShardState;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.Vote;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A shard leader's side of two-phase locking: admits calls, and completes them once their locks are
 * granted.
 */
final class Participant implements LockService.Listener {
  static final String LOCKS_LOST =
      "lost the transaction's locks in a leader change, after its coordinator was silent, or because a write that it read did not commit";

  /** Bulk writes are refused while this much of the log is unapplied: others wait behind it. */
  private static final long MAX_UNAPPLIED_BYTES = 8 << 20;

  private final LeaderContext context;
  private final ShardEnvironment environment;
  private final ShardState state;
  private final LockService locks;
  private final Voter voter;
  private IntOpenHashSet unresolvedShardIds = new IntOpenHashSet();

  Participant(LeaderContext context) {
    this.context = context;
    this.environment = context.environment;
    this.state = context.state;
    this.locks = new LockService(context, this);
    this.voter = new Voter(context, locks);
  }

  Voter getVoter() {
    return voter;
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
      context.log.appendLazily(outcome);
    }
    for (ShardCommand.Prepare prepare : state.listPrepares()) {
      if (!decided.contains(prepare.txnId())) {
        // Restoring an earlier prepare may have committed it, which resolves this one's dependency.
        ShardCommand.Prepare current = state.getPrepare(prepare.txnId());
        voter.restoreVote(restoreLocks(current), current);
      }
    }
  }

  void handleLockingCall(ShardMessage.LockingCall call) {
    ShardTransaction transaction = findTransaction(call);
    if (isRepeatedCall(transaction, call)) {
      return;
    }
    int maxSlot = LeaderContext.getMaxSlot(call);
    Vote.Refused refusal =
        maxSlot >= context.endSlot
            ? new Vote.Refused(ErrorCode.UNAVAILABLE, environment.reportMovedSlots(call))
            : findRefusal(transaction, call);
    if (refusal != null) {
      failCall(transaction, call, refusal);
      return;
    }
    if (transaction == null) {
      transaction =
          locks.addTransaction(call.txnId(), call.options().age(), call.options().label());
    }
    if (call instanceof ShardMessage.Prepare request) {
      // Its vote, and every write that follows a decline, must be later than all of its reads.
      context.clock.observeTimestamp(request.startTimestamp());
      transaction.phase = ShardTransaction.Phase.PREPARING;
      transaction.request = request;
    }
    transaction.maxSlot = Math.max(transaction.maxSlot, maxSlot);
    locks.acquireLocks(transaction, call);
  }

  /** Fails {@code call} with {@code ABORTED}, unless it repeats an earlier call. */
  void refuseCall(ShardMessage.LockingCall call, String reason) {
    ShardTransaction transaction = findTransaction(call);
    if (!isRepeatedCall(transaction, call)) {
      failCall(transaction, call, new Vote.Refused(ErrorCode.ABORTED, reason));
    }
  }

  void refuseQueuedPrepare(TxnId txnId) {
    ShardTransaction transaction = locks.findTransaction(txnId);
    if (transaction != null && transaction.phase == ShardTransaction.Phase.PREPARING) {
      locks.failTransaction(transaction, ErrorCode.ABORTED, Splitter.REFUSAL_REASON);
    }
  }

  void releaseUnprepared(ShardMessage.Release release) {
    ShardTransaction transaction = locks.findTransaction(release.txnId());
    if (transaction != null && transaction.prepare == null) {
      locks.releaseTransaction(transaction);
    }
  }

  @Override
  public void onCallGranted(ShardTransaction transaction, ShardMessage.LockingCall call) {
    if (call instanceof ShardMessage.Acquire acquire) {
      sendValues(transaction, acquire);
    } else {
      voter.logPrepare(transaction, (ShardMessage.Prepare) call);
    }
  }

  @Override
  public void onCallFailed(ShardMessage.LockingCall call, ErrorCode code, String reason) {
    if (call instanceof ShardMessage.Prepare request) {
      voter.refusePrepare(request, new Vote.Refused(code, reason));
    } else {
      environment.rejectCall(call, code, reason);
    }
  }

  @Override
  public void onPrepareBlocked(
      ShardTransaction transaction, ShardMessage.Prepare request, Vote.Withdrawn cause) {
    voter.withdrawPrepare(transaction, request, cause);
  }

  private @Nullable ShardTransaction findTransaction(ShardMessage.LockingCall call) {
    return call instanceof ShardMessage.Prepare request
        ? voter.endEarlierAttempt(call.txnId(), request.startTimestamp())
        : locks.findTransaction(call.txnId());
  }

  /**
   * Returns whether {@code call} is already in progress or obsolete, and repeats the vote if there
   * is one.
   */
  private boolean isRepeatedCall(
      @Nullable ShardTransaction transaction, ShardMessage.LockingCall call) {
    if (call instanceof ShardMessage.Prepare request) {
      return voter.answerRepeatedPrepare(transaction, request);
    }
    if (transaction != null && transaction.phase != ShardTransaction.Phase.READING) {
      // Either the call is obsolete, or this leader missed the withdrawal of the attempt.
      environment.rejectCall(call, ErrorCode.UNAVAILABLE, LOCKS_LOST);
      return true;
    }
    return transaction != null && transaction.findWait(call.waitId()) != null;
  }

  private void failCall(
      @Nullable ShardTransaction transaction, ShardMessage.LockingCall call, Vote.Refused refusal) {
    if (transaction != null) {
      locks.releaseTransaction(transaction);
    }
    onCallFailed(call, refusal.code(), refusal.message());
  }

  private Vote.@Nullable Refused findRefusal(
      @Nullable ShardTransaction transaction, ShardMessage.LockingCall call) {
    if (call instanceof ShardMessage.Prepare request) {
      String reason = findPrepareRefusalReason(transaction, request);
      if (reason != null) {
        return new Vote.Refused(ErrorCode.UNAVAILABLE, reason);
      }
    }
    String excess = findExcessCost(transaction, call);
    if (excess != null) {
      return new Vote.Refused(ErrorCode.OVERLOADED, excess);
    }
    if (transaction != null || !call.options().first()) {
      return null;
    }
    Key overloadedKey = locks.findOverloadedKey(call);
    return overloadedKey == null
        ? null
        : new Vote.Refused(ErrorCode.OVERLOADED, LockService.describeOverloadedKey(overloadedKey));
  }

  private @Nullable String findExcessCost(
      @Nullable ShardTransaction transaction, ShardMessage.LockingCall call) {
    long costBytes = Costs.estimateMessage(call);
    boolean isBulkWrite = costBytes >= Costs.BULK_BYTES && call instanceof ShardMessage.Prepare;
    if (isBulkWrite && context.replica.getUnappliedBytes() > MAX_UNAPPLIED_BYTES) {
      return "has more than " + MAX_UNAPPLIED_BYTES + " bytes waiting for replication";
    }
    if (isBulkWrite && state.getData().isStoreBehind(Shard.MAX_DIRTY_BYTES / 2)) {
      return "has too many writes waiting for its store";
    }
    // A transaction with locks on another shard is not new.
    long heldBytes =
        transaction != null ? transaction.charge.getBytes() : call.options().first() ? 0 : 1;
    return context.loop.getMemory().findRefusal(heldBytes, costBytes);
  }

  private @Nullable String findPrepareRefusalReason(
      @Nullable ShardTransaction transaction, ShardMessage.Prepare request) {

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
    List<Key> keys = acquire.reservedAdd() == null ? acquire.keys() : List.of();
    if (!keys.isEmpty()) {
      transaction.readSerial = locks.getTable().getLastSerial();
    }
    ValueAttributes attributes = new ValueAttributes(context.state, keys.size());
    List<byte @Nullable []> values =
        environment.readValues(
            acquire,
            keys,
            key -> attributes.recordValue(locks.getEarlyRelease().readLatest(transaction, key)));
    if (values != null) {
      for (int i = 0; i < attributes.getKinds().length; i++) {
        if (ValueKind.decodeKind(attributes.getKinds(), i) == ValueKind.STRIPED) {
          transaction.addReadStripedKey(acquire.keys().get(i));
        }
      }
      environment.sendResponse(
          new CoordinatorMessage.Granted(
              acquire.txnId(),
              acquire.waitId(),
              transaction.lockToken,
              context.clock.nextTimestamp(),
              !transaction.dependencies.isEmpty(),
              locks.getDetector().takeBlockingNotice(transaction),
              context.loop.getQueueingDelayMicros(),
              values,
              attributes.getKinds(),
              attributes.getTtlsMs()));
    }
  }

  private ShardTransaction restoreLocks(ShardCommand.Prepare prepare) {
    ShardTransaction transaction = locks.addTransaction(prepare.txnId(), prepare.age(), "");
    transaction.prepare = prepare;
    transaction.charge.setBytes(
        Costs.estimateOperations(prepare.writes()) + Costs.estimateKeys(prepare.readKeys()));
    transaction.maxSlot = context.endSlot - 1;
    locks.getStripes().recordPrepare(transaction, prepare.writes());
    LockTable<ShardTransaction> table = locks.getTable();
    for (Write write : prepare.writes()) {
      Write.Add add = write.asAdd();
      if (add != null) {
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
    return transaction;
  }
}
