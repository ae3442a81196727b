package io.probekv.bench.resp;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.FixedChannelPool;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.redis.RedisBulkStringAggregator;
import io.netty.handler.codec.redis.RedisDecoder;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.Future;
import io.probekv.bench.driver.Retries;
import io.probekv.client.ProbeKvException;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.cluster.ClusterMap;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * Plaintext RESP connections, spread round-robin over the servers as behind a load balancer. Each
 * event loop has its own pool; the generator's in-flight limit bounds the waiters.
 */
public final class RespPool implements AutoCloseable {
  private static final int READ_TIMEOUT_SECONDS = 15;
  private static final AttributeKey<RespConnection> CONNECTION =
      AttributeKey.valueOf(RespPool.class, "connection");
  private final EventLoopGroup loops;
  private final List<InetSocketAddress> addresses;
  private final List<LoopPool> pools = new ArrayList<>();
  private final AtomicInteger nextAddressIndex = new AtomicInteger();

  /**
   * Connects on demand to the RESP port, which follows the advertised one, of each server in {@code
   * map}.
   */
  public RespPool(ClusterMap map, int threadCount, int connectionCount) {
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

  /** Gives {@code action} a connection of its own until its future completes. */
  <T> CompletableFuture<T> useConnection(Function<RespConnection, CompletableFuture<T>> action) {
    LoopPool pool = pools.get(ThreadLocalRandom.current().nextInt(pools.size()));
    long queuedNanos = System.nanoTime();
    CompletableFuture<Channel> acquired = new CompletableFuture<>();
    Future<Channel> acquisition = pool.acquire();
    acquisition.addListener(
        done -> {
          if (done.isSuccess()) {
            acquired.complete(acquisition.getNow());
          } else {
            acquired.completeExceptionally(
                new ProbeKvException(
                    ErrorCode.UNAVAILABLE, "cannot open a RESP connection: " + done.cause()));
          }
        });
    return acquired
        .thenCompose(
            channel -> {
              Retries.checkPoolTimeout(queuedNanos);
              return action.apply(channel.attr(CONNECTION).get());
            })
        .whenComplete(
            (result, error) -> {
              if (acquisition.isSuccess()) {
                pool.loop.execute(
                    () -> {
                      var unused = pool.release(acquisition.getNow());
                    });
              }
            });
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private final class LoopPool extends FixedChannelPool {
    private final EventLoop loop;

    LoopPool(EventLoop loop, int connectionCount) {
      super(
          new Bootstrap().group(loop).channel(NioSocketChannel.class),
          new Initializer(),
          connectionCount);
      this.loop = loop;
    }

    @Override
    protected ChannelFuture connectChannel(Bootstrap bootstrap) {
      return bootstrap.connect(
          addresses.get(Math.floorMod(nextAddressIndex.getAndIncrement(), addresses.size())));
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
