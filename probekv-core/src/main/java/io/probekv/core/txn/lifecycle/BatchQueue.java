package io.probekv.core.txn.lifecycle;

import io.probekv.core.runtime.Loop;
import io.probekv.core.txn.context.CoordinatorContext;
import io.probekv.core.txn.state.PendingRequest;
import io.probekv.protocol.ErrorCode;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Paces one coordinator's transactions of batch users, to a share of the time that falls with the
 * loop's queueing delay. Only work that holds no lock waits here: a locking transaction before its
 * start, and each read of a read-only one. See journal/decisions/batch-priority.md.
 *
 * <p>Scans have a lane of their own, so that a small request does not wait behind their pages.
 */
final class BatchQueue {
  // The share of each lane up to FULL_SHARE_DELAY_MICROS, with and without other users' traffic.
  private static final double SHARE_BESIDE_TRAFFIC = 0.1;
  private static final double SHARE_WITHOUT_TRAFFIC = 0.5;
  private static final double FULL_SHARE_DELAY_MICROS = 1000;

  /** Batch work advances at any load. */
  private static final double MIN_SHARE = 0.01;

  // A request's cost in the CPU time of all servers, from its cost in bytes.
  private static final long BASE_COST_MICROS = 20;
  private static final long BYTES_PER_MICROSECOND = 50;

  // A page costs a part of its duration, because only its shard knows how many keys it has passed.
  // The rest is spent in queues and on the network. A longer page waits for something else.
  private static final long PAGE_DURATION_PER_COST = 3;
  private static final long MAX_PAGE_MICROS = 30_000;

  private static final long MAX_PAUSE_MICROS = 1_000_000;

  /** A lane may catch up by this much, since a timer is coarser than a small request. */
  private static final long MAX_BURST_MICROS = 5000;

  private static final long MAX_START_WAIT_MS = 5000;
  private static final int MAX_QUEUED_STARTS = 1024;

  /** {@code request} is null for the start of a locking transaction. */
  private record Entry(
      Transaction transaction, @Nullable PendingRequest request, long costBytes, long queuedMs) {}

  private final CoordinatorContext context;
  private final Loop loop;
  private final Consumer<Transaction> onStart;
  private final Lane scans = new Lane();
  private final Lane others = new Lane();
  private int queuedStartCount;
  private long queuedBytes;
  private @Nullable PendingRequest runningPage;
  private long pageStartMicros;
  private long nextSweepMs;
  private boolean isTimerScheduled;
  private boolean isStarting;

  private static final class Lane {
    final ArrayDeque<Entry> entries = new ArrayDeque<>();
    long nextStartMicros;
  }

  BatchQueue(CoordinatorContext context, Consumer<Transaction> onStart) {
    this.context = context;
    this.onStart = onStart;
    loop = context.loop();
  }

  int getQueuedStartCount() {
    return queuedStartCount;
  }

  /** Starts {@code transaction} now or later, or aborts it with {@code OVERLOADED}. */
  void submitTransaction(Transaction transaction) {
    // The waiting requests are charged to the memory budget, which other users need.
    if (queuedStartCount >= MAX_QUEUED_STARTS
        || queuedBytes > loop.getMemory().getLimitBytes() / 8 / loop.getLoopCount()) {
      refuseStart(transaction);
    } else if (transaction.getOptions().readOnly()) {
      onStart.accept(transaction);
    } else {
      queuedStartCount++;
      addEntry(
          others,
          transaction,
          null,
          Objects.requireNonNull(transaction.findOldestRequest()).getCostBytes());
    }
  }

  /** Starts {@code request} of an admitted transaction, now or later. */
  void submitRequest(Transaction transaction, PendingRequest request) {
    if (!transaction.getOptions().readOnly() || transaction.isCommitting()) {
      chargeRequest(request);
      transaction.startRequest(request);
    } else {
      addEntry(
          transaction.hasScans() ? scans : others, transaction, request, request.getCostBytes());
    }
  }

  /** Records that {@code request} has ended. */
  void removeRequest(PendingRequest request) {
    if (request.equals(runningPage)) {
      runningPage = null;
      long durationMicros = Math.min(loop.getMonotonicMicros() - pageStartMicros, MAX_PAGE_MICROS);
      scans.nextStartMicros =
          pageStartMicros
              + computePauseMicros(
                  Math.max(BASE_COST_MICROS, durationMicros / PAGE_DURATION_PER_COST));
    }
  }

