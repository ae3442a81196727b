package io.probekv.core.shard.read;

import io.probekv.core.runtime.Interval;
import io.probekv.core.runtime.ShardBroadcast;
import io.probekv.core.shard.environment.LeaderComponent;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.shard.locking.ShardTransaction;
import io.probekv.core.shard.locking.TransactionRegistry;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.FeedMessage;
import io.probekv.protocol.peer.ShardMessage;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Lets readers pass a prepared transaction that waits for a lock on another shard.
 *
 * <p>While a reader may be delayed, it sends a timestamp to the other participants of its old
 * prepares. Each {@link QueuedPrepareReporter} lists the attempts on which it can only vote later.
 * The commit timestamp is the largest vote, so those commit after that timestamp.
 */
public final class QueuedPrepareTracker implements LeaderComponent {
  private static final long ROUND_INTERVAL_MS = 50;

  /** For a shard that has not answered, which means that it has no queued prepare. */
  private static final long RETRY_INTERVAL_MS = 200;

  /** A prepare seldom begins to wait when it is older, so its queries back off by up to as much. */
  private static final long BACKOFF_AGE_MS = 1000;

  private static final int MAX_QUERIES_PER_ROUND = 32;

  private final LeaderContext context;
  private final TransactionRegistry registry;
  private final ReadBarrier barrier;
  private final Map<Integer, Long> nextQueryMsByShard = new TreeMap<>();

  /** The map may name a dead leader of these, so their next query goes to every replica. */
  private final IntOpenHashSet unansweredShardIds = new IntOpenHashSet();

  /** When the newest of the old prepares with each shard arrived. */
  private final Int2LongOpenHashMap newestPrepareMsByShard = new Int2LongOpenHashMap();

  private final Interval writesQueryInterval = new Interval(1000);
  private long nextRoundMs;
  private long previousRoundTimestamp;

  public QueuedPrepareTracker(
      LeaderContext context, TransactionRegistry registry, ReadBarrier barrier) {
    this.context = context;
    this.registry = registry;
    this.barrier = barrier;
  }

  @Override
  public Class<ShardMessage.QueuedPreparesReport> getMessageFamily() {
    return ShardMessage.QueuedPreparesReport.class;
  }

  @Override
  public void handleMessage(int senderId, ShardMessage message) {
    handleReport((ShardMessage.QueuedPreparesReport) message);
  }

  @Override
  public void tick() {
    long nowMs = context.loop.getMonotonicMs();
    if (nowMs < nextRoundMs) {
      return;
    }
    nextRoundMs =
        nowMs
            + Interval.computePeriodMs(ROUND_INTERVAL_MS, registry.getTransactions().size())
            + context.loop.getTimeoutExtensionMs() / 2;
    if (barrier.hasBlockedReads() || context.feed.hasReaders()) {
      updateParticipants(nowMs);
      sendQueries(nowMs);
    }
    previousRoundTimestamp = context.clock.getLatestTimestamp();
  }

  private void updateParticipants(long nowMs) {
    newestPrepareMsByShard.clear();
    List<TxnId> undescribedIds = new ArrayList<>(0);
    for (ShardTransaction transaction : registry.getTransactions()) {
      ShardCommand.Prepare prepare = transaction.getPrepare();
      if (prepare != null
          && !transaction.isVotePending()
          && prepare.timestamp() <= previousRoundTimestamp) {
        for (int shardId : prepare.participants()) {
          newestPrepareMsByShard.put(shardId, transaction.getCreatedMs());
        }
        if (context.state.getFeed().isEarlierPrepare(prepare.txnId())) {
          undescribedIds.add(prepare.txnId());
        }
      }
    }
    if (!undescribedIds.isEmpty() && writesQueryInterval.tryStart(nowMs)) {
      for (TxnId txnId : undescribedIds) {
        context.loop.send(txnId.serverId(), new FeedMessage.QueryWrites(txnId, context.shardId));
      }
    }
    IntSet shardIds = newestPrepareMsByShard.keySet();
    shardIds.remove(context.shardId);
    nextQueryMsByShard.keySet().retainAll(shardIds);
    unansweredShardIds.retainAll(shardIds);
    shardIds.forEach((int shardId) -> nextQueryMsByShard.putIfAbsent(shardId, nowMs));
  }

  private void sendQueries(long nowMs) {
    List<Integer> dueShardIds =
        nextQueryMsByShard.entrySet().stream()
            .filter(entry -> entry.getValue() + getBackoffMs(entry.getKey(), nowMs) <= nowMs)
            .sorted(Map.Entry.comparingByValue())
            .limit(MAX_QUERIES_PER_ROUND)
            .map(Map.Entry::getKey)
            .toList();
    for (int shardId : dueShardIds) {
      nextQueryMsByShard.put(
          shardId, nowMs + RETRY_INTERVAL_MS + context.loop.getRepairBackoffMs());
      int leaderId = context.getLeaderId(shardId);
      ShardMessage query =
          new ShardMessage.QueryQueuedPrepares(
              shardId, context.shardId, context.replica.getTerm(), context.clock.nextTimestamp());
      if (unansweredShardIds.add(shardId) && leaderId != 0) {
        context.loop.send(leaderId, query);
      } else {
        ShardBroadcast.sendToReplicas(context.loop, context.environment.router, query);
      }
    }
  }

  private long getBackoffMs(int shardId, long nowMs) {
    long ageMs = nowMs - newestPrepareMsByShard.get(shardId);
    return unansweredShardIds.contains(shardId)
        ? Math.max(0, Math.min(BACKOFF_AGE_MS, ageMs - BACKOFF_AGE_MS))
        : 0;
  }

  private void handleReport(ShardMessage.QueuedPreparesReport report) {
    // Only a timestamp of this leader's clock tells which reads arrived before the query was sent.
    if (report.term() == context.replica.getTerm()) {
      for (ShardMessage.QueuedPrepare queued : report.prepares()) {
        context.state.getTransactions().recordQueuedPrepare(queued, report.timestamp());
      }
      nextQueryMsByShard.replace(
          report.senderShardId(),
          context.loop.getMonotonicMs() + context.loop.getRepairBackoffMs());
      unansweredShardIds.remove(report.senderShardId());
      barrier.resumeReads();
    }
  }
}
