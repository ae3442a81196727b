package io.probekv.cli.status;

import io.probekv.cli.ServerReplies;
import io.probekv.client.ClientOptions;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.client.InspectRequest;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ReplicaStatus.Role;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ServerState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The health of a cluster, derived from its servers' statuses. Shard 0 is the placement group. */
public record ClusterReport(
    String clusterId,
    boolean healthy,
    List<ServerRow> servers,
    List<ShardHealth> shards,
    List<HotKeyRow> hotKeys) {
  private static final int HOT_KEY_COUNT = 10;

  /**
   * One server. {@code problem} is empty if it is healthy. {@code warning} does not affect the
   * cluster's health.
   */
  public record ServerRow(
      int id,
      String zone,
      String address,
      ServerState state,
      boolean up,
      long uptimeS,
      int replicaCount,
      long leaderCount,
      int openTransactionCount,
      String problem,
      String warning) {}

  /** One of the keys with the most lock requests. */
  public record HotKeyRow(Key key, int shardId, long requestsPerS) {}

  public static ClusterReport fetchReport(List<String> addresses, ClientOptions options)
      throws IOException {
    return fromReplies(
        ServerReplies.queryServers(
            addresses, options, new InspectRequest.GetStatus(), InspectReply.Status.class));
  }

  static ClusterReport fromReplies(ServerReplies<InspectReply.Status> result) {
    List<InspectReply.Replica> replicas =
        result.replies().values().stream().flatMap(status -> status.replicas().stream()).toList();
    Map<Integer, List<InspectReply.Replica>> replicasByGroup =
        replicas.stream().collect(Collectors.groupingBy(replica -> replica.status().groupId()));
    List<ServerRow> servers =
        result.map().servers().stream().map(server -> describeServer(server, result)).toList();
    Map<Integer, String> causesByServer = diagnoseServers(result);
    List<ShardHealth> shards =
        result.map().listGroups().stream()
            .map(
                group ->
                    ShardHealth.diagnoseGroup(
                        group, replicasByGroup.getOrDefault(group.id(), List.of()), causesByServer))
            .toList();
    boolean healthy =
        servers.stream().allMatch(server -> server.problem().isEmpty())
            && shards.stream().allMatch(shard -> shard.state() == ShardHealth.State.HEALTHY);
    return new ClusterReport(
        ClusterMap.formatClusterId(result.map().clusterId()),
        healthy,
        servers,
        shards,
        findHotKeys(replicas));
  }

  private static Map<Integer, String> diagnoseServers(ServerReplies<InspectReply.Status> result) {
    Map<Integer, String> causesByServer = new HashMap<>();
    result.errors().keySet().forEach(serverId -> causesByServer.put(serverId, "is unreachable"));
    for (InspectReply.Status status : result.replies().values()) {
      if (status.isDiskFull()) {
        causesByServer.put(status.serverId(), "has a full disk");
      }
    }
    return causesByServer;
  }

  private static ServerRow describeServer(
      ServerInfo server, ServerReplies<InspectReply.Status> result) {
    InspectReply.Status status = result.replies().get(server.id());
    if (status == null) {
      return new ServerRow(
          server.id(),
          server.zone(),
          server.address(),
          server.state(),
          false,
          0,
          0,
          0,
          0,
          result.errors().getOrDefault(server.id(), "no reply"),
          "");
    }
    return new ServerRow(
        server.id(),
        server.zone(),
        server.address(),
        server.state(),
        true,
        status.uptimeMs() / 1000,
        status.replicas().size(),
        status.replicas().stream()
            .filter(replica -> replica.status().role() == Role.LEADER)
            .count(),
        status.openTransactionCount(),
        status.isDiskFull() ? "the disk is full" : "",
        status.slowServers().stream()
            .filter(slow -> slow.serverId() == server.id())
            .map(slow -> "slow: " + slow.describeLatency())
            .collect(Collectors.joining()));
  }

  private static List<HotKeyRow> findHotKeys(List<InspectReply.Replica> replicas) {
    List<HotKeyRow> rows = new ArrayList<>();
    for (InspectReply.Replica replica : replicas) {
      if (replica.stats() != null && replica.status().role() == Role.LEADER) {
        replica
            .stats()
            .hotKeys()
            .forEach(
                hot ->
                    rows.add(
                        new HotKeyRow(
                            hot.key(), replica.status().groupId(), hot.requestsPerSecond())));
      }
    }
    return rows.stream()
        .sorted(Comparator.comparingLong(HotKeyRow::requestsPerS).reversed())
        .limit(HOT_KEY_COUNT)
        .toList();
  }
}
