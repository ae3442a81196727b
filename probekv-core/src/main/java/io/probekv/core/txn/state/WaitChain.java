package io.probekv.core.txn.state;

import io.probekv.core.deadlock.TrackedTransaction;
import io.probekv.core.txn.context.CoordinatorContext;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.WaitEdge;
import io.probekv.protocol.wire.ClusterVersions;
import java.util.ArrayList;
import java.util.List;

/**
 * A transaction's position in a chain of waits: the coordinator's side of the limit on their depth,
 * which applies only to congested keys under a backlog. A lost message only leaves a wait in place.
 */
public final class WaitChain {
  private static final int MAX_VICTIM_COUNT = 16;

  private final CoordinatorContext context;
  private final TrackedTransaction transaction;
  private final List<ShardCall> calls;

  /** The waits for its locks that are to be aborted as soon as it does not wait itself. */
  private final List<CoordinatorMessage.DeepWait> victims = new ArrayList<>(2);

  private boolean blocksLockHolder;

  /** The shard at which a direct request of it is queued, or 0. */
  private int directShardId;

  /** {@code calls} is a live view of the unanswered calls of {@code transaction}. */
  public WaitChain(
      CoordinatorContext context, TrackedTransaction transaction, List<ShardCall> calls) {
    this.context = context;
    this.calls = calls;
    this.transaction = transaction;
  }

  /** Returns whether the transaction must abort, because its own wait is too deep. */
  public boolean handleMessage(CoordinatorMessage.ChainMessage message, boolean isCommitting) {
    if (message instanceof CoordinatorMessage.DirectWait wait) {
      handleDirectWait(wait);
    } else if (isCommitting) {
      return false;
    } else if (message instanceof CoordinatorMessage.HolderBlocked blocked) {
      if (!blocksLockHolder) {
        blocksLockHolder = true;
        checkWaitDepth();
      }
      if (blocked.victim() != null && victims.size() < MAX_VICTIM_COUNT) {
        victims.add(blocked.victim());
      }
      abortVictims();
    } else {
      return isOnlyCall(((CoordinatorMessage.DeepWait) message).waitId());
    }
    return false;
  }

  /** Reports that the calls of a locking read have been sent. */
  public void onReadStarted() {
    // The report of the direct wait's end may have been lost.
    directShardId = 0;
    context.detector().onDirectWaitEnded(transaction, false);
    checkWaitDepth();
  }

  /** Aborts the nominated waiters if this transaction does not wait, and so closes no cycle. */
  public void abortVictims() {
    if (directShardId != 0 || !calls.isEmpty()) {
      return;
    }
    for (CoordinatorMessage.DeepWait victim : victims) {
      if (victim.isDirect()) {
        context.sendToLeader(new ShardMessage.AbortDirectWait(victim.shardId(), victim.txnId()));
      } else {
        context.loop().send(victim.txnId().serverId(), victim);
      }
    }
    victims.clear();
  }

  private void handleDirectWait(CoordinatorMessage.DirectWait wait) {
    if (!wait.isQueued() && directShardId != 0 && directShardId != wait.shardId()) {
      // The report of the next wait has overtaken this one.
      return;
    }
    directShardId = wait.isQueued() ? wait.shardId() : 0;
    if (wait.isQueued()) {
      // An earlier release would nominate a cycle with a direct wait.
      if (context.clusterVersion().getAsInt() >= ClusterVersions.THIRD) {
        context.detector().onDirectWaitStarted(transaction, directShardId);
      }
      checkWaitDepth();
    } else {
      context.detector().onDirectWaitEnded(transaction, wait.blocksOthers());
      abortVictims();
    }
  }

  private boolean isOnlyCall(int waitId) {
    return calls.size() == 1 && calls.get(0).getWaitId() == waitId;
  }

  /** A transaction with several waits could be on a cycle through another, so it is not checked. */
  private void checkWaitDepth() {
    if (blocksLockHolder && calls.size() + (directShardId == 0 ? 0 : 1) == 1) {
      context.sendToLeader(
          new ShardMessage.CheckWaitDepth(
              calls.isEmpty() ? directShardId : calls.get(0).getShardId(),
              transaction.getTxnId(),
              calls.isEmpty() ? WaitEdge.DIRECT_WAIT_ID : calls.get(0).getWaitId()));
    }
  }
}
