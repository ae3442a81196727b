package io.probekv.protocol.retry;

import io.probekv.protocol.client.CommitWindow;

/**
 * The time until which a call may conclude from an absent idempotency record that its request has
 * not committed. Afterwards the record may have expired. See journal/decisions/record-deadline.md.
 *
 * <p>It is half of the record's TTL after the call's start, which leaves the other half for the
 * caller's own repeats, or the latest end of its last attempt if that is sooner. Times are in
 * microseconds of the caller's monotonic clock.
 */
public final class RecordDeadline {
  /** Lets a call with a very short TTL commit at all. */
  private static final long MIN_WINDOW_MS = 2_000;

  /** The time that a locking transaction may take. */
  private static final long MAX_ATTEMPT_MS = 300_000;

  /** Covers the difference between a coordinator's and a shard's clock. */
  public static final long CLOCK_MARGIN_MS = 500;

  private final long startMicros;
  private final long recordTtlMs;
  private final long initialWindowMs;

  RecordDeadline(long startMicros, long recordTtlMs, long retryTimeoutMs) {
    this.startMicros = startMicros;
    this.recordTtlMs = recordTtlMs;
    initialWindowMs = computeWindowMs(recordTtlMs, retryTimeoutMs);
  }

  /** Returns the time from a call's start to its deadline. */
  public static long computeWindowMs(long recordTtlMs, long retryTimeoutMs) {
    return Math.max(
        MIN_WINDOW_MS,
        Math.min(recordTtlMs / 2 - CLOCK_MARGIN_MS, retryTimeoutMs + MAX_ATTEMPT_MS));
  }

  /** {@code hasUnknownAttempt} is whether an earlier attempt may have stored the record. */
  long getRemainingMicros(boolean hasUnknownAttempt, long nowMicros) {
    long windowMs =
        hasUnknownAttempt
            ? Math.min(initialWindowMs, recordTtlMs - CLOCK_MARGIN_MS)
            : initialWindowMs;
    return startMicros + windowMs * 1000 - nowMicros;
  }

  CommitWindow createWindow(boolean hasUnknownAttempt, long nowMicros) {
    return new CommitWindow(
        nowMicros,
        getRemainingMicros(hasUnknownAttempt, nowMicros) / 1000,
        hasUnknownAttempt ? getRemainingMicros(false, nowMicros) / 1000 + CLOCK_MARGIN_MS : 0);
  }
}
