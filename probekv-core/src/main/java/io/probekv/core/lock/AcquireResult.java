package io.probekv.core.lock;

/** The result of a lock request. */
public enum AcquireResult {
  GRANTED,
  /** The request waits; {@link LockTable.Listener#onWaitEnded} reports its result. */
  QUEUED,
  /** The add crosses its floor under every outcome of the pending adds. No lock was taken. */
  CONDITION_FAILED
}
