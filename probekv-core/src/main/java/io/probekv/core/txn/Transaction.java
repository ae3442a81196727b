package io.probekv.core.txn;

import io.probekv.core.deadlock.TrackedTransaction;
import io.probekv.core.flow.MemoryCharge;
import io.probekv.core.stripe.GatheredCounter;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.TransactionReport;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.client.AttemptIdentity;
import io.probekv.protocol.client.DirectGrant;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ProbeAttachment;
import io.probekv.protocol.peer.ShardMessage;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at its coordinator.
 *
 * <p>It waits for admission, is open, then perhaps committing, then ended. An abort ends it at
 * once, unless prepares were sent: then it is aborting until the votes decide, and may still
 * commit.
 */
final class Transaction extends TrackedTransaction {
  /** How long after the deadline a commit waits for the answers to its cancellation. */
  private static final long CANCELLATION_TIMEOUT_MS = 250;

  private static final int MAX_REPORTED_KEYS = 8;

  final Coordinator coordinator;
  final ClientSession session;
  final TxnOptions options;
  final LockedKeys lockedKeys = new LockedKeys();

  /**
   * The shards that were asked for locks, each with its lock token, or 0 before the first grant.
   */
  final Int2LongOpenHashMap lockTokens = new Int2LongOpenHashMap(2);

  /** The striped counters that it has locked and read. */
  Map<Key, GatheredCounter> gatheredCounters = Map.of();

  /** Whether it has read a write whose outcome or commit timestamp it does not know. */
  boolean hasDependencies;

  /**
   * Whether it has direct locks, which read writes up to its age, and that age came from a
   * coordinator whose clock leads this one's.
   */
  boolean hasDirectReadsAheadOfClock;

  /** Whether its label's limit has counted it as slow. */
  boolean hasWaitedLong;

  /** Whether one of its operations has gone through the {@link BulkQueue}. */
  boolean isBulk;

  /** Null until a shard reports a wait on a congested key under a backlog. */
  @Nullable WaitChain waitChain;

  long handle;

  /** Receives the reply to its latest request. */
  ReplySink sink;

  final ClientQuota.Use quotaUse;
  private final long startMicros;
  private final MemoryCharge charge;
  private long operationBytes;
  private final List<Operation> operations = new ArrayList<>(1);
  private final List<ShardCall> calls = new ArrayList<>(4);
  private @Nullable Snapshot snapshot;
  private @Nullable WriteCommit preparedCommit;

  /** Between two attempts to commit: the one that is being withdrawn. */
  private @Nullable WriteCommit withdrawnCommit;

  private int nextWaitId = 1;
  private long idleSinceMs;
  private boolean admitted;
  private boolean hasSentIdentity;
  private boolean committing;
  private boolean aborting;
  private boolean ended;

  Transaction(
      Coordinator coordinator, ClientSession session, TxnId txnId, long age, TxnOptions options) {
    super(txnId, age, options.label());
    this.coordinator = coordinator;
    this.session = session;
    this.sink = session;
    this.options = options;
    quotaUse = session.quota.beginUse();
    charge = new MemoryCharge(coordinator.loop.getMemory());
    this.startMicros = coordinator.loop.getMonotonicMicros();
  }

  boolean isCommitting() {
    return committing;
  }

  boolean isAborting() {
    return aborting;
  }

  boolean hasEnded() {
    return ended;
  }

  boolean hasOperations() {
    return !operations.isEmpty();
  }

  /**
   * Returns whether a write that it has read may have a timestamp after the coordinator's clock.
   */
  boolean mayHaveReadAheadOfClock() {
    return hasDependencies || hasDirectReadsAheadOfClock;
  }

  void markCommitting() {
    committing = true;
  }

  /** From now on only the participants' votes can end the transaction. */
  void markPreparesSent(WriteCommit commit) {
    preparedCommit = commit;
    withdrawnCommit = null;
    coordinator.detector.onCommitStarted(this);
  }

  /** Forgets the calls of {@code commit}, which can no longer commit. */
  void markWithdrawn(WriteCommit commit) {
    preparedCommit = null;
    withdrawnCommit = commit;
    for (ShardCall call : calls) {
      call.releasePrepareLimit();
      coordinator.detector.onWaitEnded(this, call.waitId, false);
    }
    calls.clear();
    removeOperation(commit);
  }

  Snapshot getSnapshot() {
    if (snapshot == null) {
      snapshot = new Snapshot();
    }
    return snapshot;
  }

