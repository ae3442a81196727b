package io.probekv.core.shard.locking;

import io.probekv.core.lock.AcquireResult;
import io.probekv.core.lock.LockOwner;
import io.probekv.core.lock.LockTable;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.WaitEdge;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The direct requests that are in a lock queue. The deadlock detector cancels those that it finds
 * on a cycle, and each ends after {@link #MAX_WAIT_MS} whatever other transactions do. The client
 * then repeats the request through its coordinator.
 */
final class DirectWaits {
  /** How a wait ends. Only after {@code GRANTED} does the transaction hold the lock. */
  enum Result {
    GRANTED,
    CANCELLED,
    TOO_DEEP
  }

  /** The wait id of every direct request, which no call has. */
  static final int WAIT_ID = WaitEdge.DIRECT_WAIT_ID;

  /** It delays a lock timeout by as much, and the detection of a cycle if a probe is lost. */
  private static final long MAX_WAIT_MS = 50;

  private record Wait(
      ShardTransaction transaction, Key key, long deadlineMs, Consumer<Result> onEnded) {}

  private final LeaderContext context;
  private final LockTable<ShardTransaction> table;
  private final Map<TxnId, Wait> waits = new LinkedHashMap<>();

  DirectWaits(LeaderContext context, LockTable<ShardTransaction> table) {
    this.context = context;
    this.table = table;
  }

  boolean isWaiting(TxnId txnId) {
    return waits.containsKey(txnId);
  }

  /**
   * Requests {@code key}, which another transaction holds, in {@code EXCLUSIVE} mode. {@code
   * transaction} must have no other wait, and no hold that has not served a read.
   */
  void startWait(
      ShardTransaction transaction, Key key, boolean isFirstCongested, Consumer<Result> onEnded) {
    long deadlineMs = context.loop.getMonotonicMs() + MAX_WAIT_MS;
    waits.put(transaction.getTxnId(), new Wait(transaction, key, deadlineMs, onEnded));
    // Its other locks are private, so holders of congested locks go first.
    transaction.setFirstRequest(isFirstCongested);
    if (table.acquire(transaction, WAIT_ID, key, LockMode.EXCLUSIVE) == AcquireResult.QUEUED) {
      reportWait(transaction, true, false);
    } else {
      handleGrant(transaction);
    }
  }

  /** Takes the lock table's report of a grant, which may be that of a cancelled wait. */
  void handleGrant(ShardTransaction transaction) {
    Wait wait = waits.get(transaction.getTxnId());
    if (wait != null && table.getHeldMode(wait.transaction, wait.key) != null) {
      endWait(transaction.getTxnId(), Result.GRANTED);
    }
  }

  /** Ends the wait of {@code txnId}, if it has one. */
  void endWait(TxnId txnId, Result result) {
    Wait wait = waits.isEmpty() ? null : waits.remove(txnId);
    if (wait == null) {
      return;
    }
    ShardTransaction transaction = wait.transaction;
    if (result != Result.GRANTED) {
      table.releaseAfter(transaction, transaction.readSerial);
    }
    reportWait(transaction, false, transaction.clearFlag(LockOwner.Flag.HANDOVER_PENDING));
    wait.onEnded.accept(result);
  }

  /** Cancels the waits whose deadline is at most {@code nowMs}. */
  void cancelWaits(long nowMs) {
    for (Wait wait : waits.isEmpty() ? List.<Wait>of() : List.copyOf(waits.values())) {
      if (wait.deadlineMs <= nowMs) {
        endWait(wait.transaction.getTxnId(), Result.CANCELLED);
      }
    }
  }

  private void reportWait(ShardTransaction transaction, boolean isQueued, boolean blocksOthers) {
    TxnId txnId = transaction.getTxnId();
    context.loop.send(
        txnId.serverId(),
        new CoordinatorMessage.DirectWait(txnId, context.shardId, WAIT_ID, isQueued, blocksOthers));
  }
}
