package io.probekv.core.deadlock;

import io.probekv.core.deadlock.TrackedTransaction.PendingWait;
import io.probekv.core.runtime.Interval;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.DetectorMessage.BlockingHold;
import io.probekv.protocol.peer.DetectorMessage.BlockingWait;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Passes each stalled hold to the shards on which its transaction may be in a lock queue.
 *
 * <p>A transaction that waits on many shards, like the reader of a striped counter, may also hold
 * locks on many. Its holds go out together once a period, and only to shards that have reported its
 * call queued. Otherwise it would cost a message for each pair of shards.
 */
final class HoldForwarder {
  private final Loop loop;
  private final MessageBudget budget;
  private final Function<TxnId, @Nullable TrackedTransaction> findTransaction;
  private final Consumer<DetectorMessage.ToShard> sendToShard;
  private final Interval flushInterval = new Interval(DetectorLimits.REFRESH_INTERVAL_MS);
  private final Map<TrackedTransaction, List<BlockingHold>> deferredHolds = new LinkedHashMap<>();
  private long deferredRound;

  HoldForwarder(
      Loop loop,
      Function<TxnId, @Nullable TrackedTransaction> findTransaction,
      Consumer<DetectorMessage.ToShard> sendToShard) {
    this.loop = loop;
    this.budget = MessageBudget.createForShortcuts(loop);
    this.findTransaction = findTransaction;
    this.sendToShard = sendToShard;
  }

  void handleHolds(DetectorMessage.BlockingHolds blocking) {
    Map<TrackedTransaction, List<BlockingHold>> immediateHolds = new LinkedHashMap<>();
    for (BlockingHold hold : blocking.holds()) {
      TrackedTransaction txn = findTransaction.apply(hold.hold().txnId());
      if (txn != null) {
        txn.isBlocker = true;
        (txn.hasMorePendingWaits(DetectorLimits.MAX_LINEAR_FACTOR) ? deferredHolds : immediateHolds)
            .computeIfAbsent(txn, unused -> new ArrayList<>(1))
            .add(hold);
      }
    }
    deferredRound = Math.max(deferredRound, blocking.round());
    sendHolds(immediateHolds, blocking.round(), false);
  }

  void tick() {
    if (!deferredHolds.isEmpty() && flushInterval.tryStart(loop.getMonotonicMs())) {
      sendHolds(deferredHolds, deferredRound++, true);
      deferredHolds.clear();
    }
  }

  int getTransactionCount() {
    return deferredHolds.size();
  }

  private void sendHolds(
      Map<TrackedTransaction, List<BlockingHold>> holdsByTxn, long round, boolean isDeferred) {
    Map<Integer, List<BlockingWait>> waitsByShard = new LinkedHashMap<>();
    holdsByTxn.forEach(
        (txn, holds) -> {
          // The many holders of a counter usually wait only for replication.
          boolean needsQueuedReport =
              isDeferred
                  || (txn.hasSentPrepares
                      && holds.stream().allMatch(hold -> hold.hold().mode() == LockMode.ADD));
          holds.removeIf(hold -> hold.lock() == null);
          for (PendingWait wait : txn.listPendingWaits()) {
            if ((wait.isReportedQueued || !needsQueuedReport)
                && (!isDeferred
                    || holds.size() <= DetectorLimits.MAX_LINEAR_FACTOR
                    || budget.tryAcquire(holds.size(), 1))) {
              waitsByShard
                  .computeIfAbsent(wait.shardId, unused -> new ArrayList<>())
                  .add(new BlockingWait(txn.getTxnId(), wait.waitId, holds));
            }
          }
        });
    waitsByShard.forEach(
        (shardId, waits) ->
            sendToShard.accept(new DetectorMessage.BlockingWaits(shardId, round, waits)));
  }
}