  void addGatheredCounters(Map<Key, GatheredCounter> counters) {
    if (gatheredCounters.isEmpty()) {
      gatheredCounters = counters;
    } else {
      gatheredCounters.putAll(counters);
    }
  }

  void handleChainMessage(CoordinatorMessage.ChainMessage message) {
    waitChain = waitChain == null ? new WaitChain(this) : waitChain;
    waitChain.handleMessage(message);
  }

  /** Returns what the client needs for direct locks, once, if this transaction takes locks. */
  @Nullable AttemptIdentity takeIdentity() {
    boolean isDue = !hasSentIdentity && !options.readOnly();
    hasSentIdentity = true;
    return isDue ? AttemptIdentity.of(getTxnId(), getAge(), options.readsUncommitted()) : null;
  }

  /** Makes direct {@code grants} locks of this transaction. Returns why it must abort, or null. */
  Reply.@Nullable Failure adoptGrants(List<DirectGrant> grants) {
    Reply.Failure failure = null;
    for (int i = 0; i < grants.size(); i++) {
      DirectGrant grant = grants.get(i);
      String problem = RequestChecks.checkGrant(this, grant);
      if (problem != null) {
        return createFailure(ErrorCode.ERR, problem);
      }
      if (coordinator.router.getLeader(grant.shardId()) == 0) {
        return createFailure(
            ErrorCode.UNAVAILABLE, "shard " + grant.shardId() + " is not in the coordinator's map");
      }
      hasDirectReadsAheadOfClock |= getAge() > coordinator.clock.getLatestTimestamp();
      hasDependencies |= grant.hasReadAheadOfAge();
      // Load control takes a call's wait id for the number of lock steps before it.
      allocateWaitId();
      if (grant.exclusive()) {
        lockedKeys.addExclusiveKeys(grant.keys());
      }
      Reply.Failure loss = recordLockToken(grant.shardId(), grant.getLockToken());
      failure = loss == null ? failure : loss;
    }
    return failure;
  }

  /** Returns why the transaction must abort if {@code shardId} has granted another token before. */
  Reply.@Nullable Failure recordLockToken(int shardId, long lockToken) {
    long earlierToken = lockTokens.put(shardId, lockToken);
    return earlierToken == 0 || earlierToken == lockToken
        ? null
        : createFailure(
            ErrorCode.UNAVAILABLE, "shard " + shardId + " lost the transaction's earlier locks");
  }

  TransactionReport createReport() {
    List<Key> keys = lockedKeys.listDistinctKeys();
    return new TransactionReport(
        getTxnId(),
        getElapsedMs(),
        session.origin.user(),
        session.origin.address(),
        getLabel(),
        committing,
        keys.size(),
        List.copyOf(keys.subList(0, Math.min(keys.size(), MAX_REPORTED_KEYS))));
  }

  int getNextWaitId() {
    return nextWaitId;
  }

  int allocateWaitId() {
    return nextWaitId++;
  }

  /** Returns whether shards may refuse or defer its next lock. A restripe relieves their load. */
  boolean isSubjectToAdmission() {
    return lockTokens.isEmpty() && !session.accessesStripes;
  }

  /** Tells the deadlock detector of a call that takes locks, and returns how the call waits. */
  ShardMessage.LockOptions startLockWait(int waitId, int shardId, boolean first) {
    return createLockOptions(first, coordinator.detector.onWaitStarted(this, waitId, shardId));
  }

  ShardMessage.LockOptions createLockOptions(boolean first, @Nullable ProbeAttachment probes) {
    return new ShardMessage.LockOptions(
        getAge(),
        getLabel(),
        getLockTimeoutMs(),
        options.timeoutMs() == 0 ? 0 : (int) Math.max(1, options.timeoutMs() - getElapsedMs()),
        first,
        probes);
  }

  int getLockTimeoutMs() {
    return options.lockTimeoutMs() > 0
        ? options.lockTimeoutMs()
        : coordinator.settings.lockTimeoutMs();
  }

  void addOperation(Operation operation) {
    operations.add(operation);
  }

  /** Charges {@code byteCount} for {@code operation}, or aborts with {@code OVERLOADED}. */
  boolean tryChargeMemory(Operation operation, long byteCount) {
    String refusal = coordinator.loop.getMemory().findRefusal(charge.getBytes(), byteCount);
    if (refusal != null) {
      abort(ErrorCode.OVERLOADED, "server " + coordinator.loop.getServerId() + " " + refusal);
      return false;
    }
    operation.heldBytes += byteCount;
    addOperationBytes(byteCount);
    return true;
  }

