package io.probekv.client;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.concurrent.Future;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The client's event loop threads, and the boundary between them and blocking callers. */
final class ClientThreads {
  static final Reply.Failure CLIENT_CLOSED =
      Reply.Failure.of(ErrorCode.ERR, "the client is closed");

  private ClientThreads() {}

  private static final class LoopThread extends FastThreadLocalThread {
    LoopThread(Runnable task, String name) {
      super(task, name);
    }
  }

  static EventLoopGroup createLoops(int threadCount) {
    DefaultThreadFactory factory =
        new DefaultThreadFactory("probekv-client", true) {
          @Override
          protected Thread newThread(Runnable task, String name) {
            return new LoopThread(task, name);
          }
        };
    return new MultiThreadIoEventLoopGroup(threadCount, factory, NioIoHandler.newFactory());
  }

  static void stopLoops(EventLoopGroup loops) {
    Future<?> termination = loops.shutdownGracefully(0, 5, TimeUnit.SECONDS);
    if (!(Thread.currentThread() instanceof LoopThread)) {
      termination.syncUninterruptibly();
    }
  }

  static void requireBlockingAllowed() {
    if (Thread.currentThread() instanceof LoopThread) {
      throw new IllegalStateException(
          "a blocking call on the client's event loop would never return; use the asynchronous form");
    }
  }

  /**
   * Starts {@code operation} and waits for it. An interrupt does not end the wait, which would lose
   * a commit's outcome.
   */
  static <T extends @Nullable Object> T awaitResult(Supplier<CompletableFuture<T>> operation) {
    requireBlockingAllowed();
    try {
      return operation.get().join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof ProbeKvException failure) {
        throw new ProbeKvException(failure.toFailure(), failure.getCause(), true);
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }
}
