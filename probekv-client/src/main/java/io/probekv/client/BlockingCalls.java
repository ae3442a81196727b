package io.probekv.client;

import io.probekv.client.internal.Conversions;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.transport.ClientThreads;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Waits on an application's thread for the result of an event loop. */
final class BlockingCalls {
  static final Reply.Failure INTERRUPTED =
      Reply.Failure.of(ErrorCode.ERR, "the calling thread was interrupted");

  private BlockingCalls() {}

  /** Starts {@code operation} and waits for it, through any interrupt. */
  static <T extends @Nullable Object> T awaitResult(Supplier<CompletableFuture<T>> operation) {
    return awaitResult(operation, () -> {});
  }

  /**
   * Starts {@code operation} and waits for it. An interrupt runs {@code onInterrupt} and stays set.
   * It does not end the wait, which would lose a commit's outcome.
   */
  static <T extends @Nullable Object> T awaitResult(
      Supplier<CompletableFuture<T>> operation, Runnable onInterrupt) {
    ClientThreads.requireBlockingAllowed();
    if (Thread.currentThread().isInterrupted()) {
      onInterrupt.run();
    }
    CompletableFuture<T> result = operation.get();
    try {
      try {
        return result.get();
      } catch (InterruptedException e) {
        onInterrupt.run();
        Thread.currentThread().interrupt();
        return result.join();
      }
    } catch (ExecutionException | CompletionException e) {
      throw ClientThreads.throwUnchecked(
          addStackTrace(Objects.requireNonNullElse(e.getCause(), e)));
    }
  }

  /**
   * Returns a copy of a {@link ProbeKvException} with this thread's stack, or else {@code failure}.
   */
  static Throwable addStackTrace(Throwable failure) {
    if (!(failure instanceof ProbeKvException error)) {
      return failure;
    }
    Throwable copy = new ProbeKvException(Conversions.toFailure(error), error.getCause(), true);
    Arrays.stream(error.getSuppressed()).forEach(copy::addSuppressed);
    return copy;
  }
}
