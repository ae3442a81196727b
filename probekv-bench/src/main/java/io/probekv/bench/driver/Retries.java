package io.probekv.bench.driver;

import io.probekv.client.ProbeKvException;
import io.probekv.protocol.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Retries with exponential backoff and full jitter, where the Java client's own policy does not
 * apply.
 */
public final class Retries {
  private static final Duration IDEMPOTENT_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration TRANSACTION_TIMEOUT = Duration.ofSeconds(10);
  private static final long FIRST_BACKOFF_MICROS = 1_000;
  private static final long MAX_BACKOFF_MICROS = 250_000;

  private Retries() {}

  /**
   * Repeats an operation of the load or the audit through any transient error, unknown outcomes
   * included.
   */
  public static <T> CompletableFuture<T> retryIdempotent(Supplier<CompletableFuture<T>> operation) {
    return retryUntil(
        System.nanoTime() + IDEMPOTENT_TIMEOUT.toNanos(),
        FIRST_BACKOFF_MICROS,
        operation,
        failure -> isTransient(failure) || failure.getCode() == ErrorCode.TXN_TIMEOUT);
  }

  /**
   * Repeats {@code attempt} after transient errors, and reports each failed attempt to the listener
   * of {@code options}.
   */
  public static <T> CompletableFuture<T> retryTransaction(
      Target.Options options, Supplier<CompletableFuture<T>> attempt) {
    return retryUntil(
        System.nanoTime() + TRANSACTION_TIMEOUT.toNanos(),
        FIRST_BACKOFF_MICROS,
        attempt,
        failure -> {
          options.abortListener().accept(failure);
          return isTransient(failure);
        });
  }

  /** Fails a transaction that has spent its whole timeout waiting for a pooled connection. */
  public static void checkPoolTimeout(long queuedNanos) {
    if (System.nanoTime() - queuedNanos > TRANSACTION_TIMEOUT.toNanos()) {
      throw new ProbeKvException(
          ErrorCode.OVERLOADED,
          "no pooled connection was free for " + TRANSACTION_TIMEOUT.toSeconds() + " s");
    }
  }

  private static boolean isTransient(ProbeKvException failure) {
    return failure.getCode().isRetryable() || failure.getCode() == ErrorCode.OUTCOME_UNKNOWN;
  }

  private static <T> CompletableFuture<T> retryUntil(
      long deadlineNanos,
      long backoffMicros,
      Supplier<CompletableFuture<T>> operation,
      Predicate<ProbeKvException> shouldRetry) {
    return operation
        .get()
        .exceptionallyCompose(
            error -> {
              if (!(TargetErrors.unwrapError(error) instanceof ProbeKvException failure)
                  || !shouldRetry.test(failure)
                  || System.nanoTime() - deadlineNanos > 0) {
                return CompletableFuture.failedFuture(error);
              }
              long nextBackoffMicros = Math.min(MAX_BACKOFF_MICROS, 2 * backoffMicros);
              return new CompletableFuture<Boolean>()
                  .completeOnTimeout(
                      true,
                      ThreadLocalRandom.current().nextLong(backoffMicros),
                      TimeUnit.MICROSECONDS)
                  .thenCompose(
                      unused ->
                          retryUntil(deadlineNanos, nextBackoffMicros, operation, shouldRetry));
            });
  }
}
