package io.probekv.core.txn.lifecycle;

import io.probekv.core.deadlock.TrackedTransaction;
import io.probekv.core.deadlock.WaitList;
import io.probekv.core.flow.MemoryCharge;
import io.probekv.core.txn.context.CoordinatorContext;
import io.probekv.core.txn.state.CommitAttempt;
import io.probekv.core.txn.state.HeldLocks;
import io.probekv.core.txn.state.PendingRequest;
import io.probekv.core.txn.state.RequestQueue;
import io.probekv.core.txn.state.ShardCall;
import io.probekv.core.txn.state.Snapshot;
import io.probekv.core.txn.state.WaitChain;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.client.AttemptIdentity;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.peer.LockIntent;
import io.probekv.protocol.peer.ShardMessage;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at its coordinator.
 *
 * <p>It waits for admission, is open, then perhaps committing, then ended. An abort ends it at
 * once, unless prepares were sent: then it is aborting until the votes decide, and may still
 * commit.
 */
public final class Transaction extends TrackedTransaction {
  /** Bounds the calls that one transaction has at its shards. The others are intents. */
  private static final int MAX_RUNNING_REQUESTS = 256;

  /** Its key in its session. */
  long handle;

  /** Receives the reply to its latest request. */
  ReplySink sink;

  /** Whether its label's limit has counted it as slow. */
  boolean hasWaitedLong;

  // Its phases for the slow log: two times since its start, and two sums.
  int admittedMs;
  int commitStartMs;
  int queueMs;
  int clientMs;
  int firstCommitWaitId;

  private final CoordinatorContext context;
  private final TransactionTable table;
  private final Session session;
  private final TxnOptions options;
  private final HeldLocks locks = new HeldLocks();

  private final long startMicros;
  private final long epochId;
  private boolean hasScans;
  private final MemoryCharge charge;
  private long requestBytes;
  private final RequestQueue requests = new RequestQueue();

  /** The requests that wait for room in {@link #requests}, or null until one has to. */
  private @Nullable RequestQueue queuedRequests;

  private final WaitList<ShardCall> calls;

  /** The pins that it counts in its connection's quota. */
  private int pinCount;

  private @Nullable Snapshot snapshot;
  private @Nullable WaitChain waitChain;
  private @Nullable CommitAttempt preparedCommit;

  /** Between two attempts to commit: the one that is being withdrawn. */
  private @Nullable CommitAttempt withdrawnCommit;

  /** Whether one of its requests has gone through the {@code BulkQueue}. */
  private boolean isBulk;

  private int nextWaitId = 1;
  private long idleSinceMs;
  private boolean admitted;
  private boolean hasSentIdentity;
  private boolean committing;
  private boolean aborting;
  private boolean ended;

  Transaction(
      TransactionTable table,
      Session session,
      ReplySink sink,
      TxnId txnId,
      long age,
      TxnOptions options,
      WaitList<ShardCall> calls) {
    super(txnId, age, options.label(), calls);
    this.calls = calls;
    this.context = table.getContext();
    this.table = table;
    this.session = session;
    this.sink = sink;
    this.options = options;
    session.getQuota().recordBegin();
    charge = new MemoryCharge(context.loop().getMemory(), txnId);
    this.startMicros = context.loop().getMonotonicMicros();
    epochId = context.loop().getEpochId();
  }

  /** Returns whether its server has learned of an accepted loss since it began. */
  public boolean precedesLoss() {
    return epochId != context.loop().getEpochId();
  }

  public CoordinatorContext getContext() {
    return context;
  }

  /** Loads its parts into the CPU's cache, and returns a meaningless sum. */
  int prefetchFields() {
    return (int) (getTxnId().sequence() + startMicros + charge.getBytes())
        + getLabel().length()
        + options.timeoutMs()
        + locks.getTokens().size()
        + requests.size()
        + calls.size();
  }

  public Session getSession() {
    return session;
  }

  public TxnOptions getOptions() {
    return options;
  }

  public HeldLocks getLocks() {
    return locks;
  }

