package io.probekv.client;

import io.probekv.protocol.Decimals;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.Operation;
import io.probekv.protocol.ReadScope;
import io.probekv.protocol.RequestException;
import io.probekv.protocol.ScanBounds;
import io.probekv.protocol.SlotCursor;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteBuffer;
import io.probekv.protocol.client.CommitWindow;
import io.probekv.protocol.client.IdempotentRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.retry.RetryPolicy;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a transaction, whose reads return futures.
 *
 * <p>Several reads may be pending at once. Futures complete on the client's event loop, so their
 * callbacks must not block. After any {@link ProbeKvException} the attempt has ended, and every
 * later read or commit fails with the same one. Thread-safe.
 */
public final class AsyncTransaction implements TransactionWriter, AutoCloseable {
  private final TransactionOptions options;
  private final TransactionAttempt attempt;
  private final WriteBuffer buffer = new WriteBuffer();

  /** Null unless a {@link Call} commits and retries this transaction. */
  private final @Nullable LockPlanner lockPlanner;

  private @Nullable RequestFactory execution;

  /** The values of {@link TransactionOptions#withInitialLocks}, or null until they are locked. */
  private volatile @Nullable InitialLocks initialLocks;

  private int commitSlot;
  private boolean hasRead;
  private boolean ended;

  private AsyncTransaction(
      TransactionOptions options, TransactionAttempt attempt, @Nullable LockPlanner lockPlanner) {
    this.options = options;
    this.attempt = attempt;
    this.lockPlanner = lockPlanner;
  }

  /** Begins a transaction that its user ends. */
  static AsyncTransaction beginExplicit(ClientLoop loop, TransactionOptions options) {
    RetryPolicy retries =
        options
            .withMaxAttempts(1)
            .withIdempotent(false)
            .createRetryPolicy(loop.getNowMicros(), null);
    TransactionAttempt attempt =
        new TransactionAttempt(loop, options.requestCommitTimestamp(), retries);
    if (options.hasTimeout()) {
      attempt.startDeadlineTimer();
    }
    return new AsyncTransaction(options, attempt, null);
  }

  /** Begins a transaction that a {@link Call} ends with {@link #endManaged}. */
  static AsyncTransaction beginManaged(
      ClientLoop loop, TransactionOptions options, RetryPolicy retries) {
    return new AsyncTransaction(
        options,
        new TransactionAttempt(loop, options, retries),
        new LockPlanner(loop.getUpgradeStatistics(), options.label()));
  }

  /** Begins the next attempt of a managed transaction that has ended. */
  synchronized AsyncTransaction beginRetry() {
    Objects.requireNonNull(lockPlanner).recordAbort(buffer);
    return new AsyncTransaction(options, attempt.createRetry(), lockPlanner);
  }

  /** Records that a managed transaction has committed. */
  synchronized void recordCommit() {
    Objects.requireNonNull(lockPlanner).recordCommit(buffer);
  }

  /**
   * Reads {@code key} under a shared lock, or at the snapshot if read-only. A missing key is null.
   */
  public CompletableFuture<byte @Nullable []> get(Key key) {
    return read(List.of(key), false, values -> values.get(0));
  }

  public CompletableFuture<byte @Nullable []> get(String key) {
    return get(Key.of(key));
  }

  /** Reads {@code key} under an exclusive lock. A missing key is locked too. */
  public CompletableFuture<byte @Nullable []> getForUpdate(Key key) {
    return read(List.of(key), true, values -> values.get(0));
  }

  public CompletableFuture<byte @Nullable []> getForUpdate(String key) {
    return getForUpdate(Key.of(key));
  }

  /**
   * Reads a counter. A missing key is 0; a value that is not a decimal int64 is {@code
   * CONDITION_FAILED}.
   */
  public CompletableFuture<Long> getLong(Key key) {
    return read(List.of(key), false, values -> parseCounter(key, values.get(0)));
  }

  public CompletableFuture<Long> getLong(String key) {
    return getLong(Key.of(key));
  }

  public CompletableFuture<Long> getLongForUpdate(Key key) {
    return read(List.of(key), true, values -> parseCounter(key, values.get(0)));
  }

