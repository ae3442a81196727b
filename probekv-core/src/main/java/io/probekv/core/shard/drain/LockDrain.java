package io.probekv.core.shard.drain;

import io.probekv.core.runtime.Interval;
import io.probekv.core.runtime.ShardBroadcast;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.shard.locking.LockService;
import io.probekv.core.shard.locking.ShardTransaction;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.peer.ShardMessage;
import java.util.ArrayDeque;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Ends the transactions whose locks must not outlive a split or a change of the write mode. Its
 * owner keeps further transactions from taking such locks.
 */
public final class LockDrain {
  private static final long ABORT_REPEAT_MS = 250;

  private final LeaderContext context;
  private final LockService locks;
  private final ArrayDeque<ShardTransaction> transactions = new ArrayDeque<>();
  private final Interval abortInterval = new Interval(ABORT_REPEAT_MS);

  public LockDrain(
      LeaderContext context, LockService locks, Predicate<ShardTransaction> isAffected) {
    this.context = context;
    this.locks = locks;
    locks.getRegistry().getTransactions().stream().filter(isAffected).forEach(transactions::add);
  }

  /** Returns the oldest transaction that has not ended, or null if all have. */
  public @Nullable ShardTransaction findRemaining() {
    while (!transactions.isEmpty() && transactions.element().isReleased()) {
      transactions.remove();
    }
    return transactions.peek();
  }

  /**
   * Fails the unprepared transactions with {@code code}, and asks the other participants of the
   * prepared ones to refuse them. Call it until none remains: a prepare can be withdrawn.
   */
  public void abortTransactions(ErrorCode code, String reason) {
    if (!abortInterval.tryStart(context.loop.getMonotonicMs())) {
      return;
    }
    transactions.removeIf(ShardTransaction::isReleased);
    for (ShardTransaction transaction : transactions) {
      ShardCommand.Prepare prepare = transaction.getPrepare();
      if (prepare != null) {
        refuseQueuedPrepares(prepare);
      } else if (!transaction.isReleased()) {
        locks.getCallLocker().failTransaction(transaction, code, reason);
      }
    }
  }

  private void refuseQueuedPrepares(ShardCommand.Prepare prepare) {
    for (int shardId : prepare.participants()) {
      if (shardId != context.shardId) {
        ShardBroadcast.sendToReplicas(
            context.loop,
            context.environment.router,
            new ShardMessage.RefuseQueuedPrepare(shardId, prepare.txnId()));
      }
    }
  }
}