  /** Counts a scan, and returns why its connection may not have it, or null. */
  public @Nullable String addScan(boolean isWide) {
    int addedCount = Math.max(0, ClientQuota.estimatePinCount(isWide) - pinCount);
    String excess = session.getQuota().addPins(addedCount);
    pinCount += excess == null ? addedCount : 0;
    return excess;
  }

  @Nullable CommitAttempt getPreparedCommit() {
    return preparedCommit;
  }

  public boolean isCommitting() {
    return committing;
  }

  public boolean isAborting() {
    return aborting;
  }

  public boolean hasEnded() {
    return ended;
  }

  public boolean hasPendingRequests() {
    return requests.size() > 0 || hasQueuedRequests();
  }

  private boolean hasQueuedRequests() {
    return queuedRequests != null && queuedRequests.size() > 0;
  }

  @Nullable PendingRequest findOldestRequest() {
    return requests.peekFirst();
  }

  /** Keeps the waits of a lock holder that are in no lock queue visible to the detector. */
  void announceIntents() {
    if (requests.size() > 0 && preparedCommit == null && !locks.getTokens().isEmpty()) {
      context.detector().announceIntents(this, this::listIntents);
    }
  }

  private List<LockIntent> listIntents() {
    List<PendingRequest> allRequests = requests.toList();
    if (queuedRequests != null) {
      allRequests.addAll(queuedRequests.toList());
    }
    return allRequests.stream().flatMap(request -> request.listIntents().stream()).toList();
  }

  public void markCommitting() {
    committing = true;
    commitStartMs = (int) getElapsedMs();
    firstCommitWaitId = nextWaitId;
  }

  /** From now on only the participants' votes can end the transaction. */
  public void markPreparesSent(CommitAttempt commit) {
    preparedCommit = commit;
    withdrawnCommit = null;
    context.detector().onCommitStarted(this);
  }

  /** Forgets the calls of {@code commit}, which can no longer commit. */
  public void markWithdrawn(CommitAttempt commit) {
    preparedCommit = null;
    withdrawnCommit = commit;
    removeCalls();
    context.detector().onWaitEnded(this, false);
  }

  private void removeCalls() {
    for (int i = 0; i < calls.size(); i++) {
      calls.get(i).releasePrepareLimit();
    }
    calls.clear();
  }

  public Snapshot getSnapshot() {
    if (snapshot == null) {
      snapshot = new Snapshot();
    }
    return snapshot;
  }

  /** Begins another read-only transaction at this one's snapshot, whose reply is discarded. */
  public Transaction forkSnapshot() {
    Transaction fork =
        table.createTransaction(session, TxnOptions.READ_ONLY, (unused, reply) -> {});
    fork.getSnapshot().setTimestamp(getSnapshot().getTimestamp());
    return fork;
  }

  /** Returns null until a shard reports a wait on a congested key under a backlog. */
  public @Nullable WaitChain findWaitChain() {
    return waitChain;
  }

  WaitChain getOrCreateWaitChain() {
    if (waitChain == null) {
      waitChain = new WaitChain(context, this, calls);
    }
    return waitChain;
  }

  /** Returns what the client needs for direct locks, once, if this transaction takes locks. */
  public @Nullable AttemptIdentity takeIdentity() {
    boolean isDue = !hasSentIdentity && !options.readOnly();
    hasSentIdentity = true;
    return isDue ? AttemptIdentity.of(getTxnId(), getAge(), options.readsUncommitted()) : null;
  }

  /** Returns why the transaction must abort if {@code shardId} has granted another token before. */
  public Reply.@Nullable Failure recordLockToken(int shardId, long lockToken) {
    long earlierToken = locks.getTokens().putToken(shardId, lockToken);
    return earlierToken == 0 || earlierToken == lockToken
        ? null
        : createFailure(
            ErrorCode.UNAVAILABLE, "shard " + shardId + " lost the transaction's earlier locks");
  }

  public int getNextWaitId() {
    return nextWaitId;
  }

