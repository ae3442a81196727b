package io.probekv.bench.driver;

import io.probekv.client.ProbeKvException;
import io.probekv.client.internal.Conversions;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.retry.RetryBudget;
import io.probekv.protocol.retry.RetryPolicy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Applies the clients' {@link RetryPolicy} to what the Java client does not retry itself. */
public final class Retries {
  private static final Duration IDEMPOTENT_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration TRANSACTION_TIMEOUT = Duration.ofSeconds(10);

  /** Returns a future that completes after a backoff. */
  public interface Timer {
    CompletableFuture<?> startDelay(long delayMicros);
  }

  private static final Timer COMMON_TIMER =
      delayMicros ->
          new CompletableFuture<Boolean>()
              .completeOnTimeout(true, delayMicros, TimeUnit.MICROSECONDS);

  private Retries() {}

  /**
   * Repeats an operation of the load or the audit through any transient error, unknown outcomes and
   * timeouts included.
   */
  public static <T> CompletableFuture<T> retryIdempotent(Supplier<CompletableFuture<T>> operation) {
    return runAttempts(
        createPolicy("", IDEMPOTENT_TIMEOUT, null),
        COMMON_TIMER,
        operation,
        failure ->
            Reply.Failure.of(
                failure.getCode() == ErrorCode.TXN_TIMEOUT
                    ? ErrorCode.UNAVAILABLE
                    : failure.getCode(),
                ""));
  }

  /**
   * Repeats {@code attempt} after transient errors, and reports each failed attempt to the listener
   * of {@code options}.
   */
  public static <T> CompletableFuture<T> retryTransaction(
      Target.Options options, Supplier<CompletableFuture<T>> attempt) {
    return retryTransaction(options, null, COMMON_TIMER, attempt);
  }

  /**
   * Likewise, within {@code budget}. That is not thread-safe, so this call, {@code timer} and the
   * commits and retryable failures of {@code attempt} must use one thread.
   */
  public static <T> CompletableFuture<T> retryTransaction(
      Target.Options options,
      @Nullable RetryBudget budget,
      Timer timer,
      Supplier<CompletableFuture<T>> attempt) {
    RetryPolicy policy = createPolicy(options.label(), TRANSACTION_TIMEOUT, budget);
    return runAttempts(
            policy,
            timer,
            attempt,
            failure -> {
              options.abortListener().accept(failure);
              return Conversions.toFailure(failure);
            })
        .thenApply(
            result -> {
              policy.recordCommit();
              return result;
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

  private static RetryPolicy createPolicy(
      String label, Duration timeout, @Nullable RetryBudget budget) {
    return new RetryPolicy(
        new RetryPolicy.Settings(
            label, 0, (int) timeout.toMillis(), Integer.MAX_VALUE, /* idempotent= */ true),
        0,
        System.nanoTime() / 1000,
        budget);
  }

  /** {@code classifier} gets each exception, and returns the failure as which it is retried. */
  private static <T> CompletableFuture<T> runAttempts(
      RetryPolicy policy,
      Timer timer,
      Supplier<CompletableFuture<T>> operation,
      Function<ProbeKvException, Reply.Failure> classifier) {
    return operation
        .get()
        .exceptionallyCompose(
            error -> {
              long delayMicros =
                  TargetErrors.unwrapError(error) instanceof ProbeKvException failure
                      ? policy.recordFailure(
                          classifier.apply(failure),
                          System.nanoTime() / 1000,
                          ThreadLocalRandom.current())
                      : RetryPolicy.NO_RETRY;
              return delayMicros == RetryPolicy.NO_RETRY
                  ? CompletableFuture.failedFuture(TargetErrors.wrapError(error))
                  : timer
                      .startDelay(delayMicros)
                      .thenCompose(unused -> runAttempts(policy, timer, operation, classifier));
            });
  }
}
