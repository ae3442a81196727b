package io.probekv.bench.driver;

import io.probekv.client.ProbeKvException;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.retry.RetryPolicy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/** Applies the clients' {@link RetryPolicy} to what the Java client does not retry itself. */
public final class Retries {
  private static final Duration IDEMPOTENT_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration TRANSACTION_TIMEOUT = Duration.ofSeconds(10);

  private Retries() {}

  /**
   * Repeats an operation of the load or the audit through any transient error, unknown outcomes and
   * timeouts included.
   */
  public static <T> CompletableFuture<T> retryIdempotent(Supplier<CompletableFuture<T>> operation) {
    return runAttempts(
        createPolicy(IDEMPOTENT_TIMEOUT),
        operation,
        failure ->
            failure.getCode() == ErrorCode.TXN_TIMEOUT ? ErrorCode.UNAVAILABLE : failure.getCode());
  }

  /**
   * Repeats {@code attempt} after transient errors, and reports each failed attempt to the listener
   * of {@code options}.
   */
  public static <T> CompletableFuture<T> retryTransaction(
      Target.Options options, Supplier<CompletableFuture<T>> attempt) {
    return runAttempts(
        createPolicy(TRANSACTION_TIMEOUT),
        attempt,
        failure -> {
          options.abortListener().accept(failure);
          return failure.getCode();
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

  private static RetryPolicy createPolicy(Duration timeout) {
    return new RetryPolicy(
        new RetryPolicy.Settings(
            "", 0, (int) timeout.toMillis(), Integer.MAX_VALUE, /* idempotent= */ true),
        0,
        System.nanoTime() / 1000,
        null);
  }

  /** {@code classifier} gets each failure, and returns the code by which it is retried. */
  private static <T> CompletableFuture<T> runAttempts(
      RetryPolicy policy,
      Supplier<CompletableFuture<T>> operation,
      Function<ProbeKvException, ErrorCode> classifier) {
    return operation
        .get()
        .exceptionallyCompose(
            error -> {
              long delayMicros =
                  TargetErrors.unwrapError(error) instanceof ProbeKvException failure
                      ? policy.recordFailure(
                          Reply.Failure.of(classifier.apply(failure), ""),
                          System.nanoTime() / 1000,
                          ThreadLocalRandom.current())
                      : RetryPolicy.NO_RETRY;
              return delayMicros == RetryPolicy.NO_RETRY
                  ? CompletableFuture.failedFuture(error)
                  : new CompletableFuture<Boolean>()
                      .completeOnTimeout(true, delayMicros, TimeUnit.MICROSECONDS)
                      .thenCompose(unused -> runAttempts(policy, operation, classifier));
            });
  }
}