  public int allocateWaitId() {
    return nextWaitId++;
  }

  public int getLockTimeoutMs() {
    return options.lockTimeoutMs() > 0
        ? options.lockTimeoutMs()
        : context.settings().lockTimeoutMs();
  }

  /** Adds {@code request}, and returns false if it must wait for the end of an earlier one. */
  boolean addRequest(PendingRequest request) {
    clientMs += (int) getClientWaitMs();
    if (requests.size() < MAX_RUNNING_REQUESTS && !hasQueuedRequests()) {
      requests.addRequest(request);
      return true;
    }
    queuedRequests = queuedRequests == null ? new RequestQueue() : queuedRequests;
    queuedRequests.addRequest(request);
    return false;
  }

  /** Charges {@code byteCount} for {@code request}, or aborts with {@code OVERLOADED}. */
  public boolean tryChargeMemory(PendingRequest request, long byteCount) {
    String refusal =
        context.loop().getMemory().findRefusal(getTxnId(), charge.getBytes(), byteCount);
    if (refusal != null) {
      abort(ErrorCode.OVERLOADED, "server " + context.loop().getServerId() + " " + refusal);
      return false;
    }
    request.addHeldBytes(byteCount);
    addRequestBytes(byteCount);
    return true;
  }

  private void addRequestBytes(long delta) {
    requestBytes += delta;
    setChargedBytes(ended ? 0 : locks.estimateCost(requestBytes));
  }

  private void setChargedBytes(long byteCount) {
    session.getQuota().addHeldBytes(byteCount - charge.getBytes());
    charge.setBytes(byteCount);
  }

  /**
   * Runs {@code request}, or leaves it to {@link #onAdmitted}. The first request applies for
   * admission.
   */
  void runWhenAdmitted(PendingRequest request) {

    if (admitted) {
      runRequest(request);
    } else if (session.isInternal()) {
      // An internal transaction relieves an overloaded loop, so it must not wait for the overload
      // to end.
      table.admitTransaction(this);
    } else if (requests.size() == 1) {
      table.enqueueTransaction(this);
    }
  }

  void onAdmitted() {
    admitted = true;
    admittedMs = (int) getElapsedMs();
    queueMs = admittedMs;
    if (requests.size() == 1) {
      runRequest(Objects.requireNonNull(requests.peekFirst()));
      return;
    }
    for (PendingRequest request : requests.toList()) {
      if (!ended) {
        runRequest(request);
      }
    }
  }

  private void runQueuedRequests() {
    while (hasQueuedRequests() && requests.size() < MAX_RUNNING_REQUESTS) {
      runRequest(dequeueRequest());
    }
  }

  /** Moves the first of {@link #queuedRequests} to {@link #requests}, and returns it. */
  private PendingRequest dequeueRequest() {
    PendingRequest request =
        Objects.requireNonNull(Objects.requireNonNull(queuedRequests).pollFirst());
    requests.addRequest(request);
    return request;
  }

  private void runRequest(PendingRequest request) {
    if (isBatch()) {
      table.getBatchQueue().submitRequest(this, request);
    } else {
      startRequest(request);
    }
  }

  public boolean isBatch() {
    return session.getOrigin().isBatch();
  }

  public void markScanning() {
    hasScans = true;
  }

  boolean hasScans() {
    return hasScans;
  }

  void startRequest(PendingRequest request) {
    if (request.isBulk()) {
      isBulk = true;
      context.bulkQueue().submitTask(request, !locks.getTokens().isEmpty());
    } else {
      request.run();
    }
  }

  private void removeFromBulkQueue(PendingRequest request) {
    if (isBatch()) {
      table.getBatchQueue().removeRequest(request);
    }
    if (request.isBulk()) {
      context.bulkQueue().removeTask(request);
    } else if (ended && !isBulk && !isBatch()) {
      // The small steps of a bulk transaction are no reason to slow it down.
      context.bulkQueue().recordSmallTransaction();
    }
  }

  boolean isAdmitted() {
    return admitted;
  }

