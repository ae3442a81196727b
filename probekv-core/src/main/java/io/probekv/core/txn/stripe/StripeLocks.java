package io.probekv.core.txn.stripe;

import io.probekv.core.txn.context.CoordinatorContext;
import io.probekv.core.txn.lifecycle.Transaction;
import io.probekv.core.txn.state.LockTokens;
import io.probekv.protocol.peer.ShardMessage;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;

/**
 * The stripe locks of one {@link LockingRead}. While one stripe is blocked, the others are released
 * after a timeout, so that their credits proceed as those of a plain key would. The read then
 * repeats its round.
 *
 * <p>Only a shard whose locks have served no other read is released, as a whole. That invalidates
 * its lock token, so a release that arrives after the next grant fails the commit.
 */
public final class StripeLocks {
  private static final long MIN_HOLD_TIMEOUT_MS = 200;
  private static final int MAX_TIMEOUT_DOUBLINGS = 16;

  // The adds that hold a stripe end within a few round trips. A timeout that such a wait can reach
  // only repeats rounds, which slows payments in a spike. See
  // journal/decisions/striped-counters.md.
  private static final int GRANT_TIME_FACTOR = 8;

  private final Transaction transaction;
  private final CoordinatorContext context;

  /** The shards that the transaction had asked for locks before the first round. */
  private final IntOpenHashSet earlierShardIds = new IntOpenHashSet();

  private final IntArrayList releasableShardIds = new IntArrayList();

  /** Whether no other request of the transaction had a call or a grant up to the round's start. */
  private boolean isOnlyRead;

  private int expectedWaitId;
  private int repetitionCount;
  private long roundStartMs;
  private long firstGrantMs;
  private boolean hasReleasedLocks;

  /** The calls that are yet to be granted until half of the round's are. */
  private int callsUntilMedian;

  /** The round's median time to a grant, or the longest so far if fewer than half are granted. */
  private long medianGrantMs;

  public StripeLocks(Transaction transaction) {
    this.transaction = transaction;
    context = transaction.getContext();
    LockTokens tokens = transaction.getLocks().getTokens();
    for (int i = 0; i < tokens.size(); i++) {
      earlierShardIds.add(tokens.getShardId(i));
    }
    isOnlyRead = transaction.getCalls().isEmpty();
    expectedWaitId = transaction.getNextWaitId();
  }

  /** Runs {@code sendCalls}, which must lock and read every stripe. */
  public void runRound(Runnable sendCalls) {
    isOnlyRead = isStillOnlyRead();
    repetitionCount += hasReleasedLocks ? 1 : 0;
    hasReleasedLocks = false;
    releasableShardIds.clear();
    roundStartMs = context.loop().getMonotonicMs();
    sendCalls.run();
    callsUntilMedian = (transaction.getCalls().size() + 1) / 2;
    expectedWaitId = transaction.getNextWaitId();
  }

  public void recordGrant(int shardId) {
    long nowMs = context.loop().getMonotonicMs();
    if (callsUntilMedian-- > 0) {
      medianGrantMs = nowMs - roundStartMs;
    }
    if (!earlierShardIds.contains(shardId)) {
      if (releasableShardIds.isEmpty()) {
        firstGrantMs = nowMs;
      }
      releasableShardIds.add(shardId);
    }
  }

  /** Returns whether values of the current round are no longer protected by locks. */
  public boolean hasReleasedLocks() {
    return hasReleasedLocks;
  }

  public void releaseIfDue() {
    if (releasableShardIds.isEmpty()
        || transaction.getCalls().isEmpty()
        || !isStillOnlyRead()
        || context.loop().getMonotonicMs() - firstGrantMs < computeHoldTimeoutMs()) {
      return;
    }
    for (int i = 0; i < releasableShardIds.size(); i++) {
      int shardId = releasableShardIds.getInt(i);
      transaction.getLocks().getTokens().removeShard(shardId);
      context.sendToLeader(new ShardMessage.ReleaseLocks(shardId, transaction.getTxnId()));
    }
    releasableShardIds.clear();
    hasReleasedLocks = true;
    context.metrics().recordStripeRelease();
  }

  /** Every call and every adopted direct grant allocates a wait id. */
  private boolean isStillOnlyRead() {
    return isOnlyRead && transaction.getNextWaitId() == expectedWaitId;
  }

  /** The timeout doubles with each repetition, so that the read cannot starve. */
  private long computeHoldTimeoutMs() {
    return (MIN_HOLD_TIMEOUT_MS
            + GRANT_TIME_FACTOR * medianGrantMs
            + context.loop().getTimeoutExtensionMs())
        << Math.min(repetitionCount, MAX_TIMEOUT_DOUBLINGS);
  }
}
