package io.probekv.server.storage;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.probekv.core.runtime.Loop;
import io.probekv.core.storage.LogStore;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.log.LogSettings;
import io.probekv.protocol.peer.LogEntry;
import io.probekv.protocol.wire.ClusterVersions;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Real storage in a directory, with the test's thread as its only loop. */
final class StorageFixture implements AutoCloseable {
  final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  final SimpleMeterRegistry meters = new SimpleMeterRegistry();
  final ServerStorage storage;
  final LogStore log;
  final Store store;
  private final LinkedBlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final DataDirectory directory;

  StorageFixture(Path dataDirectory, Path syncCounterDirectory) throws IOException {
    this(dataDirectory, syncCounterDirectory, ClusterVersions.THIRD, 16 << 20);
  }

  StorageFixture(
      Path dataDirectory, Path syncCounterDirectory, int clusterVersion, long memoryBytes)
      throws IOException {
    directory = DataDirectory.open(dataDirectory);
    directory.writeIdentity(new ServerIdentity(-7, 1));
    storage =
        ServerStorage.open(
            directory,
            /* isClockIntact= */ true,
            1,
            new StorageSettings(
                memoryBytes,
                new LogSettings(64 << 10, 256 << 10, 100_000),
                0,
                syncCounterDirectory),
            meters,
            fatalErrors::add);
    storage.setClusterVersion(clusterVersion);
    Loop loop =
        (Loop)
            Proxy.newProxyInstance(
                Loop.class.getClassLoader(),
                new Class<?>[] {Loop.class},
                (proxy, method, arguments) ->
                    switch (method.getName()) {
                      case "getLoopIndex" -> 0;
                      case "runAtTurnEnd" -> tasks.add((Runnable) arguments[0]);
                      default -> throw new UnsupportedOperationException(method.getName());
                    });
    log = storage.openLogStore(loop, tasks::add);
    store = storage.openStore(tasks::add);
  }

  /** Starts {@code operation} and runs the loop until it calls back. */
  void awaitCallback(Consumer<Runnable> operation) throws InterruptedException {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    operation.accept(() -> result.complete(true));
    awaitResult(result);
  }

  void writeBatch(StoreBatch batch) throws InterruptedException {
    awaitCallback(onWritten -> store.write(batch, onWritten));
  }

  double readGauge(String name) {
    return meters.get(name).gauge().value();
  }

  List<LogEntry> readEntries(int groupId, long firstIndex) throws InterruptedException {
    CompletableFuture<List<LogEntry>> result = new CompletableFuture<>();
    log.readEntries(groupId, firstIndex, Long.MAX_VALUE, Integer.MAX_VALUE, result::complete);
    return awaitResult(result);
  }

  private <T> T awaitResult(CompletableFuture<T> result) throws InterruptedException {
    while (!result.isDone()) {
      Objects.requireNonNull(
              tasks.poll(30, TimeUnit.SECONDS), () -> "timeout; fatal errors: " + fatalErrors)
          .run();
    }
    return result.join();
  }

  @Override
  public void close() throws IOException {
    storage.close();
    directory.close();
  }
}
