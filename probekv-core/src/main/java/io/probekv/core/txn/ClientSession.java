package io.probekv.core.txn;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of one client connection. It validates each request and starts its operation.
 */
public final class ClientSession implements ReplySink {
  private static final Reply.Failure KILLED =
      Reply.Failure.of(ErrorCode.KILLED, "an operator ended the transaction");

  private final Coordinator coordinator;
  private final ReplySink connection;
  private final Long2ObjectOpenHashMap<Transaction> transactionsByHandle =
      new Long2ObjectOpenHashMap<>();

  /** Whether its requests read and write the parts of striped counters, instead of their sums. */
  final boolean accessesStripes;

  final ClientOrigin origin;

  /** The killed transactions whose next request is yet to learn of it. */
  private Set<Long> killedHandles = Set.of();

  ClientQuota quota = new ClientQuota();

  /** Whether its reads return only the first {@link Limits#TRUNCATED_VALUE_BYTES} of each value. */
  boolean truncatesValues;

  boolean recordsDuration = true;
  private boolean closed;

  ClientSession(
      Coordinator coordinator, ReplySink connection, ClientOrigin origin, boolean accessesStripes) {
    this.origin = origin;
    this.accessesStripes = accessesStripes;
    this.coordinator = coordinator;
    this.connection = connection;
  }

  /** Charges its transactions to a connection that has several sessions. */
  public void setQuota(ClientQuota connectionQuota) {
    quota = connectionQuota;
  }

  /**
   * Makes its reads show only whether a key exists, and its lifetime. Their keys must be distinct.
   */
  public void truncateValues() {
    truncatesValues = true;
  }

  /** Leaves the duration of its transactions to the caller, who knows when they arrived. */
  public void omitDuration() {
    recordsDuration = false;
  }

  public void handleRequest(long requestId, TxnRequest request) {
    handleRequest(requestId, request, this);
  }

  /** Handles a client's request, or a step of an {@link Execution}, and replies to {@code sink}. */
  void handleRequest(long requestId, TxnRequest request, ReplySink sink) {
    if (closed) {
      return;
    }
    if (request instanceof TxnRequest.Read read) {
      Transaction transaction = resolveTransaction(requestId, read.handle(), read.begin(), sink);
      if (transaction != null && adoptGrants(transaction, requestId, read)) {
        startRead(transaction, requestId, read);
      }
    } else if (request instanceof TxnRequest.Commit commit) {
      Transaction transaction =
          resolveTransaction(requestId, commit.handle(), commit.begin(), sink);
      if (transaction != null && adoptGrants(transaction, requestId, commit)) {
        startCommit(transaction, requestId, commit);
      }
    } else if (request instanceof TxnRequest.Execute execute) {
      startExecution(requestId, execute);
    } else if (request instanceof TxnRequest.Get get) {
      Transaction transaction =
          beginTransaction(
              requestId, new TxnOptions(true, 0, 0, "", false, false, get.timeoutMs()), sink);
      if (transaction != null) {
        new SnapshotRead(
                transaction, requestId, get.keys(), (read, reply) -> transaction.end(reply))
            .start(accessesStripes ? null : Limits.checkKeys(get.keys()));
      }
    } else if (request instanceof TxnRequest.Scan scan) {
      startScan(requestId, scan, false, 0, sink);
    } else if (request instanceof TxnRequest.LongScan longScan) {
      startScan(requestId, longScan.scan(), true, longScan.resumedTimestamp(), sink);
    } else if (request instanceof TxnRequest.TryLock tryLock) {
      lockDirectly(requestId, tryLock);
    } else if (request instanceof TxnRequest.KeepAlive keepAlive) {
      Transaction transaction = transactionsByHandle.get(keepAlive.handle());
      if (transaction != null && transaction.options.readOnly()) {
        transaction.recordActivity();
      }
      sendReply(requestId, Operation.OK);
    } else if (request instanceof TxnRequest.Ping) {
      sendReply(requestId, new TxnReply.Pong(coordinator.loop.getLoopCount()));
    } else {
      rollBack((TxnRequest.Rollback) request);
      sendReply(requestId, Operation.OK);
    }
  }

  private void rollBack(TxnRequest.Rollback rollback) {
    Transaction transaction = transactionsByHandle.get(rollback.handle());
    if (transaction != null) {
      if (!transaction.isCommitting()) {
        transaction.adoptGrants(rollback.grants());
      }
      transaction.abort(ErrorCode.ERR, "the transaction was rolled back");
    }
  }

  /** Returns whether the request may go on. Otherwise it has been answered. */
  private static boolean adoptGrants(
      Transaction transaction, long requestId, TxnRequest.GrantCarrier request) {
    return mayContinue(transaction, requestId, transaction.adoptGrants(request.grants()));
  }

  private static boolean mayContinue(
      Transaction transaction, long requestId, Reply.@Nullable Failure failure) {
    if (failure != null) {
      transaction.abort(failure);
      transaction.sink.sendReply(requestId, failure);
    }
    return failure == null;
  }

  /** Returns whether the scan may go on. Otherwise it has been answered. */
  private static boolean admitScan(Transaction transaction, long requestId, Key prefix) {
    String excess = transaction.quotaUse.addScan(!prefix.hasHashTag());
    return mayContinue(
        transaction,
        requestId,
        excess == null ? null : transaction.createFailure(ErrorCode.OVERLOADED, excess));
  }

  private void lockDirectly(long requestId, TxnRequest.TryLock request) {
    String problem = RequestChecks.checkTryLock(request);
    if (problem == null) {
      coordinator.localShards.accept(request, reply -> sendReply(requestId, reply));
    } else {
      sendReply(requestId, Reply.Failure.of(ErrorCode.ERR, problem));
    }
  }

