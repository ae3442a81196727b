package io.probekv.core.txn;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import java.util.ArrayList;
import java.util.List;

/**
 * A transaction's position in a chain of waits: the coordinator's side of the limit on their depth,
 * which applies only to congested keys under a backlog. A lost message only leaves a wait in place.
 */
final class WaitChain {
  private static final int MAX_VICTIM_COUNT = 16;

  private final Transaction transaction;

  /** The waits for its locks that are to be aborted as soon as it does not wait itself. */
  private final List<CoordinatorMessage.DeepWait> victims = new ArrayList<>(2);

  private boolean blocksLockHolder;

  /** The shard at which a direct request of it is queued, or 0. */
  private int directShardId;

  private int directWaitId;

  WaitChain(Transaction transaction) {
    this.transaction = transaction;
  }

  void handleMessage(CoordinatorMessage.ChainMessage message) {
    if (message instanceof CoordinatorMessage.DirectWait wait) {
      handleDirectWait(wait);
    } else if (transaction.isCommitting()) {
      return;
    } else if (message instanceof CoordinatorMessage.HolderBlocked blocked) {
      if (!blocksLockHolder) {
        blocksLockHolder = true;
        checkWaitDepth();
      }
      if (blocked.victim() != null && victims.size() < MAX_VICTIM_COUNT) {
        victims.add(blocked.victim());
      }
      abortVictims();
    } else if (isOnlyCall(((CoordinatorMessage.DeepWait) message).waitId())) {
      transaction.abort(ErrorCode.ABORTED, ShardMessage.CheckWaitDepth.ABORT_REASON);
    }
  }

  /** Reports that the calls of a locking read have been sent. */
  void onReadStarted() {
    // The report of the direct wait's end may have been lost.
    directShardId = 0;
    checkWaitDepth();
  }

  /** Aborts the nominated waiters if this transaction does not wait, and so closes no cycle. */
  void abortVictims() {
    if (directShardId != 0 || !transaction.getCalls().isEmpty()) {
      return;
    }
    for (CoordinatorMessage.DeepWait victim : victims) {
      if (victim.isDirect()) {
        transaction.sendToLeader(
            new ShardMessage.AbortDirectWait(victim.shardId(), victim.txnId()));
      } else {
        transaction.coordinator.loop.send(victim.txnId().serverId(), victim);
      }
    }
    victims.clear();
  }

  private void handleDirectWait(CoordinatorMessage.DirectWait wait) {
    directShardId = wait.isQueued() ? wait.shardId() : 0;
    directWaitId = wait.waitId();
    if (wait.isQueued()) {
      checkWaitDepth();
    } else {
      transaction.coordinator.detector.onWaitEnded(transaction, wait.waitId(), wait.blocksOthers());
      abortVictims();
    }
  }

  private boolean isOnlyCall(int waitId) {
    List<ShardCall> calls = transaction.getCalls();
    return calls.size() == 1 && calls.get(0).waitId == waitId;
  }

  /** A transaction with several waits could be on a cycle through another, so it is not checked. */
  private void checkWaitDepth() {
    List<ShardCall> calls = transaction.getCalls();
    if (blocksLockHolder && calls.size() + (directShardId == 0 ? 0 : 1) == 1) {
      transaction.sendToLeader(
          new ShardMessage.CheckWaitDepth(
              calls.isEmpty() ? directShardId : calls.get(0).shardId,
              transaction.getTxnId(),
              calls.isEmpty() ? directWaitId : calls.get(0).waitId));
    }
  }
}
