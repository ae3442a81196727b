package io.probekv.core.shard.locking;

import io.probekv.core.lock.Lock;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.CoordinatorMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reports a call that queues behind a slow holder at once, instead of in the next round of owner
 * checks. A shared RESP connection needs that evidence to end a repeated wait early.
 */
final class StalledWaitReporter {
  private static final long MIN_HOLDER_AGE_MS = 200;
  private static final long PERIOD_MS = 100;
  private static final long BATCH_DELAY_MS = 5;
  private static final int MAX_REPORTS_PER_PERIOD = 16;

  private final LeaderContext context;
  private final Map<Long, List<ShardTransaction>> batchesByIncarnation = new HashMap<>();
  private long periodEndMs;
  private int reportCount;

  StalledWaitReporter(LeaderContext context) {
    this.context = context;
  }

  /** Takes a {@code transaction} whose call has just been queued. */
  void reportIfStalled(ShardTransaction transaction) {
    long nowMs = context.loop.getMonotonicMs();
    if (nowMs >= periodEndMs) {
      periodEndMs = nowMs + PERIOD_MS;
      reportCount = 0;
    }
    if (context.loop.getRepairBudget().isExhausted(context.loop.getMonotonicMicros())
        || transaction.listWaiters().stream()
            .noneMatch(waiter -> hasSlowHolder(waiter.getLock(), nowMs))) {
      return;
    }
    long incarnation = transaction.getTxnId().incarnation();
    List<ShardTransaction> batch = batchesByIncarnation.get(incarnation);
    if (batch != null) {
      batch.add(transaction);
    } else if (reportCount < MAX_REPORTS_PER_PERIOD) {
      reportCount++;
      List<ShardTransaction> newBatch = new ArrayList<>(List.of(transaction));
      batchesByIncarnation.put(incarnation, newBatch);
      context.loop.schedule(BATCH_DELAY_MS, () -> sendReport(newBatch));
    }
  }

  private void sendReport(List<ShardTransaction> batch) {
    TxnId txnId = batch.get(0).getTxnId();
    batchesByIncarnation.remove(txnId.incarnation());
    List<CoordinatorMessage.OwnerStatus> owners =
        batch.stream()
            .filter(ShardTransaction::hasWaiters)
            .map(next -> new CoordinatorMessage.OwnerStatus(next.getTxnId(), next.listWaitIds()))
            .toList();
    if (!owners.isEmpty()) {
      context.loop.send(
          txnId.serverId(),
          new CoordinatorMessage.CheckOwners(
              txnId.loopIndex(), context.shardId, owners, (int) context.loop.getRepairBackoffMs()));
    }
  }

  private static boolean hasSlowHolder(Lock lock, long nowMs) {
    return !lock.hasManyHolders()
        && lock.listHolds().stream()
            .anyMatch(
                hold ->
                    nowMs - ((ShardTransaction) hold.getOwner()).getCreatedMs()
                        >= MIN_HOLDER_AGE_MS);
  }
}
