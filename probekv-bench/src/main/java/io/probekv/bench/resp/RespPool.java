package io.probekv.bench.resp;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.ChannelPool;
import io.netty.channel.pool.FixedChannelPool;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.redis.RedisBulkStringAggregator;
import io.netty.handler.codec.redis.RedisDecoder;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.Future;
import io.probekv.bench.driver.Retries;
import io.probekv.bench.driver.Target;
import io.probekv.bench.driver.TargetErrors;
import io.probekv.client.ProbeKvException;
import io.probekv.client.internal.Conversions;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.retry.RetryBudget;
import io.probekv.transport.Addresses;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.net.InetSocketAddress;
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
 * event loop has a pool of exclusive connections and a few shared ones. The generator's in-flight
 * limit bounds the waiters.
 */
public final class RespPool implements AutoCloseable {
  private static final int READ_TIMEOUT_SECONDS = 15;

  /** The arrivals of one interval use the same shared connection, so that they form a batch. */
  private static final long SHARING_INTERVAL_NANOS = 1_000_000;

  /**
   * As in the Java client's call queue, the wait for a connection is this short for {@link
   * #OVERLOAD_TIMEOUT_NANOS} after a transaction has failed because its start was refused.
   */
  private static final long OVERLOAD_WAIT_NANOS = 50_000_000;

  private static final long OVERLOAD_TIMEOUT_NANOS = 1_000_000_000;

  private static final Reply.Failure POOL_REFUSAL =
      Reply.Failure.ofStartRefusal("no pooled connection is free", 0, 0);

  private static final AttributeKey<RespConnection> CONNECTION =
      AttributeKey.valueOf(RespPool.class, "connection");

  private final EventLoopGroup loops;
  private final int sharedCount;
  private final List<InetSocketAddress> addresses;
  private final List<LoopPool> pools = new ArrayList<>();
  private final AtomicInteger nextAddressIndex = new AtomicInteger();

  /**
   * Connects on demand to each server in {@code map}. {@code connectionCount} limits the exclusive
   * connections. Each thread also has {@code sharedCountPerServer} shared ones per server, which
   * spreads them over its event loops.
   */
  public RespPool(ClusterMap map, int threadCount, int connectionCount, int sharedCountPerServer) {
    addresses = listAddresses(map);
    sharedCount = sharedCountPerServer * addresses.size();
    loops = new MultiThreadIoEventLoopGroup(threadCount, NioIoHandler.newFactory());
    for (int i = 0; i < threadCount; i++) {
      pools.add(new LoopPool(loops.next(), Math.max(1, connectionCount / threadCount)));
    }
  }

  /** Returns each server's RESP address, whose port follows the advertised one. */
  public static List<InetSocketAddress> listAddresses(ClusterMap map) {
    return map.servers().stream()
        .map(server -> Addresses.parseAddress(server.address()))
        .map(address -> new InetSocketAddress(address.getHostString(), address.getPort() + 1))
        .toList();
  }

  /** Gives {@code action} a connection of its own until its future completes. */
  <T> CompletableFuture<T> useConnection(Function<RespConnection, CompletableFuture<T>> action) {
    return runOnLoop(pool -> pool.useConnection(action));
  }

