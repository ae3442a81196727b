package io.probekv.bench.driver;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Runs the batches of a load or an audit, with a limit for each server. With only a total limit,
 * every batch in flight accumulates at the slowest server, which overloads it and idles the others.
 */
final class BatchScheduler {
  /** The batches in flight at one server, from all machines together. */
  static final int SERVER_CONCURRENCY = 16;

  private static final int MACHINE_CONCURRENCY = 48;
  private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private final Map<Integer, ServerQueue> queuesByServerId = new HashMap<>();
  private final int maxInFlightCount;

  /**
   * A machine whose share of a server is less than one batch pauses after each, for this multiple
   * of the batch's duration.
   */
  private final double pauseFactor;

  BatchScheduler(int machineCount) {
    maxInFlightCount = Math.max(1, SERVER_CONCURRENCY / machineCount);
    pauseFactor = Math.max(0, (double) machineCount / SERVER_CONCURRENCY - 1);
  }

  void addBatch(int serverId, Supplier<CompletableFuture<?>> batch) {
    queuesByServerId.computeIfAbsent(serverId, unused -> new ServerQueue()).batches.add(batch);
  }

  /** Runs all batches, and waits for them. Throws if one has failed. */
  void runBatches() {
    // Shuffled, so that machines do not visit servers and shards in the same order.
    List<ServerQueue> queues = new ArrayList<>(queuesByServerId.values());
    Collections.shuffle(queues);
    queues.forEach(queue -> Collections.shuffle(queue.batches));
    BoundedTasks tasks = new BoundedTasks(MACHINE_CONCURRENCY);
    while (!queues.isEmpty()) {
      long nowNanos = System.nanoTime();
      // The server with the most batches left determines the duration.
      queues.stream()
          .filter(queue -> queue.isReady(nowNanos))
          .max(Comparator.comparingInt(queue -> queue.batches.size()))
          .ifPresentOrElse(
              queue -> tasks.submitTask(queue::startBatch),
              () -> LockSupport.parkNanos(POLL_INTERVAL_NANOS));
      queues.removeIf(queue -> queue.batches.isEmpty());
    }
    tasks.awaitTasks();
  }

  /** Only the thread of {@link #runBatches} uses {@code batches}. */
  private final class ServerQueue {
    final List<Supplier<CompletableFuture<?>>> batches = new ArrayList<>();
    private int inFlightCount;
    private long readyNanos = System.nanoTime();

    synchronized boolean isReady(long nowNanos) {
      return inFlightCount < maxInFlightCount && nowNanos - readyNanos >= 0;
    }

    CompletableFuture<?> startBatch() {
      synchronized (this) {
        inFlightCount++;
      }
      long startNanos = System.nanoTime();
      return batches
          .remove(batches.size() - 1)
          .get()
          .whenComplete((result, error) -> finishBatch(startNanos));
    }

    private synchronized void finishBatch(long startNanos) {
      long nowNanos = System.nanoTime();
      inFlightCount--;
      readyNanos =
          nowNanos
              + Math.min(MAX_PAUSE_NANOS, (long) (pauseFactor * (double) (nowNanos - startNanos)));
    }
  }
}