  private void addEntry(
      Lane lane, Transaction transaction, @Nullable PendingRequest request, long costBytes) {
    queuedBytes += costBytes;
    lane.entries.add(new Entry(transaction, request, costBytes, loop.getMonotonicMs()));
    startEntries();
  }

  private void chargeRequest(PendingRequest request) {
    long nowMicros = loop.getMonotonicMicros();
    long pauseMicros =
        computePauseMicros(BASE_COST_MICROS + request.getCostBytes() / BYTES_PER_MICROSECOND);
    others.nextStartMicros =
        Math.min(
            Math.max(others.nextStartMicros, nowMicros - MAX_BURST_MICROS) + pauseMicros,
            nowMicros + MAX_PAUSE_MICROS);
  }

  /** Like the start rate, the share falls to a quarter with each doubling of the delay. */
  private long computePauseMicros(long costMicros) {
    double excess = Math.max(1, loop.getQueueingDelayMicros() / FULL_SHARE_DELAY_MICROS);
    double share =
        (context.bulkQueue().hasSmallTraffic() ? SHARE_BESIDE_TRAFFIC : SHARE_WITHOUT_TRAFFIC)
            / (excess * excess);
    return Math.min((long) (costMicros / Math.max(share, MIN_SHARE)), MAX_PAUSE_MICROS);
  }

  private void startEntries() {
    // A start submits the transaction's requests, and a reply may submit the client's next ones.
    if (isStarting) {
      return;
    }
    isStarting = true;
    startEntries(others);
    startEntries(scans);
    isStarting = false;
    if (!isTimerScheduled && !(others.entries.isEmpty() && scans.entries.isEmpty())) {
      isTimerScheduled = true;
      loop.schedule(1, this::handleTimer);
    }
  }

  private void startEntries(Lane lane) {
    while (!lane.entries.isEmpty() && lane.nextStartMicros <= loop.getMonotonicMicros()) {
      Entry entry = lane.entries.remove();
      releaseEntry(entry);
      Transaction transaction = entry.transaction();
      PendingRequest request = entry.request();
      if (transaction.hasEnded()) {
        continue;
      }
      if (request == null) {
        startTransaction(transaction);
        continue;
      }
      if (transaction.getCalls().isEmpty()) {
        transaction.queueMs += (int) (loop.getMonotonicMs() - entry.queuedMs());
      }
      if (lane.equals(scans)) {
        runningPage = request;
        pageStartMicros = loop.getMonotonicMicros();
        lane.nextStartMicros =
            pageStartMicros
                + Math.max(
                    MAX_PAGE_MICROS, computePauseMicros(MAX_PAGE_MICROS / PAGE_DURATION_PER_COST));
      } else {
        chargeRequest(request);
      }
      transaction.startRequest(request);
    }
  }

  private void startTransaction(Transaction transaction) {
    if (transaction.isPastDeadline(0)) {
      transaction.abortAsTimedOut();
    } else {
      onStart.accept(transaction);
    }
  }

  private void releaseEntry(Entry entry) {
    queuedBytes -= entry.costBytes();
    queuedStartCount -= entry.request() == null ? 1 : 0;
  }

  private void handleTimer() {
    isTimerScheduled = false;
    if (loop.getMonotonicMs() >= nextSweepMs) {
      nextSweepMs = loop.getMonotonicMs() + ProgressMonitor.TICK_MS;
      abortExpiredStarts();
      removeEndedEntries(others);
      removeEndedEntries(scans);
    }
    startEntries();
  }

  /** {@link ProgressMonitor} enforces the deadlines only of admitted transactions. */
  private void abortExpiredStarts() {
    for (Entry entry : List.copyOf(others.entries)) {
      if (entry.request() != null) {
        continue;
      }
      if (entry.transaction().isPastDeadline(0)) {
        entry.transaction().abortAsTimedOut();
      } else if (loop.getMonotonicMs() - entry.queuedMs() >= MAX_START_WAIT_MS) {
        refuseStart(entry.transaction());
      }
    }
  }

  private void removeEndedEntries(Lane lane) {
    lane.entries.stream()
        .filter(entry -> entry.transaction().hasEnded())
        .forEach(this::releaseEntry);
    lane.entries.removeIf(entry -> entry.transaction().hasEnded());
  }

  private void refuseStart(Transaction transaction) {
    transaction.abort(
        ErrorCode.OVERLOADED,
        "server " + loop.getServerId() + " has a backlog of batch transactions");
  }
}
