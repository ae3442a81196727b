package io.probekv.core.txn.lifecycle;

import io.probekv.core.txn.context.CoordinatorContext;
import io.probekv.core.txn.context.TxnSettings;
import io.probekv.core.txn.state.CommitAttempt;
import io.probekv.core.txn.state.PendingRequest;
import io.probekv.core.txn.state.ShardCall;
import io.probekv.protocol.ErrorCode;
import java.util.Objects;

/** Resends the calls of open transactions, and enforces their timeouts. */
public final class ProgressMonitor {
  public static final long TICK_MS = 25;

  /**
   * With more open transactions, as behind a stalled lock, their timeouts are checked less often.
   */
  private static final int TRANSACTIONS_PER_TICK = 1000;

  /** The same holds for more calls, of which one transaction can have hundreds. */
  private static final int CALLS_PER_TICK = 4000;

  private static final int MAX_TICKS_PER_CHECK = 8;

  /** How long after the deadline a commit waits for the answers to its cancellation. */
  private static final long CANCELLATION_TIMEOUT_MS = 250;

  private final CoordinatorContext context;
  private final TransactionTable table;
  private int uncheckedTickCount;
  private int checkedCallCount;
  private boolean isCheckScheduled;

  /** The transactions before this sequence began before the previous tick. */
  private long previousTickSequence;

  public ProgressMonitor(TransactionTable table) {
    this.context = table.getContext();
    this.table = table;
  }

  /** Most transactions end within one tick, and no timeout is shorter. */
  public void checkOldTransactions() {
    long endSequence = previousTickSequence;
    previousTickSequence = table.getNextSequence();
    int tickCount =
        Math.max(
            table.getAdmittedCount() / TRANSACTIONS_PER_TICK, checkedCallCount / CALLS_PER_TICK);
    if (++uncheckedTickCount < Math.min(MAX_TICKS_PER_CHECK, tickCount)) {
      return;
    }
    uncheckedTickCount = 0;
    checkedCallCount = 0;
    table.listAdmittedBefore(endSequence).forEach(this::checkProgress);
  }

  /**
   * Lets the transactions continue that a change of a shard may have unblocked. A failover changes
   * hundreds, so they share one check in a turn, and many transactions await the periodic one.
   */
  public void checkAllTransactions() {
    if (!isCheckScheduled && table.getAdmittedCount() <= TRANSACTIONS_PER_TICK) {
      isCheckScheduled = true;
      context
          .loop()
          .runAtTurnEnd(
              () -> {
                isCheckScheduled = false;
                table.streamAdmitted().forEach(this::checkProgress);
              });
    }
  }

  private void checkProgress(Transaction transaction) {
    if (transaction.hasEnded()) {
      return;
    }
    checkedCallCount += transaction.getCalls().size();
    context.loop().recordKeyWork(transaction.getCalls().size());
    ShardCall failedCall = null;
    for (int i = 0; i < transaction.getCalls().size(); i++) {
      ShardCall call = transaction.getCalls().get(i);
      if (call.checkProgress() && (failedCall == null || call.hasTimedOut())) {
        failedCall = call;
      }
    }
    CommitAttempt commit = transaction.getPreparedCommit();
    if (failedCall != null && commit != null && failedCall.hasTimedOut()) {
      commit.abandonVotes(
          "shard "
              + failedCall.getShardId()
              + " did not vote within "
              + failedCall.getUnansweredMs()
              + " ms");
    } else if (commit != null
        && transaction.isAborting()
        && transaction.isPastDeadline(CANCELLATION_TIMEOUT_MS)) {
      commit.abandonVotes("a shard did not vote within the timeout");
    } else if (transaction.isPastDeadline(0)) {
      transaction.abortAsTimedOut();
    } else if (failedCall != null) {
      transaction.abortAsUnreachable(failedCall.getShardId());
    } else {
      checkOldestRequest(transaction);
      transaction.announceIntents();
    }
  }

  private void checkOldestRequest(Transaction transaction) {
    TxnSettings settings = context.settings();
    PendingRequest request = transaction.findOldestRequest();
    if (!transaction.getOptions().readOnly()
        && !transaction.isAborting()
        && transaction.getElapsedMs() >= settings.maxDurationMs()) {
      transaction.abort(
          ErrorCode.TXN_TIMEOUT,
          "the transaction was open for " + settings.maxDurationMs() + " ms");
    } else if (transaction.isCommitting()) {
      if (!context.bulkQueue().isWaiting(Objects.requireNonNull(request))) {
        request.checkProgress();
      }
    } else if (request == null && transaction.getIdleMs() >= settings.idleTimeoutMs()) {
      transaction.abort(
          ErrorCode.TXN_TIMEOUT,
          "the transaction was idle for " + settings.idleTimeoutMs() + " ms");
    } else if (request != null) {
      request.checkProgress();
    }
  }
}
