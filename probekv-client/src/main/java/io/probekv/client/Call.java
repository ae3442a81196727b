package io.probekv.client;

import io.probekv.client.internal.Conversions;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.retry.RetryBudget;
import io.probekv.protocol.retry.RetryPolicy;
import io.probekv.transport.ClientThreads;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The retry loop: runs a function until an attempt commits, declines or cannot be retried. The
 * state changes only on the call's loop. Only the function may run elsewhere.
 */
final class Call<T extends @Nullable Object> implements CallQueue.Entry, ClientLoop.ErrorHandler {
  private static final Reply.Failure CANCELLED =
      Reply.Failure.of(ErrorCode.ERR, "the call was cancelled");

  private final ClientLoop loop;
  private final TransactionOptions options;
  private final Function<AsyncTransaction, CompletableFuture<T>> function;
  private final @Nullable IdempotencyKey recordKey;
  private final Executor functionExecutor;
  private final Runnable onEnded;
  private final long submittedMicros;
  private final RetryPolicy retries;
  private final CompletableFuture<T> result = new CompletableFuture<>();

  /** The current attempt, or the next one during a backoff. */
  private AsyncTransaction transaction;

  private boolean functionReturned;
  private @Nullable T value;
  private @Nullable Throwable functionFailure;
  private @Nullable ProbeKvException lastFailure;
  private Reply.@Nullable Failure stopCause;
  private @Nullable Runnable cancelTimer;
  private @Nullable Throwable finalFailure;
  private volatile boolean ended;

  private Call(
      ClientLoop loop,
      TransactionOptions options,
      Function<AsyncTransaction, CompletableFuture<T>> function,
      @Nullable IdempotencyKey recordKey,
      Executor functionExecutor,
      @Nullable RetryBudget budget,
      Runnable onEnded) {
    this.loop = loop;
    this.options = options;
    this.function = function;
    this.recordKey = recordKey;
    this.functionExecutor = functionExecutor;
    this.onEnded = onEnded;
    this.submittedMicros = loop.getNowMicros();
    this.retries = options.createRetryPolicy(submittedMicros, budget);
    this.transaction = AsyncTransaction.beginManaged(loop, options, retries);
  }

  /**
   * Starts a call whose function runs on {@code loop}. Completing the returned future in any way
   * stops it. {@code onEnded} runs once, when the call has no attempt left.
   */
  static <T extends @Nullable Object> CompletableFuture<T> startAsync(
      ClientLoop loop,
      TransactionOptions options,
      Function<AsyncTransaction, CompletableFuture<T>> function,
      @Nullable IdempotencyKey recordKey,
      Runnable onEnded) {
    boolean isQueued = !options.boundedConcurrency() && !loop.getRuntime().isOnLoop();
    if (isQueued && loop.getCallQueue().refusesArrival()) {
      onEnded.run();
      return createRefusal(options, CallQueue.REFUSAL);
    }
    RetryBudget budget = options.boundedConcurrency() ? null : loop.getRetryBudget();
    Call<T> call = new Call<>(loop, options, function, recordKey, loop, budget, onEnded);
    ClientThreads.runOnCompletion(call.result, (value, failure) -> call.stop(CANCELLED));
    call.startDeadlineTimer();
    if (isQueued) {
      loop.getCallQueue().addEntry(call);
    } else {
      call.start();
    }
    return call.result;
  }

  /** Returns the result of a call that is refused with {@code cause} before it starts. */
  static <T extends @Nullable Object> CompletableFuture<T> createRefusal(
      TransactionOptions options, Reply.Failure cause) {
    return CompletableFuture.failedFuture(
        new ProbeKvException(options.idempotent() ? cause.toUnknownOutcome() : cause));
  }

  /**
   * Runs a call whose function runs on this thread. An interrupt stops it. The number of threads
   * bounds such calls, so they need no retry budget.
   */
  static <T extends @Nullable Object> T runBlocking(
      ClientLoop loop,
      TransactionOptions options,
      Function<AsyncTransaction, CompletableFuture<T>> function) {
    return runBlocking(loop, options, function, null);
  }