  public CompletableFuture<Long> getLongForUpdate(String key) {
    return getLongForUpdate(Key.of(key));
  }

  /**
   * Reads {@code keys} in one round trip, as {@link #get(Key)} does. The values are in the same
   * order.
   */
  public CompletableFuture<List<byte @Nullable []>> getAll(List<Key> keys) {
    return read(List.copyOf(keys), false, values -> values);
  }

  /** Locks {@code keys} exclusively, in parallel, and reads about 3,000 in each round trip. */
  public CompletableFuture<List<byte @Nullable []>> getAllForUpdate(List<Key> keys) {
    return read(List.copyOf(keys), true, values -> values);
  }

  /**
   * Reads up to {@code limit} keys that start with {@code prefix}, in a read-only transaction. A
   * page may be short or empty; the scan has ended when its {@code nextCursor} is null.
   *
   * @param cursor empty or {@link SlotCursor#ofRange} for the first page, then the previous page's
   *     {@code nextCursor}
   */
  public CompletableFuture<ScanPage> scanPage(Key prefix, byte[] cursor, int limit) {
    return scanPage(prefix, ScanBounds.NONE, cursor, limit);
  }

  /** Reads one page within {@code bounds}, which need a prefix with a hash tag. */
  public CompletableFuture<ScanPage> scanPage(
      Key prefix, ScanBounds bounds, byte[] cursor, int limit) {
    Objects.requireNonNull(bounds, "bounds is null; use ScanBounds.NONE");
    byte[] copiedCursor =
        Objects.requireNonNull(cursor, "cursor is null; the first is empty").clone();
    if (lockPlanner != null) {
      // The call ends this attempt, so the application cannot abandon it.
      attempt.getReads().beginScan();
    }
    return sendRead(
        SlotCursor.isLimited(copiedCursor) ? SlotCursor.getSlot(copiedCursor) : prefix.getSlot(),
        List.of(prefix),
        (handle, begin) -> new TxnRequest.Scan(handle, begin, prefix, copiedCursor, limit, bounds),
        reply -> toScanPage((TxnReply.Page) reply));
  }

  /**
   * Returns the timestamp of this explicit transaction's commit, once that has returned. It is 0
   * without writes, and before {@code probekv upgrade finalize}. A snapshot has the commit exactly
   * if its own timestamp is not less.
   */
  public long getCommitTimestamp() {
    return attempt.getCommitTimestamp();
  }

  private ScanPage toScanPage(TxnReply.Page page) {
    return new ScanPage(
        page.entries(),
        page.nextCursor(),
        page.snapshotTimestamp(),
        new ReadScope(attempt.getEpochId(), page.keyFilterId()));
  }

  @Override
  public synchronized void write(Write write) {
    requireUsable();
    try {
      requireWritable(write.key());
      buffer.append(write);
    } catch (RequestException e) {
      attempt.decline(e);
      // A false condition may follow from a stale read, so the next read or the commit reports it.
      if (e.getCode() != ErrorCode.CONDITION_FAILED) {
        throw new ProbeKvException(e.getCode(), e.getMessage());
      }
    }
  }

  /** See {@link Transaction#decline}. */
  public synchronized void decline(String reason) {
    Objects.requireNonNull(reason, "reason");
    requireUsable();
    attempt.decline(new RequestException(ErrorCode.CONDITION_FAILED, reason));
    throw new ProbeKvException(ErrorCode.CONDITION_FAILED, reason);
  }

  /**
   * Commits after the pending reads complete. Reads are valid only if this succeeds, even without
   * writes, or fails with {@code CONDITION_FAILED}. Cancelling or completing the returned future
   * rolls back, but a commit that was already sent may still succeed.
   *
   * @throws IllegalStateException in the function of a call that commits by itself
   */
  public synchronized CompletableFuture<@Nullable Void> commit() {
    if (lockPlanner != null) {
      throw new IllegalStateException(
          "the function must not call commit(); the client commits when it returns");
    }
    requireOpen();
    startCommit();
    return attempt.createCancellableOutcome();
  }

