package io.probekv.core.txn;

import io.probekv.core.txn.commit.CommitSequence;
import io.probekv.core.txn.lifecycle.ClientOrigin;
import io.probekv.core.txn.lifecycle.CoordinatorOperation;
import io.probekv.core.txn.lifecycle.ReplySink;
import io.probekv.core.txn.lifecycle.Session;
import io.probekv.core.txn.lifecycle.Transaction;
import io.probekv.core.txn.lifecycle.TransactionPrefetcher;
import io.probekv.core.txn.lifecycle.TransactionTable;
import io.probekv.core.txn.read.LockingRead;
import io.probekv.core.txn.read.ScanRead;
import io.probekv.core.txn.read.SnapshotRead;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.OperationDigest;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.feed.WallClockSample;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Validates each request of one client connection, and starts its operation. */
public final class ClientSession extends Session {
  private static final int MAX_PREFETCHED_WRITES = 16;

  private static final Reply.Failure ROLLED_BACK =
      Reply.Failure.of(ErrorCode.ERR, "the transaction was rolled back");

  /** Answers a direct lock request from the shards of this loop. */
  private final BiConsumer<TxnRequest.TryLock, Consumer<Reply>> localShards;

  private final OperationDigest operationDigest;

  /** The highest difference between the cluster's time and the monotonic clock so far. */
  private long clockOffsetMicros = Long.MIN_VALUE / 2;

  /** Keeps the compiler from dropping the prefetching loads. */
  @SuppressWarnings("UnusedVariable")
  private int touchedSum;

  ClientSession(
      TransactionTable table,
      BiConsumer<TxnRequest.TryLock, Consumer<Reply>> localShards,
      OperationDigest operationDigest,
      ReplySink connection,
      ClientOrigin origin,
      boolean isInternal) {
    super(table, connection, origin, isInternal);
    this.localShards = localShards;
    this.operationDigest = operationDigest;
  }

  public void handleRequest(long requestId, TxnRequest request) {
    handleRequest(requestId, request, this);
  }

  /** Loads what {@code requests} will access into the CPU's cache. It has no other effect. */
  public void prefetchRequests(List<?> requests) {
    TransactionPrefetcher prefetcher = new TransactionPrefetcher(requests.size());
    for (int i = 0; i < requests.size(); i++) {
      if (requests.get(i) instanceof TxnRequest.Commit commit) {
        prefetcher.addTransaction(findTransaction(commit.handle()));
      } else if (requests.get(i) instanceof TxnRequest.Read read && read.begin() == null) {
        prefetcher.addTransaction(findTransaction(read.handle()));
      }
    }
    touchedSum = prefetcher.prefetchTransactions();
    for (int i = 0; i < requests.size(); i++) {
      touchedSum += prefetchHints(requests.get(i));
    }
  }

  private int prefetchHints(Object request) {
    int sum = 0;
    if (request instanceof TxnRequest.Commit commit) {
      for (int i = 0; i < Math.min(commit.writes().size(), MAX_PREFETCHED_WRITES); i++) {
        sum += context.stripeHints().prefetchHint(commit.writes().getKeyHash(i));
      }
    } else if (request instanceof TxnRequest.Execute execute) {
      for (int i = 0; i < Math.min(execute.operations().size(), MAX_PREFETCHED_WRITES); i++) {
        if (execute.operations().get(i) instanceof Write.Add add) {
          sum += context.stripeHints().prefetchHint(add.key().hashCode());
        }
      }
    }
    return sum;
  }

