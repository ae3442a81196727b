package io.probekv.server.standby;

import io.probekv.client.ProbeKvClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A repeated call of the primary, of which one runs at a time. */
final class SourceTask {
  static final long RETRY_INTERVAL_MICROS = 500_000;

  /** How long a request is repeated after failures. A slow reply is no failure. */
  static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(1);

  private final StandbyWorker worker;
  private @Nullable Throwable error;
  private long nextStartMicros = Long.MIN_VALUE;
  private boolean isRunning;
  private boolean hasEnded;
  private boolean hasSucceeded;

  SourceTask(StandbyWorker worker) {
    this.worker = worker;
  }

  /** Returns the failure of the last call that has ended, or null. */
  @Nullable Throwable findError() {
    return error;
  }

  boolean hasEnded() {
    return hasEnded;
  }

  boolean hasSucceeded() {
    return hasSucceeded;
  }

  /** Starts {@code call}, unless the last one ended less than {@code intervalMicros} ago. */
  <T> void startIfDue(
      long intervalMicros,
      Function<ProbeKvClient, CompletableFuture<T>> call,
      Consumer<T> onResult) {
    runIfDue(intervalMicros, () -> worker.callSource(call).thenAccept(onResult));
  }

  /** Repeats {@code call} until it succeeds. */
  <T> void startUnlessDone(
      Function<ProbeKvClient, CompletableFuture<T>> call, Consumer<T> onResult) {
    if (!hasSucceeded) {
      startIfDue(RETRY_INTERVAL_MICROS, call, onResult);
    }
  }

  void runIfDue(long intervalMicros, Supplier<CompletableFuture<?>> start) {
    if (isRunning || worker.transport.getNowMicros() < nextStartMicros) {
      return;
    }
    isRunning = true;
    var unused =
        start
            .get()
            .whenComplete(
                (result, failure) -> {
                  error = failure;
                  isRunning = false;
                  hasEnded = true;
                  hasSucceeded |= failure == null;
                  nextStartMicros =
                      worker.transport.getNowMicros()
                          + (failure == null ? intervalMicros : RETRY_INTERVAL_MICROS);
                });
  }

  /** Ends the current interval between two calls. */
  void skipInterval() {
    nextStartMicros = Long.MIN_VALUE;
  }
}
