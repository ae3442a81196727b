package io.probekv.transport;

import io.netty.channel.EventLoop;
import io.probekv.protocol.wire.Handshake;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** The production {@link ClientRuntime}. {@code sslContext} is null for plain TCP. */
public record NettyRuntime(
    EventLoop eventLoop, @Nullable SSLContext sslContext, HostResolver resolver)
    implements ClientRuntime {
  public NettyRuntime(EventLoop eventLoop, @Nullable SSLContext sslContext) {
    this(eventLoop, sslContext, HostResolver.SYSTEM);
  }

  @Override
  public boolean isOnLoop() {
    return eventLoop.inEventLoop();
  }

  /** Runs or rejects {@code task}. Netty does neither if it is queued as the loop terminates. */
  @Override
  public void execute(Runnable task) {
    AtomicBoolean isClaimed = new AtomicBoolean();
    eventLoop.execute(
        () -> {
          if (!isClaimed.getAndSet(true)) {
            task.run();
          }
        });
    if (eventLoop.isShutdown() && !isClaimed.getAndSet(true)) {
      throw new RejectedExecutionException("the event loop has shut down");
    }
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // Tasks report through their own futures.
  public void schedule(long delayMicros, Runnable task) {
    eventLoop.schedule(ClientThreads.logErrors(task), delayMicros, TimeUnit.MICROSECONDS);
  }

  @Override
  public Runnable startTimer(long delayMicros, Runnable task) {
    Future<?> timer =
        eventLoop.schedule(ClientThreads.logErrors(task), delayMicros, TimeUnit.MICROSECONDS);
    return () -> timer.cancel(false);
  }

  @Override
  public void reportError(Throwable error) {
    ClientThreads.logError(error);
  }

  @Override
  public long getMonotonicMicros() {
    return System.nanoTime() / 1000;
  }

  @Override
  public RandomGenerator getRandom() {
    return ThreadLocalRandom.current();
  }

  @Override
  public Transport createTransport(
      String address, Handshake.Client handshake, Transport.Listener listener) {
    return new NettyTransport(this, Addresses.parseAddress(address), handshake, listener);
  }
}
