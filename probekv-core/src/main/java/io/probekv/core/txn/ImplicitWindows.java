package io.probekv.core.txn;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Limits;
import io.probekv.protocol.client.CommitWindow;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.retry.RecordDeadline;

/**
 * Derives the {@link CommitWindow} that clients up to release 1.0.0 do not send.
 *
 * <p>Such a client repeats the age of a failure in all later attempts of its call. No attempt that
 * may be retried runs without an age, so the age precedes every commit of the call, and gives all
 * its attempts one deadline. See journal/decisions/record-deadline.md.
 */
final class ImplicitWindows {
  /**
   * An assigned age is a multiple of this, unlike one that the caller passed to {@code withAge}.
   */
  private static final long AGE_UNIT_MICROS = 1 << 16;

  /** A caller's age can be much older than its call, so it gets at least this window. */
  private static final long MIN_CALLER_AGE_WINDOW_MS = 300_000;

  private ImplicitWindows() {}

  static boolean isWindowMissing(TxnRequest.Execute request) {
    return request.window() == null && request.recordTtlMs() > 0;
  }

  /** These clients set {@code readsUncommitted} exactly if they would retry the attempt. */
  static boolean needsAge(TxnRequest.Execute request) {
    return isWindowMissing(request)
        && request.begin().age() == 0
        && request.begin().readsUncommitted();
  }

  /** Returns the reply to an attempt that {@link #needsAge}. */
  static Reply.Failure assignAge(long nowTimestamp) {
    return nowTimestamp == TxnReply.Pong.UNSET_TIMESTAMP
        ? Reply.Failure.of(ErrorCode.UNAVAILABLE, "the server has not learned the cluster's time")
        : new Reply.Failure(
            ErrorCode.ABORTED,
            "a request with a record TTL needs a start time, which its retry has",
            nowTimestamp - nowTimestamp % AGE_UNIT_MICROS,
            null);
  }

  /** {@code unreadMs} is how long {@code request} may have waited in this server's socket. */
  static CommitWindow createWindow(TxnRequest.Execute request, long nowTimestamp, long unreadMs) {
    long windowMs = RecordDeadline.computeWindowMs(request.recordTtlMs(), 0);
    long age = request.begin().age();
    if (age <= 0) {
      return new CommitWindow(0, windowMs - unreadMs, 0);
    }
    long startTimestamp = Math.min(age, nowTimestamp);
    boolean isAssigned = age % AGE_UNIT_MICROS == 0;
    long remainingMs =
        (isAssigned ? windowMs : Math.max(MIN_CALLER_AGE_WINDOW_MS, request.recordTtlMs() / 2))
            - (nowTimestamp - startTimestamp) / 1000;
    // The age of a server that is ahead keeps the call's attempts valid for that much longer.
    long ageLeadMs = (age - startTimestamp) / 1000;
    long minRecordTtlMs =
        Math.max(
            0,
            Math.min(Limits.MAX_TTL_MS, remainingMs + ageLeadMs + RecordDeadline.CLOCK_MARGIN_MS));
    return isAssigned
        ? new CommitWindow(startTimestamp, windowMs, minRecordTtlMs)
        : new CommitWindow(0, Math.min(remainingMs, windowMs - unreadMs), minRecordTtlMs);
  }

  /**
   * Returns {@code failure} with an age that does not count as assigned. The call keeps its first
   * age, and its caller may pass this one to a later call.
   */
  static Reply.Failure unmarkAge(Reply.Failure failure) {
    return failure.age() == 0
        ? failure
        : new Reply.Failure(
            failure.code(),
            failure.message(),
            failure.age() | 1,
            failure.cycle(),
            failure.retryAfterMs());
  }
}
