package io.probekv.client;

import io.probekv.protocol.ErrorCode;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs an asynchronous function on one loop until it commits. */
@SuppressWarnings("FutureReturnValueIgnored") // Every outcome is passed to the result future.
final class AsyncRunner<T extends @Nullable Object> {
  /**
   * About 4 s of backoff. The budget's constant refill alone would let a few transactions retry
   * until their timeout.
   */
  private static final int MAX_OVERLOAD_RETRIES = 16;

  private final ClientLoop loop;
  private final TransactionOptions options;
  private final Function<AsyncTransaction, CompletableFuture<T>> function;
  private final RetryState retries;
  private final CompletableFuture<T> result = new CompletableFuture<>();
  private int overloadRetryCount;

  AsyncRunner(
      ClientLoop loop,
      TransactionOptions options,
      Function<AsyncTransaction, CompletableFuture<T>> function) {
    this.loop = loop;
    this.options = options;
    this.function = function;
    this.retries = new RetryState(loop.getRuntime(), options, loop.getOutageBudget());
  }

  CompletableFuture<T> start() {
    loop.execute(this::runAttempt, result);
    return result;
  }

  private void runAttempt() {
    AsyncTransaction transaction =
        new AsyncTransaction(loop, retries.getAttemptOptions(), options.idempotent());
    CompletableFuture.completedFuture(transaction)
        .thenCompose(function)
        .thenCompose(value -> transaction.commit().thenApply(ignored -> value))
        .whenComplete(
            (value, failure) ->
                loop.execute(() -> finishAttempt(transaction, value, failure), result));
  }

  private void finishAttempt(
      AsyncTransaction transaction, T value, @Nullable Throwable wrappedFailure) {
    if (wrappedFailure == null) {
      loop.getOverloadBudget().recordCommit();
      loop.getOutageBudget().recordCommit();
      result.complete(value);
      return;
    }
    Throwable cause = ClientThreads.unwrapFailure(wrappedFailure);
    Throwable failure =
        Objects.requireNonNullElse(retries.replaceUnconfirmedFailure(transaction, cause), cause);
    if (retries.isOutcomeUnknown() && !(failure instanceof ProbeKvException)) {
      CompletableFuture.completedFuture(transaction)
          .thenCompose(AsyncTransaction::validateReads)
          .whenComplete(
              (ignored, invalid) ->
                  retryOrFail(invalid == null ? failure : ClientThreads.unwrapFailure(invalid)));
    } else {
      transaction.close();
      retryOrFail(failure);
    }
  }

  private boolean tryAcquireOverloadRetry() {
    return ++overloadRetryCount <= MAX_OVERLOAD_RETRIES && loop.getOverloadBudget().tryAcquire();
  }

  private void retryOrFail(Throwable cause) {
    if (!(cause instanceof ProbeKvException failure)) {
      result.completeExceptionally(cause);
      return;
    }
    try {
      long delayMicros = retries.recordFailure(failure);
      boolean needsBudget =
          failure.getCode() == ErrorCode.OVERLOADED && !retries.isOutcomeUnknown();
      if (delayMicros == RetryState.NO_RETRY || (needsBudget && !tryAcquireOverloadRetry())) {
        result.completeExceptionally(retries.getFinalFailure(failure));
      } else {
        loop.schedule(delayMicros, this::runAttempt);
      }
    } catch (RuntimeException abortListenerFailure) {
      result.completeExceptionally(abortListenerFailure);
    }
  }
}
