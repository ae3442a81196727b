package io.probekv.client;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.FailureReason;
import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.Key;
import io.probekv.protocol.RequestException;
import io.probekv.protocol.WriteBuffer;
import io.probekv.protocol.client.CommitWindow;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.retry.RetryPolicy;
import io.probekv.transport.ClientThreads;
import io.probekv.transport.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The reads and the end of one attempt. Callers may be on any thread; the state changes only on the
 * attempt's loop.
 *
 * <p>An attempt reads, and then ends in one of three ways. It commits its writes; or it validates
 * its reads with a commit without writes; or it fails. A failure that the client computes itself is
 * a <em>decline</em>, and is reported only after validation, because a deposed leader serves stale
 * reads.
 */
final class TransactionAttempt implements ScanRecovery.Owner, ClientLoop.ErrorHandler {
  /** How long after its deadline a commit waits for the coordinator to report its outcome. */
  private static final long OUTCOME_GRACE_MICROS = 250_000;

  private static final Reply.Failure ROLLED_BACK =
      Reply.Failure.of(ErrorCode.ERR, "the transaction was rolled back");
  private static final RequestFactory VALIDATION =
      (handle, begin) -> new TxnRequest.Commit(handle, begin, List.of());

  private final ClientLoop loop;
  private final TransactionOptions options;
  private final RetryPolicy retries;
  private final CoordinatorSession session;
  private final CompletableFuture<@Nullable Void> outcome = new CompletableFuture<>();
  private final List<Read<?>> pendingReads = new ArrayList<>(2);

  /** The reads that another thread has queued for the loop. A commit must not pass them. */
  private final AtomicInteger queuedReadCount = new AtomicInteger();

  private volatile Reply.@Nullable Failure decline;
  private volatile @Nullable WriteBuffer sentBuffer;
  private @Nullable RequestFactory commitFactory;
  private @Nullable TxnRequest sentCommit;
  private @Nullable Reply commitReply;
  private Reply.@Nullable Failure stopCause;
  private @Nullable ProbeKvException failure;
  private @Nullable ScanRecovery scanRecovery;
  private @Nullable Runnable endTask;
  private boolean awaitsBarrier;
  private boolean commitStarted;
  private boolean hasObservedValues;
  private boolean isRecordLocked;
  private boolean hasReadUncommitted;
  private boolean validated;

  TransactionAttempt(ClientLoop loop, TransactionOptions options, RetryPolicy retries) {
    this(loop, options, retries, true);
  }

  private TransactionAttempt(
      ClientLoop loop, TransactionOptions options, RetryPolicy retries, boolean readsUncommitted) {
    this.loop = loop;
    this.options = options;
    this.retries = retries;
    session =
        new CoordinatorSession(
            loop, options, retries, readsUncommitted && retries.allowsRetry(), this);
  }

  /**
   * Returns the attempt that retries this one. A condition that is false after an undecided read
   * gives {@code ABORTED}, and only committed reads can settle it.
   */
  TransactionAttempt createRetry() {
    boolean needsCommittedReads =
        hasReadUncommitted
            && commitStarted
            && failure != null
            && failure.getCode() == ErrorCode.ABORTED;
    return new TransactionAttempt(
        loop, options, retries, session.readsUncommitted() && !needsCommittedReads);
  }

  /** Returns the time left until the deadline, or 0 without one. */
  int getRemainingMs() {
    return retries.getRemainingMs(loop.getNowMicros());
  }

  /** Runs {@code task} once the attempt has ended. Must be called at most once, on the loop. */
  void runWhenEnded(Runnable task, ClientLoop.ErrorHandler handler) {
    if (outcome.isDone()) {
      loop.runGuarded(task, handler);
    } else {
      endTask = loop.guardTask(task, handler);
    }
  }

  /** Returns a future of the outcome whose completion by the caller stops the attempt. */
  CompletableFuture<@Nullable Void> createCancellableOutcome() {
    CompletableFuture<@Nullable Void> copy = outcome.copy();
    ClientThreads.runOnCompletion(copy, (committed, error) -> stop(ROLLED_BACK));
    return copy;
  }

  /** Until this call, on the loop, any read may be that of the idempotency record. */
  void markRecordLocked() {
    isRecordLocked = true;
  }

  boolean isDisconnected() {
    return session.isDisconnected();
  }

  @Nullable CommitWindow createCommitWindow() {
    return retries.createCommitWindow(loop.getNowMicros());
  }

  /** Returns null unless the commit has succeeded. */
  @Nullable Reply getCommitReply() {
    return commitReply;
  }

  @Nullable ProbeKvException getFailure() {
    return failure;
  }

  /** Returns whether the attempt has ended, and all that it observed is known to be valid. */
  boolean isValidated() {
    return validated;
  }

