package io.probekv.client;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.RequestException;
import io.probekv.protocol.WriteBuffer;
import io.probekv.protocol.client.CommitWindow;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.retry.RetryPolicy;
import io.probekv.transport.ClientThreads;
import io.probekv.transport.Connection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The end of one attempt, whose reads are {@link AttemptReads}. Callers may be on any thread; the
 * state changes only on the attempt's loop.
 *
 * <p>An attempt reads, and then ends in one of three ways. It commits its writes; or it validates
 * its reads with a commit without writes; or it fails. A failure that the client computes itself is
 * a <em>decline</em>, and is reported only after validation, because a deposed leader serves stale
 * reads.
 */
final class TransactionAttempt implements ClientLoop.ErrorHandler {
  /** How long after its deadline a commit waits for the coordinator to report its outcome. */
  private static final long OUTCOME_GRACE_MICROS = 250_000;

  static final Reply.Failure ROLLED_BACK =
      Reply.Failure.of(ErrorCode.ERR, "the transaction was rolled back");
  static final RequestFactory VALIDATION =
      (handle, begin) -> new TxnRequest.Commit(handle, begin, List.of());

  private final ClientLoop loop;
  private final TransactionOptions options;
  private final RetryPolicy retries;
  private final CoordinatorSession session;
  private final AttemptReads reads;
  private final CompletableFuture<@Nullable Void> outcome = new CompletableFuture<>();

  private volatile Reply.@Nullable Failure decline;
  private volatile @Nullable WriteBuffer sentBuffer;
  private @Nullable RequestFactory commitFactory;
  private @Nullable TxnRequest sentCommit;
  private @Nullable Reply commitReply;
  private Reply.@Nullable Failure stopCause;
  private @Nullable ProbeKvException failure;
  private @Nullable Runnable endTask;
  private boolean commitStarted;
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
    reads = new AttemptReads(this, loop, options, retries, session);
  }

  /**
   * Returns the attempt that retries this one. A condition that is false after an undecided read
   * gives {@code ABORTED}, and only committed reads can settle it.
   */
  TransactionAttempt createRetry() {
    boolean needsCommittedReads =
        reads.hasReadUncommitted()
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

  /** Returns the latest cluster epoch from which the client has had a reply. */
  long getEpochId() {
    return loop.getRoutingTable().getKnownEpoch().getId();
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

  AttemptReads getReads() {
    return reads;
  }

  boolean hasEnded() {
    return outcome.isDone();
  }

  boolean isDeclined() {
    return decline != null;
  }

  boolean hasStartedCommit() {
    return commitStarted;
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
    return validated && (reads.hasObservedValues() || sentCommit instanceof TxnRequest.Execute);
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
              () -> reads.releaseLocks(reply -> released.complete(null)),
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

  /** Returns the failure of an attempt in which the client itself threw {@code error}. */
  Reply.Failure createInternalFailure(Throwable error) {
    boolean mayHaveCommitted = sentCommit != null && Connection.hasWrites(sentCommit);
    return Reply.Failure.of(
        mayHaveCommitted ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.ERR,
        "the client failed: " + error);
  }

  void runOnLoop(Runnable task) {
    loop.executeGuarded(task, this);
  }

  Runnable guardTask(Runnable task) {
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

  void sendCommitIfReady() {
    if (commitFactory == null || commitStarted || outcome.isDone()) {
      return;
    }
    RequestFactory factory = decline == null ? commitFactory : VALIDATION;
    if (factory == VALIDATION && !reads.hasObservedValues()) {
      handleCommitReply(new Reply.Ok());
    } else if (!reads.hasPendingReads()) {
      WriteBuffer buffer = sentBuffer;
      Consumer<Reply> callback =
          reply -> handleCommitReply(buffer == null ? reply : reply.restoreOperation(buffer));
      commitStarted = true;
      sentCommit = session.createRequest(factory, callback);
      if (sentCommit != null) {
        session.setOpen(false);
        reads.sendRequest(sentCommit, callback);
      }
    }
  }

  private void handleCommitReply(Reply reply) {
    if (outcome.isDone()) {
      return;
    }
    if (reply instanceof Reply.Failure refusal && !reads.survivesFailure(refusal)) {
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

  void handleFailure(Reply.Failure cause) {
    session.recordFailure(cause);
    fail(cause);
  }

  void fail(Reply.Failure cause) {
    if (!outcome.isDone()) {
      endAttempt(cause);
    }
  }

  /** Ends the attempt, with success if {@code cause} is null. Its pending reads fail. */
  private void endAttempt(Reply.@Nullable Failure cause) {
    reads.stopKeepAlive();
    try {
      reads.releaseLocks(reply -> {});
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
    reads.failPendingReads();
  }

  /** Fails {@code result} once the attempt has ended, with its failure. */
  void failWhenEnded(CompletableFuture<?> result) {
    ClientThreads.runOnCompletion(
        outcome,
        (committed, error) ->
            result.completeExceptionally(
                Objects.requireNonNullElseGet(error, () -> new ProbeKvException(ROLLED_BACK))));
  }
}
