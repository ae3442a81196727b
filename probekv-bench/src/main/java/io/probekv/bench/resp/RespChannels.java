package io.probekv.bench.resp;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.ChannelPool;
import io.netty.channel.pool.FixedChannelPool;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.redis.RedisBulkStringAggregator;
import io.netty.handler.codec.redis.RedisDecoder;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.Future;
import io.probekv.bench.driver.TargetErrors;
import io.probekv.client.ProbeKvException;
import io.probekv.protocol.ErrorCode;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One client thread's connections to one destination: a pool of exclusive ones, and a few shared
 * ones. Used only on that thread. A connection closes itself once it has been idle.
 */
final class RespChannels {
  static final int ANY_SLOT = -1;

  private static final int READ_TIMEOUT_SECONDS = 15;

  /** While the shared connections are busy, the arrivals of this long start as one batch. */
  private static final long BATCH_INTERVAL_NANOS = 2_000_000;

  private static final int BUSY_TRANSACTION_COUNT = 8;

  /** A server passes new connections to its loops in turn, so about one in each turn fits. */
  private static final int MAX_CONNECT_COUNT = 32;

  private static final AttributeKey<RespConnection> CONNECTION =
      AttributeKey.valueOf(RespChannels.class, "connection");

  private final EventLoop loop;
  private final int slot;
  private final int sharedCount;
  private final ChannelPool exclusiveChannels;

  /** Opens the shared channels, which are released to it only after their close. */
  private final ChannelPool connector;

  private final Int2ObjectOpenHashMap<CompletableFuture<Channel>> sharedChannels =
      new Int2ObjectOpenHashMap<>();

  /** Completes when the batch that is being collected starts. */
  private @Nullable CompletableFuture<CompletableFuture<Channel>> nextBatch;

  private long lastBatchNanos = System.nanoTime();
  private int sharedIndex;
  private int sharedTransactionCount;

  /**
   * Unless {@code slot} is {@link #ANY_SLOT}, shared connections prefer the server's loop that
   * leads it. Exclusive ones take any loop, so that those which lead nothing share their system
   * calls.
   */
  RespChannels(
      EventLoop loop,
      Supplier<InetSocketAddress> addresses,
      int slot,
      int exclusiveCount,
      int sharedCount) {
    this.loop = loop;
    this.slot = slot;
    this.sharedCount = sharedCount;
    exclusiveChannels = createChannelPool(loop, addresses, exclusiveCount);
    connector = createChannelPool(loop, addresses, Integer.MAX_VALUE);
  }

  /** Gives {@code action} a connection of its own until its future completes. */
  <T> CompletableFuture<T> useConnection(Function<RespConnection, CompletableFuture<T>> action) {
    return awaitChannel(exclusiveChannels.acquire())
        .thenCompose(
            channel ->
                CompletableFuture.completedFuture(channel.attr(CONNECTION).get())
                    .thenCompose(action)
                    .whenComplete((value, error) -> releaseChannel(exclusiveChannels, channel)));
  }

  /** Replies arrive in order, so a command that waits for a lock delays those of other users. */
  <T> CompletableFuture<T> useSharedConnection(
      Function<RespConnection, CompletableFuture<T>> action) {
    CompletableFuture<Channel> channel = joinBatch();
    sharedTransactionCount++;
    return channel
        .thenCompose(shared -> action.apply(shared.attr(CONNECTION).get()))
        .whenComplete((value, error) -> sharedTransactionCount--);
  }

  /** Returns the connection of the next batch, once that starts. */
  private CompletableFuture<Channel> joinBatch() {
    if (nextBatch == null) {
      long delayNanos = lastBatchNanos + BATCH_INTERVAL_NANOS - System.nanoTime();
      if (delayNanos <= 0 || sharedTransactionCount < BUSY_TRANSACTION_COUNT) {
        return startBatch();
      }
      CompletableFuture<CompletableFuture<Channel>> batch = new CompletableFuture<>();
      nextBatch = batch;
      var unused =
          loop.schedule(() -> batch.complete(startBatch()), delayNanos, TimeUnit.NANOSECONDS);
    }
    return nextBatch.thenCompose(channel -> channel);
  }

  /** Batches take the connections in turn, so that a read seldom waits behind earlier commits. */
  private CompletableFuture<Channel> startBatch() {
    nextBatch = null;
    lastBatchNanos = System.nanoTime();
    sharedIndex = (sharedIndex + 1) % sharedCount;
    CompletableFuture<Channel> shared = sharedChannels.get(sharedIndex);
    if (shared == null
        || shared.isCompletedExceptionally()
        || (shared.isDone() && !shared.join().isActive())) {
      shared = openSharedChannel(1);
      sharedChannels.put(sharedIndex, shared);
    }
    return shared;
  }

  /** Replaces each new connection that has reached another loop than that of the slot. */
  private CompletableFuture<Channel> openSharedChannel(int connectCount) {
    CompletableFuture<Channel> opened = awaitChannel(connector.acquire());
    if (slot == ANY_SLOT || connectCount >= MAX_CONNECT_COUNT) {
      return opened;
    }
    return opened.thenCompose(
        channel ->
            channel
                .attr(CONNECTION)
                .get()
                .fetchRoutes()
                .handle((routes, error) -> error != null || routes.isLocal(slot))
                .thenCompose(
                    isKept -> {
                      if (isKept) {
                        return opened;
                      }
                      var unused = channel.close();
                      releaseChannel(connector, channel);
                      return openSharedChannel(connectCount + 1);
                    }));
  }

  private static void releaseChannel(ChannelPool pool, Channel channel) {
    var unused = pool.release(channel);
  }

  private static CompletableFuture<Channel> awaitChannel(Future<Channel> acquisition) {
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
                        ErrorCode.UNAVAILABLE, "cannot open a RESP connection: " + done.cause())));
          }
        });
    return result;
  }

  private static ChannelPool createChannelPool(
      EventLoop loop, Supplier<InetSocketAddress> addresses, int maxConnectionCount) {
    return new FixedChannelPool(
        new Bootstrap().group(loop).channel(NioSocketChannel.class),
        new Initializer(),
        maxConnectionCount) {
      @Override
      protected ChannelFuture connectChannel(Bootstrap bootstrap) {
        return bootstrap.connect(addresses.get());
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
