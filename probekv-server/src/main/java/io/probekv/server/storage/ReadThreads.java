package io.probekv.server.storage;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Runs blocking reads, none of which waits for another to end. Its callers bound their number.
 *
 * <p>Only one thread is woken at a time, and it wakes the next if it leaves reads in the queue.
 * While the CPUs are busy that takes long, so threads that finish a read take most of the queued
 * ones without a context switch. See journal/decisions/cold-data.md.
 */
final class ReadThreads implements Executor, AutoCloseable {
  private static final Duration CLOSE_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

  private final Queue<Runnable> reads = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isThreadWaking = new AtomicBoolean();
  private final ExecutorService pool;

  ReadThreads(Consumer<Throwable> onFailure) {
    pool =
        new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            IDLE_TIMEOUT.toSeconds(),
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            task -> createThread(task, onFailure),
            // After close() has begun, the running threads empty the queue.
            new ThreadPoolExecutor.DiscardPolicy());
  }

  @Override
  public void execute(Runnable read) {
    reads.add(read);
    wakeThreadIfNeeded();
  }

  /** Waits for the reads in progress, which must end before RocksDB closes. */
  @Override
  public void close() {
    pool.shutdown();
    try {
      if (!pool.awaitTermination(CLOSE_TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
        throw new IllegalStateException(
            "a read of the store did not end within " + CLOSE_TIMEOUT.toSeconds() + " s");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while reads of the store were in progress", e);
    }
  }

  private void wakeThreadIfNeeded() {
    if (!reads.isEmpty() && isThreadWaking.compareAndSet(false, true)) {
      pool.execute(this::runReads);
    }
  }

  private void runReads() {
    isThreadWaking.set(false);
    for (Runnable read = reads.poll(); read != null; read = reads.poll()) {
      wakeThreadIfNeeded();
      read.run();
    }
  }

  private static Thread createThread(Runnable task, Consumer<Throwable> onFailure) {
    Thread thread = new Thread(task, "probekv-store-read");
    thread.setDaemon(true);
    thread.setUncaughtExceptionHandler(
        (failedThread, error) -> {
          // A loop that has stopped refuses the result, which nobody waits for.
          if (!(error instanceof RejectedExecutionException)) {
            onFailure.accept(error);
          }
        });
    return thread;
  }
}
