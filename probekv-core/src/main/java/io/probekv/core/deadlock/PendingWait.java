package io.probekv.core.deadlock;

/** One unanswered call of a transaction, its direct wait, or its intents on one shard. */
public class PendingWait {
  final int waitId;
  final int shardId;

  /** Whether it may wait for a lock, and so is an edge that the detector follows. */
  final boolean isLockWait;

  /** Whether an owner check of its shard has listed it in a lock queue. */
  boolean isReportedQueued;

  public PendingWait(int waitId, int shardId, boolean isLockWait) {
    this.waitId = waitId;
    this.shardId = shardId;
    this.isLockWait = isLockWait;
  }

  public final int getWaitId() {
    return waitId;
  }

  public final int getShardId() {
    return shardId;
  }
}
