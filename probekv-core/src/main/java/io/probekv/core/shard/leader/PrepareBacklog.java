package io.probekv.core.shard.leader;

import io.probekv.core.shard.environment.CommandLog;
import io.probekv.core.shard.environment.LeaderComponent;
import io.probekv.core.shard.environment.ShardEnvironment;
import io.probekv.core.shard.state.LoggedTransactions;

/**
 * Counts what a leader has accepted and not finished: its unapplied commands, and the prepares
 * whose outcome is not applied. Only the receiver can bound that, since every limit of a sender is
 * multiplied by their number. See journal/decisions/bounded-backlog.md.
 *
 * <p>The leaders of a loop share one limit. Beyond it, a leader may still use half of an equal
 * share, so that the backlog of one shard does not stop the others.
 */
public final class PrepareBacklog implements LeaderComponent {
  /** Exceeds a slow sync, and the change to a deferred follower. */
  private static final long STALL_TIMEOUT_MS = 500;

  private final int shardId;
  private final ShardEnvironment environment;
  private final LoggedTransactions transactions;
  private final CommandLog log;

  /** Its part of {@link ShardEnvironment#getBacklogCount}. */
  private int count;

  private boolean isLogStalled;
  private boolean isBacklogged;

  PrepareBacklog(
      int shardId, ShardEnvironment environment, LoggedTransactions transactions, CommandLog log) {
    this.shardId = shardId;
    this.environment = environment;
    this.transactions = transactions;
    this.log = log;
  }

  /** Returns whether coordinators must send no prepare. Its shard's locations then say so. */
  public boolean checkBacklogged() {
    setCount(transactions.getPreparedCount() + log.getUnappliedCommandCount());
    setBacklogged(isLogStalled || isFull());
    return isBacklogged;
  }

  /** Returns whether the leader must refuse every prepare. */
  public boolean isFull() {
    return hasReached(environment.flow.maxPrepares());
  }

  /** Returns whether the leader must refuse the prepares that are likely to stay in doubt. */
  public boolean isLarge() {
    return hasReached(environment.flow.maxPrepares() / 16);
  }

  /** A tick follows its turn's messages, so a pause of this server is not taken for a stall. */
  @Override
  public void tick() {
    isLogStalled =
        log.getUnappliedCommandCount() >= environment.flow.minClusterPrepares()
            && log.getOldestProposalAgeMs() >= STALL_TIMEOUT_MS;
    checkBacklogged();
  }

  @Override
  public void close() {
    setCount(0);
    setBacklogged(false);
  }

  private boolean hasReached(int limit) {
    return environment.getBacklogCount() >= limit
        && count > limit / environment.getReplicaCount() / 2;
  }

  private void setCount(int newCount) {
    environment.addBacklogCount(newCount - count);
    count = newCount;
  }

  private void setBacklogged(boolean value) {
    if (isBacklogged != value) {
      isBacklogged = value;
      environment.setBacklogged(shardId, value);
    }
  }
}
