package io.probekv.protocol.retry;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.FailureReason;
import io.probekv.protocol.client.CommitWindow;
import io.probekv.protocol.client.Reply;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The deadline and the retries of one call. It has no clock: times are arguments, in microseconds
 * of any monotonic clock.
 *
 * <table>
 *   <caption>Retries</caption>
 *   <tr><th>Failure<th>Backoff<th>Without a token of the {@link RetryBudget}
 *   <tr><td>Contention<td>0.2 to 5 ms<td>None is needed.
 *   <tr><td>Outage<td>From 20 ms<td>The fourth and later retries are slow.
 *   <tr><td>{@code OVERLOADED}<td>From 20 ms<td>The call fails, unless an outage caused the load.
 * </table>
 */
public final class RetryPolicy {
  public static final long NO_RETRY = -1;

  private static final long MIN_CONTENTION_BACKOFF_MICROS = 200;
  private static final long MAX_CONTENTION_BACKOFF_MICROS = 5_000;
  private static final long MIN_BACKOFF_MICROS = 20_000;
  private static final long MAX_BACKOFF_MICROS = 250_000;
  private static final long MIN_SLOW_RETRY_MICROS = 500_000;

  /** Enough to try each replica of a shard. */
  private static final int FREE_OUTAGE_RETRIES = 3;

  /** The budget's constant refill alone would let a few refused calls retry until their timeout. */
  private static final int MAX_OVERLOAD_RETRIES = 16;

  /**
   * The limits of a call.
   *
   * @param label selects the call's share of the {@link RetryBudget}
   * @param timeoutMs the time from the start to the deadline, or 0 for no deadline
   * @param retryTimeoutMs no retry starts later than this after the start
   * @param maxAttempts 1 disables retries
   * @param idempotent {@code OUTCOME_UNKNOWN} is retried too, and other calls may be copies of this
   *     one
   * @param recordTtlMs the TTL of an idempotent call's record, or 0 if it has none
   */
  public record Settings(
      String label,
      int timeoutMs,
      int retryTimeoutMs,
      int maxAttempts,
      boolean idempotent,
      long recordTtlMs) {
    public Settings(
        String label, int timeoutMs, int retryTimeoutMs, int maxAttempts, boolean idempotent) {
      this(label, timeoutMs, retryTimeoutMs, maxAttempts, idempotent, 0);
    }
  }

  private final Settings settings;
  private final long startMicros;
  private final @Nullable RetryBudget budget;
  private @Nullable RecordDeadline recordDeadline;
  private long age;
  private int contentionCount;
  private int refusalCount;
  private boolean affectedByOutage;
  private boolean hasLeftCredit;
  private boolean outcomeUnknown;

  /**
   * Starts a call.
   *
   * @param age the first attempt's age, or 0
   * @param budget null if the number of callers already bounds the retries
   */
  public RetryPolicy(Settings settings, long age, long nowMicros, @Nullable RetryBudget budget) {
    this.settings = settings;
    this.age = age;
    this.startMicros = nowMicros;
    this.budget = budget;
    recordDeadline =
        settings.idempotent && settings.recordTtlMs > 0
            ? new RecordDeadline(nowMicros, settings.recordTtlMs, settings.retryTimeoutMs)
            : null;
  }

  /** Records that the request may have been sent {@code delayMs} before the call started. */
  public void backdateRequest(long delayMs) {
    if (recordDeadline != null) {
      recordDeadline =
          new RecordDeadline(
              startMicros - delayMs * 1000, settings.recordTtlMs, settings.retryTimeoutMs);
    }
  }

  /** Returns the window of an attempt that begins now, or null if the record never expires. */
  public @Nullable CommitWindow createCommitWindow(long nowMicros) {
    return recordDeadline == null ? null : recordDeadline.createWindow(outcomeUnknown, nowMicros);
  }

  /** Returns whether an absent record no longer proves that the request has not committed. */
  public boolean isPastRecordDeadline(long nowMicros) {
    return recordDeadline != null
        && recordDeadline.getRemainingMicros(outcomeUnknown, nowMicros) <= 0;
  }

  /** Returns the age of the next attempt, so that a retry keeps its priority. */
  public long getAge() {
    return age;
  }

  /** Returns the next attempt's {@code timeoutMs}: at least 1, or 0 without a deadline. */
  public int getRemainingMs(long nowMicros) {
    return settings.timeoutMs == 0
        ? 0
        : (int) Math.max(1, settings.timeoutMs - (nowMicros - startMicros) / 1000);
  }

  /** Returns the time until the retry timeout, and at least 1. */
  public int getRetryRemainingMs(long nowMicros) {
    return (int) Math.max(1, settings.retryTimeoutMs - (nowMicros - startMicros) / 1000);
  }

  public boolean isPastDeadline(long nowMicros) {
    return settings.timeoutMs > 0 && nowMicros - startMicros >= settings.timeoutMs * 1000L;
  }

  /** Returns whether the next attempt can be followed by another. */
  public boolean allowsRetry() {
    return contentionCount + refusalCount + 1 < settings.maxAttempts && settings.retryTimeoutMs > 0;
  }

  /** Returns whether an earlier attempt may have committed. */
  public boolean isOutcomeUnknown() {
    return outcomeUnknown;
  }

  /** Records that the call succeeded. */
  public void recordCommit() {
    if (budget != null) {
      budget.recordCommit(settings.label, affectedByOutage && !hasLeftCredit);
    }
  }

