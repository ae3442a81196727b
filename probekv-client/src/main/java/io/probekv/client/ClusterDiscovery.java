package io.probekv.client;

import io.netty.channel.EventLoop;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.wire.Handshake;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Fetches the first cluster map. It asks one more seed on every tick or failure, so a dead seed
 * costs at most a tick.
 */
final class ClusterDiscovery {
  private static final int MAX_REPORTED_FAILURES = 5;

  private final EventLoop loop;
  private final List<String> seeds;
  private final ClientOptions options;
  private final List<Connection> connections = new ArrayList<>();
  private final List<Reply.Failure> failures = new ArrayList<>();
  private final CompletableFuture<ClusterMap> result = new CompletableFuture<>();

  ClusterDiscovery(EventLoop loop, List<String> seeds, ClientOptions options) {
    this.loop = loop;
    this.seeds = new ArrayList<>(seeds);
    this.options = options;
    Collections.shuffle(this.seeds);
  }

  CompletableFuture<ClusterMap> fetchMap() {
    Future<?> timer =
        loop.scheduleWithFixedDelay(this::tick, 0, Connection.TICK_MS, TimeUnit.MILLISECONDS);
    return result.whenCompleteAsync(
        (map, failure) -> {
          timer.cancel(false);
          connections.forEach(connection -> connection.close(ClientThreads.CLIENT_CLOSED));
        },
        loop);
  }

  private void tick() {
    List.copyOf(connections).forEach(Connection::tick);
    askNextSeed();
  }

  private void askNextSeed() {
    if (!result.isDone() && connections.size() < seeds.size()) {
      Connection connection =
          new Connection(
              new NettyRuntime(loop, options.sslContext()),
              seeds.get(connections.size()),
              options,
              new Handshake.Client(0, 0),
              true);
      connections.add(connection);
      connection.send(new ClusterRequest.GetMap(), false, this::handleReply);
    }
  }

  private void handleReply(Reply reply) {
    if (reply instanceof ClusterReply.CurrentMap current) {
      result.complete(current.map());
      return;
    }
    failures.add((Reply.Failure) reply);
    if (failures.size() < seeds.size()) {
      loop.execute(this::askNextSeed);
      return;
    }
    boolean refused = failures.stream().anyMatch(failure -> failure.code() == ErrorCode.ERR);
    List<String> reasons =
        failures.stream().limit(MAX_REPORTED_FAILURES).map(Reply.Failure::message).toList();
    result.completeExceptionally(
        new ProbeKvException(
            refused ? ErrorCode.ERR : ErrorCode.UNAVAILABLE,
            "cannot connect: " + String.join("; ", reasons)));
  }
}
