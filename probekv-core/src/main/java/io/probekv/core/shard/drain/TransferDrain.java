package io.probekv.core.shard.drain;

import io.probekv.core.runtime.Interval;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.shard.locking.ShardTransaction;
import io.probekv.core.shard.locking.TransactionRegistry;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.ShardMessage;
import java.util.List;

/**
 * Delays a leadership transfer until the transactions that would lose locks in it have prepared or
 * ended. See journal/decisions/failure-at-peak.md.
 */
public final class TransferDrain {
  /** Bounds the delay of deferred calls. A transaction that is already this old is not awaited. */
  private static final long TIMEOUT_MS = 100;

  /** A deadlock through a deferred call lasts this long, so it must stay well below 2 s. */
  private static final long SHUTDOWN_TIMEOUT_MS = 1_000;

  /**
   * Transactions with locks on other shards are admitted for this long, because the deadlock
   * detector cannot see a deferred call.
   */
  private static final long LOCK_HOLDER_ADMISSION_MS = 20;

  /**
   * A holder that is admitted later could lose its lock, which the next leader would let it keep.
   */
  private static final long SHUTDOWN_ADMISSION_MS = SHUTDOWN_TIMEOUT_MS / 2;

  private final LeaderContext context;
  private final TransactionRegistry registry;
  private final Runnable onDrained;
  private final boolean isShutdown;
  private final long startMs;
  private final long timeoutMs;
  private final long admissionMs;

  public TransferDrain(
      LeaderContext context, TransactionRegistry registry, boolean isShutdown, Runnable onDrained) {
    this.context = context;
    this.registry = registry;
    this.onDrained = onDrained;
    this.isShutdown = isShutdown;
    startMs = context.loop.getMonotonicMs();
    timeoutMs = isShutdown ? SHUTDOWN_TIMEOUT_MS : TIMEOUT_MS;
    admissionMs = isShutdown ? SHUTDOWN_ADMISSION_MS : LOCK_HOLDER_ADMISSION_MS;
  }

  /**
   * Returns whether {@code message} would start a transaction that the transfer aborts. Prepares
   * survive a transfer.
   */
  public boolean shouldDefer(ShardMessage message) {
    return message instanceof ShardMessage.Acquire acquire
        && registry.findTransaction(acquire.txnId()) == null
        && (acquire.options().first()
            || (getElapsedMs() >= admissionMs && !gainsTimeByAdmission(acquire.txnId())));
  }

  /** Runs {@code onDrained} now or later, unless the leadership ends first. */
  public void pollTransactions() {
    if (context.log.isClosed()) {
      return;
    }
    List<TxnId> awaitedIds =
        registry.getTransactions().stream()
            .filter(this::isAwaited)
            .map(ShardTransaction::getTxnId)
            .toList();
    if (isShutdown) {
      awaitedIds.forEach(
          txnId ->
              context.environment.shutdownHolders.merge(txnId, startMs + timeoutMs, Math::min));
    }
    if (getElapsedMs() < timeoutMs && !awaitedIds.isEmpty()) {
      context.loop.schedule(
          Math.min(
              timeoutMs - getElapsedMs(),
              Interval.computePeriodMs(1, registry.getTransactions().size())),
          this::pollTransactions);
    } else {
      context.log.flushCommands();
      onDrained.run();
    }
  }

  /**
   * A transaction that another drain awaits must finish by that one's deadline. An admission leaves
   * it the time until this drain's deadline, and a deferral the time after that.
   */
  private boolean gainsTimeByAdmission(TxnId txnId) {
    Long otherDeadlineMs = context.environment.shutdownHolders.get(txnId);
    return otherDeadlineMs != null
        && timeoutMs - getElapsedMs() >= otherDeadlineMs - (startMs + timeoutMs);
  }

  private boolean isAwaited(ShardTransaction transaction) {
    return transaction.getPrepare() == null
        && transaction.getCreatedMs() > startMs - timeoutMs
        && (transaction.getRequest() == null || transaction.getRequest().lockToken() != 0);
  }

  private long getElapsedMs() {
    return context.loop.getMonotonicMs() - startMs;
  }
}