  /**
   * Returns whether the transaction {@code handle} is open, or has an unreported {@code KILLED}.
   */
  public boolean isOpen(long handle) {
    return transactionsByHandle.containsKey(handle) || killedHandles.contains(handle);
  }

  void killTransaction(Transaction transaction) {
    if (!transaction.hasOperations()) {
      killedHandles = new HashSet<>(killedHandles);
      killedHandles.add(transaction.handle);
    }
    transaction.abort(KILLED);
  }

  /** Returns whether a pending call of {@code handle} is evidently in a lock queue. */
  public boolean isQueuedForLock(long handle) {
    Transaction transaction = transactionsByHandle.get(handle);
    return transaction != null && transaction.getCalls().stream().anyMatch(ShardCall::isQueued);
  }

  /** Rolls back the open transactions, and cancels the commits that are not prepared everywhere. */
  public void close() {
    closed = true;
    for (Transaction transaction : List.copyOf(transactionsByHandle.values())) {
      transaction.abort(ErrorCode.ERR, "the connection was closed");
    }
  }

  @Override
  public void sendReply(long requestId, Reply reply) {
    if (!closed) {
      connection.sendReply(requestId, reply);
    }
  }

  boolean isClosed() {
    return closed;
  }

  void removeTransaction(Transaction transaction) {
    transactionsByHandle.remove(transaction.handle, transaction);
  }

  private void startRead(Transaction transaction, long requestId, TxnRequest.Read read) {
    Operation operation =
        transaction.options.readOnly()
            ? new SnapshotRead(transaction, requestId, read.keys(), transaction::completeOperation)
            : new LockingRead(
                transaction,
                requestId,
                read.keys(),
                read.exclusive() ? LockMode.EXCLUSIVE : LockMode.SHARED,
                transaction.options.readsUncommitted(),
                transaction::completeOperation);
    operation.start(accessesStripes ? null : RequestChecks.checkRead(transaction, read));
  }

  private void startScan(
      long requestId, TxnRequest.Scan scan, boolean isLong, long resumedTimestamp, ReplySink sink) {
    Transaction transaction = resolveTransaction(requestId, scan.handle(), scan.begin(), sink);
    if (transaction != null && admitScan(transaction, requestId, scan.prefix())) {
      new ScanPage(transaction, requestId, scan, isLong, resumedTimestamp)
          .start(RequestChecks.checkScan(transaction, scan));
    }
  }

  private void startExecution(long requestId, TxnRequest.Execute execute) {
    String problem =
        transactionsByHandle.containsKey(execute.handle())
            ? "handle " + execute.handle() + " is in use"
            : RequestChecks.checkExecute(execute);
    if (problem == null) {
      byte[] digest = coordinator.operationDigest.computeDigest(execute.operations());
      new Execution(this, coordinator.loop, requestId, execute, digest).start();
    } else {
      sendReply(requestId, Reply.Failure.of(ErrorCode.ERR, problem));
    }
  }

  private void startCommit(Transaction transaction, long requestId, TxnRequest.Commit commit) {
    new CommitSequence(transaction, requestId, commit)
        .start(accessesStripes ? null : RequestChecks.checkCommit(transaction, commit));
  }

  /** Returns the transaction of a request, or null after replying with the reason. */
  private @Nullable Transaction resolveTransaction(
      long requestId, long handle, @Nullable TxnOptions begin, ReplySink sink) {
    Transaction transaction = transactionsByHandle.get(handle);
    if (transaction == null && begin != null) {
      transaction = beginTransaction(requestId, begin, sink);
      if (transaction != null) {
        transaction.handle = handle;
        transactionsByHandle.put(handle, transaction);
      }
    } else if (transaction == null && killedHandles.contains(handle)) {
      killedHandles.remove(handle);
      sink.sendReply(requestId, KILLED);
    } else if (transaction == null) {
      TxnSettings settings = coordinator.settings;
      sink.sendReply(
          requestId,
          Reply.Failure.of(
              ErrorCode.TXN_TIMEOUT,
              "the transaction is no longer open; the limits are "
                  + settings.idleTimeoutMs()
                  + " ms idle and "
                  + settings.maxDurationMs()
                  + " ms in total"));
    } else if (transaction.isCommitting()) {
      sink.sendReply(
          requestId,
          Reply.Failure.of(
              ErrorCode.OUTCOME_UNKNOWN, "handle " + handle + " is already committing"));
      return null;
    }
    if (transaction != null) {
      transaction.sink = sink;
    }
    return transaction;
  }

  private @Nullable Transaction beginTransaction(
      long requestId, TxnOptions options, ReplySink sink) {
    String problem = RequestChecks.checkOptions(options);
    Reply.Failure refusal =
        problem == null
            ? coordinator.admission.findRefusal(
                coordinator.getOpenTransactionCount(), options.timeoutMs())
            : Reply.Failure.of(ErrorCode.ERR, problem);
    refusal = refusal == null ? quota.findRefusal(coordinator) : refusal;
    if (refusal == null || (accessesStripes && refusal.code() == ErrorCode.OVERLOADED)) {
      Transaction transaction = coordinator.beginTransaction(this, options);
      transaction.sink = sink;
      return transaction;
    }
    coordinator.metrics.recordFailure(refusal.code());
    sink.sendReply(
        requestId,
        new Reply.Failure(
            refusal.code(), refusal.message(), options.age(), null, refusal.retryAfterMs()));
    return null;
  }
}