  /**
   * Runs {@code attempt} with the Java client's retry policy and budget. Without a budget, the
   * retries of refused transactions sustain an overload; see journal/decisions/resp-overload.md.
   */
  <T> CompletableFuture<T> runWithRetries(
      Target.Options options, Function<RespConnection, CompletableFuture<T>> attempt) {
    boolean isShared = options.mayShareConnection() && sharedCount > 0;
    return runOnLoop(
        pool ->
            Retries.retryTransaction(
                    options,
                    pool.retryBudget,
                    pool,
                    () ->
                        isShared ? pool.useSharedConnection(attempt) : pool.useConnection(attempt))
                .whenComplete((value, error) -> pool.recordResult(error)));
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private <T> CompletableFuture<T> runOnLoop(Function<LoopPool, CompletableFuture<T>> task) {
    LoopPool pool = pools.get(ThreadLocalRandom.current().nextInt(pools.size()));
    return CompletableFuture.completedFuture(pool).thenComposeAsync(task, pool.loop);
  }

  private ChannelPool createChannelPool(EventLoop loop, int maxConnectionCount) {
    return new FixedChannelPool(
        new Bootstrap().group(loop).channel(NioSocketChannel.class),
        new Initializer(),
        maxConnectionCount) {
      @Override
      protected ChannelFuture connectChannel(Bootstrap bootstrap) {
        return bootstrap.connect(
            addresses.get(Math.floorMod(nextAddressIndex.getAndIncrement(), addresses.size())));
      }

      /** Netty discards closed channels recursively, and a thousand overflow the stack. */
      @Override
      protected @Nullable Channel pollChannel() {
        Channel channel = super.pollChannel();
        while (channel != null && !channel.isActive()) {
          channel = super.pollChannel();
        }
        return channel;
      }
    };
  }

  /** Used only on its loop. */
  private final class LoopPool implements Retries.Timer {
    private final RetryBudget retryBudget = new RetryBudget();
    private final EventLoop loop;
    private final ChannelPool exclusiveChannels;

    /** Opens the shared channels, which are never released to it. */
    private final ChannelPool connector;

    private final Int2ObjectOpenHashMap<Future<Channel>> sharedChannels =
        new Int2ObjectOpenHashMap<>();

    private long overloadedUntilNanos = System.nanoTime();

    LoopPool(EventLoop loop, int maxConnectionCount) {
      this.loop = loop;
      exclusiveChannels = createChannelPool(loop, maxConnectionCount);
      connector = createChannelPool(loop, Integer.MAX_VALUE);
    }

    @Override
    public CompletableFuture<?> startDelay(long delayMicros) {
      CompletableFuture<Boolean> delay = new CompletableFuture<>();
      var unused = loop.schedule(() -> delay.complete(true), delayMicros, TimeUnit.MICROSECONDS);
      return delay;
    }

    void recordResult(@Nullable Throwable error) {
      if (error != null
          && TargetErrors.unwrapError(error) instanceof ProbeKvException failure
          && Conversions.toFailure(failure).isStartRefusal()
          && !Conversions.toFailure(failure).equals(POOL_REFUSAL)) {
        overloadedUntilNanos = System.nanoTime() + OVERLOAD_TIMEOUT_NANOS;
      }
    }

    <T> CompletableFuture<T> useConnection(Function<RespConnection, CompletableFuture<T>> action) {
      long queuedNanos = System.nanoTime();
      return awaitChannel(exclusiveChannels.acquire())
          .thenCompose(
              channel ->
                  CompletableFuture.completedFuture(channel.attr(CONNECTION).get())
                      .thenCompose(
                          connection -> {
                            checkWait(queuedNanos);
                            return action.apply(connection);
                          })
                      .whenComplete(
                          (value, error) -> {
                            var unused = exclusiveChannels.release(channel);
                          }));
    }

    /** Replies arrive in order, so a command that waits for a lock delays those of other users. */
    <T> CompletableFuture<T> useSharedConnection(
        Function<RespConnection, CompletableFuture<T>> action) {
      return awaitChannel(selectSharedChannel())
          .thenCompose(channel -> action.apply(channel.attr(CONNECTION).get()));
    }

    private void checkWait(long queuedNanos) {
      long nowNanos = System.nanoTime();
      if (nowNanos - queuedNanos > OVERLOAD_WAIT_NANOS && nowNanos - overloadedUntilNanos < 0) {
        throw TargetErrors.wrapError(Conversions.toException(POOL_REFUSAL));
      }
      Retries.checkPoolTimeout(queuedNanos);
    }

    private CompletableFuture<Channel> awaitChannel(Future<Channel> acquisition) {
      if (acquisition.isSuccess()) {
        return CompletableFuture.completedFuture(acquisition.getNow());
      }
      CompletableFuture<Channel> result = new CompletableFuture<>();
      acquisition.addListener(
          done -> {
            if (done.isSuccess()) {
              result.complete(acquisition.getNow());
            } else {
              result.completeExceptionally(
                  TargetErrors.wrapError(
                      new ProbeKvException(
                          ErrorCode.UNAVAILABLE,
                          "cannot open a RESP connection: " + done.cause())));
            }
          });
      return result;
    }

    private Future<Channel> selectSharedChannel() {
      int index = Math.floorMod(System.nanoTime() / SHARING_INTERVAL_NANOS, sharedCount);
      Future<Channel> shared = sharedChannels.get(index);
      if (shared == null
          || (shared.isDone() && !(shared.isSuccess() && shared.getNow().isActive()))) {
        shared = connector.acquire();
        sharedChannels.put(index, shared);
      }
      return shared;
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