  /** Likewise, for a function that stores its result under {@code recordKey}. */
  static <T extends @Nullable Object> T runBlocking(
      ClientLoop loop,
      TransactionOptions options,
      Function<AsyncTransaction, CompletableFuture<T>> function,
      @Nullable IdempotencyKey recordKey) {
    ClientThreads.requireBlockingAllowed();
    BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    Call<T> call =
        new Call<>(loop, options, function, recordKey, tasks::add, null, () -> tasks.add(() -> {}));
    call.startDeadlineTimer();
    call.start();
    try {
      while (!call.ended) {
        tasks.take().run();
      }
    } catch (InterruptedException e) {
      call.stop(BlockingCalls.INTERRUPTED);
      call.result.exceptionally(failure -> null).join();
      Thread.currentThread().interrupt();
    }
    Throwable failure = call.finalFailure;
    if (failure != null) {
      throw ClientThreads.throwUnchecked(
          failure == call.functionFailure ? failure : BlockingCalls.addStackTrace(failure));
    }
    return call.result.join();
  }

  @Override
  public long getSubmittedMicros() {
    return submittedMicros;
  }

  @Override
  public void refuse(Reply.Failure cause) {
    failCall(cause, null);
  }

  @Override
  public void start() {
    if (!result.isDone()) {
      scheduleFunction();
    }
  }

  private void startDeadlineTimer() {
    if (options.hasTimeout()) {
      runOnLoop(
          () ->
              cancelTimer =
                  ended ? null : loop.startDeadlineTimer(retries, guardTask(this::expire)));
    }
  }

  private void scheduleFunction() {
    AsyncTransaction current = transaction;
    if (functionExecutor == loop && loop.getRuntime().isOnLoop()) {
      runFunction(current);
    } else {
      functionExecutor.execute(() -> runFunction(current));
    }
  }

  private void runFunction(AsyncTransaction current) {
    if (ended) {
      return;
    }
    CompletableFuture<T> returned;
    try {
      returned = Objects.requireNonNull(function.apply(current), "the function's future is null");
    } catch (Throwable e) {
      runOnLoop(() -> finishFunction(null, e));
      return;
    }
    if (functionExecutor != loop && Thread.currentThread().isInterrupted()) {
      stop(BlockingCalls.INTERRUPTED);
    }
    ClientThreads.runOnCompletion(
        returned,
        (returnedValue, e) ->
            runOnLoop(
                () ->
                    finishFunction(
                        returnedValue, e == null ? null : ClientThreads.unwrapFailure(e))));
  }

  private void finishFunction(@Nullable T returnedValue, @Nullable Throwable failure) {
    if (ended) {
      return;
    }
    if (result.isDone()) {
      stop(CANCELLED);
      return;
    }
    if (options.hasTimeout() && retries.isPastDeadline(loop.getNowMicros())) {
      expire();
      return;
    }
    functionReturned = true;
    value = returnedValue;
    functionFailure = failure;
    TransactionAttempt attempt = transaction.getAttempt();
    if (failure instanceof ProbeKvException abort && abort.isRetryable()) {
      attempt.stop(Conversions.toFailure(abort));
    }
    if (!transaction.endManaged(/* commits= */ failure == null) && failure == null) {
      functionFailure =
          new IllegalStateException("the function ended its transaction and then returned");
    }
    attempt.runWhenEnded(() -> finishAttempt(attempt), this);
  }

