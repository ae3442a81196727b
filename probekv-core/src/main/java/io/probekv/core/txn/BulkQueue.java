package io.probekv.core.txn;

import io.probekv.core.flow.Costs;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.ErrorCode;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * Limits the cost of one coordinator's running bulk operations. Small transactions share loops,
 * logs and connections with them, and wait for whatever is in progress there. The excess therefore
 * waits here, where it delays nobody. See journal/memory-budget.md.
 */
final class BulkQueue {
  /** Operations start while those that run cost less than this. */
  private static final long WINDOW_BYTES = 1 << 20;

  /** An operation that takes longer waits for a lock or a leader, and leaves the window. */
  private static final long MAX_RUN_MS = 250;

  private static final long MAX_WAIT_MS = 5000;

  /** The deadlock detector cannot see this wait, so a lock holder's is short. */
  private static final long MAX_HOLDER_WAIT_MS = 1000;

  /** A cheaper operation passes one that came a millisecond earlier for each this many bytes. */
  private static final long BYTES_PER_RANK_MS = 8 << 10;

  /**
   * While small transactions arrive, an operation keeps its part of the window for this multiple of
   * its duration after it ends, so that most of them meet no bulk work at all. Several coordinators
   * share each shard, so their running times add up.
   */
  private static final int PAUSE_FACTOR = 9;

  /** Bounds the pause of a cheap operation, whose duration is mostly a wait for its quorum. */
  private static final long BYTES_PER_PAUSE_MS = 6 << 10;

  /** Each small transaction allows this much pausing, so a few of them hardly slow a bulk load. */
  private static final long PAUSE_MS_PER_SMALL_TRANSACTION = 20;

  private static final long MAX_PAUSE_MS = 2000;

  /** A run and its pause end before a lock holder's wait does, such as that of its own commit. */
  private static final long MAX_OPERATION_PAUSE_MS = MAX_HOLDER_WAIT_MS - MAX_RUN_MS - 50;

  private record Entry(Operation operation, long rankMs, long sequence, long deadlineMs) {}

  private record Run(long costBytes, long startMs) {}

  private final Loop loop;
  private final TreeSet<Entry> queue =
      new TreeSet<>(Comparator.comparingLong(Entry::rankMs).thenComparingLong(Entry::sequence));
  private final IdentityHashMap<Operation, Entry> entriesByOperation = new IdentityHashMap<>();
  private final Map<Operation, Run> runsByOperation = new LinkedHashMap<>();
  private long runningBytes;
  private long waitingBytes;
  private long nextSequence;
  private long pausesEndMs;

  BulkQueue(Loop loop) {
    this.loop = loop;
  }

  /** Runs {@code operation} now or later, or aborts its transaction with {@code OVERLOADED}. */
  void submitOperation(Operation operation) {
    if (operation.costBytes < Costs.BULK_BYTES) {
      operation.run();
      return;
    }
    operation.transaction.isBulk = true;
    // Waiting operations leave memory for those that run, here and at this server's shards.
    if (waitingBytes > loop.getMemory().getLimitBytes() / 4 / loop.getLoopCount()) {
      refuseOperation(operation);
      return;
    }
    waitingBytes += operation.costBytes;
    long nowMs = loop.getMonotonicMs();
    Entry entry =
        operation.transaction.lockTokens.isEmpty()
            ? new Entry(
                operation,
                nowMs + operation.costBytes / BYTES_PER_RANK_MS,
                nextSequence++,
                nowMs + MAX_WAIT_MS)
            : new Entry(operation, 0, nextSequence++, nowMs + MAX_HOLDER_WAIT_MS);
    queue.add(entry);
    entriesByOperation.put(operation, entry);
    startOperations();
  }

  boolean isWaiting(Operation operation) {
    return entriesByOperation.containsKey(operation);
  }

  /** Forgets an operation that has ended. */
  void removeOperation(Operation operation) {
    if (operation.costBytes >= Costs.BULK_BYTES) {
      dequeueOperation(operation);
      endRun(operation);
    } else if (operation.transaction.hasEnded() && !operation.transaction.isBulk) {
      // The small steps of a bulk transaction are no reason to slow it down.
      long nowMs = loop.getMonotonicMs();
      pausesEndMs =
          Math.min(
              Math.max(pausesEndMs, nowMs) + PAUSE_MS_PER_SMALL_TRANSACTION, nowMs + MAX_PAUSE_MS);
    }
  }

  void tick() {
    if (runsByOperation.isEmpty() && queue.isEmpty()) {
      return;
    }
    long nowMs = loop.getMonotonicMs();
    for (Map.Entry<Operation, Run> run : List.copyOf(runsByOperation.entrySet())) {
      if (nowMs - run.getValue().startMs() >= MAX_RUN_MS) {
        endRun(run.getKey());
      }
    }
    for (Entry entry : queue.stream().filter(waiting -> waiting.deadlineMs() <= nowMs).toList()) {
      refuseOperation(entry.operation());
    }
  }

  private void refuseOperation(Operation operation) {
    operation.transaction.abort(
        ErrorCode.OVERLOADED,
        "server "
            + loop.getServerId()
            + " has "
            + waitingBytes
            + " bytes of bulk requests waiting");
  }

  private void dequeueOperation(Operation operation) {
    Entry entry = entriesByOperation.remove(operation);
    if (entry != null) {
      queue.remove(entry);
      waitingBytes -= operation.costBytes;
    }
  }

  private void endRun(Operation operation) {
    Run run = runsByOperation.remove(operation);
    if (run != null) {
      long nowMs = loop.getMonotonicMs();
      long pauseMs =
          Math.min(PAUSE_FACTOR * (nowMs - run.startMs()), run.costBytes() / BYTES_PER_PAUSE_MS);
      loop.schedule(
          Math.min(Math.min(pauseMs, MAX_OPERATION_PAUSE_MS), Math.max(0, pausesEndMs - nowMs)),
          () -> {
            runningBytes -= run.costBytes();
            startOperations();
          });
    }
  }

  private void startOperations() {
    while (runningBytes < WINDOW_BYTES && !queue.isEmpty()) {
      Operation operation = queue.first().operation();
      dequeueOperation(operation);
      runsByOperation.put(operation, new Run(operation.costBytes, loop.getMonotonicMs()));
      runningBytes += operation.costBytes;
      operation.run();
    }
  }
}
