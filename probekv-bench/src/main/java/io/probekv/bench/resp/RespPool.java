package io.probekv.bench.resp;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.SimpleChannelPool;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.redis.RedisBulkStringAggregator;
import io.netty.handler.codec.redis.RedisDecoder;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.Future;
import io.probekv.bench.driver.Retries;
import io.probekv.bench.resp.RespConnection.Pipeline;
import io.probekv.client.ProbeKvException;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.cluster.ClusterMap;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Plaintext RESP connections, spread round-robin over the servers as behind a load balancer. Each
 * event loop has its own pool; the generator's in-flight limit bounds the waiters.
 *
 * <p>With chaining, a transaction passes its connection to the oldest waiter when it sends its
 * commit, so that the commit and the waiter's first commands are one pipeline. The waiter holds no
 * lock yet, so its wait for that commit cannot be part of a deadlock.
 */
public final class RespPool implements AutoCloseable {
  private static final int READ_TIMEOUT_SECONDS = 15;

  /** A waiter that no commit has taken within this time gets a connection of its own. */
  private static final long CHAIN_TIMEOUT_NANOS = 1_000_000;

  private static final AttributeKey<RespConnection> CONNECTION =
      AttributeKey.valueOf(RespPool.class, "connection");
  private final EventLoopGroup loops;
  private final List<InetSocketAddress> addresses;
  private final boolean chainsTransactions;
  private final List<LoopPool> pools = new ArrayList<>();
  private final AtomicInteger nextAddressIndex = new AtomicInteger();

  /**
   * Connects on demand to the RESP port, which follows the advertised one, of each server in {@code
   * map}.
   */
  public RespPool(
      ClusterMap map, int threadCount, int connectionCount, boolean chainsTransactions) {
    this.chainsTransactions = chainsTransactions;
    addresses =
        map.servers().stream()
            .map(server -> URI.create("redis://" + server.address()))
            .map(uri -> new InetSocketAddress(uri.getHost(), uri.getPort() + 1))
            .toList();
    loops = new MultiThreadIoEventLoopGroup(threadCount, NioIoHandler.newFactory());
    for (int i = 0; i < threadCount; i++) {
      pools.add(new LoopPool(loops.next(), Math.max(1, connectionCount / threadCount)));
    }
  }

  /** Gives {@code action} a connection until it sends a commit or its future completes. */
  <T> CompletableFuture<T> useConnection(Function<Lease, CompletableFuture<T>> action) {
    LoopPool pool = pools.get(ThreadLocalRandom.current().nextInt(pools.size()));
    Waiter waiter = new Waiter(System.nanoTime(), new CompletableFuture<>());
    CompletableFuture<T> result =
        waiter
            .lease()
            .thenCompose(
                lease -> {
                  Retries.checkPoolTimeout(waiter.queuedNanos());
                  return action.apply(lease);
                })
            .whenComplete(
                (value, error) -> {
                  if (!waiter.lease().isCompletedExceptionally()) {
                    pool.runOnLoop(waiter.lease().join()::releaseConnection);
                  }
                });
    pool.loop.execute(() -> pool.addWaiter(waiter));
    return result;
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private record Waiter(long queuedNanos, CompletableFuture<Lease> lease) {}

  /** The exclusive use of one connection. Thread-safe. */
  static final class Lease {
    private final LoopPool pool;
    private final Channel channel;
    private final RespConnection connection;
    private boolean isTransferred;

    private Lease(LoopPool pool, Channel channel) {
      this.pool = pool;
      this.channel = channel;
      this.connection = channel.attr(CONNECTION).get();
    }

    /**
     * Returns the bulk replies in order. Fails with the first error reply, or with {@code
     * disconnectCode}.
     */
    CompletableFuture<List<byte @Nullable []>> sendPipeline(
        Pipeline pipeline, ErrorCode disconnectCode) {
      pool.runOnLoop(
          () -> {
            connection.writePipeline(pipeline, disconnectCode);
            connection.flushOutput();
          });
      return pipeline.getResult();
    }

    /** Sends the last pipeline of this lease, which ends its transaction. */
    CompletableFuture<?> sendCommit(Pipeline pipeline) {
      pool.runOnLoop(
          () -> {
            connection.writePipeline(pipeline, ErrorCode.OUTCOME_UNKNOWN);
            Waiter successor = channel.isActive() ? pool.pollSuccessor() : null;
            if (successor != null) {
              isTransferred = true;
              successor.lease().complete(new Lease(pool, channel));
            }
            connection.flushOutput();
          });
      return pipeline.getResult();
    }

    private void releaseConnection() {
      if (!isTransferred) {
        var unused = pool.release(channel);
        pool.endLease();
      }
    }
  }

  private final class LoopPool extends SimpleChannelPool {
    private final EventLoop loop;
    private final int maxLeaseCount;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private int leaseCount;
    private boolean isTimerScheduled;
    private boolean isServingWaiters;

    LoopPool(EventLoop loop, int maxLeaseCount) {
      super(new Bootstrap().group(loop).channel(NioSocketChannel.class), new Initializer());
      this.loop = loop;
      this.maxLeaseCount = maxLeaseCount;
    }

    @Override
    protected ChannelFuture connectChannel(Bootstrap bootstrap) {
      return bootstrap.connect(
          addresses.get(Math.floorMod(nextAddressIndex.getAndIncrement(), addresses.size())));
    }

    void runOnLoop(Runnable task) {
      if (loop.inEventLoop()) {
        task.run();
      } else {
        loop.execute(task);
      }
    }

    void addWaiter(Waiter waiter) {
      waiters.add(waiter);
      serveWaiters();
    }

    @Nullable Waiter pollSuccessor() {
      return chainsTransactions ? waiters.poll() : null;
    }

    void endLease() {
      leaseCount--;
      serveWaiters();
    }

    private void serveWaiters() {
      // A waiter that fails at once ends its lease inside this call.
      if (isServingWaiters) {
        return;
      }
      isServingWaiters = true;
      while (!waiters.isEmpty() && leaseCount < maxLeaseCount) {
        long remainingNanos =
            waiters.element().queuedNanos() + CHAIN_TIMEOUT_NANOS - System.nanoTime();
        if (chainsTransactions && waiters.size() <= leaseCount && remainingNanos > 0) {
          startTimer(remainingNanos);
          break;
        }
        startLease(waiters.remove());
      }
      isServingWaiters = false;
    }

    private void startTimer(long delayNanos) {
      if (!isTimerScheduled) {
        isTimerScheduled = true;
        var unused =
            loop.schedule(
                () -> {
                  isTimerScheduled = false;
                  serveWaiters();
                },
                delayNanos,
                TimeUnit.NANOSECONDS);
      }
    }

    private void startLease(Waiter waiter) {
      leaseCount++;
      Future<Channel> acquisition = acquire();
      acquisition.addListener(
          done -> {
            if (done.isSuccess()) {
              waiter.lease().complete(new Lease(this, acquisition.getNow()));
            } else {
              endLease();
              waiter
                  .lease()
                  .completeExceptionally(
                      new ProbeKvException(
                          ErrorCode.UNAVAILABLE, "cannot open a RESP connection: " + done.cause()));
            }
          });
    }
  }

  private static final class Initializer extends AbstractChannelPoolHandler {
    @Override
    public void channelCreated(Channel channel) {
      RespConnection connection = new RespConnection(channel);
      channel.attr(CONNECTION).set(connection);
      channel
          .pipeline()
          .addLast(
              new ReadTimeoutHandler(READ_TIMEOUT_SECONDS),
              new RedisDecoder(),
              new RedisBulkStringAggregator(),
              connection);
    }
  }
}
