package io.probekv.server.storage;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * A thread that runs blocking tasks in order, and a cycle after them and periodically. Its first
 * failure ends it and is reported. The flow control of replication bounds its queue.
 */
final class StorageThread implements Executor, AutoCloseable {
  private static final long IDLE_CYCLE_INTERVAL_MS = 200;
  private final LinkedBlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();
  private final String name;
  private final Consumer<Throwable> onFailure;
  private boolean closing;

  StorageThread(String name, Consumer<Throwable> onFailure) {
    this.name = name;
    this.onFailure = onFailure;
  }

  /** Starts the thread. {@code cycle} returns whether it must run again without waiting. */
  void start(BooleanSupplier cycle) {
    Thread thread = new Thread(() -> runCycles(cycle), "probekv-" + name);
    thread.setDaemon(true);
    thread.setUncaughtExceptionHandler((failedThread, error) -> onFailure.accept(error));
    thread.start();
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  /** Runs the tasks that are queued now. Only the cycle may call it. */
  void runQueuedTasks() {
    for (int remaining = tasks.size(); remaining > 0; remaining--) {
      tasks.remove().run();
    }
  }

  /** Waits for the queued tasks. It does not interrupt, because that would close file channels. */
  @Override
  public void close() {
    execute(() -> closing = true);
    stopped.join();
  }

  private void runCycles(BooleanSupplier cycle) {
    try {
      boolean hasWork = false;
      while (hasWork || !closing) {
        Runnable task = tasks.poll(hasWork ? 0 : IDLE_CYCLE_INTERVAL_MS, TimeUnit.MILLISECONDS);
        if (task != null) {
          task.run();
          runQueuedTasks();
        }
        hasWork = cycle.getAsBoolean();
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException("storage thread " + name + " was interrupted", e);
    } finally {
      stopped.complete(true);
    }
  }
}