  /**
   * Records a failed attempt, and returns the delay before the next or {@link #NO_RETRY}. The delay
   * may end at the deadline, so the caller checks {@link #isPastDeadline} after it.
   */
  public long recordFailure(Reply.Failure failure, long nowMicros, RandomGenerator random) {
    ErrorCode code = failure.code();
    age = age == 0 ? failure.age() : age;
    outcomeUnknown |= code == ErrorCode.OUTCOME_UNKNOWN;
    boolean retryable =
        (code == ErrorCode.OUTCOME_UNKNOWN ? settings.idempotent : code.isRetryable())
            && failure.reasonId() != FailureReason.WRITES_DISABLED.getId();
    long limitMs =
        settings.timeoutMs == 0
            ? settings.retryTimeoutMs
            : Math.min(settings.timeoutMs, settings.retryTimeoutMs);
    long remainingMicros = startMicros + limitMs * 1000 - nowMicros;
    long retryAfterMicros = failure.retryAfterMs() * 1000L;
    // Without a window of its own, the call has an expiry, which no retry can meet any more.
    boolean hasExpired = recordDeadline == null && failure.isLateRefusal();
    if (!retryable || hasExpired || !allowsRetry() || remainingMicros <= retryAfterMicros) {
      return NO_RETRY;
    }
    long delayMicros =
        switch (code) {
          case UNAVAILABLE, OUTCOME_UNKNOWN, OVERLOADED ->
              drawRefusalDelay(failure, nowMicros, random);
          default ->
              drawBackoff(
                  MIN_CONTENTION_BACKOFF_MICROS,
                  MAX_CONTENTION_BACKOFF_MICROS,
                  contentionCount++,
                  random);
        };
    long totalMicros = Math.min(retryAfterMicros + delayMicros, remainingMicros);
    return delayMicros == NO_RETRY || isPastRecordDeadline(nowMicros + totalMicros)
        ? NO_RETRY
        : totalMicros;
  }

  /**
   * Returns what the call reports after {@code lastFailure}. Any code but {@code OUTCOME_UNKNOWN}
   * must be true of every attempt, and of every copy of an idempotent call. An {@code ERR} is,
   * since the request is invalid. A decline that proves it is reported as it is instead.
   */
  public Reply.Failure getFinalFailure(Reply.Failure lastFailure, long nowMicros) {
    Reply.Failure failure = summarizeAttempts(lastFailure, nowMicros);
    return settings.idempotent && failure.code() != ErrorCode.ERR
        ? failure.toUnknownOutcome()
        : failure;
  }

  private Reply.Failure summarizeAttempts(Reply.Failure lastFailure, long nowMicros) {
    ErrorCode code = lastFailure.code();
    if (!outcomeUnknown && !isPastDeadline(nowMicros)) {
      return lastFailure;
    }
    String last = "; the last attempt failed with " + code + " " + lastFailure.message();
    if (outcomeUnknown && code != ErrorCode.OUTCOME_UNKNOWN) {
      return Reply.Failure.of(
          ErrorCode.OUTCOME_UNKNOWN, "an earlier attempt may have committed" + last);
    }
    return code.isRetryable() && isPastDeadline(nowMicros)
        ? Reply.Failure.of(ErrorCode.TXN_TIMEOUT, describeTimeout(settings.timeoutMs) + last)
        : lastFailure;
  }

  /** Returns the message of a {@code TXN_TIMEOUT}. */
  public static String describeTimeout(int timeoutMs) {
    return "the timeout of " + timeoutMs + " ms has passed";
  }

  private long drawRefusalDelay(Reply.Failure failure, long nowMicros, RandomGenerator random) {
    long elapsedMicros = nowMicros - startMicros;
    boolean isOutage = failure.code() != ErrorCode.OVERLOADED;
    int retryIndex = refusalCount++;
    if (budget != null && isOutage && !affectedByOutage) {
      hasLeftCredit = budget.recordOutage(settings.label, nowMicros);
    }
    affectedByOutage |= isOutage;
    if (budget != null && !affectedByOutage && retryIndex >= MAX_OVERLOAD_RETRIES) {
      return NO_RETRY;
    }
    if (budget == null
        || (isOutage && retryIndex < FREE_OUTAGE_RETRIES)
        || ((failure.isStartRefusal() && !affectedByOutage)
            ? budget.tryAcquireStartToken(settings.label, nowMicros)
            : budget.tryAcquireToken(settings.label, nowMicros))) {
      // In a long outage, frequent retries only multiply the load.
      long maxMicros = Math.max(MAX_BACKOFF_MICROS, elapsedMicros / 8);
      return drawBackoff(MIN_BACKOFF_MICROS, maxMicros, retryIndex, random);
    }
    affectedByOutage = affectedByOutage || budget.tryAcquireOutageCredit(settings.label, nowMicros);
    long minMicros = Math.max(MIN_SLOW_RETRY_MICROS, elapsedMicros);
    return affectedByOutage ? random.nextLong(minMicros, minMicros * 3 / 2) : NO_RETRY;
  }

  private static long drawBackoff(
      long initialMicros, long maxMicros, int retryIndex, RandomGenerator random) {
    long limitMicros = Math.min(maxMicros, initialMicros << Math.min(retryIndex, 20));
    return random.nextLong(limitMicros / 2, limitMicros);
  }
}
