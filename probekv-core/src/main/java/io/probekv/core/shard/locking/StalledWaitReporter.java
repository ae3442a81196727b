package io.probekv.core.shard.locking;

import io.probekv.core.lock.Lock;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.CoordinatorMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reports a queued call before the next round of owner checks: at once behind a slow holder, and
 * otherwise after {@link #MIN_WAIT_MS}. A shared RESP connection needs that evidence to end a wait.
 */
final class StalledWaitReporter {
  private static final long MIN_HOLDER_AGE_MS = 200;
  private static final long MIN_WAIT_MS = 100;
  private static final long PERIOD_MS = 100;
  private static final long BATCH_DELAY_MS = 5;
  private static final int MAX_REPORTS_PER_PERIOD = 16;

  private record QueuedCall(CallWait callWait, long dueMs) {}

  private final LeaderContext context;
  private final ArrayDeque<QueuedCall> unreportedCalls = new ArrayDeque<>();
  private final Map<Long, List<ShardTransaction>> batchesByIncarnation = new HashMap<>();
  private long periodEndMs;
  private int reportCount;

  StalledWaitReporter(LeaderContext context) {
    this.context = context;
  }

  /** Takes a {@code wait} whose call has just been queued. */
  void reportIfStalled(CallWait wait) {
    long nowMs = context.loop.getMonotonicMs();
    if (wait.transaction.listWaiters(wait.call.waitId()).stream()
        .anyMatch(waiter -> hasSlowHolder(waiter.getLock(), nowMs))) {
      addReport(wait.transaction);
    } else {
      unreportedCalls.add(new QueuedCall(wait, nowMs + MIN_WAIT_MS));
    }
  }

  void reportLongWaits(long nowMs) {
    while (!unreportedCalls.isEmpty() && unreportedCalls.element().dueMs() <= nowMs) {
      CallWait wait = unreportedCalls.remove().callWait();
      if (wait.isPending()) {
        addReport(wait.transaction);
      }
    }
  }

  private void addReport(ShardTransaction transaction) {
    long nowMs = context.loop.getMonotonicMs();
    if (nowMs >= periodEndMs) {
      periodEndMs = nowMs + PERIOD_MS;
      reportCount = 0;
    }
    if (context.loop.getRepairBudget().isExhausted(context.loop.getMonotonicMicros())) {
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
            .distinct()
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
