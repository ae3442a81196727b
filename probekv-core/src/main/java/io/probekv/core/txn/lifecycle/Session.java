package io.probekv.core.txn.lifecycle;

import io.probekv.core.txn.context.CoordinatorContext;
import io.probekv.core.txn.context.TxnSettings;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.snapshot.SnapshotReference;
import io.probekv.protocol.wire.ClusterVersions;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The open transactions of one client connection by handle, and the settings that they share. */
public abstract class Session implements ReplySink {
  private static final Reply.Failure KILLED =
      Reply.Failure.of(ErrorCode.KILLED, "an operator ended the transaction");

  protected final CoordinatorContext context;
  private final TransactionTable table;
  private final ReplySink connection;
  private final ClientOrigin origin;
  private final boolean isInternal;

  /** It starts small, because RESP opens a session for each attempt. */
  private final Long2ObjectOpenHashMap<Transaction> transactionsByHandle =
      new Long2ObjectOpenHashMap<>(1);

  /** The killed transactions whose next request is yet to learn of it. */
  private Set<Long> killedHandles = Set.of();

  private ClientQuota quota = new ClientQuota();
  private @Nullable Key currentValueKey;
  private boolean truncatesValues;
  private boolean recordsDuration = true;
  private long firstLockWaitMs = Long.MAX_VALUE;
  private long lastLockWaitMs;
  private boolean closed;

  protected Session(
      TransactionTable table, ReplySink connection, ClientOrigin origin, boolean isInternal) {
    this.context = table.getContext();
    this.table = table;
    this.connection = connection;
    this.origin = origin;
    this.isInternal = isInternal;
  }

  /** Charges its transactions to a connection that has several sessions. */
  public final void setQuota(ClientQuota connectionQuota) {
    quota = connectionQuota;
  }

  /**
   * Makes its reads show only whether a key exists, and its lifetime. Their keys must be distinct.
   */
  public final void truncateValues() {
    truncatesValues = true;
  }

  /** Makes its locking reads of {@code key} see every acknowledged commit, without a validation. */
  public final void requireCurrentValue(Key key) {
    currentValueKey = key;
  }

  public boolean needsCurrentValue(List<Key> keys) {
    return currentValueKey != null && keys.contains(currentValueKey);
  }

  /** Reverses {@link #truncateValues} for later reads. */
  public final void readWholeValues() {
    truncatesValues = false;
  }

  /** Returns the time from the first to the latest report of one of its calls in a lock queue. */
  public final long getLockWaitSpanMs() {
    return Math.max(0, lastLockWaitMs - firstLockWaitMs);
  }

  void recordLockWait() {
    lastLockWaitMs = context.loop().getMonotonicMs();
    firstLockWaitMs = Math.min(firstLockWaitMs, lastLockWaitMs);
  }

  /** Leaves the duration of its transactions to the caller, who knows when they arrived. */
  public final void omitDuration() {
    recordsDuration = false;
  }

  /**
   * Returns whether it runs the server's own transactions, which bypass admission control and
   * access stored keys that no client may.
   */
  public boolean isInternal() {
    return isInternal;
  }

  /** Returns whether its reads return only {@link Limits#TRUNCATED_VALUE_BYTES} of each value. */
  public boolean truncatesValues() {
    return truncatesValues;
  }

  boolean recordsDuration() {
    return recordsDuration;
  }

  ClientOrigin getOrigin() {
    return origin;
  }

  public final ClientQuota getQuota() {
    return quota;
  }

  /**
   * Returns whether the transaction {@code handle} is open, or has an unreported {@code KILLED}.
   */
  public final boolean isOpen(long handle) {
    return transactionsByHandle.containsKey(handle) || killedHandles.contains(handle);
  }

  void killTransaction(Transaction transaction) {
    if (!transaction.hasPendingRequests()) {
      killedHandles = new HashSet<>(killedHandles);
      killedHandles.add(transaction.handle);
    }
    transaction.abort(KILLED);
  }