  /**
   * Returns whether the outcome also settles the earlier attempts of an idempotent call, because it
   * rests on a valid read of the call's record.
   */
  boolean isConclusive() {
    return validated && (hasObservedValues || sentCommit instanceof TxnRequest.Execute);
  }

  /**
   * Sends a read. The first request selects the coordinator by {@code slot}. A {@link
   * RequestException} from {@code decoder} declines the attempt.
   */
  <T extends @Nullable Object> CompletableFuture<T> read(
      int slot, RequestFactory factory, Function<Reply, T> decoder) {
    return queueRead(new Read<>(slot, factory, decoder, false));
  }

  /** Like {@link #read}, for keys that the attempt has locked, and whose {@code values} it has. */
  <T extends @Nullable Object> CompletableFuture<T> repeatRead(
      Reply values, Function<Reply, T> decoder) {
    Read<T> read = new Read<>(0, VALIDATION, decoder, false);
    read.knownReply = values;
    return queueRead(read);
  }

  /** Locks {@code keys} exclusively, and holds later reads back until that is done. */
  @SuppressWarnings("FutureReturnValueIgnored") // The later reads report a failure.
  void lockBeforeLaterReads(List<Key> keys) {
    RequestFactory factory = (handle, begin) -> new TxnRequest.Read(handle, begin, true, keys);
    queueRead(new Read<>(keys.get(0).getSlot(), factory, reply -> reply, true));
  }

  private <T extends @Nullable Object> CompletableFuture<T> queueRead(Read<T> read) {
    queuedReadCount.incrementAndGet();
    runOnLoop(read);
    return read.result;
  }

  /** Sends the request of {@code factory} after the pending reads, unless the attempt is ending. */
  void commit(int slot, RequestFactory factory) {
    runOnLoop(
        () -> {
          if (commitFactory == null) {
            commitFactory = factory;
            session.proposeSlot(slot);
          }
          sendCommitIfReady();
        });
  }

  /** Commits the operations of {@code buffer}, which must not change any more. */
  void commitBuffer(int slot, WriteBuffer buffer) {

    sentBuffer = buffer;
    commit(
        slot,
        (handle, begin) ->
            new TxnRequest.Commit(handle, begin, buffer.getWrites(), buffer.getConditions()));
  }

  /** Ends the attempt without writes, and with success only if its reads were valid. */
  void validate() {
    commit(0, VALIDATION);
  }

  /** Makes the attempt fail with {@code cause} once its reads are validated. */
  void decline(RequestException cause) {
    if (decline == null) {
      decline = Reply.Failure.of(cause.getCode(), cause.getMessage());
    }
    validate();
  }

  /** Declines an attempt that is ending, if its commit still waits for reads. */
  void declineUnlessSent(RequestException cause) {
    runOnLoop(
        () -> {
          if (!commitStarted) {
            decline(cause);
          }
        });
  }

  /** Releases the locks of an attempt that has not begun to commit. */
  CompletableFuture<@Nullable Void> rollback() {
    CompletableFuture<@Nullable Void> released = new CompletableFuture<>();
    runOnLoop(
        () -> {
          loop.runGuarded(
              () -> releaseLocks(reply -> released.complete(null)),
              error -> released.complete(null));
          fail(ROLLED_BACK);
        });
    return released;
  }

  /**
   * Fails the attempt with {@code cause}. If its writes were sent, asks the coordinator to cancel
   * them, and reports their outcome.
   */
  void stop(Reply.Failure cause) {
    runOnLoop(
        () -> {
          if (outcome.isDone() || stopCause != null) {
            return;
          }
          stopCause = cause;
          if (sentCommit == null || !Connection.hasWrites(sentCommit) || session.cancelCommit()) {
            fail(cause);
          }
        });
  }

  /** Makes the attempt expire by itself, for a transaction without a {@link Call}. */
  void startDeadlineTimer() {
    runOnLoop(
        () -> {
          Runnable cancelTimer = loop.startDeadlineTimer(retries, guardTask(this::expire));
          ClientThreads.runOnCompletion(outcome, (committed, error) -> cancelTimer.run());
        });
  }

  /** Suspends the server's idle timeout until the attempt ends, or until {@link #endScan}. */
  void beginScan() {
    runOnLoop(
        () -> {
          if (!outcome.isDone()) {
            getScanRecovery().beginScan();
          }
        });
  }

  void endScan() {
    runOnLoop(
        () -> {
          if (scanRecovery != null) {
            scanRecovery.endScan();
          }
        });
  }

  private ScanRecovery getScanRecovery() {
    if (scanRecovery == null) {
      scanRecovery = new ScanRecovery(loop, options, this);
    }
    return scanRecovery;
  }

  @Override
  public void sendIfIdle(RequestFactory factory, Consumer<Reply> callback) {
    if (session.isOpen() && pendingReads.isEmpty()) {
      sendRequest(session.createLaterRequest(factory), callback);
    }
  }