  /** Returns for how long it has had no pending request. */
  long getClientWaitMs() {
    return idleSinceMs == 0 || hasPendingRequests() ? 0 : getIdleMs();
  }

  long getIdleMs() {
    return context.loop().getMonotonicMs() - idleSinceMs;
  }

  long getElapsedMs() {
    return getElapsedMicros() / 1000;
  }

  long getElapsedMicros() {
    return context.loop().getMonotonicMicros() - startMicros;
  }

  /** Returns the live list of its unanswered calls. */
  public WaitList<ShardCall> getCalls() {
    return calls;
  }

  /** Answers a request that was never pending. */
  public void sendReply(long requestId, Reply reply) {
    sink.sendReply(requestId, reply);
  }

  /** Replies to {@code request}, and leaves the transaction open. */
  public void completeRequest(PendingRequest request, Reply reply) {
    removeRequest(request);
    sink.sendReply(request.getRequestId(), reply);
  }

  /** Ends {@code request} without a reply. */
  public void removeRequest(PendingRequest request) {
    if (requests.size() == MAX_RUNNING_REQUESTS) {
      context.loop().runAtTurnEnd(this::runQueuedRequests);
    }
    requests.removeRequest(request);
    context.detector().retractIntents(this);
    addRequestBytes(-request.getHeldBytes());
    removeFromBulkQueue(request);
    recordActivity();
  }

  /** Restarts the idle timeout. */
  public void recordActivity() {
    idleSinceMs = context.loop().getMonotonicMs();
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

  public Reply.Failure createFailure(ErrorCode code, String message) {
    return code == ErrorCode.OVERLOADED
        ? Reply.Failure.ofOverload(message, getAge(), context.flow().retryDelayMs())
        : new Reply.Failure(code, message, getAge(), null);
  }

  public void abortAsUnreachable(int shardId) {
    if (!aborting) {
      abort(ErrorCode.UNAVAILABLE, "shard " + shardId + " has no reachable leader");
    }
  }

  public void abort(ErrorCode code, String message) {
    abort(createFailure(code, message));
  }

  /** Aborts with {@code failure}. */
  public void abort(Reply.Failure failure) {
    if (ended || aborting) {
      return;
    }
    aborting = true;
    context.detector().onTransactionEnded(this);
    if (preparedCommit != null) {
      preparedCommit.cancelPrepares(failure);
      return;
    }
    if (withdrawnCommit != null) {
      withdrawnCommit.sendDecision(ShardMessage.ABORTED);
    }
    for (int i = 0; i < locks.getTokens().size(); i++) {
      context.sendToLeader(
          new ShardMessage.ReleaseLocks(locks.getTokens().getShardId(i), getTxnId()));
    }
    end(failure);
  }

  /** Forgets the transaction, and answers all of its pending requests with {@code reply}. */
  public void end(Reply reply) {
    if (!ended) {
      session.getQuota().recordEnd(pinCount);
      table.recordEnd(this, reply);
    }
    ended = true;
    while (hasQueuedRequests()) {
      dequeueRequest();
    }
    removeCalls();
    setChargedBytes(0);
    table.removeTransaction(this);
    session.removeTransaction(this);
    if (!aborting) {
      context.detector().onTransactionEnded(this);
    }
    if (snapshot != null) {
      snapshot.release(context.loop(), getTxnId(), reply, session.isClosed());
    }
    if (!(reply instanceof Reply.Failure failure)) {
      if (session.recordsDuration()) {
        context.metrics().recordCommit(context.loop().getMonotonicMicros() - startMicros);
      }
    } else if (failure.code() != ErrorCode.ERR || requests.size() > 0) {
      // A rollback that interrupts no request is not a failure.
      context.metrics().recordFailure(failure.code());
    }
    for (PendingRequest request = requests.pollFirst();
        request != null;
        request = requests.pollFirst()) {
      removeFromBulkQueue(request);
      sink.sendReply(request.getRequestId(), reply);
    }
  }
}
