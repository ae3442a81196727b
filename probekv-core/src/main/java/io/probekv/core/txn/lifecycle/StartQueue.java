package io.probekv.core.txn.lifecycle;

import io.probekv.core.flow.FlowSettings;
import io.probekv.core.flow.QueuePolicy;
import io.probekv.core.flow.RefusalCounters;
import io.probekv.core.flow.StartRateLimiter;
import io.probekv.core.runtime.Loop;
import io.probekv.core.txn.context.CoordinatorContext;
import io.probekv.core.txn.context.ShardLinks;
import io.probekv.core.txn.context.TxnMetrics;
import io.probekv.protocol.client.Reply;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The queue in which a coordinator's transactions wait for their start, holding no lock. */
final class StartQueue {
  /**
   * Except after a failover, a queue that exceeds both limits takes no more transactions. A longer
   * one lengthens the collector's pauses in servers and clients, which lowers throughput. A server
   * of a large cluster would also need more than the longest wait to start them all.
   */
  private static final int MAX_BACKLOG_COUNT = 1024;

  private static final long MAX_BACKLOG_MS = 250;

  private final Loop loop;
  private final int maxOpenCount;
  private final FlowSettings settings;
  private final ArrayDeque<Transaction> queue = new ArrayDeque<>();
  private final StartRateLimiter rateLimiter;
  private final QueuePolicy policy;
  private final ShardLinks links;
  private final TxnMetrics metrics;
  private final Consumer<Transaction> onStart;
  private boolean retryScheduled;
  private boolean starting;
  private Reply.@Nullable Failure drainRefusal;

  StartQueue(CoordinatorContext context, Consumer<Transaction> onStart) {
    this.onStart = onStart;
    loop = context.loop();
    links = context.links();
    metrics = context.metrics();
    maxOpenCount = context.settings().maxOpenTransactions();
    settings = context.flow();
    rateLimiter = new StartRateLimiter(settings);
    policy = new QueuePolicy(settings, settings.startWaitMs(), loop.getMonotonicMs());
  }

  int getQueueLength() {
    return queue.size();
  }

  void startDraining(Reply.Failure refusal) {
    drainRefusal = refusal;
  }

  /** Returns why a transaction with {@code timeoutMs}, or 0 for none, may not begin, or null. */
  Reply.@Nullable Failure findRefusal(int openTransactionCount, int timeoutMs) {
    if (drainRefusal != null) {
      return drainRefusal;
    }
    if (openTransactionCount >= maxOpenCount) {
      return Reply.Failure.ofOverload(
          "server " + loop.getServerId() + " has reached maxOpenTransactions " + maxOpenCount,
          0,
          settings.retryDelayMs());
    }
    if (queue.isEmpty()) {
      return null;
    }
    long nowMs = loop.getMonotonicMs();
    long waitMs = queue.element().getElapsedMs();
    boolean isRefused =
        policy.refusesArrival(waitMs, timeoutMs, queue.size() >= StartRateLimiter.CAPACITY, nowMs)
            || (queue.size() >= MAX_BACKLOG_COUNT
                && waitMs >= MAX_BACKLOG_MS
                && !links.hasRecentFailover());
    if (!isRefused) {
      return null;
    }
    metrics.recordRefusal(RefusalCounters.Rule.START_RATE);
    return Reply.Failure.ofStartRefusal("", 0, (int) Math.max(settings.retryDelayMs(), waitMs));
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
    rateLimiter.refillTokens(loop.getQueueingDelayMicros(), loop.getMonotonicMicros());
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
    } else if (policy.refusesHead(
        transaction.getElapsedMs(), queue.size(), loop.getMonotonicMs())) {
      metrics.recordRefusal(RefusalCounters.Rule.START_RATE);
      transaction.abort(
          Reply.Failure.ofStartRefusal("", transaction.getAge(), settings.retryDelayMs()));
    } else if (rateLimiter.tryAcquireToken()) {
      onStart.accept(transaction);
    } else {
      return false;
    }
    return true;
  }
}
