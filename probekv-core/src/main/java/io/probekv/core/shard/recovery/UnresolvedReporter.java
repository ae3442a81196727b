package io.probekv.core.shard.recovery;

import io.probekv.core.runtime.Interval;
import io.probekv.core.shard.environment.LeaderComponent;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.shard.locking.ShardTransaction;
import io.probekv.core.shard.locking.TransactionRegistry;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.protocol.peer.ShardMessage;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Answers the rounds of other shards' {@link OutcomeCollector}s. A hot shard is asked by every
 * other, so one answer costs little.
 */
public final class UnresolvedReporter implements LeaderComponent {
  /**
   * 2 s less than the age of a query, so that one raise of the minimum start timestamp answers the
   * queries of 2 s.
   */
  private static final int MIN_START_AGE_SECONDS = OutcomeCollector.FORGET_AGE_SECONDS - 2;

  private static final int MAX_REPORTED_TRANSACTIONS = 10_000;
  private static final int MAX_WAITING_QUERIES = 10_000;

  private final LeaderContext context;
  private final TransactionRegistry registry;
  private final Interval refreshInterval = new Interval(1000);
  private List<Runnable> waitingQueries = new ArrayList<>();

  /**
   * Start timestamps below {@code indexedTimestamp} by participant. None is ever added, so a stale
   * index is safe.
   */
  private final Map<Integer, LongArrayList> unresolvedByShardId = new HashMap<>();

  private long indexedTimestamp;

  public UnresolvedReporter(LeaderContext context, TransactionRegistry registry) {
    this.context = context;
    this.registry = registry;
  }

  @Override
  public Class<ShardMessage.QueryUnresolved> getMessageFamily() {
    return ShardMessage.QueryUnresolved.class;
  }

  @Override
  public void handleMessage(int senderId, ShardMessage message) {
    answerQuery(senderId, (ShardMessage.QueryUnresolved) message);
  }

  private void answerQuery(int senderId, ShardMessage.QueryUnresolved query) {
    if (context.state.getTransactions().getMinStartTimestamp() < query.timestamp()) {
      raiseMinStartTimestamp(query.timestamp(), () -> answerQuery(senderId, query));
      return;
    }
    if (refreshInterval.tryStart(context.loop.getMonotonicMs())
        || indexedTimestamp < query.timestamp()) {
      indexUnresolved();
    }
    long[] unresolved =
        unresolvedByShardId
            .getOrDefault(query.senderShardId(), new LongArrayList())
            .longStream()
            .filter(timestamp -> timestamp < query.timestamp())
            .toArray();
    if (unresolved.length <= MAX_REPORTED_TRANSACTIONS) {
      context.loop.send(
          senderId,
          new ShardMessage.UnresolvedReport(
              query.senderShardId(), context.shardId, query.timestamp(), unresolved));
    }
  }

  private void raiseMinStartTimestamp(long timestamp, Runnable onRaised) {
    if (waitingQueries.isEmpty()) {
      long minStartTimestamp =
          Math.max(timestamp, context.environment.clockHistory.getTimestamp(MIN_START_AGE_SECONDS));
      context.log.appendCommand(
          new ShardCommand.RaiseMinStartTimestamp(minStartTimestamp),
          () -> {
            List<Runnable> waiters = waitingQueries;
            waitingQueries = new ArrayList<>();
            waiters.forEach(Runnable::run);
          });
    }
    if (waitingQueries.size() < MAX_WAITING_QUERIES) {
      waitingQueries.add(onRaised);
    }
  }

  private void indexUnresolved() {
    indexedTimestamp = context.state.getTransactions().getMinStartTimestamp();
    unresolvedByShardId.clear();
    context
        .state
        .getTransactions()
        .listPrepares()
        .forEach(prepare -> addToIndex(prepare.startTimestamp(), prepare.participants()));
    // A prepare that was queued before the minimum start timestamp rose may still be logged, but
    // only by this leader.
    for (ShardTransaction transaction : registry.getTransactions()) {
      if (transaction.getRequest() != null
          && transaction.getPhase() != ShardTransaction.Phase.PREPARED) {
        addToIndex(
            transaction.getRequest().startTimestamp(), transaction.getRequest().participants());
      }
    }
  }

  private void addToIndex(long startTimestamp, int[] participants) {
    if (startTimestamp < indexedTimestamp) {
      for (int shardId : participants) {
        unresolvedByShardId
            .computeIfAbsent(shardId, unused -> new LongArrayList())
            .add(startTimestamp);
      }
    }
  }
}
