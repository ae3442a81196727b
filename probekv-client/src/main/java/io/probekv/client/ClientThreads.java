package io.probekv.client;

import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.concurrent.Future;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The client's event loop threads, and the boundary between them and blocking callers. */
final class ClientThreads {
  static final Reply.Failure CLIENT_CLOSED =
      Reply.Failure.of(ErrorCode.ERR, "the client is closed");
  static final Reply.Failure INTERRUPTED =
      Reply.Failure.of(ErrorCode.ERR, "the calling thread was interrupted");

  private ClientThreads() {}

  private static final class LoopThread extends FastThreadLocalThread {
    LoopThread(Runnable task, String name) {
      super(task, name);
    }
  }

  @SuppressWarnings("deprecation") // Netty 4.1 lacks the replacement of NioEventLoopGroup.
  static EventLoopGroup createLoops(int threadCount) {
    DefaultThreadFactory factory =
        new DefaultThreadFactory("probekv-client", true) {
          @Override
          protected Thread newThread(Runnable task, String name) {
            return new LoopThread(task, name);
          }
        };
    return new io.netty.channel.nio.NioEventLoopGroup(threadCount, factory);
  }

  static void stopLoops(EventLoopGroup loops) {
    Future<?> termination = loops.shutdownGracefully(0, 5, TimeUnit.SECONDS);
    if (!(Thread.currentThread() instanceof LoopThread)) {
      termination.syncUninterruptibly();
    }
  }

  static void logError(Throwable error) {
    System.getLogger(ProbeKvClient.class.getName())
        .log(System.Logger.Level.ERROR, "A task of the probekv client failed", error);
  }

  /** Wraps a task whose errors would otherwise stay in a future that nobody reads. */
  static Runnable logErrors(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (Throwable e) {
        logError(e);
      }
    };
  }

  static void requireBlockingAllowed() {
    if (Thread.currentThread() instanceof LoopThread) {
      throw new IllegalStateException(
          "a blocking call on the client's event loop would never return; use the asynchronous form");
    }
  }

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
    requireBlockingAllowed();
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
      throw throwUnchecked(addStackTrace(Objects.requireNonNullElse(e.getCause(), e)));
    }
  }

  /**
   * Returns a copy of a {@link ProbeKvException} with this thread's stack, or else {@code failure}.
   */
  static Throwable addStackTrace(Throwable failure) {
    if (!(failure instanceof ProbeKvException error)) {
      return failure;
    }
    Throwable copy = new ProbeKvException(error.toFailure(), error.getCause(), true);
    Arrays.stream(error.getSuppressed()).forEach(copy::addSuppressed);
    return copy;
  }

  /** Throws {@code failure} as it is, since a Kotlin or Scala function may throw a checked one. */
  @SuppressWarnings("unchecked")
  static <E extends Throwable> RuntimeException throwUnchecked(Throwable failure) throws E {
    throw (E) failure;
  }

  static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }

  /**
   * Like {@code whenComplete}, which would wrap each failure in a new exception with a stack trace.
   * In overload that costs more than the refused attempt.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The actions report through other futures.
  static <T extends @Nullable Object> void runOnCompletion(
      CompletableFuture<T> future, BiConsumer<? super T, @Nullable Throwable> action) {
    future.handle(
        (value, failure) -> {
          try {
            action.accept(value, failure);
          } catch (Throwable e) {
            logError(e);
          }
          return null;
        });
  }
}
