package io.probekv.core.txn.context;

import io.probekv.core.flow.Costs;
import io.probekv.core.runtime.Loop;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * Limits the cost of one coordinator's running bulk operations. Small transactions share loops,
 * logs and connections with them, and wait for whatever is in progress there. The excess therefore
 * waits here, where it delays nobody. See journal/decisions/memory-budget.md.
 */
public final class BulkQueue {
  /** An operation of a transaction. */
  public interface Task extends Runnable {
    long getCostBytes();

    /** Aborts its transaction with {@code OVERLOADED}. */
    void refuse(String reason);
  }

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

  private record Entry(Task task, long rankMs, long sequence, long deadlineMs) {}

  private record Run(long costBytes, long startMs) {}

  private final Loop loop;
  private final TreeSet<Entry> queue =
      new TreeSet<>(Comparator.comparingLong(Entry::rankMs).thenComparingLong(Entry::sequence));
  private final IdentityHashMap<Task, Entry> entriesByTask = new IdentityHashMap<>();
  private final Map<Task, Run> runsByTask = new LinkedHashMap<>();
  private long runningBytes;
  private long waitingBytes;
  private long nextSequence;
  private long pausesEndMs;

  public BulkQueue(Loop loop) {
    this.loop = loop;
  }

  /**
   * Runs {@code task}, which costs at least {@link Costs#BULK_BYTES}, now or later, or refuses it.
   */
  public void submitTask(Task task, boolean holdsLocks) {
    // Waiting operations leave memory for those that run, here and at this server's shards.
    if (waitingBytes > loop.getMemory().getLimitBytes() / 4 / loop.getLoopCount()) {
      refuseTask(task);
      return;
    }
    waitingBytes += task.getCostBytes();
    long nowMs = loop.getMonotonicMs();
    Entry entry =
        holdsLocks
            ? new Entry(task, 0, nextSequence++, nowMs + MAX_HOLDER_WAIT_MS)
            : new Entry(
                task,
                nowMs + task.getCostBytes() / BYTES_PER_RANK_MS,
                nextSequence++,
                nowMs + MAX_WAIT_MS);
    queue.add(entry);
    entriesByTask.put(task, entry);
    startTasks();
  }

  public boolean isWaiting(Task task) {
    return entriesByTask.containsKey(task);
  }

  /** Forgets a task that has ended. */
  public void removeTask(Task task) {
    dequeueTask(task);
    endRun(task);
  }

  /** Notes the end of a transaction that had no bulk operation. */
  public void recordSmallTransaction() {
    long nowMs = loop.getMonotonicMs();
    pausesEndMs =
        Math.min(
            Math.max(pausesEndMs, nowMs) + PAUSE_MS_PER_SMALL_TRANSACTION, nowMs + MAX_PAUSE_MS);
  }

  /** Returns whether about 50 or more small transactions a second have ended recently. */
  public boolean hasSmallTraffic() {
    return pausesEndMs > loop.getMonotonicMs();
  }

  public void tick() {
    if (runsByTask.isEmpty() && queue.isEmpty()) {
      return;
    }
    long nowMs = loop.getMonotonicMs();
    for (Map.Entry<Task, Run> run : List.copyOf(runsByTask.entrySet())) {
      if (nowMs - run.getValue().startMs() >= MAX_RUN_MS) {
        endRun(run.getKey());
      }
    }
    for (Entry entry : queue.stream().filter(waiting -> waiting.deadlineMs() <= nowMs).toList()) {
      refuseTask(entry.task());
    }
  }

  private void refuseTask(Task task) {
    task.refuse(
        "server "
            + loop.getServerId()
            + " has "
            + waitingBytes
            + " bytes of bulk requests waiting");
  }

  private void dequeueTask(Task task) {
    Entry entry = entriesByTask.remove(task);
    if (entry != null) {
      queue.remove(entry);
      waitingBytes -= task.getCostBytes();
    }
  }

  private void endRun(Task task) {
    Run run = runsByTask.remove(task);
    if (run != null) {
      long nowMs = loop.getMonotonicMs();
      long pauseMs =
          Math.min(PAUSE_FACTOR * (nowMs - run.startMs()), run.costBytes() / BYTES_PER_PAUSE_MS);
      loop.schedule(
          Math.min(Math.min(pauseMs, MAX_OPERATION_PAUSE_MS), Math.max(0, pausesEndMs - nowMs)),
          () -> {
            runningBytes -= run.costBytes();
            startTasks();
          });
    }
  }

  private void startTasks() {
    while (runningBytes < WINDOW_BYTES && !queue.isEmpty()) {
      Task task = queue.first().task();
      dequeueTask(task);
      runsByTask.put(task, new Run(task.getCostBytes(), loop.getMonotonicMs()));
      runningBytes += task.getCostBytes();
      task.run();
    }
  }
}
