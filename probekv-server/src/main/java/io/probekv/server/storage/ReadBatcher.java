package io.probekv.server.storage;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Gives the short reads of one loop's turn to one thread. Waking a thread and the loop costs more
 * than a read from the page cache. Reads that wait for the disk get a thread each, so that they
 * overlap.
 */
final class ReadBatcher {
  /** A read that takes longer has waited for the disk. */
  private static final Duration MAX_CACHED_READ = Duration.ofNanos(150_000);

  private static final int MAX_BATCH_SIZE = 16;

  private final Executor readThreads;
  private final Executor loopExecutor;

  /** Each returns the callback that takes its result. Only the loop uses the list. */
  private final List<Supplier<Runnable>> pendingReads = new ArrayList<>();

  private volatile boolean wasLastReadSlow;

  ReadBatcher(Executor readThreads, Executor loopExecutor) {
    this.readThreads = readThreads;
    this.loopExecutor = loopExecutor;
  }

  /** Runs on the loop. */
  <T> void addRead(Supplier<T> task, Consumer<T> onRead) {
    pendingReads.add(
        () -> {
          T result = task.get();
          return () -> onRead.accept(result);
        });
    if (pendingReads.size() == 1) {
      loopExecutor.execute(this::submitPendingReads);
    }
  }

  private void submitPendingReads() {
    submitReads(List.copyOf(pendingReads), wasLastReadSlow ? 1 : MAX_BATCH_SIZE);
    pendingReads.clear();
  }

  private void submitReads(List<Supplier<Runnable>> reads, int batchSize) {
    for (int start = 0; start < reads.size(); start += batchSize) {
      List<Supplier<Runnable>> batch =
          reads.subList(start, Math.min(reads.size(), start + batchSize));
      readThreads.execute(() -> runBatch(batch));
    }
  }

  private void runBatch(List<Supplier<Runnable>> reads) {
    List<Runnable> callbacks = new ArrayList<>(reads.size());
    boolean isSlow = false;
    while (callbacks.size() < reads.size() && !isSlow) {
      long startNanos = System.nanoTime();
      callbacks.add(reads.get(callbacks.size()).get());
      isSlow = System.nanoTime() - startNanos > MAX_CACHED_READ.toNanos();
    }
    wasLastReadSlow = isSlow;
    submitReads(reads.subList(callbacks.size(), reads.size()), 1);
    loopExecutor.execute(() -> callbacks.forEach(Runnable::run));
  }
}
