package io.probekv.client;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import org.jspecify.annotations.Nullable;

/** Decides whether and when one transaction is retried, and what it reports when it is not. */
final class RetryState {
  static final long NO_RETRY = -1;

  /** A longer failure is an outage, in which frequent retries only multiply the load. */
  private static final long MAX_FAILOVER_MICROS = 2_500_000;

  /** Further retries after {@code UNAVAILABLE} are quick only within the outage budget. */
  private static final int MAX_UNBUDGETED_FAILURES = 3;

  private static final long MIN_OUTAGE_DELAY_MICROS = 500_000;

  private final TransactionOptions options;
  private final @Nullable RetryBudget outageBudget;
  private final ClientRuntime runtime;
  private final long startMicros;
  private long age;
  private int failureCount;
  private boolean outcomeUnknown;
  private boolean requiresCommittedReads;

  RetryState(
      ClientRuntime runtime, TransactionOptions options, @Nullable RetryBudget outageBudget) {
    this.runtime = runtime;
    this.startMicros = runtime.getMonotonicMicros();
    this.outageBudget = outageBudget;
    this.options = options;
    this.age = options.age();
  }

  TxnOptions getAttemptOptions() {
    boolean allowsRetry =
        failureCount + 1 < options.maxAttempts() && !options.retryTimeout().isZero();
    return options.toAttemptOptions(age, allowsRetry && !requiresCommittedReads);
  }

  /**
   * Returns a retryable replacement for {@code failure} if it may follow from a write that never
   * commits, or null. The remaining attempts then read only committed values.
   */
  @Nullable ProbeKvException replaceUnconfirmedFailure(
      AsyncTransaction transaction, Throwable failure) {
    if (!transaction.hasReadUncommitted()
        || (failure instanceof ProbeKvException error
            && (error.isRetryable() || error.getCode() == ErrorCode.OUTCOME_UNKNOWN))) {
      return null;
    }
    requiresCommittedReads = true;
    return new ProbeKvException(
        ErrorCode.UNAVAILABLE,
        "the attempt failed after reading a write that was still committing");
  }

  /**
   * Returns whether an earlier attempt may have committed. An exception from the function then
   * counts only after its reads are validated: a deposed leader can hide that commit's record.
   */
  boolean isOutcomeUnknown() {
    return outcomeUnknown;
  }

  /**
   * Records a failed attempt and returns the delay before the next in microseconds, or {@link
   * #NO_RETRY}.
   */
  long recordFailure(ProbeKvException failure) {
    options.abortListener().accept(failure);
    failureCount++;
    age = age == 0 ? failure.getAge() : age;
    boolean unknown = failure.getCode() == ErrorCode.OUTCOME_UNKNOWN;
    outcomeUnknown |= unknown;
    if (!(unknown ? options.idempotent() : failure.isRetryable())
        || failureCount >= options.maxAttempts()) {
      return NO_RETRY;
    }
    long elapsedMicros = runtime.getMonotonicMicros() - startMicros;
    long delayMicros =
        switch (failure.getCode()) {
          case DEADLOCK, LOCK_TIMEOUT -> drawBackoffMicros(200, 5_000);
          case OVERLOADED -> drawBackoffMicros(10_000, 500_000);
          default -> drawUnavailableDelayMicros(elapsedMicros);
        };
    long remainingMicros = options.retryTimeout().toMillis() * 1000 - elapsedMicros;
    return remainingMicros > 0 ? Math.min(delayMicros, remainingMicros) : NO_RETRY;
  }

  /** Returns what to report after the last attempt. A definite code must cover every attempt. */
  ProbeKvException getFinalFailure(ProbeKvException lastFailure) {
    if (!outcomeUnknown || lastFailure.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
      return lastFailure;
    }
    String message =
        "an earlier attempt may have committed; the last failed with " + lastFailure.getMessage();
    return new ProbeKvException(
        Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, message), lastFailure, false);
  }

  private long drawUnavailableDelayMicros(long elapsedMicros) {
    if (failureCount > MAX_UNBUDGETED_FAILURES
        && outageBudget != null
        && !outageBudget.tryAcquire()) {
      long minMicros = Math.max(MIN_OUTAGE_DELAY_MICROS, elapsedMicros);
      return runtime.getRandom().nextLong(minMicros, minMicros * 3 / 2);
    }
    return drawBackoffMicros(
        20_000, elapsedMicros < MAX_FAILOVER_MICROS ? 250_000 : elapsedMicros / 2);
  }

  private long drawBackoffMicros(long initialMicros, long maxMicros) {
    long limitMicros = Math.min(maxMicros, initialMicros << Math.min(failureCount - 1, 20));
    return runtime.getRandom().nextLong(limitMicros / 2, limitMicros);
  }
}
