package io.probekv.server.storage;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Gives each blocking read a thread at once. Its callers bound the number of reads in progress. */
final class ReadThreads implements Executor, AutoCloseable {
  private static final Duration CLOSE_TIMEOUT = Duration.ofMinutes(1);

  private final ExecutorService pool;

  ReadThreads(Consumer<Throwable> onFailure) {
    pool =
        Executors.newCachedThreadPool(
            task -> {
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
            });
  }

  @Override
  public void execute(Runnable read) {
    pool.execute(read);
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
}
