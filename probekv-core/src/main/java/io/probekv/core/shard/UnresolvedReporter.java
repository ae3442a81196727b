package io.probekv.core.shard;

import io.probekv.core.runtime.Interval;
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
final class UnresolvedReporter {
  /**
   * 2 s less than the age of a query, so that one raise of the floor answers the queries of 2 s.
   */
  private static final int FLOOR_AGE_SECONDS = OutcomeCollector.FORGET_AGE_SECONDS - 2;

  private static final int MAX_REPORTED_TRANSACTIONS = 10_000;
  private static final int MAX_WAITING_QUERIES = 10_000;

  private final Leadership leadership;
  private final LockService locks;
  private final Interval refreshInterval = new Interval(1000);
  private List<Runnable> floorWaiters = new ArrayList<>();

  /**
   * Start timestamps below {@code indexedFloor} by participant. None is ever added, so a stale
   * index is safe.
   */
  private final Map<Integer, LongArrayList> unresolvedByShardId = new HashMap<>();

  private long indexedFloor;

  UnresolvedReporter(Leadership leadership, LockService locks) {
    this.leadership = leadership;
    this.locks = locks;
  }

  void answerQuery(int senderId, ShardMessage.QueryUnresolved query) {
    if (leadership.state.getFloor() < query.timestamp()) {
      raiseFloor(query.timestamp(), () -> answerQuery(senderId, query));
      return;
    }
    if (refreshInterval.tryStart(leadership.loop.getMonotonicMs())
        || indexedFloor < query.timestamp()) {
      indexUnresolved();
    }
    long[] unresolved =
        unresolvedByShardId
            .getOrDefault(query.senderShardId(), new LongArrayList())
            .longStream()
            .filter(timestamp -> timestamp < query.timestamp())
            .toArray();
    if (unresolved.length <= MAX_REPORTED_TRANSACTIONS) {
      leadership.loop.send(
          senderId,
          new ShardMessage.UnresolvedReport(
              query.senderShardId(), leadership.shardId, query.timestamp(), unresolved));
    }
  }

  private void raiseFloor(long timestamp, Runnable onRaised) {
    if (floorWaiters.isEmpty()) {
      long floor =
          Math.max(timestamp, leadership.environment.clockHistory.getTimestamp(FLOOR_AGE_SECONDS));
      leadership.log.appendCommand(
          new ShardCommand.RaiseFloor(floor),
          () -> {
            List<Runnable> waiters = floorWaiters;
            floorWaiters = new ArrayList<>();
            waiters.forEach(Runnable::run);
          });
    }
    if (floorWaiters.size() < MAX_WAITING_QUERIES) {
      floorWaiters.add(onRaised);
    }
  }

  private void indexUnresolved() {
    indexedFloor = leadership.state.getFloor();
    unresolvedByShardId.clear();
    leadership
        .state
        .listPrepares()
        .forEach(prepare -> addToIndex(prepare.startTimestamp(), prepare.participants()));
    // A prepare that was queued before the floor rose may still be logged, but only by this leader.
    for (ShardTransaction transaction : locks.getTransactions()) {
      if (transaction.request != null && transaction.phase != ShardTransaction.Phase.PREPARED) {
        addToIndex(transaction.request.startTimestamp(), transaction.request.participants());
      }
    }
  }

  private void addToIndex(long startTimestamp, int[] participants) {
    if (startTimestamp < indexedFloor) {
      for (int shardId : participants) {
        unresolvedByShardId
            .computeIfAbsent(shardId, unused -> new LongArrayList())
            .add(startTimestamp);
      }
    }
  }
}