  /**
   * Returns whether a pending call of {@code handle} is evidently in a lock queue. For a commit,
   * only the shard's report counts, because a wrong guess can abort a pipeline of writes.
   */
  public final boolean isQueuedForLock(long handle) {
    Transaction transaction = transactionsByHandle.get(handle);
    return transaction != null
        && transaction.getCalls().stream()
            .anyMatch(
                call ->
                    call.isReportedQueued()
                        || (!transaction.isCommitting() && call.isPresumedQueued()));
  }

  /** Returns whether another transaction has waited for a lock of {@code handle}. */
  public final boolean hasBlockedOthers(long handle) {
    Transaction transaction = transactionsByHandle.get(handle);
    return transaction != null && transaction.hasBlockedOthers();
  }

  /** Rolls back the open transactions, and cancels the commits that are not prepared everywhere. */
  public final void close() {
    closed = true;
    for (Transaction transaction : List.copyOf(transactionsByHandle.values())) {
      transaction.abort(ErrorCode.ERR, "the connection was closed");
    }
  }

  @Override
  public final void sendReply(long requestId, Reply reply) {
    if (!closed) {
      connection.sendReply(requestId, reply);
    }
  }

  protected boolean isClosed() {
    return closed;
  }

  void removeTransaction(Transaction transaction) {
    transactionsByHandle.remove(transaction.handle, transaction);
  }

  protected final @Nullable Transaction findTransaction(long handle) {
    return transactionsByHandle.get(handle);
  }

  /** Returns the transaction of a request, or null after replying with the reason. */
  protected final @Nullable Transaction resolveTransaction(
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
      TxnSettings settings = context.settings();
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

  protected final @Nullable Transaction beginTransaction(
      long requestId, TxnOptions options, ReplySink sink) {
    String problem = checkOptions(options);
    Reply.Failure refusal =
        problem == null
            ? table.findRefusal(options.timeoutMs())
            : Reply.Failure.of(ErrorCode.ERR, problem);
    refusal = refusal == null ? quota.findRefusal(context, table.getOpenCount()) : refusal;
    if (refusal == null || (isInternal && refusal.code() == ErrorCode.OVERLOADED)) {
      return table.createTransaction(this, options, sink);
    }
    context.metrics().recordFailure(refusal.code());
    sink.sendReply(requestId, refusal.withAge(options.age()));
    return null;
  }

  private @Nullable String checkOptions(TxnOptions options) {
    String problem = options.snapshot() == null ? null : checkSnapshot(options, options.snapshot());
    if (problem != null) {
      return problem;
    }
    if (options.expiryTimestamp() != 0
        && context.clusterVersion().getAsInt() < ClusterVersions.THIRD) {
      return "a record expiry needs cluster version 3; run 'probekv upgrade finalize'";
    }
    if (options.expiryTimestamp() < 0 || options.expiryTimestamp() > Limits.MAX_EXPIRY_MS * 1000) {
      return "expiryTimestamp " + options.expiryTimestamp() + " is not between 1970 and 2100";
    }
    if (options.label().length() > Limits.MAX_LABEL_LENGTH) {
      return Limits.describeExcess(
          "label length", options.label().length(), Limits.MAX_LABEL_LENGTH);
    }
    if (options.traceId().length() > Limits.MAX_LABEL_LENGTH) {
      return Limits.describeExcess(
          "traceId length", options.traceId().length(), Limits.MAX_LABEL_LENGTH);
    }
    if (options.timeoutMs() < 0) {
      return "timeoutMs " + options.timeoutMs() + " is negative";
    }
    return options.lockTimeoutMs() < 0
        ? "lockTimeoutMs " + options.lockTimeoutMs() + " is negative"
        : null;
  }

  private @Nullable String checkSnapshot(TxnOptions options, SnapshotReference snapshot) {
    if (context.clusterVersion().getAsInt() < ClusterVersions.THIRD) {
      return "named snapshots need cluster version 3; run 'probekv upgrade finalize'";
    }
    return options.readOnly()
        ? SnapshotReference.checkName(snapshot.name())
        : "only a read-only transaction can read a named snapshot";
  }
}
