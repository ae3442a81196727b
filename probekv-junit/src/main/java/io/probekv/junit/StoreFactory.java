package io.probekv.junit;

import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Starts the stores of the next tests while the current one runs. A store is never reused, so no
 * lock, snapshot or setting outlives its test. Thread-safe.
 */
final class StoreFactory implements AutoCloseable {
  private static final int SPARE_COUNT = 2;
  private static final int SHARD_COUNT = 2;
  private static final int HEAP_MB = 256;

  private final Queue<CompletableFuture<TestStore>> spares = new ArrayDeque<>();

  /** A port range stays reserved until the JVM exits, so new ones would run out. */
  private final Queue<Integer> freeBasePorts = new ConcurrentLinkedQueue<>();

  TestStore takeStore() {
    CompletableFuture<TestStore> next;
    synchronized (spares) {
      while (spares.size() <= SPARE_COUNT) {
        spares.add(
            CompletableFuture.supplyAsync(
                this::startStore, task -> new Thread(task, "probekv-test-store").start()));
      }
      next = spares.remove();
    }
    return next.join();
  }

  void deleteStore(TestStore store) {
    try {
      store.getClient().close();
    } finally {
      store.getCluster().close();
    }
    freeBasePorts.add(store.getCluster().getSettings().basePort());
  }

  @Override
  public void close() {
    synchronized (spares) {
      while (!spares.isEmpty()) {
        // A spare that has failed to start affects no test.
        spares.remove().thenAccept(this::deleteStore).exceptionally(failure -> null).join();
      }
    }
  }

  private TestStore startStore() {
    int basePort = Objects.requireNonNullElse(freeBasePorts.poll(), 0);
    try {
      return new TestStore(
          LocalCluster.startShortLived(
              new ClusterSettings(1, SHARD_COUNT, basePort, 0, "", 1, HEAP_MB, List.of())));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
