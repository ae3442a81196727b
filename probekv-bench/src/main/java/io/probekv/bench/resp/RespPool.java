package io.probekv.bench.resp;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.probekv.bench.driver.Retries;
import io.probekv.bench.driver.Target;
import io.probekv.bench.driver.TargetErrors;
import io.probekv.client.ProbeKvException;
import io.probekv.client.internal.Conversions;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.retry.RetryBudget;
import io.probekv.transport.Addresses;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Plaintext RESP connections, to the leaders that {@code SLOTS} names or round-robin as behind a
 * load balancer. The generator's in-flight limit bounds the waiters.
 */
public final class RespPool implements AutoCloseable {
  private static final long ROUTE_REFRESH_MS = 500;

  /**
   * As in the Java client's call queue, the wait for a connection is this short for {@link
   * #OVERLOAD_TIMEOUT_NANOS} after a transaction has failed because its start was refused.
   */
  private static final long OVERLOAD_WAIT_NANOS = 50_000_000;

  private static final long OVERLOAD_TIMEOUT_NANOS = 1_000_000_000;

  private static final Reply.Failure POOL_REFUSAL =
      Reply.Failure.ofStartRefusal("no pooled connection is free", 0, 0);

  private final EventLoopGroup loops;
  private final int exclusiveCount;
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
    exclusiveCount = Math.max(1, connectionCount / threadCount);
    loops = new MultiThreadIoEventLoopGroup(threadCount, NioIoHandler.newFactory());
    for (int i = 0; i < threadCount; i++) {
      pools.add(new LoopPool(loops.next()));
    }
  }

  /** Returns each server's RESP address, whose port follows the advertised one. */
  public static List<InetSocketAddress> listAddresses(ClusterMap map) {
    return map.servers().stream()
        .map(server -> Addresses.parseAddress(server.address()))
        .map(address -> new InetSocketAddress(address.getHostString(), address.getPort() + 1))
        .toList();
  }

  /** From now on, sends each transaction to the leader of its slot. */
  public void startRouting() {
    for (LoopPool pool : pools) {
      var unused =
          pool.loop.scheduleWithFixedDelay(
              pool::refreshRoutes, 0, ROUTE_REFRESH_MS, TimeUnit.MILLISECONDS);
    }
  }

  /** Gives {@code action} a connection of its own until its future completes. */
  <T> CompletableFuture<T> useConnection(Function<RespConnection, CompletableFuture<T>> action) {
    return runOnLoop(pool -> pool.useConnection(RespChannels.ANY_SLOT, action));
  }

  /**
   * Runs {@code attempt} with the Java client's retry policy and budget. Without a budget, the
   * retries of refused transactions sustain an overload; see journal/decisions/resp-overload.md.
   */
  <T> CompletableFuture<T> runWithRetries(
      Target.Options options, int slot, Function<RespConnection, CompletableFuture<T>> attempt) {
    boolean isShared = options.mayShareConnection() && sharedCount > 0;
    return runOnLoop(
        pool ->
            Retries.retryTransaction(
                    options,
                    pool.retryBudget,
                    pool,
                    () ->
                        isShared
                            ? pool.selectChannels(slot).useSharedConnection(attempt)
                            : pool.useConnection(slot, attempt))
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

  private InetSocketAddress selectNextAddress() {
    return addresses.get(Math.floorMod(nextAddressIndex.getAndIncrement(), addresses.size()));
  }

  /** Used only on its loop. */
  private final class LoopPool implements Retries.Timer {
    private final RetryBudget retryBudget = new RetryBudget();
    private final EventLoop loop;
    private final RespChannels unroutedChannels;
    private final Map<RespRoutes.Route, RespChannels> channelsByRoute = new HashMap<>();
    private RespRoutes routes = RespRoutes.EMPTY;
    private long overloadedUntilNanos = System.nanoTime();

    LoopPool(EventLoop loop) {
      this.loop = loop;
      unroutedChannels =
          new RespChannels(
              loop,
              RespPool.this::selectNextAddress,
              RespChannels.ANY_SLOT,
              exclusiveCount,
              sharedCount);
    }

    /** A server that fails or lacks the command leaves the routes as they are. */
    void refreshRoutes() {
      var unused =
          unroutedChannels
              .useConnection(RespConnection::fetchRoutes)
              .thenAccept(
                  fetched -> {
                    routes = fetched;
                    channelsByRoute.keySet().retainAll(Set.copyOf(fetched.listRoutes()));
                  });
    }

    RespChannels selectChannels(int slot) {
      RespRoutes.Route route = routes.findRoute(slot);
      return route == null
          ? unroutedChannels
          : channelsByRoute.computeIfAbsent(route, this::createChannels);
    }

    private RespChannels createChannels(RespRoutes.Route route) {
      return new RespChannels(
          loop,
          route::getAddress,
          route.firstSlot(),
          Math.max(1, exclusiveCount / routes.size()),
          Math.max(1, sharedCount / routes.size()));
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

    <T> CompletableFuture<T> useConnection(
        int slot, Function<RespConnection, CompletableFuture<T>> action) {
      long queuedNanos = System.nanoTime();
      return selectChannels(slot)
          .useConnection(
              connection -> {
                checkWait(queuedNanos);
                return action.apply(connection);
              });
    }

    private void checkWait(long queuedNanos) {
      long nowNanos = System.nanoTime();
      if (nowNanos - queuedNanos > OVERLOAD_WAIT_NANOS && nowNanos - overloadedUntilNanos < 0) {
        throw TargetErrors.wrapError(Conversions.toException(POOL_REFUSAL));
      }
      Retries.checkPoolTimeout(queuedNanos);
    }
  }
}
