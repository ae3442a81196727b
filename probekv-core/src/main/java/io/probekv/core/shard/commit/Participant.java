package io.probekv.core.shard.commit;

import io.probekv.core.flow.Costs;
import io.probekv.core.flow.RefusalCounters;
import io.probekv.core.shard.admission.ContentionAdmission;
import io.probekv.core.shard.environment.LeaderComponent;
import io.probekv.core.shard.environment.ShardEnvironment;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.shard.locking.CallLocker;
import io.probekv.core.shard.locking.LockService;
import io.probekv.core.shard.locking.LockedReader;
import io.probekv.core.shard.locking.ShardTransaction;
import io.probekv.core.shard.locking.TransactionRegistry;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.core.shard.state.ShardState;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.FailureReason;
import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.Key;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.Vote;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A shard leader's side of two-phase locking: admits calls, and completes them once their locks are
 * granted.
 */
public final class Participant implements LeaderComponent, CallLocker.Listener {

  /** Bulk writes are refused while this much of the log is unapplied: others wait behind it. */
  private static final long MAX_UNAPPLIED_BYTES = 8 << 20;

  private static final Vote.Refused PAST_DEADLINE =
      new Vote.Refused(
          ErrorCode.UNAVAILABLE,
          "refused the commit: " + IdempotencyRecord.MAY_HAVE_EXPIRED,
          FailureReason.RECORD_MAY_HAVE_EXPIRED.getId());

  private static final Vote.Refused BACKLOG_FULL =
      new Vote.Refused(ErrorCode.OVERLOADED, "has too many undecided commits");

  private final LeaderContext context;
  private final ShardEnvironment environment;
  private final ShardState state;
  private final LockService locks;
  private final TransactionRegistry registry;
  private final LockedReader reader;
  private final PrepareBuilder builder;
  private final Voter voter;
  private final AttemptFencer fencer;
  private IntPredicate isStalledShard = shardId -> false;

  public Participant(LeaderContext context) {
    this.context = context;
    this.environment = context.environment;
    this.state = context.state;
    this.locks = new LockService(context, this);
    this.registry = locks.getRegistry();
    this.reader = new LockedReader(context, locks);
    this.builder = new PrepareBuilder(context, locks);
    this.voter = new Voter(context, locks);
    this.fencer = new AttemptFencer(context, registry, voter);
  }

  @Override
  public Class<ShardMessage.CommitMessage> getMessageFamily() {
    return ShardMessage.CommitMessage.class;
  }

  /** Takes the commit messages other than locking calls and decisions, which have own methods. */
  @Override
  public void handleMessage(int senderId, ShardMessage message) {
    if (message instanceof ShardMessage.ReleaseLocks release) {
      releaseUnprepared(release);
    } else if (message instanceof ShardMessage.Cancel cancel) {
      fencer.cancelPrepare(cancel);
    } else {
      fencer.handleWithdrawal((ShardMessage.Withdraw) message);
    }
  }

  @Override
  public void tick() {
    voter.abortStalledDependents();
  }

  public Voter getVoter() {
    return voter;
  }

  public AttemptFencer getFencer() {
    return fencer;
  }

  public LockService getLocks() {
    return locks;
  }

  /** Sets the test for a participant that leaves transactions in doubt. */
  public void setStalledShards(IntPredicate isStalledShard) {
    this.isStalledShard = isStalledShard;
  }

  /**
   * Takes the locks of the transactions that earlier leaders prepared. It must precede every call.
   */
  public void restorePrepares() {
    Set<TxnId> decided = new HashSet<>();
    for (ShardCommand.Outcome outcome : state.getTransactions().listUnloggedOutcomes()) {
      decided.add(outcome.txnId());
      context.log.appendLazily(outcome);
    }
    for (ShardCommand.Prepare prepare : state.getTransactions().listPrepares()) {
      if (!decided.contains(prepare.txnId())) {
        // Restoring an earlier prepare may have committed it, which resolves this one's dependency.
        ShardCommand.Prepare current = state.getTransactions().getPrepare(prepare.txnId());
        ShardTransaction transaction = registry.restoreTransaction(current);
        locks.getStripes().recordPrepare(transaction, current.writes());
        voter.restoreVote(transaction, current);
      }
    }
  }