  /**
   * Ends the transaction without its writes, and succeeds only if its reads were valid. Call it
   * before acting on a value without committing, such as declining a payment. If it fails with a
   * retryable code, the value may have been stale.
   */
  public synchronized CompletableFuture<@Nullable Void> validateReads() {
    requireOpen();
    ended = true;
    attempt.validate();
    return attempt.createCancellableOutcome();
  }

  /**
   * Discards the writes and releases the locks. It does not validate the reads. Does nothing after
   * {@link #commit()}, and never fails.
   */
  public synchronized CompletableFuture<@Nullable Void> rollback() {
    if (ended) {
      return CompletableFuture.completedFuture(null);
    }
    if (lockPlanner != null) {
      // The function may go on to throw.
      return validateReads().exceptionally(failure -> null);
    }
    ended = true;
    return attempt.rollback();
  }

  /** Starts {@link #rollback()} without waiting for it. */
  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // A rollback never fails.
  public void close() {
    rollback();
  }

  TransactionAttempt getAttempt() {
    return attempt;
  }

  synchronized boolean hasWrite(Key key) {
    return buffer.hasWrite(key);
  }

  /** Commits, or else validates the reads. Returns false if the function has already ended it. */
  synchronized boolean endManaged(boolean commits) {
    if (ended) {
      return false;
    }
    if (commits) {
      startCommit();
    } else {
      ended = true;
      attempt.validate();
    }
    return true;
  }

  /** Makes the commit one {@link TxnRequest.Execute} of {@code operations}. */
  synchronized void prepareExecution(
      Key key, List<Operation> operations, byte @Nullable [] result) {
    try {
      requireWritable(key);
      RequestException.requireWithinLimit(Limits.checkKeys(List.of(key)));
      long sizeBytes = 0;
      for (Operation operation : operations) {
        RequestException.requireWithinLimit(Limits.checkOperation(operation));
        sizeBytes += operation.getSizeBytes();
      }
      RequestException.requireWithinLimit(Limits.checkTotals(operations.size(), sizeBytes));
    } catch (RequestException e) {
      attempt.decline(e);
    }
    commitSlot = key.getSlot();
    execution =
        (handle, begin) -> {
          CommitWindow window = attempt.createCommitWindow();
          TxnOptions attemptOptions = Objects.requireNonNull(begin);
          // A server that ignores the window still ends the attempt at its timeout.
          return new TxnRequest.Execute(
              handle,
              window == null ? attemptOptions : attemptOptions.limitTimeout(window.maxDelayMs()),
              key,
              options.getStoredRecordTtlMs(),
              operations,
              window,
              options.getRequestDigest(),
              /* isDigestDecisive= */ options.getRequestDigest().length > 0,
              result);
        };
  }

  /** Returns the result of a committed call: its function's {@code value}, or an earlier copy's. */
  @SuppressWarnings("unchecked") // The function of an execution returns its result.
  synchronized <T> @Nullable T resolveResult(@Nullable T value) {
    return execution != null && value instanceof byte[] result
        ? (T)
            IdempotentRequest.selectResult(Objects.requireNonNull(attempt.getCommitReply()), result)
        : value;
  }

  /**
   * Reads the latest committed values outside the transaction, using only its routing and retries.
   */
  <T extends @Nullable Object> CompletableFuture<T> getCommitted(
      List<Key> keys, Function<TxnReply.Values, T> decoder) {
    return sendChecked(
        keys.get(0).getSlot(),
        keys,
        (handle, begin) ->
            options.getSnapshot() == null
                ? new TxnRequest.Get(keys, attempt.getRemainingMs())
                : new TxnRequest.Read(handle, begin, false, keys),
        reply -> decoder.apply((TxnReply.Values) reply));
  }

  /**
   * Locks the idempotency key {@code key} with the initial locks, and decodes the reply. Its first
   * value is that of {@code key}, without the buffered writes.
   */
  <T extends @Nullable Object> CompletableFuture<T> getStoredForUpdate(
      Key key, Function<TxnReply.Values, T> decoder) {
    List<Key> keys = InitialLocks.listKeys(key, options.initialLocks());
    return sendRead(
        keys.get(0).getSlot(),
        keys,
        (handle, begin) -> new TxnRequest.Read(handle, begin, true, keys),
        reply -> {
          attempt.getReads().markRecordLocked();
          if (keys.size() > 1) {
            initialLocks = new InitialLocks(keys, ((TxnReply.Values) reply).values());
          }
          return decoder.apply((TxnReply.Values) reply);
        });
  }

