package io.probekv.core.lock;

/** The result of a lock request. */
public enum AcquireResult {
  GRANTED,
  /** The request waits; {@link LockTable.Listener#onWaitEnded} reports its result. */
  QUEUED,
  /** The add crosses its floor under every outcome of the pending adds. No lock was taken. */
  CONDITION_FAILED,
  /**
   * Only passing an older waiter that may not be passed again would break the request's cycle. No
   * lock was taken.
   */
  BYPASS_REFUSED
}
