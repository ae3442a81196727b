package io.probekv.client.internal;

import io.probekv.protocol.control.ShardRequest;
import io.probekv.protocol.control.ShardResult;
import io.probekv.protocol.control.StandbyControl;
import io.probekv.protocol.control.StandbyRequest;
import io.probekv.protocol.control.WriteMode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Changes and polls a standby's control, for the operations of {@link StandbyAdmin}. */
final class StandbyCalls {
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  private static final long POLL_INTERVAL_MICROS = 100_000;

  private final ShardControl shards;
  private final Consumer<StandbyStatus> onProgress;

  StandbyCalls(ShardControl shards, Consumer<StandbyStatus> onProgress) {
    this.shards = shards;
    this.onProgress = onProgress;
  }

  CompletableFuture<ShardResult> fetchState() {
    return shards.sendToFirst(new ShardRequest.GetState(), TIMEOUT);
  }

  CompletableFuture<ShardResult> configure(long id, String source, StandbyControl.Goal goal) {
    return shards.sendToFirst(
        new StandbyRequest.Configure(id, new StandbyControl.Settings(source, goal)), TIMEOUT);
  }

  static StandbyStatus requireUnbroken(StandbyStatus status, String remedy) {
    if (status.state() == StandbyStatus.State.BROKEN) {
      throw new IllegalStateException(String.join("; ", status.problems()) + remedy);
    }
    return status;
  }

  CompletableFuture<StandbyStatus> awaitStatus(Predicate<StandbyStatus> isReached) {
    return awaitState(state -> isReached.test(StandbyStatus.of(state)))
        .thenApply(StandbyStatus::of);
  }

  /** Returns the last status, also after {@code timeoutMicros}. */
  CompletableFuture<StandbyStatus> awaitStatus(
      Predicate<StandbyStatus> isReached, long timeoutMicros) {
    long endMicros = shards.getTransport().getNowMicros() + timeoutMicros;
    return awaitStatus(
        status -> isReached.test(status) || shards.getTransport().getNowMicros() >= endMicros);
  }

  CompletableFuture<ShardResult> awaitState(Predicate<ShardResult> isReached) {
    return pollUntil(
        this::fetchState,
        state -> {
          onProgress.accept(StandbyStatus.of(state));
          return isReached.test(state);
        });
  }

  CompletableFuture<List<ShardResult>> awaitWritable() {
    return pollUntil(
        () -> shards.sendToAll(new ShardRequest.GetState(), TIMEOUT),
        results ->
            results.stream().allMatch(result -> result.mode().kind() != WriteMode.Kind.STANDBY));
  }

  private <T> CompletableFuture<T> pollUntil(
      Supplier<CompletableFuture<T>> fetch, Predicate<T> isReached) {
    CompletableFuture<T> result = new CompletableFuture<>();
    pollOnce(fetch, isReached, result);
    return result;
  }

  private <T> void pollOnce(
      Supplier<CompletableFuture<T>> fetch, Predicate<T> isReached, CompletableFuture<T> result) {
    FeedTransport transport = shards.getTransport();
    Runnable repeat = () -> pollOnce(fetch, isReached, result);
    var unused =
        fetch
            .get()
            .thenAccept(
                value -> {
                  if (isReached.test(value)) {
                    result.complete(value);
                  } else {
                    transport.execute(() -> transport.schedule(POLL_INTERVAL_MICROS, repeat));
                  }
                })
            .whenComplete(
                (value, error) -> {
                  if (error != null) {
                    result.completeExceptionally(error);
                  }
                });
  }
}
