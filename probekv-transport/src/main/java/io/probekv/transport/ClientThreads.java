package io.probekv.transport;

import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.concurrent.Future;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The event loop threads of outgoing connections, and the errors of their tasks. */
public final class ClientThreads {
  public static final Reply.Failure CLIENT_CLOSED =
      Reply.Failure.of(ErrorCode.ERR, "the client is closed");

  private ClientThreads() {}

  private static final class LoopThread extends FastThreadLocalThread {
    LoopThread(Runnable task, String name) {
      super(task, name);
    }
  }

  @SuppressWarnings("deprecation") // Netty 4.1 lacks the replacement of NioEventLoopGroup.
  public static EventLoopGroup createLoops(int threadCount) {
    DefaultThreadFactory factory =
        new DefaultThreadFactory("probekv-client", true) {
          @Override
          protected Thread newThread(Runnable task, String name) {
            return new LoopThread(task, name);
          }
        };
    return new io.netty.channel.nio.NioEventLoopGroup(threadCount, factory);
  }

  public static void stopLoops(EventLoopGroup loops) {
    Future<?> termination = loops.shutdownGracefully(0, 5, TimeUnit.SECONDS);
    if (!(Thread.currentThread() instanceof LoopThread)) {
      termination.syncUninterruptibly();
    }
  }

  public static void logError(Throwable error) {
    System.getLogger(ClientThreads.class.getName())
        .log(System.Logger.Level.ERROR, "A task of the probekv client failed", error);
  }

  /** Wraps a task whose errors would otherwise stay in a future that nobody reads. */
  public static Runnable logErrors(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (Throwable e) {
        logError(e);
      }
    };
  }

  public static void requireBlockingAllowed() {
    if (Thread.currentThread() instanceof LoopThread) {
      throw new IllegalStateException(
          "a blocking call on the client's event loop would never return; use the asynchronous form");
    }
  }

  /** Throws {@code failure} as it is, since a Kotlin or Scala function may throw a checked one. */
  @SuppressWarnings("unchecked")
  public static <E extends Throwable> RuntimeException throwUnchecked(Throwable failure) throws E {
    throw (E) failure;
  }

  public static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }

  /**
   * Like {@code whenComplete}, which would wrap each failure in a new exception with a stack trace.
   * In overload that costs more than the refused attempt.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The actions report through other futures.
  public static <T extends @Nullable Object> void runOnCompletion(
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
