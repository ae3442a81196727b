package io.probekv.server.warmup;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.probekv.core.node.Node;
import io.probekv.core.node.NodeSettings;
import io.probekv.core.node.ServerContext;
import io.probekv.core.placement.ActiveVersion;
import io.probekv.core.placement.PlacementSettings;
import io.probekv.core.placement.map.InitialMap;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.wire.Codec;
import io.probekv.server.loop.ServerLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Three nodes in memory, each with its own loop and client. They share no file, socket or state
 * with the server.
 */
final class WarmUpCluster {
  private static final Codec<PeerMessage> CODEC = Codec.of(PeerMessage.class);
  private static final int SERVER_COUNT = 3;
  private static final int SHARD_COUNT = 6;
  private static final long CACHE_BYTES = 2 << 20;
  private static final long STOP_TIMEOUT_MS = 5000;

  /** The balancer would write its actions to the server's log. */
  private static final PlacementSettings WITHOUT_BALANCING =
      new PlacementSettings(
          PlacementSettings.DEFAULT.rebuildDelayMs(),
          PlacementSettings.DEFAULT.warmUpMs(),
          PlacementSettings.DEFAULT.balanceIntervalMs(),
          /* isBalancingEnabled= */ false);

  private final List<ServerLoop> loops = new ArrayList<>();
  private final CompletableFuture<Boolean> result = new CompletableFuture<>();

  private WarmUpCluster() {}

  /**
   * Runs a new cluster until it has committed {@code commitCount} transactions. Returns false after
   * {@code timeoutMs}.
   *
   * @throws ExecutionException if a node has thrown an exception
   */
  static boolean runTransactions(int commitCount, long timeoutMs)
      throws InterruptedException, ExecutionException {
    AtomicInteger remainingCount = new AtomicInteger(commitCount);
    return runUntil(() -> remainingCount.decrementAndGet() <= 0, timeoutMs);
  }

  /** Like {@link #runTransactions}. A node's loop calls {@code isComplete} after each commit. */
  static boolean runUntil(BooleanSupplier isComplete, long timeoutMs)
      throws InterruptedException, ExecutionException {
    WarmUpCluster cluster = new WarmUpCluster();
    try {
      cluster.startNodes(
          () -> {
            if (isComplete.getAsBoolean()) {
              cluster.result.complete(true);
            }
          });
      return cluster.result.get(timeoutMs, TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      return false;
    } finally {
      cluster.loops.forEach(loop -> loop.stopLoop(STOP_TIMEOUT_MS));
    }
  }

  private void startNodes(Runnable onCommitted) {
    List<ServerInfo> servers =
        IntStream.rangeClosed(1, SERVER_COUNT)
            .mapToObj(id -> new ServerInfo(id, "zone-" + id, "warm-up.invalid:" + id))
            .toList();
    ClusterMap map = InitialMap.build(1, servers, SHARD_COUNT);
    for (int i = 0; i < SERVER_COUNT; i++) {
      // The server's type of registry keeps the compiled calls to meters valid.
      loops.addAll(ServerLoop.startLoops(1, new PrometheusMeterRegistry(PrometheusConfig.DEFAULT)));
    }
    for (ServerInfo server : servers) {
      ServerLoop loop = loops.get(server.id() - 1);
      loop.setFailureHandler(result::completeExceptionally);
      loop.execute(() -> startNode(loop, server.id(), map, onCommitted));
    }
  }

  private void startNode(ServerLoop loop, int serverId, ClusterMap map, Runnable onCommitted) {
    Thread.currentThread().setName("warm-up-" + serverId);
    loop.attachNetwork(
        serverId, (targetId, message) -> sendMessage(serverId, targetId, message), peerId -> false);
    Node node =
        new Node(
            loop,
            new DiscardingLog(loop),
            new MemoryStore(loop),
            new ServerContext(
                NodeSettings.DEFAULT.withCacheBytes(CACHE_BYTES).withPlacement(WITHOUT_BALANCING),
                map,
                ActiveVersion.createNewest(),
                true,
                newMap -> {}));
    loop.attachReceiver(node::handleMessage);
    loop.attachPrefetcher(node::prefetchMessages);
    node.getReplicaHost().disableElectionLog();
    node.start();
    new WarmUpClient(loop, node.getCoordinator(), onCommitted).startTransactions();
    // The other shards keep the compiled code valid for a cluster without a feed.
    for (int shardId = 1; shardId <= SHARD_COUNT / 2; shardId++) {
      new WarmUpFeedReader(loop, node.getShardHost(), shardId).pollShard();
    }
  }

  private void sendMessage(int senderId, int targetId, PeerMessage message) {
    ServerLoop target = loops.get(targetId - 1);
    byte[] bytes = CODEC.encode(message);
    loops
        .get(senderId - 1)
        .runAtFlush(
            () -> target.execute(() -> target.deliverMessage(senderId, CODEC.decode(bytes))));
  }
}