  public void handleLockingCall(ShardMessage.LockingCall call) {
    if (call instanceof ShardMessage.Prepare && context.backlog.checkBacklogged()) {
      // Even a refusal must be logged, so only the coordinator can keep the backlog from growing.
      environment.sendLocation(call, CoordinatorMessage.Location.LEADER);
    }
    ShardTransaction transaction = findTransaction(call);
    if (isRepeatedCall(transaction, call)) {
      return;
    }
    int maxSlot = context.getMaxSlot(call);
    Vote.Refused refusal =
        maxSlot >= context.getEndSlot()
            ? new Vote.Refused(ErrorCode.UNAVAILABLE, environment.reportMovedSlots(call))
            : findRefusal(transaction, call);
    if (refusal != null) {
      failCall(transaction, call, refusal);
      return;
    }
    if (transaction == null) {
      transaction =
          registry.addTransaction(call.txnId(), call.options().age(), call.options().label());
    }
    if (call instanceof ShardMessage.Prepare request) {
      // Its vote, and every write that follows a decline, must be later than all of its reads.
      context.clock.observeTimestamp(request.startTimestamp());
      transaction.startAttempt(request);
    }
    locks.getCallLocker().acquireLocks(transaction, call, maxSlot);
  }

  /** Fails {@code call} with {@code ABORTED}, unless it repeats an earlier call. */
  public void refuseCall(ShardMessage.LockingCall call, String reason) {
    ShardTransaction transaction = findTransaction(call);
    if (!isRepeatedCall(transaction, call)) {
      failCall(transaction, call, new Vote.Refused(ErrorCode.ABORTED, reason));
    }
  }

  private void releaseUnprepared(ShardMessage.ReleaseLocks release) {
    ShardTransaction transaction = registry.findTransaction(release.txnId());
    if (transaction != null && transaction.getPrepare() == null) {
      registry.releaseTransaction(transaction);
    }
  }

  @Override
  public void onCallGranted(ShardTransaction transaction, ShardMessage.LockingCall call) {
    if (call instanceof ShardMessage.Acquire acquire) {
      reader.sendValues(transaction, acquire);
      return;
    }
    ShardMessage.Prepare request = (ShardMessage.Prepare) call;
    if (context.backlog.checkBacklogged() && context.backlog.isFull()) {
      environment.refusals.recordRefusal(RefusalCounters.Rule.PREPARE_LIMIT);
      failCall(transaction, request, BACKLOG_FULL);
      return;
    }
    List<Key> refusedKeys = builder.inspectWrites(transaction, request);
    if (!refusedKeys.isEmpty()) {
      fencer.withdrawPrepare(transaction, request, new Vote.Withdrawn(null, refusedKeys));
      return;
    }
    String violation = builder.resolveWrites(transaction, request);
    if (isPastDeadline(request)) {
      failCall(transaction, request, PAST_DEADLINE);
    } else if (violation != null) {
      locks.getCallLocker().declinePrepare(transaction, request, violation);
    } else {
      voter.logPrepare(transaction, request, builder);
    }
  }

  /** Call it after the conditions are checked: a pause before that can expire the record. */
  private boolean isPastDeadline(ShardMessage.Prepare request) {
    return request.deadlineTimestamp() > 0
        && context.clock.nextTimestamp() > request.deadlineTimestamp();
  }

  @Override
  public void onCallFailed(ShardMessage.LockingCall call, ErrorCode code, String reason) {
    sendRefusal(call, new Vote.Refused(code, reason));
  }

  private void sendRefusal(ShardMessage.LockingCall call, Vote.Refused refusal) {
    if (call instanceof ShardMessage.Prepare request) {
      fencer.refusePrepare(request, refusal);
    } else {
      environment.sendResponse(
          new CoordinatorMessage.Rejected(
              call.txnId(), call.waitId(), refusal.code(), refusal.message(), refusal.reasonId()));
    }
  }

