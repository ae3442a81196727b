package io.probekv.transport;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.wire.Handshake;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Fetches the first cluster map. Another cluster's server may have a seed's address, so it asks all
 * seeds at once. A majority of them decides; without one, all that answer within the failover
 * timeout must agree.
 */
public final class ClusterDiscovery {

  private static final int MAX_REPORTED_FAILURES = 5;

  private final EventLoop loop;
  private final List<String> seeds;
  private final ConnectionOptions options;
  private final List<Connection> connections = new ArrayList<>();
  private final List<Reply.Failure> failures = new ArrayList<>();
  private final CompletableFuture<ClusterMap> result = new CompletableFuture<>();
  private final Map<String, ClusterMap> mapsBySeed = new TreeMap<>();
  private long msSinceFirstAnswer;

  private ClusterDiscovery(EventLoop loop, List<String> seeds, ConnectionOptions options) {
    this.loop = loop;
    this.seeds = seeds.stream().distinct().toList();
    this.options = options;
  }

  /** Blocks until {@code seeds} agree on a map, or throws {@link RequestFailedException}. */
  public static ClusterMap fetchMap(List<String> seeds, ConnectionOptions options) {
    ClientThreads.requireBlockingAllowed();
    seeds.forEach(Addresses::parseAddress);
    EventLoopGroup loops = ClientThreads.createLoops(1);
    try {
      return new ClusterDiscovery(loops.next(), seeds, options).askSeeds().join();
    } catch (CompletionException e) {
      throw ClientThreads.throwUnchecked(ClientThreads.unwrapFailure(e));
    } finally {
      ClientThreads.stopLoops(loops);
    }
  }

  private CompletableFuture<ClusterMap> askSeeds() {
    Future<?> timer =
        loop.scheduleWithFixedDelay(
            () -> runStep(this::tick), 0, Connection.TICK_MS, TimeUnit.MILLISECONDS);
    return result.whenCompleteAsync(
        (map, failure) -> {
          timer.cancel(false);
          connections.forEach(connection -> connection.close(ClientThreads.CLIENT_CLOSED));
        },
        loop);
  }

  private void runStep(Runnable step) {
    try {
      step.run();
    } catch (Throwable e) {
      result.completeExceptionally(e);
    }
  }

  private void tick() {
    List.copyOf(connections).forEach(Connection::tick);
    if (connections.isEmpty()) {
      seeds.forEach(this::askSeed);
    } else if (!mapsBySeed.isEmpty()) {
      msSinceFirstAnswer += Connection.TICK_MS;
      if (msSinceFirstAnswer >= options.failoverTimeout().toMillis()) {
        decideWithoutMajority();
      }
    }
  }

  private void askSeed(String seed) {
    Connection connection =
        new Connection(
            new NettyRuntime(loop, options.sslContext()),
            seed,
            options,
            new Handshake.Client(options.clusterId(), 0),
            true);
    connections.add(connection);
    connection.send(
        new ClusterRequest.GetMap(), false, reply -> runStep(() -> handleReply(seed, reply)));
  }

  private void handleReply(String seed, Reply reply) {
    if (reply instanceof ClusterReply.CurrentMap current) {
      handleMap(seed, current.map());
    } else {
      failures.add((Reply.Failure) reply);
    }
    if (failures.size() + mapsBySeed.size() == seeds.size()) {
      decideWithoutMajority();
    }
  }

  private void handleMap(String seed, ClusterMap map) {
    if (options.clusterId() != 0 && options.clusterId() != map.clusterId()) {
      failures.add(Reply.Failure.of(ErrorCode.ERR, describeSeed(seed, map)));
      return;
    }
    mapsBySeed.put(seed, map);
    long voteCount =
        mapsBySeed.values().stream().filter(other -> other.clusterId() == map.clusterId()).count();
    if (options.clusterId() != 0 || 2 * voteCount > seeds.size()) {
      result.complete(map);
    }
  }

  private void decideWithoutMajority() {
    long clusterCount = mapsBySeed.values().stream().map(ClusterMap::clusterId).distinct().count();
    if (clusterCount == 1) {
      result.complete(mapsBySeed.values().iterator().next());
    } else if (clusterCount > 1) {
      List<String> descriptions = new ArrayList<>();
      mapsBySeed.forEach((seed, map) -> descriptions.add(describeSeed(seed, map)));
      failDiscovery(
          ErrorCode.ERR, "the listed servers disagree: " + String.join("; ", descriptions));
    } else {
      reportFailures();
    }
  }

  private static String describeSeed(String seed, ClusterMap map) {
    return "server " + seed + " is in cluster " + Long.toHexString(map.clusterId());
  }

  private void reportFailures() {
    boolean refused = failures.stream().anyMatch(failure -> failure.code() == ErrorCode.ERR);
    List<String> reasons =
        failures.stream().limit(MAX_REPORTED_FAILURES).map(Reply.Failure::message).toList();
    failDiscovery(
        refused ? ErrorCode.ERR : ErrorCode.UNAVAILABLE,
        "cannot connect: " + String.join("; ", reasons));
  }

  private void failDiscovery(ErrorCode code, String message) {
    result.completeExceptionally(new RequestFailedException(Reply.Failure.of(code, message)));
  }
}