  /** Returns the failure of an attempt in which the client itself threw {@code error}. */
  Reply.Failure createInternalFailure(Throwable error) {
    boolean mayHaveCommitted = sentCommit != null && Connection.hasWrites(sentCommit);
    return Reply.Failure.of(
        mayHaveCommitted ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.ERR,
        "the client failed: " + error);
  }

  private void runOnLoop(Runnable task) {
    loop.executeGuarded(task, this);
  }

  private Runnable guardTask(Runnable task) {
    return loop.guardTask(task, this);
  }

  @Override
  public void handleError(Throwable error) {
    fail(createInternalFailure(error));
  }

  /** Stops the attempt at its deadline. Must be called on the loop. */
  void expire() {
    stop(options.createTimeoutFailure());
    if (!outcome.isDone()) {
      String message = "the commit was sent; " + options.createTimeoutFailure().message();
      loop.schedule(
          OUTCOME_GRACE_MICROS,
          guardTask(() -> fail(Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, message))));
    }
  }

  private final class Read<T extends @Nullable Object> implements Runnable, Consumer<Reply> {
    final CompletableFuture<T> result = new CompletableFuture<>();
    private final int slot;
    private final RequestFactory factory;
    private final Function<Reply, T> decoder;
    private final boolean isBarrier;
    private boolean isSent;
    private long requestId;
    private @Nullable TxnRequest sentScan;

    /** The reply, if no request is needed. */
    private @Nullable Reply knownReply;

    Read(int slot, RequestFactory factory, Function<Reply, T> decoder, boolean isBarrier) {
      this.isBarrier = isBarrier;
      this.slot = slot;
      this.factory = factory;
      this.decoder = decoder;
    }

    @Override
    public void run() {
      queuedReadCount.decrementAndGet();
      if (outcome.isDone() || decline != null) {
        failWithAttempt();
        sendCommitIfReady();
        return;
      }
      if (knownReply != null) {
        completeRead(knownReply);
        return;
      }
      pendingReads.add(this);
      send();
    }

    private void send() {
      if (isSent || awaitsBarrier || outcome.isDone()) {
        return;
      }
      isSent = true;
      awaitsBarrier = isBarrier;
      session.proposeSlot(slot);
      TxnRequest request = session.createRequest(factory, this);
      if (request instanceof TxnRequest.Scan scan) {
        sentScan = getScanRecovery().createRequest(scan);
        request = sentScan;
      }
      if (request != null && !trySendDirectly(request)) {
        session.setOpen(!(request instanceof TxnRequest.Get));
        requestId = sendRequest(request, this);
      }
    }

    private boolean trySendDirectly(TxnRequest request) {
      return pendingReads.size() == 1
          && request instanceof TxnRequest.Read read
          && session.trySendDirectly(read, this::onDirectResult);
    }

    private void onDirectResult(@Nullable Reply reply) {
      if (reply != null) {
        accept(reply);
        return;
      }
      TxnRequest request = outcome.isDone() ? null : session.createRequest(factory, this);
      if (request != null) {
        requestId = sendRequest(request, this);
      }
    }

    @Override
    public void accept(Reply reply) {
      if (outcome.isDone()) {
        return;
      }
      if (reply instanceof Reply.Failure refusal) {
        Reply.Failure cause =
            scanRecovery == null || !session.hasCoordinator()
                ? refusal
                : scanRecovery.recoverRead(factory, sentScan, refusal, session.isResponsive());
        if (cause != null) {
          handleFailure(cause);
        }
        return;
      }
      if (!isRecordLocked && retries.isPastRecordDeadline(loop.getNowMicros())) {
        fail(
            Reply.Failure.of(
                ErrorCode.TXN_TIMEOUT,
                FailureReason.RECORD_MAY_HAVE_EXPIRED,
                IdempotencyRecord.MAY_HAVE_EXPIRED));
        return;
      }
      if (scanRecovery != null) {
        scanRecovery.recordReply(factory, sentScan, reply, pendingReads.size());
      }
      if (reply instanceof TxnReply.Values values) {
        hasReadUncommitted |= values.hasUncommitted();
        session.recordValues(slot, values);
      }
      hasObservedValues |= session.isOpen();
      pendingReads.remove(this);
      if (isBarrier) {
        awaitsBarrier = false;
        List.copyOf(pendingReads).forEach(Read::send);
      }
      completeRead(reply);
    }

    private void completeRead(Reply reply) {
      try {
        result.complete(decoder.apply(reply));
      } catch (RequestException e) {
        decline(e);
        failWithAttempt();
      } catch (Throwable e) {
        failWithAttempt();
        throw e;
      }
      sendCommitIfReady();
    }

    private void failWithAttempt() {
      ClientThreads.runOnCompletion(
          outcome,
          (committed, error) ->
              result.completeExceptionally(
                  Objects.requireNonNullElseGet(error, () -> new ProbeKvException(ROLLED_BACK))));
    }
  }

  @Override
  public boolean canRestart() {
    return !outcome.isDone() && !commitStarted && !loop.isClosed();
  }

  @Override
  public void restartTransaction(ErrorCode cause, RequestFactory firstRequest, long delayMicros) {
    session.restart(cause);
    awaitsBarrier = true;
    pendingReads.removeIf(read -> read.factory == firstRequest);
    for (Read<?> read : pendingReads) {
      read.isSent = false;
      read.requestId = 0;
    }
    Read<Reply> barrier = new Read<>(session.getRoutingSlot(), firstRequest, reply -> reply, true);
    pendingReads.add(0, barrier);
    loop.schedule(
        delayMicros,
        guardTask(
            () -> {
              awaitsBarrier = false;
              barrier.send();
            }));
  }

  private void sendCommitIfReady() {
    if (commitFactory == null || commitStarted || outcome.isDone()) {
      return;
    }
    RequestFactory factory = decline == null ? commitFactory : VALIDATION;
    boolean hasPendingReads = !pendingReads.isEmpty() || queuedReadCount.get() > 0;
    if (factory == VALIDATION && !hasObservedValues) {
      handleCommitReply(new Reply.Ok());
    } else if (!hasPendingReads) {
      WriteBuffer buffer = sentBuffer;
      Consumer<Reply> callback =
          reply -> handleCommitReply(buffer == null ? reply : reply.restoreOperation(buffer));
      commitStarted = true;
      sentCommit = session.createRequest(factory, callback);
      if (sentCommit != null) {
        session.setOpen(false);
        sendRequest(sentCommit, callback);
      }
    }
  }

  private void handleCommitReply(Reply reply) {
    if (outcome.isDone()) {
      return;
    }
    // The reads of a snapshot are valid without its coordinator.
    if (reply instanceof Reply.Failure refusal
        && (scanRecovery == null || !scanRecovery.survivesFailure(refusal))) {
      ErrorCode code = refusal.code();
      validated = code == ErrorCode.CONDITION_FAILED || code == ErrorCode.IDEMPOTENCY_MISMATCH;
      if (stopCause == null || validated || code == ErrorCode.OUTCOME_UNKNOWN) {
        handleFailure(refusal);
      } else {
        fail(stopCause);
      }
    } else {
      validated = true;
      commitReply = reply;
      reportCommit();
      endAttempt(decline);
    }
  }

  private void reportCommit() {
    LongConsumer listener = options.getCommitListener();
    if (listener != null && getCommitTimestamp() != 0) {
      loop.runGuarded(() -> listener.accept(getCommitTimestamp()), error -> {});
    }
  }

  long getCommitTimestamp() {
    return commitReply instanceof Reply.Ok ok ? ok.commitTimestamp() : 0;
  }

  /** Returns the request's id. */
  private long sendRequest(TxnRequest request, Consumer<Reply> callback) {
    boolean isRepeatable =
        (options.idempotent() || request instanceof TxnRequest.Get)
            && scanRecovery == null
            && retries.allowsRetry();
    long requestId = session.sendRequest(request, isRepeatable, pendingReads.size() <= 1, callback);
    if (scanRecovery != null) {
      scanRecovery.recordRequest();
    }
    return requestId;
  }

  private void handleFailure(Reply.Failure cause) {
    session.recordFailure(cause);
    fail(cause);
  }

  private void fail(Reply.Failure cause) {
    if (!outcome.isDone()) {
      endAttempt(cause);
    }
  }

  /** Ends the attempt, with success if {@code cause} is null. Its pending reads fail. */
  private void endAttempt(Reply.@Nullable Failure cause) {
    if (scanRecovery != null) {
      scanRecovery.stopKeepAlive();
    }
    try {
      releaseLocks(reply -> {});
    } catch (Throwable e) {
      loop.getRuntime().reportError(e);
    }
    if (cause == null) {
      outcome.complete(null);
    } else {
      failure = new ProbeKvException(cause);
      outcome.completeExceptionally(failure);
    }
    if (endTask != null) {
      endTask.run();
    }
    for (int i = 0; i < pendingReads.size(); i++) {
      pendingReads.get(i).failWithAttempt();
    }
  }

  /** Withdraws the unwritten reads, and rolls back what the written requests have left open. */
  private void releaseLocks(Consumer<Reply> onReleased) {
    for (int i = 0; i < pendingReads.size(); i++) {
      session.withdrawRequest(pendingReads.get(i).requestId);
    }
    if (!session.tryRollBack(pendingReads.size() <= 1, onReleased)) {
      onReleased.accept(ROLLED_BACK);
    }
  }
}
