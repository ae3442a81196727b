package io.probekv.protocol;

/**
 * Why an attempt failed. The same codes appear in every client. Logs store the ordinal, so a new
 * code goes last.
 */
public enum ErrorCode {
  /** The victim of a validated wait cycle. Not committed. */
  DEADLOCK(true),
  /** A lock wait passed its limit. Not committed. */
  LOCK_TIMEOUT(true),
  /** The transaction was idle or open for too long, or its deadline passed. Not committed. */
  TXN_TIMEOUT(false),
  /** A shard was unreachable, or lost the transaction's locks or snapshot. Not committed. */
  UNAVAILABLE(true),
  /** Refused by admission control. Not committed. */
  OVERLOADED(true),
  /** A condition is false, or an add cannot apply to the value. Not committed. */
  CONDITION_FAILED(false),
  /** The idempotency key has already committed. */
  DUPLICATE(false),
  /** The result of the commit, or of another copy of an idempotent request, is not known. */
  OUTCOME_UNKNOWN(false),
  /** A malformed, oversized or unauthorized request. Not committed. */
  ERR(false),
  /** Contention without a deadlock. Not committed. */
  ABORTED(true),
  /** The idempotency key holds another request's record, or no record. Not committed. */
  IDEMPOTENCY_MISMATCH(false),
  /** An operator ended the transaction. Not committed. */
  KILLED(false);

  private final boolean retryable;

  ErrorCode(boolean retryable) {
    this.retryable = retryable;
  }

  /** Returns whether the attempt did not commit and a new attempt may succeed. */
  public boolean isRetryable() {
    return retryable;
  }
}