  private void finishAttempt(TransactionAttempt attempt) {
    Throwable failure =
        attempt.isValidated() && functionFailure != null ? functionFailure : attempt.getFailure();
    if (failure == null) {
      retries.recordCommit();
      transaction.recordCommit();
      value = value == null ? null : transaction.resolveResult(value);
      endCall(recordKey == null ? null : recordKey.findWrittenDecline());
      return;
    }
    long delayMicros = RetryPolicy.NO_RETRY;
    ProbeKvException abort = attempt.isValidated() ? null : attempt.getFailure();
    if (abort != null) {
      delayMicros =
          retries.recordFailure(
              Conversions.toFailure(abort), loop.getNowMicros(), loop.getRuntime().getRandom());
    }
    try {
      if (failure instanceof ProbeKvException reported) {
        options.abortListener().accept(reported);
      }
    } catch (Throwable listenerFailure) {
      declineCall(attempt, listenerFailure);
      return;
    }
    if (abort == null && recordKey != null && recordKey.tryDeferDecline(failure)) {
      if (stopCause == null) {
        scheduleRetry((ProbeKvException) failure, 0);
      } else {
        failCall(stopCause, failure);
      }
    } else if (abort == null) {
      declineCall(attempt, failure);
    } else if (stopCause != null && abort.isRetryable()) {
      failCall(stopCause, abort);
    } else if (stopCause != null || delayMicros == RetryPolicy.NO_RETRY) {
      failCall(Conversions.toFailure(abort), abort);
    } else {
      scheduleRetry(abort, delayMicros);
    }
  }

  private void scheduleRetry(ProbeKvException cause, long delayMicros) {
    lastFailure = cause;
    transaction = transaction.beginRetry();
    functionReturned = false;
    functionFailure = null;
    loop.schedule(
        delayMicros,
        guardTask(
            () -> {
              if (retries.isPastDeadline(loop.getNowMicros())) {
                expire();
              } else {
                scheduleFunction();
              }
            }));
  }

  private void runOnLoop(Runnable task) {
    loop.executeGuarded(task, this);
  }

  private Runnable guardTask(Runnable task) {
    return loop.guardTask(task, this);
  }

  @Override
  public void handleError(Throwable error) {
    Reply.Failure failure = transaction.getAttempt().createInternalFailure(error);
    stopCause = failure;
    failCall(failure, error);
    transaction.getAttempt().stop(failure);
  }

  private void expire() {
    if (!ended) {
      transaction.getAttempt().expire();
      stop(options.createTimeoutFailure());
    }
  }

  /** Ends the call, at once unless its commit is pending. */
  private void stop(Reply.Failure cause) {
    if (ended) {
      return;
    }
    runOnLoop(
        () -> {
          stopCause = Objects.requireNonNullElse(stopCause, cause);
          transaction.getAttempt().stop(cause);
          if (!functionReturned) {
            failCall(cause, lastFailure);
          }
        });
  }

  /** Fails the call with {@code decline}, unless an earlier attempt may have committed. */
  private void declineCall(TransactionAttempt attempt, Throwable decline) {
    if (attempt.isConclusive() || !retries.isOutcomeUnknown()) {
      endCall(decline);
    } else {
      failCall(Reply.Failure.of(ErrorCode.ERR, decline.toString()), decline);
    }
  }

  /** Fails the call with {@code failure}, unless an earlier attempt may have committed. */
  private void failCall(Reply.Failure failure, @Nullable Throwable cause) {
    if (failure.isStartRefusal()) {
      loop.getCallQueue().recordOverload();
    }
    Reply.Failure reported = retries.getFinalFailure(failure, loop.getNowMicros());
    if (options.idempotent() && (stopCause != null || transaction.getAttempt().isDisconnected())) {
      // Unlike the ERR of an invalid request, this one is not true of other copies.
      reported = reported.toUnknownOutcome();
    }
    boolean isCause =
        cause instanceof ProbeKvException last && reported.equals(Conversions.toFailure(last));
    ProbeKvException error = new ProbeKvException(reported, isCause ? null : cause, false);
    if (functionFailure != null && !(functionFailure instanceof ProbeKvException)) {
      error.addSuppressed(functionFailure);
    }
    endCall(error);
  }

  @SuppressWarnings("NullAway") // The value is null only if T is nullable.
  private void endCall(@Nullable Throwable failure) {
    if (ended) {
      return;
    }
    finalFailure = failure;
    ended = true;
    if (cancelTimer != null) {
      cancelTimer.run();
    }
    onEnded.run();
    if (failure == null) {
      result.complete(value);
    } else {
      result.completeExceptionally(failure);
    }
  }
}