  private void addOperationBytes(long delta) {
    operationBytes += delta;
    charge.setBytes(ended ? 0 : lockedKeys.estimateCost(operationBytes));
    quotaUse.setBytes(charge.getBytes());
  }

  /**
   * Runs {@code operation}, or leaves it to {@link #admit}. The first operation applies for
   * admission.
   */
  void runWhenAdmitted(Operation operation) {
    if (admitted) {
      coordinator.bulkQueue.submitOperation(operation);
    } else if (session.accessesStripes) {
      // A restripe relieves an overloaded loop, so it must not wait for the overload to end.
      admit();
    } else if (operations.size() == 1) {
      coordinator.admission.submitTransaction(this);
    }
  }

  void admit() {
    if (!coordinator.labelLimits.tryAdmit(getLabel(), coordinator.loop.getMonotonicMs())) {
      abort(ErrorCode.OVERLOADED, "most open transactions with this label wait long for locks");
      return;
    }
    admitted = true;
    coordinator.addTransaction(this);
    for (Operation operation : operations.toArray(new Operation[0])) {
      if (!ended) {
        coordinator.bulkQueue.submitOperation(operation);
      }
    }
  }

  long getElapsedMs() {
    return (coordinator.loop.getMonotonicMicros() - startMicros) / 1000;
  }

  void addCall(ShardCall call) {
    calls.add(call);
  }

  List<ShardCall> getCalls() {
    return calls;
  }

  /** Replies to {@code operation}, and leaves the transaction open. */
  void completeOperation(Operation operation, Reply reply) {
    removeOperation(operation);
    sink.sendReply(operation.requestId, reply);
  }

  /** Ends {@code operation} without a reply. */
  void removeOperation(Operation operation) {
    operations.remove(operation);
    addOperationBytes(-operation.heldBytes);
    coordinator.bulkQueue.removeOperation(operation);
    recordActivity();
  }

  /** Restarts the idle timeout. */
  void recordActivity() {
    idleSinceMs = coordinator.loop.getMonotonicMs();
  }

  void handleResponse(int senderId, CoordinatorMessage.Response response) {
    ShardCall call = findCall(response.waitId());
    if (call == null) {
      return;
    }
    if (response instanceof CoordinatorMessage.Redirect redirect) {
      call.followRedirect(senderId, redirect.leaderId());
      return;
    }
    calls.remove(call);
    call.recordAnswer();
    if (response instanceof CoordinatorMessage.LockResponse lockResponse) {
      call.link.recordDelay(senderId, lockResponse.queueingDelayMicros());
      coordinator.detector.onWaitEnded(this, call.waitId, lockResponse.blocksOthers());
    }
    if (response instanceof CoordinatorMessage.Rejected rejected) {
      abort(rejected.code(), "shard " + call.shardId + " " + rejected.message());
    } else if (!ended) {
      call.operation.handleResponse(call, senderId, response);
    }
  }

  /** Returns whether the call {@code waitId} is still unanswered. */
  boolean recordQueuedCall(int senderId, int waitId) {
    ShardCall call = findCall(waitId);
    if (call != null) {
      call.recordQueued(senderId);
      coordinator.detector.onWaitQueued(this, waitId);
      // A shard can refuse a first request by itself.
      if (waitId > 1 && !hasWaitedLong) {
        hasWaitedLong =
            coordinator.labelLimits.recordWait(
                getLabel(),
                call.getQueuedMs(),
                getLockTimeoutMs(),
                coordinator.loop.getMonotonicMs());
      }
    }
    return call != null;
  }

