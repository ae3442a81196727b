package io.probekv.client;

import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.FailedOperations;
import io.probekv.protocol.FailureReason;
import io.probekv.protocol.client.Reply;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A failed request or attempt. Its code says whether the transaction may have committed. */
public final class ProbeKvException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final ErrorCode code;
  private final ErrorCode ownCode;
  private final FailureReason reason;
  private final String detail;
  private final long age;
  private final int retryAfterMs;
  private final transient @Nullable DeadlockCycle cycle;

  public ProbeKvException(ErrorCode code, String detail) {
    this(Reply.Failure.of(code, detail));
  }

  public ProbeKvException(
      ErrorCode code, String detail, long age, @Nullable DeadlockCycle cycle, int retryAfterMs) {
    this(new Reply.Failure(code, detail, age, cycle, retryAfterMs));
  }

  public ProbeKvException(
      ErrorCode code,
      FailureReason reason,
      String detail,
      long age,
      @Nullable DeadlockCycle cycle,
      int retryAfterMs) {
    this(new Reply.Failure(code, detail, age, cycle, retryAfterMs).withReason(reason));
  }

  /** Wraps a reply without a stack trace, which would show only the client's event loop. */
  ProbeKvException(Reply.Failure failure) {
    this(failure, null, false);
  }

  ProbeKvException(Reply.Failure failure, @Nullable Throwable cause, boolean hasStackTrace) {
    super(failure.code() + " " + failure.message(), cause, true, hasStackTrace);
    this.code = failure.code();
    this.ownCode = failure.getOwnFailure().code();
    this.reason = failure.getReason();
    this.detail = failure.message();
    this.age = failure.age();
    this.retryAfterMs = failure.retryAfterMs();
    this.cycle = failure.cycle();
  }

  public ErrorCode getCode() {
    return code;
  }

  /**
   * Returns why this call failed, regardless of other calls with its idempotency key. If there was
   * no other, any code but {@code OUTCOME_UNKNOWN} means that the request has not committed.
   */
  public ErrorCode getOwnCode() {
    return ownCode;
  }

  /** Returns what distinguishes this failure from others with its {@link #getOwnCode}. */
  public FailureReason getReason() {
    return reason;
  }

  /** Returns the message without its leading code. */
  public String getDetail() {
    return detail;
  }

  /**
   * Returns the index, from 0, of the {@link Operations operation} that a {@code CONDITION_FAILED}
   * of {@code execute} names, or -1 if it names none.
   */
  public int getOperationIndex() {
    return code == ErrorCode.CONDITION_FAILED
        ? FailedOperations.parseIndex(detail)
        : FailedOperations.NO_INDEX;
  }

  /** Returns the wait cycle if the code is {@code DEADLOCK}, otherwise null. */
  public @Nullable DeadlockCycle getCycle() {
    return cycle;
  }

  /** Returns whether the attempt did not commit and a new attempt may succeed. */
  public boolean isRetryable() {
    return code.isRetryable();
  }

  /**
   * Returns the value for {@link TransactionOptions#withAge} when the caller retries the attempt
   * itself.
   */
  public long getAge() {
    return age;
  }

  /** Returns the delay before which a retry of {@code OVERLOADED} is futile, otherwise zero. */
  public Duration getRetryAfter() {
    return Duration.ofMillis(retryAfterMs);
  }
}