  /** Handles a client's request, or a step of an {@link Execution}, and replies to {@code sink}. */
  void handleRequest(long requestId, TxnRequest request, ReplySink sink) {
    if (isClosed()) {
      return;
    }
    if (request instanceof TxnRequest.Read read) {
      Transaction transaction = resolveTransaction(requestId, read.handle(), read.begin(), sink);
      if (transaction != null && adoptGrants(transaction, requestId, read)) {
        startRead(transaction, requestId, read);
      }
    } else if (request instanceof TxnRequest.Commit commit) {
      startCommit(requestId, commit, 0, sink);
    } else if (request instanceof TxnRequest.Execute execute) {
      startExecution(requestId, execute);
    } else if (request instanceof TxnRequest.Get get) {
      Transaction transaction =
          beginTransaction(
              requestId, new TxnOptions(true, 0, 0, "", false, false, get.timeoutMs()), sink);
      if (transaction != null) {
        new SnapshotRead(transaction, requestId, get.keys(), ClientSession::completeGet)
            .start(isInternal() ? null : Limits.checkKeys(get.keys()));
      }
    } else if (request instanceof TxnRequest.Scan scan) {
      startScan(requestId, scan, null, sink);
    } else if (request instanceof TxnRequest.LongScan longScan) {
      startScan(requestId, longScan.scan(), longScan, sink);
    } else if (request instanceof TxnRequest.TryLock tryLock) {
      lockDirectly(requestId, tryLock);
    } else if (request instanceof TxnRequest.KeepAlive keepAlive) {
      Transaction transaction = findTransaction(keepAlive.handle());
      if (transaction != null && transaction.getOptions().readOnly()) {
        transaction.recordActivity();
      }
      sendReply(requestId, CoordinatorOperation.OK);
    } else if (request instanceof TxnRequest.RaiseTime raise) {
      sendReply(requestId, raiseTime(raise.timestamp()));
    } else if (request instanceof TxnRequest.Ping ping) {
      sendReply(
          requestId,
          new TxnReply.Pong(
              context.loop().getLoopCount(),
              ping.requestsTimestamp() ? readClusterTime() : 0,
              ping.requestsWallClock() ? sampleWallClock() : null,
              context.loop().getEpochId()));
    } else {
      abortTransaction(request, ROLLED_BACK);
      sendReply(requestId, CoordinatorOperation.OK);
    }
  }

  /**
   * Ends the transaction of a read, commit or rollback with {@code cause}, instead of running it.
   */
  public void abortTransaction(TxnRequest request, Reply.Failure cause) {
    if (request instanceof TxnRequest.GrantCarrier carrier) {
      Transaction transaction = findTransaction(carrier.handle());
      if (transaction != null) {
        if (!transaction.isCommitting()) {
          DirectGrants.adoptGrants(transaction, carrier.grants());
        }
        transaction.abort(cause.withAge(transaction.getAge()));
      }
    }
  }

  /** Returns whether the request may go on. Otherwise it has been answered. */
  private static boolean adoptGrants(
      Transaction transaction, long requestId, TxnRequest.GrantCarrier request) {
    return mayContinue(
        transaction, requestId, DirectGrants.adoptGrants(transaction, request.grants()));
  }

  private static boolean mayContinue(
      Transaction transaction, long requestId, Reply.@Nullable Failure failure) {
    if (failure != null) {
      transaction.abort(failure);
      transaction.sendReply(requestId, failure);
    }
    return failure == null;
  }

  /** Returns whether the scan may go on. Otherwise it has been answered. */
  private static boolean admitScan(Transaction transaction, long requestId, Key prefix) {
    transaction.markScanning();
    String excess =
        transaction.getOptions().snapshot() != null
            ? null
            : transaction.addScan(!prefix.hasHashTag());
    return mayContinue(
        transaction,
        requestId,
        excess == null ? null : transaction.createFailure(ErrorCode.OVERLOADED, excess));
  }

  private void lockDirectly(long requestId, TxnRequest.TryLock request) {
    String problem = RequestChecks.checkTryLock(request);
    if (problem == null) {
      localShards.accept(request, reply -> sendReply(requestId, reply));
    } else {
      sendReply(requestId, Reply.Failure.of(ErrorCode.ERR, problem));
    }
  }

  private void startRead(Transaction transaction, long requestId, TxnRequest.Read read) {
    CoordinatorOperation operation =
        transaction.getOptions().readOnly()
            ? new SnapshotRead(transaction, requestId, read.keys(), ClientSession::completeRead)
            : new LockingRead(
                transaction,
                requestId,
                read.keys(),
                read.exclusive() ? LockMode.EXCLUSIVE : LockMode.SHARED,
                transaction.getOptions().readsUncommitted(),
                ClientSession::completeLockingRead);
    operation.start(isInternal() ? null : RequestChecks.checkRead(transaction, read));
  }