  @Override
  public void onPrepareBlocked(
      ShardTransaction transaction, ShardMessage.Prepare request, Vote.Withdrawn cause) {
    fencer.withdrawPrepare(transaction, request, cause);
  }

  private @Nullable ShardTransaction findTransaction(ShardMessage.LockingCall call) {
    return call instanceof ShardMessage.Prepare request
        ? fencer.endEarlierAttempt(call.txnId(), request.startTimestamp())
        : registry.findTransaction(call.txnId());
  }

  /**
   * Returns whether {@code call} is already in progress or obsolete, and repeats the vote if there
   * is one.
   */
  private boolean isRepeatedCall(
      @Nullable ShardTransaction transaction, ShardMessage.LockingCall call) {
    if (call instanceof ShardMessage.Prepare request) {
      return fencer.answerRepeatedPrepare(transaction, request);
    }
    if (transaction != null && transaction.getPhase() != ShardTransaction.Phase.READING) {
      // Either the call is obsolete, or this leader missed the withdrawal of the attempt.
      environment.rejectCall(call, ErrorCode.UNAVAILABLE, LockService.LOCKS_LOST);
      return true;
    }
    return transaction != null && transaction.findWait(call.waitId()) != null;
  }

  private void failCall(
      @Nullable ShardTransaction transaction, ShardMessage.LockingCall call, Vote.Refused refusal) {
    if (transaction != null) {
      registry.releaseTransaction(transaction);
    }
    sendRefusal(call, refusal);
  }

  private Vote.@Nullable Refused findRefusal(
      @Nullable ShardTransaction transaction, ShardMessage.LockingCall call) {
    if (context.writeGate.refusesCall(call)) {
      return context.writeGate.createRefusal();
    }
    if (registry.isAbortedDependent(call.txnId())) {
      return Voter.DEPENDENCY_FAILED;
    }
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
    Key overloadedKey = locks.getAdmission().findOverloadedKey(call);
    if (overloadedKey == null) {
      return null;
    }
    context.environment.refusals.recordRefusal(RefusalCounters.Rule.LOCK_QUEUE);
    return new Vote.Refused(
        ErrorCode.OVERLOADED, ContentionAdmission.describeOverloadedKey(overloadedKey));
  }

  private @Nullable String findExcessCost(
      @Nullable ShardTransaction transaction, ShardMessage.LockingCall call) {
    long costBytes = Costs.estimateMessage(call);
    boolean isBulkWrite = costBytes >= Costs.BULK_BYTES && call instanceof ShardMessage.Prepare;
    if (isBulkWrite && state.getData().needsEarlyCheckpoint()) {
      context.replica.requestCheckpoint(() -> {});
    }
    if (isBulkWrite && context.replica.getUnappliedBytes() > MAX_UNAPPLIED_BYTES) {
      return "has more than " + MAX_UNAPPLIED_BYTES + " bytes waiting for replication";
    }
    if ((isBulkWrite && state.getData().isStoreBehind())
        || (call instanceof ShardMessage.Prepare && context.replica.isLogFull())) {
      return "has too many writes waiting for its store";
    }
    // A transaction with locks on another shard is not new.
    long heldBytes =
        transaction != null ? transaction.getChargedBytes() : call.options().first() ? 0 : 1;
    return context.loop.getMemory().findRefusal(call.txnId(), heldBytes, costBytes);
  }

  private @Nullable String findPrepareRefusalReason(
      @Nullable ShardTransaction transaction, ShardMessage.Prepare request) {

    if (request.lockToken() != 0
        && (transaction == null || transaction.getLockToken() != request.lockToken())) {
      return LockService.LOCKS_LOST;
    }
    if (!request.writes().isEmpty() && environment.isDiskFull.getAsBoolean()) {
      // A refusal must be logged, so the coordinator is told to send no more prepares for a while.
      environment.sendLocation(request, CoordinatorMessage.Location.DISK_FULL);
      return "refuses writes because its leader's disk is full";
    }
    for (int shardId : request.participants()) {
      if (context.backlog.isLarge() && isStalledShard.test(shardId)) {
        return "has too many transactions in doubt because shard " + shardId + " does not vote";
      }
    }
    return null;
  }
}
