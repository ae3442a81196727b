package io.probekv.bench.generator;

import io.probekv.bench.driver.TargetErrors;
import io.probekv.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Keeps a fixed number of clients busy: each starts its next operation when the last has ended. */
public final class ClosedLoopGenerator implements TrafficSource {
  private static final int MAX_BACKOFF_MS = 100;

  /**
   * Continues clients without recursion. CompletableFuture's default starts a thread per task on 2
   * cores.
   */
  @SuppressWarnings(
      "UnnecessaryMethodReference") // CompletableFuture replaces the pool itself with its default.
  private static final Executor EXECUTOR = ForkJoinPool.commonPool()::execute;

  private final long endNanos;
  private final IntFunction<CompletableFuture<?>> operation;
  private final Consumer<ErrorCode> errorListener;
  private final List<CompletableFuture<?>> clients = new ArrayList<>();
  private volatile boolean stopped;

  /**
   * {@code operation} takes the client's index. After a failure with an error code the client backs
   * off.
   */
  public ClosedLoopGenerator(
      long endNanos,
      IntFunction<CompletableFuture<?>> operation,
      Consumer<ErrorCode> errorListener) {
    this.endNanos = endNanos;
    this.operation = operation;
    this.errorListener = errorListener;
  }

  public void startClients(int clientCount) {
    for (int i = 0; i < clientCount; i++) {
      CompletableFuture<Boolean> completion = new CompletableFuture<>();
      clients.add(completion);
      runClient(i, completion);
    }
  }

  public boolean isStopped() {
    return stopped || System.nanoTime() - endNanos >= 0;
  }

  @Override
  public void stopArrivals() {
    stopped = true;
  }

  @Override
  public void awaitCompletion() {
    long timeoutNanos =
        Math.max(0, endNanos - System.nanoTime()) + TimeUnit.SECONDS.toNanos(DRAIN_TIMEOUT_SECONDS);
    CompletableFuture.allOf(clients.toArray(CompletableFuture<?>[]::new))
        .orTimeout(timeoutNanos, TimeUnit.NANOSECONDS)
        .join();
  }

  private void runClient(int clientIndex, CompletableFuture<Boolean> completion) {
    if (isStopped()) {
      completion.complete(true);
      return;
    }
    var unused =
        CompletableFuture.completedFuture(clientIndex)
            .thenCompose(operation::apply)
            .whenCompleteAsync(
                (result, error) -> {
                  ErrorCode code = error == null ? null : TargetErrors.findCode(error);
                  if (error == null) {
                    runClient(clientIndex, completion);
                  } else if (code == null) {
                    completion.completeExceptionally(error);
                  } else {
                    errorListener.accept(code);
                    CompletableFuture.delayedExecutor(
                            ThreadLocalRandom.current().nextInt(MAX_BACKOFF_MS),
                            TimeUnit.MILLISECONDS,
                            EXECUTOR)
                        .execute(() -> runClient(clientIndex, completion));
                  }
                },
                EXECUTOR);
  }
}