  private static void completeGet(CoordinatorOperation read, Reply values) {
    read.getTransaction().end(values);
  }

  private static void completeRead(CoordinatorOperation read, Reply values) {
    read.getTransaction().completeRequest(read, values);
  }

  /**
   * The clock has observed the timestamps of the shards that served the read. So it is past the
   * expiry if the read has missed the request's expired record.
   */
  private static void completeLockingRead(CoordinatorOperation read, Reply values) {
    Transaction transaction = read.getTransaction();
    long expiryTimestamp = transaction.getOptions().expiryTimestamp();
    if (expiryTimestamp != 0
        && transaction.getContext().clock().nextTimestamp() > expiryTimestamp) {
      transaction.abort(Reply.Failure.ofLateRefusal(transaction.getAge()));
    } else {
      completeRead(read, values);
    }
  }

  private Reply raiseTime(long timestamp) {
    String problem = Limits.checkRange("timestamp", timestamp, 0, Limits.MAX_EXPIRY_MS * 1000);
    if (problem != null) {
      return Reply.Failure.of(ErrorCode.ERR, problem);
    }
    context.clock().observeTimestamp(timestamp);
    return CoordinatorOperation.OK;
  }

  private void startScan(
      long requestId,
      TxnRequest.Scan scan,
      TxnRequest.@Nullable LongScan longScan,
      ReplySink sink) {
    Transaction transaction = resolveTransaction(requestId, scan.handle(), scan.begin(), sink);
    if (transaction != null && admitScan(transaction, requestId, scan.prefix())) {
      // Every replica stores the old value of each write for each retained snapshot, which no pace
      // limits. A resumption stays one, so that it fails instead of reading a newer snapshot.
      boolean isOnlyPinned =
          transaction.isBatch() && longScan != null && longScan.resumedTimestamp() == 0;
      new ScanRead(transaction, requestId, scan, isOnlyPinned ? null : longScan)
          .start(RequestChecks.checkScan(transaction, scan));
    }
  }

  private void startExecution(long requestId, TxnRequest.Execute execute) {
    String problem =
        findTransaction(execute.handle()) != null
            ? "handle " + execute.handle() + " is in use"
            : RequestChecks.checkExecute(execute, context.clusterVersion().getAsInt());
    if (problem == null) {
      new Execution(this, context.loop(), requestId, execute, operationDigest).start();
    } else {
      sendReply(requestId, Reply.Failure.of(ErrorCode.ERR, problem));
    }
  }

  /** Shards refuse the commit after {@code deadlineTimestamp}, unless that is 0. */
  void startCommit(
      long requestId, TxnRequest.Commit commit, long deadlineTimestamp, ReplySink sink) {
    Transaction transaction = resolveTransaction(requestId, commit.handle(), commit.begin(), sink);
    if (transaction != null && adoptGrants(transaction, requestId, commit)) {

      new CommitSequence(transaction, requestId, commit, deadlineTimestamp)
          .start(isInternal() ? null : RequestChecks.checkCommit(transaction, commit));
    }
  }

  private @Nullable WallClockSample sampleWallClock() {
    // Until the cluster's time is known, the physical time is negative.
    long timestamp = context.clock().getPhysicalMicros();
    long wallClockMicros = context.loop().getWallClockMicros() + context.loop().measureTurnMicros();
    return timestamp < 0 ? null : new WallClockSample(timestamp, wallClockMicros - timestamp);
  }

  /**
   * Returns the cluster's time. Between two calls it rises by at least the elapsed time, also while
   * the hybrid clock is ahead of its physical time and stands still.
   */
  long readClusterTime() {
    long timestamp = context.clock().readTimeMicros();
    long monotonicMicros = context.loop().readMonotonicMicros();
    if (timestamp > TxnReply.Pong.UNSET_TIMESTAMP) {
      clockOffsetMicros = Math.max(clockOffsetMicros, timestamp - monotonicMicros);
    }
    return Math.max(TxnReply.Pong.UNSET_TIMESTAMP, monotonicMicros + clockOffsetMicros);
  }
}
