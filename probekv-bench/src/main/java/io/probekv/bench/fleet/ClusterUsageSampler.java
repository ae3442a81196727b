package io.probekv.bench.fleet;

import io.probekv.bench.measure.Metrics;
import io.probekv.bench.measure.UsageSampler;
import io.probekv.client.ClientOptions;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.internal.Conversions;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.client.InspectRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.transport.ServerConnection;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * Asks servers for their CPU time and sent messages. Each machine of the fleet asks its own share
 * of them, so that no load generator stalls.
 */
public final class ClusterUsageSampler implements UsageSampler, AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private final ProbeKvClient client;
  private final ClientOptions options;
  private final Fleet fleet;
  private final ExecutorService executor = Executors.newCachedThreadPool();

  public ClusterUsageSampler(ProbeKvClient client, ClientOptions options, Fleet fleet) {
    this.client = client;
    this.options = options;
    this.fleet = fleet;
  }

  @Override
  public CompletableFuture<Map<String, Map<String, Long>>> sampleUsage() {
    return requestStatuses(
            serverId -> serverId % fleet.getMachineCount() == fleet.getMachineIndex())
        .thenApply(
            statuses ->
                statuses.entrySet().stream()
                    .collect(
                        Collectors.toMap(
                            Map.Entry::getKey, entry -> listCounters(entry.getValue()))));
  }

  @Override
  public CompletableFuture<Optional<String>> findLeader(Key key) {
    ShardInfo shard = client.getClusterMap().findShard(key.getSlot());
    return requestStatuses(shard::hasMember)
        .thenApply(
            statuses ->
                statuses.values().stream()
                    .flatMap(status -> status.replicas().stream())
                    .map(InspectReply.Replica::status)
                    .filter(replica -> replica.groupId() == shard.id() && replica.leaderId() != 0)
                    .max(Comparator.comparingLong(ReplicaStatus::term))
                    .map(replica -> client.getClusterMap().findServer(replica.leaderId()))
                    .map(ServerInfo::address));
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  /** Returns statuses by address. A server that is down or paused is left out. */
  private CompletableFuture<Map<String, InspectReply.Status>> requestStatuses(
      IntPredicate serverIdFilter) {
    List<String> addresses =
        client.getClusterMap().servers().stream()
            .filter(server -> serverIdFilter.test(server.id()))
            .map(ServerInfo::address)
            .toList();
    return CompletableFuture.supplyAsync(
        () -> {
          List<Reply> replies =
              ServerConnection.sendToAll(
                  addresses,
                  Conversions.toConnectionOptions(options),
                  new InspectRequest.GetStatus(),
                  TIMEOUT);
          Map<String, InspectReply.Status> statuses = new HashMap<>();
          for (int i = 0; i < replies.size(); i++) {
            if (replies.get(i) instanceof InspectReply.Status status) {
              statuses.put(addresses.get(i), status);
            }
          }
          return statuses;
        },
        executor);
  }

  private static Map<String, Long> listCounters(InspectReply.Status status) {
    Map<String, Long> counters = new HashMap<>();
    counters.put(Metrics.SERVER_CPU_MICROS, status.processCpuNanos() / 1000);
    status
        .messageCounts()
        .forEach(sent -> counters.put(Metrics.MESSAGES_PREFIX + sent.family(), sent.count()));
    return counters;
  }
}
