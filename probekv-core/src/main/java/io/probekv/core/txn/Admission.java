package io.probekv.core.txn;

import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.OverloadDetector;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a coordinator starts a transaction. One that has started is never delayed for load.
 *
 * <p>The start rate falls with the square of the longest queueing delay among the loops that this
 * coordinator uses. Whatever the number of coordinators, the busiest loop therefore settles at a
 * short delay, and excess transactions wait here, where they hold no lock. A burst, such as the
 * retries after a failover, is queued; lasting overload is refused quickly. See
 * journal/admission.md.
 */
final class Admission {
  /** Starts per millisecond at a queueing delay of 1 ms. */
  private static final double RATE_AT_ONE_MS = 128;

  /** Bounds the starts in one turn. */
  private static final int MAX_PERMITS = 96;

  private static final long MAX_DELAY_MICROS = 50_000;
  private static final long BURST_WAIT_MS = 1500;
  private static final long OVERLOAD_WAIT_MS = 15;

  /**
   * A queue that has been slower than {@link #OVERLOAD_WAIT_MS} for this long is no longer a burst.
   */
  private static final long MAX_BURST_MS = 4000;

  /**
   * Except after a failover, a queue that exceeds both limits takes no more transactions. A longer
   * one lengthens the collector's pauses in servers and clients, which lowers throughput.
   */
  private static final int MAX_BACKLOG_COUNT = 2048;

  private static final long MAX_BACKLOG_MS = 250;

  /** Overload ends after this long without a refusal. */
  private static final long OVERLOAD_HOLD_MS = 250;

  private static final Reply.Failure TOO_BUSY =
      Reply.Failure.of(ErrorCode.OVERLOADED, "the servers are too busy to start the transaction");

  private final Loop loop;
  private final TxnSettings settings;
  private final ArrayDeque<Transaction> queue = new ArrayDeque<>();
  private final ReportedDelay reportedDelay = new ReportedDelay(MAX_DELAY_MICROS);
  private final OverloadDetector overload;
  private double permits = MAX_PERMITS;
  private long refilledAtMicros;

  private long failoverUntilMs;
  private boolean retryScheduled;
  private boolean starting;
  private @Nullable String drainReason;

  Admission(Loop loop, TxnSettings settings) {
    this.loop = loop;
    this.settings = settings;
    overload =
        new OverloadDetector(
            OVERLOAD_WAIT_MS, MAX_BURST_MS, OVERLOAD_HOLD_MS, loop.getMonotonicMs());
  }

  int getQueueLength() {
    return queue.size();
  }

  void startDraining(String reason) {
    drainReason = reason;
  }

  Reply.@Nullable Failure findRefusal(int openTransactionCount) {
    if (drainReason != null) {
      return Reply.Failure.of(
          ErrorCode.UNAVAILABLE, "server " + loop.getServerId() + " " + drainReason);
    }
    if (openTransactionCount >= settings.maxOpenTransactions()) {
      return Reply.Failure.of(
          ErrorCode.OVERLOADED,
          "server "
              + loop.getServerId()
              + " has reached maxOpenTransactions "
              + settings.maxOpenTransactions());
    }
    // A refusal on arrival costs less than one from the queue.
    if (overload.isOverloaded(loop.getMonotonicMs())) {
      return queue.size() >= MAX_PERMITS ? recordRefusal() : null;
    }
    boolean hasExcessBacklog =
        queue.size() >= MAX_BACKLOG_COUNT
            && queue.element().getElapsedMs() >= MAX_BACKLOG_MS
            && loop.getMonotonicMs() >= failoverUntilMs;
    return hasExcessBacklog ? TOO_BUSY : null;
  }

  /** Notes that a shard was silent, which explains a large burst. */
  void recordFailover() {
    failoverUntilMs = loop.getMonotonicMs() + MAX_BURST_MS;
  }

  /** Takes the queueing delay of a shard's loop. */
  void recordShardDelay(int serverId, long delayMicros) {
    reportedDelay.recordReport(serverId, delayMicros, loop.getMonotonicMicros());
  }

  /** Starts {@code transaction} now or later, or aborts it with {@code OVERLOADED}. */
  void submitTransaction(Transaction transaction) {
    queue.add(transaction);
    startQueuedTransactions();
  }

  private void startQueuedTransactions() {
    // A reply may submit the client's next transaction.
    if (starting) {
      return;
    }
    starting = true;
    refillPermits();
    while (!queue.isEmpty() && tryDequeue(queue.element())) {
      queue.remove();
    }
    starting = false;
    if (!queue.isEmpty() && !retryScheduled) {
      retryScheduled = true;
      loop.schedule(
          1,
          () -> {
            retryScheduled = false;
            startQueuedTransactions();
          });
    }
  }

  private boolean tryDequeue(Transaction transaction) {
    if (transaction.hasEnded()) {
      return true;
    }
    if (transaction.isPastDeadline(0)) {
      transaction.abortAsTimedOut();
      return true;
    }
    long waitMs = transaction.getElapsedMs();
    if (overload.recordWait(waitMs, loop.getMonotonicMs())) {
      transaction.abort(ErrorCode.OVERLOADED, recordRefusal().message());
      return true;
    } else if (waitMs > BURST_WAIT_MS) {
      transaction.abort(ErrorCode.OVERLOADED, TOO_BUSY.message());
      return true;
    }
    if (permits < 1) {
      return false;
    }
    permits--;
    transaction.admit();
    return true;
  }

  private Reply.Failure recordRefusal() {
    overload.recordRefusal(loop.getMonotonicMs());
    return TOO_BUSY;
  }

  private void refillPermits() {
    long nowMicros = loop.getMonotonicMicros();
    if (nowMicros != refilledAtMicros) {
      long delayMicros =
          Math.max(
              Math.min(loop.getQueueingDelayMicros(), MAX_DELAY_MICROS),
              reportedDelay.getDelayMicros(nowMicros));
      double delayMs = Math.max(1, delayMicros) / 1000.0;
      permits =
          Math.min(
              MAX_PERMITS,
              permits
                  + (nowMicros - refilledAtMicros) / 1000.0 * RATE_AT_ONE_MS / (delayMs * delayMs));
      refilledAtMicros = nowMicros;
    }
  }
}
