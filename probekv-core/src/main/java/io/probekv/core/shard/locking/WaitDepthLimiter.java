package io.probekv.core.shard.locking;

import io.probekv.core.lock.Lock;
import io.probekv.core.lock.LockOwner;
import io.probekv.core.lock.LockTable;
import io.probekv.core.lock.Waiter;
import io.probekv.core.shard.admission.PermitClient;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.protocol.Key;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import org.jspecify.annotations.Nullable;

/**
 * The shard's side of the limit on the depth of waits. While a key's permit pool has a backlog, a
 * transaction that waits for the key and blocks another lock holder is aborted, so that more
 * transactions can run without thrashing.
 *
 * <p>The key's holder must first be seen not to wait, at its coordinator. So the victim is on no
 * cycle, and every cycle is left to the deadlock detector. See journal/measurements/wait-depth.md.
 */
public final class WaitDepthLimiter {
  /** A waiter that is this much older than the holder is not aborted, so that it cannot starve. */
  private static final long MAX_AGE_DIFFERENCE_MICROS = 1_000_000;

  private static final int MAX_REPORTED_WAITER_COUNT = 4;

  private final LeaderContext context;
  private final LockTable<?> table;
  private final PermitClient permits;

  WaitDepthLimiter(LeaderContext context, LockTable<?> table, PermitClient permits) {
    this.context = context;
    this.table = table;
    this.permits = permits;
  }

  /** Reports that a transaction that holds a lock has queued for {@code key}. */
  void onHolderQueued(Key key) {
    LockOwner holder = findLimitedHolder(key);
    Lock lock = holder == null ? null : table.findLock(key);
    if (holder != null && lock != null && !lock.listBlockedHolders(1).isEmpty()) {
      notifyHolder(holder, null);
    }
  }

  /** Tells the new holder of {@code key} of the lock holders that still wait for it. */
  void onHandover(Key key) {
    Lock lock = table.findContendedLock(key);
    if (lock == null) {
      return;
    }
    permits.recordHandover(lock);
    LockOwner holder = findLimitedHolder(key);
    if (holder != null) {
      lock.listBlockedHolders(MAX_REPORTED_WAITER_COUNT)
          .forEach(waiter -> notifyHolder(holder, nominateVictim(waiter, holder)));
    }
  }

  public void checkWait(ShardMessage.CheckWaitDepth check) {
    ShardTransaction transaction = (ShardTransaction) table.findWaitingOwner(check.txnId());
    if (transaction == null) {
      return;
    }
    transaction.deepWaitId = check.waitId();
    Waiter waiter = transaction.listWaiters().get(0);
    LockOwner holder = findLimitedHolder(waiter.getLock().getKey());
    if (holder != null) {
      notifyHolder(holder, nominateVictim(waiter, holder));
    }
  }

  /**
   * Returns null unless the owner of {@code waiter} blocks a lock holder and waits for no other
   * key.
   */
  private CoordinatorMessage.@Nullable DeepWait nominateVictim(Waiter waiter, LockOwner holder) {
    ShardTransaction owner = (ShardTransaction) waiter.getOwner();
    int waitId = waiter.getWaitId();
    // Only calls that retry by themselves read uncommitted values. Others would see the error.
    return owner.deepWaitId == waitId
            && (owner.readsUncommitted || permits.hasLongBacklog())
            && owner.getWaiterCount() == 1
            && holder.getAge() - owner.getAge() <= MAX_AGE_DIFFERENCE_MICROS
        ? new CoordinatorMessage.DeepWait(
            owner.getTxnId(), context.shardId, waitId, waitId == DirectWaits.WAIT_ID)
        : null;
  }

  /** Returns the only holder of {@code key}, unless it is committing or there is no backlog. */
  private @Nullable LockOwner findLimitedHolder(Key key) {
    Lock lock = permits.hasBacklog(key) ? table.findLock(key) : null;
    if (lock == null || lock.getHoldCount() != 1) {
      return null;
    }
    ShardTransaction holder = (ShardTransaction) lock.listHolds().get(0).getOwner();
    return holder.phase == ShardTransaction.Phase.READING ? holder : null;
  }

  private void notifyHolder(LockOwner holder, CoordinatorMessage.@Nullable DeepWait victim) {
    context.loop.send(
        holder.getTxnId().serverId(),
        new CoordinatorMessage.HolderBlocked(holder.getTxnId(), victim));
  }
}
