package io.probekv.server.storage;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * Runs the {@link BufferDrainer}, tells callers when their batches are durable, and forces a flush
 * for those that cannot wait for the next run or for RocksDB's own flush.
 */
final class StoreFlusher implements AutoCloseable {
  /** {@code position} is a batch count for buffered batches, and later a sequence of RocksDB. */
  private record Waiter(long position, long deadlineNanos, Runnable onDurable) {}

  /**
   * After an error RocksDB discards one queued flush request a second, and resumes only when none
   * is left.
   */
  private static final long FULL_DISK_RETRY_NANOS = Duration.ofSeconds(5).toNanos();

  private final ArrayDeque<Waiter> bufferWaiters = new ArrayDeque<>();
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private final RocksDatabase database;
  private final WriteBuffer buffer;
  private final BufferDrainer drainer;
  private final ResumeWatchdog watchdog;

  /** Returns false if the disk is full. */
  private final LongPredicate saveDurableSequence;

  private final StorageThread thread;
  private long durableSequence;
  private long earliestWriteNanos = System.nanoTime();
  private boolean isDrainRefused;

  StoreFlusher(
      RocksDatabase database,
      WriteBuffer buffer,
      BufferDrainer drainer,
      DiskSpace diskSpace,
      LongPredicate saveDurableSequence,
      Consumer<Throwable> onFailure) {
    this.database = database;
    this.buffer = buffer;
    this.drainer = drainer;
    this.saveDurableSequence = saveDurableSequence;
    watchdog = new ResumeWatchdog(diskSpace);
    durableSequence = database.getLatestSequence();
    thread = new StorageThread("store-flush", onFailure);
    thread.start(this::runCycle);
  }

  /**
   * Runs {@code onDurable} once the batches written so far are durable, forcing a flush after
   * {@code maxDelay}. Only the thread that writes batches may call it.
   */
  void addWaiter(Duration maxDelay, Runnable onDurable) {
    long deadlineNanos = System.nanoTime() + maxDelay.toNanos();
    long batchCount = buffer.getAddedBatchCount();
    boolean isBuffered = batchCount > buffer.getDrainedBatchCount();
    Waiter waiter =
        new Waiter(
            isBuffered ? batchCount : database.getLatestSequence(), deadlineNanos, onDurable);
    thread.execute(
        () -> {
          collectDrainedWaiters();
          (isBuffered ? bufferWaiters : waiters).add(waiter);
        });
    if (maxDelay.isZero()) {
      buffer.requestDrain();
    }
  }

  /** Makes the thread check whether batches are due. */
  void wakeThread() {
    thread.execute(() -> {});
  }

  /** Drains the buffer first, unless the disk is full. */
  @Override
  public void close() {
    buffer.requestDrain();
    thread.close();
  }

  private boolean runCycle() {
    boolean hasProgressed = false;
    if (System.nanoTime() - earliestWriteNanos >= 0) {
      BufferDrainer.Result result = drainer.runStep();
      hasProgressed = result == BufferDrainer.Result.PROGRESS;
      isDrainRefused = result == BufferDrainer.Result.DISK_FULL;
      if (isDrainRefused) {
        earliestWriteNanos = System.nanoTime() + FULL_DISK_RETRY_NANOS;
      }
    }
    watchdog.checkWrites(isDrainRefused);
    buffer.closeUnusedSnapshots();
    collectDrainedWaiters();
    if (!waiters.isEmpty()) {
      serveWaiters();
    }
    return hasProgressed;
  }

  private void collectDrainedWaiters() {
    while (!bufferWaiters.isEmpty()
        && bufferWaiters.getFirst().position <= buffer.getDrainedBatchCount()) {
      Waiter waiter = bufferWaiters.remove();
      waiters.add(new Waiter(database.getLatestSequence(), waiter.deadlineNanos, waiter.onDurable));
    }
  }

  private void serveWaiters() {
    durableSequence = Math.max(durableSequence, database.getFileSet().findDurableSequence());
    long nowNanos = System.nanoTime();
    if (nowNanos - earliestWriteNanos >= 0
        && waiters.stream()
            .anyMatch(
                waiter ->
                    waiter.position > durableSequence && nowNanos - waiter.deadlineNanos >= 0)) {
      long latestSequence = database.getLatestSequence();
      if (database.flushBatches()) {
        durableSequence = latestSequence;
      } else {
        earliestWriteNanos = System.nanoTime() + FULL_DISK_RETRY_NANOS;
      }
    }
    if (!saveDurableSequence.test(durableSequence)) {
      return;
    }
    while (!waiters.isEmpty() && waiters.getFirst().position <= durableSequence) {
      waiters.remove().onDurable.run();
    }
  }
}
