package io.probekv.core.shard.read;

import io.probekv.core.runtime.Interval;
import io.probekv.core.shard.environment.LeaderComponent;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.shard.locking.ShardTransaction;
import io.probekv.core.shard.locking.TransactionRegistry;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.protocol.peer.ShardMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Answers the {@link QueuedPrepareTracker}s of other shards, with at most one log record per tick.
 *
 * <p>A queued prepare is not in the log. Once a maximum read timestamp that is appended now has
 * been applied, the prepare can only follow it, under any leader, and so gets a later timestamp.
 * That also proves that its transaction had not committed when the query arrived.
 */
public final class QueuedPrepareReporter implements LeaderComponent {
  private record PendingReport(int serverId, ShardMessage.QueuedPreparesReport report) {}

  private final LeaderContext context;
  private final TransactionRegistry registry;
  private final Map<Integer, PendingReport> reportsByShard = new TreeMap<>();
  private final Interval reportInterval = new Interval(0);
  private boolean isRaisingMaxReadTimestamp;

  public QueuedPrepareReporter(LeaderContext context, TransactionRegistry registry) {
    this.context = context;
    this.registry = registry;
  }

  @Override
  public Class<ShardMessage.QueryQueuedPrepares> getMessageFamily() {
    return ShardMessage.QueryQueuedPrepares.class;
  }

  @Override
  public void handleMessage(int senderId, ShardMessage message) {
    addQuery(senderId, (ShardMessage.QueryQueuedPrepares) message);
  }

  private void addQuery(int senderId, ShardMessage.QueryQueuedPrepares query) {
    context.clock.observeTimestamp(query.timestamp());
    reportsByShard.put(
        query.senderShardId(),
        new PendingReport(
            senderId,
            new ShardMessage.QueuedPreparesReport(
                query.senderShardId(),
                context.shardId,
                query.term(),
                query.timestamp(),
                new ArrayList<>(0))));
  }

  @Override
  public void tick() {
    if (isRaisingMaxReadTimestamp
        || reportsByShard.isEmpty()
        || !reportInterval.tryStart(
            context.loop.getMonotonicMs(), registry.getTransactions().size())) {
      return;
    }
    registry.getTransactions().forEach(this::addIfQueued);
    List<PendingReport> reports =
        reportsByShard.values().stream()
            .filter(pending -> !pending.report().prepares().isEmpty())
            .toList();
    reportsByShard.clear();
    if (!reports.isEmpty()) {
      isRaisingMaxReadTimestamp = true;
      context.log.appendCommand(
          new ShardCommand.RaiseMaxReadTimestamp(context.clock.nextTimestamp()),
          () -> {
            isRaisingMaxReadTimestamp = false;
            reports.forEach(pending -> context.loop.send(pending.serverId(), pending.report()));
          });
    }
  }

  private void addIfQueued(ShardTransaction transaction) {
    ShardMessage.Prepare request = transaction.getRequest();
    if (request == null || transaction.getPhase() != ShardTransaction.Phase.PREPARING) {
      return;
    }
    for (int shardId : request.participants()) {
      PendingReport pending = reportsByShard.get(shardId);
      if (pending != null) {
        pending
            .report()
            .prepares()
            .add(new ShardMessage.QueuedPrepare(request.txnId(), request.startTimestamp()));
      }
    }
  }
}
