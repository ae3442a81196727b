package io.probekv.bench.driver;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs asynchronous tasks with bounded concurrency, for one submitting thread. */
public final class BoundedTasks {
  private final int maxConcurrency;
  private final Semaphore permits;
  private volatile @Nullable Throwable failure;

  public BoundedTasks(int maxConcurrency) {
    this.maxConcurrency = maxConcurrency;
    permits = new Semaphore(maxConcurrency);
  }

  /** Waits for capacity and starts {@code task}. Throws if an earlier task has failed. */
  public void submitTask(Supplier<CompletableFuture<?>> task) {
    permits.acquireUninterruptibly();
    throwIfFailed();
    var unused =
        task.get()
            .whenComplete(
                (result, error) -> {
                  if (error != null) {
                    failure = error;
                  }
                  permits.release();
                });
  }

  /** Waits for every submitted task. Throws if one has failed. */
  public void awaitTasks() {
    permits.acquireUninterruptibly(maxConcurrency);
    permits.release(maxConcurrency);
    throwIfFailed();
  }

  private void throwIfFailed() {
    Throwable error = failure;
    if (error != null) {
      throw new IllegalStateException(error.getMessage(), error);
    }
  }
}