  /** Parses a counter, or throws {@link RequestException}. */
  static long parseCounter(Key key, byte @Nullable [] value) {
    OptionalLong counter = Decimals.parseLong(value);
    if (counter.isEmpty()) {
      throw new RequestException(
          ErrorCode.CONDITION_FAILED, "the value of key " + key + " is not a decimal int64");
    }
    return counter.getAsLong();
  }

  private void startCommit() {
    ended = true;
    if (execution != null) {
      attempt.commit(commitSlot, execution);
      return;
    }
    if (!buffer.hasWrites() && !hasRead) {
      attempt.validate();
    } else {
      attempt.commitBuffer(hasRead ? 0 : buffer.getFirstKey().getSlot(), buffer);
    }
  }

  private synchronized <T extends @Nullable Object> CompletableFuture<T> read(
      List<Key> keys, boolean forUpdate, Function<List<byte @Nullable []>, T> decoder) {
    if (keys.isEmpty()) {
      return CompletableFuture.completedFuture(decoder.apply(List.of()));
    }
    WriteBuffer.View view = buffer.createView(keys);
    requireUsable();
    Function<Reply, T> replyDecoder =
        reply -> decoder.apply(view.applyWrites(((TxnReply.Values) reply).values()));
    InitialLocks locked = initialLocks;
    Reply knownReply = locked == null ? null : locked.findReply(keys);
    if (knownReply != null) {
      return attempt.getReads().repeatRead(knownReply, replyDecoder);
    }
    boolean exclusive = prepareLocks(keys, forUpdate || view.hasPendingAdd());
    return sendRead(
        keys.get(0).getSlot(),
        keys,
        (handle, begin) -> new TxnRequest.Read(handle, begin, exclusive, keys),
        replyDecoder);
  }

  /** Takes the locks that must precede a read of {@code keys}, and returns if it is exclusive. */
  private boolean prepareLocks(List<Key> keys, boolean exclusive) {
    if (lockPlanner == null || options.readOnly() || Limits.checkKeys(keys) != null) {
      return exclusive;
    }
    if (exclusive) {
      lockPlanner.recordExclusiveRead(keys);
      return true;
    }
    List<List<Key>> steps = lockPlanner.planSharedRead(keys);
    if (steps.isEmpty()) {
      return false;
    }
    // The read itself is the last step, if that adds no other lock.
    boolean isLastStep =
        Set.copyOf(keys).containsAll(steps.get(steps.size() - 1))
            && lockPlanner.isLockedExclusively(keys);
    steps
        .subList(0, steps.size() - (isLastStep ? 1 : 0))
        .forEach(attempt.getReads()::lockBeforeLaterReads);
    return isLastStep;
  }

  private synchronized <T extends @Nullable Object> CompletableFuture<T> sendRead(
      int slot, List<Key> keys, RequestFactory factory, Function<Reply, T> decoder) {
    requireUsable();
    hasRead = true;
    return sendChecked(slot, keys, factory, decoder);
  }

  private <T extends @Nullable Object> CompletableFuture<T> sendChecked(
      int slot, List<Key> keys, RequestFactory factory, Function<Reply, T> decoder) {
    String violation = Limits.checkKeys(keys);
    if (violation != null) {
      attempt.decline(new RequestException(ErrorCode.ERR, violation));
    }
    return attempt.getReads().read(slot, factory, decoder);
  }

  private void requireWritable(Key key) {
    if (options.readOnly()) {
      throw new RequestException(ErrorCode.ERR, "a read-only transaction cannot write key " + key);
    }
  }

  /** An operation that comes too late shows that the commit would apply only part of the work. */
  private void requireUsable() {
    if (ended) {
      attempt.declineUnlessSent(
          new RequestException(
              ErrorCode.ERR,
              "the transaction was used after its commit began; wait for every read's callback first"));
    }
    requireOpen();
  }

  private void requireOpen() {
    if (ended) {
      throw new IllegalStateException("commit or rollback was already called on this transaction");
    }
  }
}