  /** Resends calls and enforces timeouts. */
  void checkProgress() {
    if (ended) {
      return;
    }
    ShardCall failedCall = null;
    for (ShardCall call : calls) {
      if (call.checkProgress() && (failedCall == null || call.hasTimedOut())) {
        failedCall = call;
      }
    }
    long nowMs = coordinator.loop.getMonotonicMs();
    TxnSettings settings = coordinator.settings;
    if (failedCall != null && preparedCommit != null && failedCall.hasTimedOut()) {
      preparedCommit.abandonVotes(
          "shard "
              + failedCall.shardId
              + " did not vote within "
              + failedCall.getSilentMs()
              + " ms");
    } else if (preparedCommit != null && aborting && isPastDeadline(CANCELLATION_TIMEOUT_MS)) {
      preparedCommit.abandonVotes("a shard did not vote within the timeout");
    } else if (isPastDeadline(0)) {
      abortAsTimedOut();
    } else if (failedCall != null) {
      abortAsUnreachable(failedCall.shardId);
    } else if (committing) {
      if (!coordinator.bulkQueue.isWaiting(operations.get(0))) {
        operations.get(0).checkProgress();
      }
    } else if (operations.isEmpty() && nowMs - idleSinceMs >= settings.idleTimeoutMs()) {
      abort(
          ErrorCode.TXN_TIMEOUT,
          "the transaction was idle for " + settings.idleTimeoutMs() + " ms");
    } else if (!options.readOnly() && getElapsedMs() >= settings.maxDurationMs()) {
      abort(
          ErrorCode.TXN_TIMEOUT,
          "the transaction was open for " + settings.maxDurationMs() + " ms");
    } else if (!operations.isEmpty()) {
      operations.get(0).checkProgress();
    }
  }

  boolean isPastDeadline(long marginMs) {
    return options.timeoutMs() > 0 && getElapsedMs() >= options.timeoutMs() + marginMs;
  }

  void abortAsTimedOut() {
    if (!aborting) {
      abort(
          ErrorCode.TXN_TIMEOUT,
          "the remaining timeout of " + options.timeoutMs() + " ms has passed");
    }
  }

  Reply.Failure createFailure(ErrorCode code, String message) {
    return code == ErrorCode.OVERLOADED
        ? Reply.Failure.ofOverload(message, getAge(), coordinator.flow.retryDelayMs())
        : new Reply.Failure(code, message, getAge(), null);
  }

  void abortAsUnreachable(int shardId) {
    if (!aborting) {
      abort(ErrorCode.UNAVAILABLE, "shard " + shardId + " has no reachable leader");
    }
  }

  void abort(ErrorCode code, String message) {
    abort(createFailure(code, message));
  }

  /** Aborts with {@code failure}. */
  void abort(Reply.Failure failure) {
    if (ended || aborting) {
      return;
    }
    aborting = true;
    coordinator.detector.onTransactionEnded(this);
    if (preparedCommit != null) {
      preparedCommit.cancelPrepares(failure);
      return;
    }
    if (withdrawnCommit != null) {
      withdrawnCommit.sendDecision(ShardMessage.ABORTED);
    }
    lockTokens
        .keySet()
        .forEach((int shardId) -> sendToLeader(new ShardMessage.Release(shardId, getTxnId())));
    end(failure);
  }

  /**
   * Sends {@code message} once. If it is lost, the shard's next owner check has the same effect.
   */
  void sendToLeader(ShardMessage message) {
    int leaderId = coordinator.router.getLeader(message.shardId());
    if (leaderId != 0) {
      coordinator.loop.send(leaderId, message);
    }
  }

  /** Forgets the transaction, and answers all of its pending requests with {@code reply}. */
  void end(Reply reply) {
    ended = true;
    calls.forEach(ShardCall::releasePrepareLimit);
    calls.clear();
    charge.setBytes(0);
    quotaUse.release();
    coordinator.removeTransaction(this);
    session.removeTransaction(this);
    if (!aborting) {
      coordinator.detector.onTransactionEnded(this);
    }
    if (snapshot != null) {
      snapshot.forEachPin(
          pin ->
              coordinator.loop.send(
                  pin.serverId(), new ShardMessage.Release(pin.shardId(), getTxnId())));
      if (snapshot.lease != null) {
        snapshot.lease.onTransactionEnded(reply);
      }
    }
    if (!(reply instanceof Reply.Failure failure)) {
      if (session.recordsDuration) {
        coordinator.metrics.recordCommit(coordinator.loop.getMonotonicMicros() - startMicros);
      }
    } else if (failure.code() != ErrorCode.ERR || !operations.isEmpty()) {
      // A rollback that interrupts no request is not a failure.
      coordinator.metrics.recordFailure(failure.code());
    }
    for (Operation operation : operations) {
      coordinator.bulkQueue.removeOperation(operation);
      sink.sendReply(operation.requestId, reply);
    }
  }

  private @Nullable ShardCall findCall(int waitId) {
    for (ShardCall call : calls) {
      if (call.waitId == waitId) {
        return call;
      }
    }
    return null;
  }
}
