package io.probekv.core.shard;

import io.probekv.protocol.peer.ShardMessage;

/**
 * Delays a leadership transfer until the transactions that would lose locks in it have prepared or
 * ended. See journal/failure-at-peak.md.
 */
final class TransferDrain {
  /** Bounds the delay of deferred calls. A transaction that is already this old is not awaited. */
  private static final long TIMEOUT_MS = 100;

  /**
   * Transactions with locks on other shards are admitted for this long, because the deadlock
   * detector cannot see a deferred call.
   */
  private static final long LOCK_HOLDER_ADMISSION_MS = 20;

  private final LeaderContext context;
  private final LockService locks;
  private final Runnable onDrained;
  private final long startMs;

  TransferDrain(LeaderContext context, LockService locks, Runnable onDrained) {
    this.context = context;
    this.locks = locks;
    this.onDrained = onDrained;
    startMs = context.loop.getMonotonicMs();
  }

  /**
   * Returns whether {@code message} would start a transaction that the transfer aborts. Prepares
   * survive a transfer.
   */
  boolean shouldDefer(ShardMessage message) {
    return message instanceof ShardMessage.Acquire acquire
        && locks.findTransaction(acquire.txnId()) == null
        && (acquire.options().first() || getElapsedMs() >= LOCK_HOLDER_ADMISSION_MS);
  }

  /** Runs {@code onDrained} now or later, unless the leadership ends first. */
  void pollTransactions() {
    if (context.log.isClosed()) {
      return;
    }
    if (getElapsedMs() < TIMEOUT_MS && locks.getTransactions().stream().anyMatch(this::isAwaited)) {
      context.loop.schedule(1, this::pollTransactions);
    } else {
      context.log.flushCommands();
      onDrained.run();
    }
  }

  private boolean isAwaited(ShardTransaction transaction) {
    return transaction.prepare == null
        && transaction.createdMs > startMs - TIMEOUT_MS
        && (transaction.request == null || transaction.request.lockToken() != 0);
  }

  private long getElapsedMs() {
    return context.loop.getMonotonicMs() - startMs;
  }
}
