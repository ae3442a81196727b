package io.probekv.server.storage;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * Tells callers when their batches are durable, and forces a flush for those that cannot wait for
 * RocksDB's own.
 */
final class StoreFlusher implements AutoCloseable {
  private record Waiter(long sequence, long deadlineNanos, Runnable onDurable) {}

  /**
   * After an error RocksDB discards one queued flush request a second, and resumes only when none
   * is left.
   */
  private static final long FULL_DISK_RETRY_NANOS = Duration.ofSeconds(5).toNanos();

  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private final RocksDatabase database;

  /** Returns false if the disk is full. */
  private final LongPredicate saveDurableSequence;

  private final StorageThread thread;
  private long durableSequence;
  private long earliestFlushNanos = System.nanoTime();

  StoreFlusher(
      RocksDatabase database, LongPredicate saveDurableSequence, Consumer<Throwable> onFailure) {
    this.database = database;
    this.saveDurableSequence = saveDurableSequence;
    durableSequence = database.getLatestSequence();
    thread = new StorageThread("store-flush", onFailure);
    thread.start(this::runCycle);
  }

  /**
   * Runs {@code onDurable} once the batches applied so far are durable, forcing a flush after
   * {@code maxDelay}.
   */
  void addWaiter(Duration maxDelay, Runnable onDurable) {
    Waiter waiter =
        new Waiter(database.getLatestSequence(), System.nanoTime() + maxDelay.toNanos(), onDurable);
    thread.execute(() -> waiters.add(waiter));
  }

  @Override
  public void close() {
    thread.close();
  }

  private boolean runCycle() {
    if (waiters.isEmpty()) {
      return false;
    }
    durableSequence = Math.max(durableSequence, database.findDurableSequence());
    long nowNanos = System.nanoTime();
    if (nowNanos - earliestFlushNanos >= 0
        && waiters.stream()
            .anyMatch(
                waiter ->
                    waiter.sequence > durableSequence && nowNanos - waiter.deadlineNanos >= 0)) {
      long latestSequence = database.getLatestSequence();
      if (database.flushBatches()) {
        durableSequence = latestSequence;
      } else {
        earliestFlushNanos = System.nanoTime() + FULL_DISK_RETRY_NANOS;
      }
    }
    if (!saveDurableSequence.test(durableSequence)) {
      return false;
    }
    while (!waiters.isEmpty() && waiters.getFirst().sequence <= durableSequence) {
      waiters.remove().onDurable.run();
    }
    return false;
  }
}
