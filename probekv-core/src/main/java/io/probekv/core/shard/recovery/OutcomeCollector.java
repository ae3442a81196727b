package io.probekv.core.shard.recovery;

import io.probekv.core.runtime.ShardBroadcast;
import io.probekv.core.shard.environment.LeaderComponent;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.protocol.peer.ShardMessage;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Finds out which outcomes a shard may forget, in rounds that cost two messages per other shard and
 * none per transaction.
 *
 * <p>A round asks each shard that took part in a retained commit, this one included, to raise its
 * minimum start timestamp to a timestamp and to list what it still has in doubt below it. The
 * delays affect only how long a slow coordinator can learn an outcome, not safety.
 */
public final class OutcomeCollector implements LeaderComponent {
  static final int FORGET_AGE_SECONDS = 13;

  private static final long ROUND_PERIOD_MS = 20_000;
  private static final int MAX_ROUND_ATTEMPTS = 3;

  /** Above this many retained outcomes, a round starts without waiting for its period. */
  private static final long BACKLOG_OUTCOME_COUNT = 200_000;

  private static final long BACKLOG_ROUND_PERIOD_MS = 4_000;

  /** Hundreds of queries at once would delay this server's commits. */
  private static final int MAX_QUERIES_PER_TICK = 3;

  /**
   * Lengthens the period in a large cluster, so that a shard's query rate does not grow with it.
   */
  private static final long PERIOD_PER_SHARD_MS = 50;

  private static final long REPLY_TIMEOUT_MS = 1000;

  /** Excess fences are dropped at this age, and a prepare that is as late is then refused. */
  private static final int EXCESS_FENCE_AGE_SECONDS = 1;

  private final LeaderContext context;

  private final IntOpenHashSet pendingShardIds = new IntOpenHashSet();
  private final IntArrayList unsentShardIds = new IntArrayList();
  private final IntArrayList reportedShardIds = new IntArrayList();
  private final LongArrayList unresolvedTimestamps = new LongArrayList();

  /** The timestamp of the round in progress, or 0. */
  private long roundTimestamp;

  private long roundStartMs;
  private int attemptCount;
  private long roundPeriodMs = ROUND_PERIOD_MS;
  private long nextAttemptMs;
  private long proposedMinStartTimestamp;

  public OutcomeCollector(LeaderContext context) {
    this.context = context;

    // Leaders that were elected together must not query together.
    this.roundStartMs =
        context.loop.getMonotonicMs() - context.loop.getRandom().nextLong(ROUND_PERIOD_MS);
  }

  @Override
  public Class<ShardMessage.UnresolvedReport> getMessageFamily() {
    return ShardMessage.UnresolvedReport.class;
  }

  @Override
  public void handleMessage(int senderId, ShardMessage message) {
    handleReport((ShardMessage.UnresolvedReport) message);
  }

  @Override
  public void tick() {
    dropExcessFences();
    long nowMs = context.loop.getMonotonicMs();
    if (nowMs >= nextAttemptMs && unsentShardIds.isEmpty()) {
      nextAttemptMs = nowMs + REPLY_TIMEOUT_MS;
      startAttempt(nowMs);
    }
    for (int i = 0; i < MAX_QUERIES_PER_TICK && !unsentShardIds.isEmpty(); i++) {
      sendQuery(unsentShardIds.popInt());
      nextAttemptMs = nowMs + REPLY_TIMEOUT_MS;
    }
  }

  /** A refusal logs a fence too, so no refusal can bound them. */
  private void dropExcessFences() {
    long timestamp = context.environment.clockHistory.getTimestamp(EXCESS_FENCE_AGE_SECONDS);
    if (timestamp > proposedMinStartTimestamp
        && context.state.getTransactions().estimateFenceBytes()
            > context.environment.getReplicaShareBytes() / 8) {
      proposedMinStartTimestamp = timestamp;
      context.log.appendLazily(new ShardCommand.RaiseMinStartTimestamp(timestamp));
    }
  }

  private void startAttempt(long nowMs) {
    if (roundTimestamp == 0 && isRoundDue(nowMs)) {
      startRound(nowMs);
    }
    if (roundTimestamp == 0) {
      return;
    }
    if (attemptCount++ == MAX_ROUND_ATTEMPTS) {
      finishRound();
    } else {
      unsentShardIds.addAll(pendingShardIds);
    }
  }

  private void handleReport(ShardMessage.UnresolvedReport report) {
    if (report.timestamp() == roundTimestamp && pendingShardIds.remove(report.senderShardId())) {
      reportedShardIds.add(report.senderShardId());
      unresolvedTimestamps.addElements(unresolvedTimestamps.size(), report.startTimestamps());
      if (pendingShardIds.isEmpty()) {
        finishRound();
      }
    }
  }

  private boolean isRoundDue(long nowMs) {
    long outcomeCount = context.state.getTransactions().countRetainedOutcomes();
    return outcomeCount > 0
        && nowMs - roundStartMs
            >= (outcomeCount > BACKLOG_OUTCOME_COUNT ? BACKLOG_ROUND_PERIOD_MS : roundPeriodMs);
  }

  private void startRound(long nowMs) {
    roundTimestamp =
        Math.max(
            context.state.getTransactions().getForgottenTimestamp(),
            context.environment.clockHistory.getTimestamp(FORGET_AGE_SECONDS));
    if (roundTimestamp != 0) {
      roundStartMs = nowMs;
      attemptCount = 0;
      pendingShardIds.addAll(collectShardsToAsk());
      roundPeriodMs = Math.max(ROUND_PERIOD_MS, pendingShardIds.size() * PERIOD_PER_SHARD_MS);
    }
  }

  private IntOpenHashSet collectShardsToAsk() {
    IntOpenHashSet shardIds = context.state.getTransactions().collectParticipants(roundTimestamp);
    shardIds.add(context.shardId);
    return shardIds;
  }

  private void sendQuery(int shardId) {
    ShardMessage query = new ShardMessage.QueryUnresolved(shardId, context.shardId, roundTimestamp);
    int leaderId = context.getLeaderId(shardId);
    if (attemptCount == 1 && leaderId != 0) {
      context.loop.send(leaderId, query);
    } else {
      ShardBroadcast.sendToReplicas(context.loop, context.environment.router, query);
    }
  }

  private void finishRound() {
    // A commit that was decided during the round may have a participant that was not asked. One
    // that is decided later is in this shard's own report.
    IntOpenHashSet unresponsiveShardIds = collectShardsToAsk();
    reportedShardIds.forEach((int shardId) -> unresponsiveShardIds.remove(shardId));
    // The minimum start timestamp must cover what is forgotten, even if this shard's own report was
    // lost.
    context.log.appendLazily(new ShardCommand.RaiseMinStartTimestamp(roundTimestamp));
    context.log.appendLazily(
        new ShardCommand.Forget(
            roundTimestamp, unresponsiveShardIds.toIntArray(), unresolvedTimestamps.toLongArray()));
    roundTimestamp = 0;
    pendingShardIds.clear();
    unsentShardIds.clear();
    reportedShardIds.clear();
    unresolvedTimestamps.clear();
  }
}
