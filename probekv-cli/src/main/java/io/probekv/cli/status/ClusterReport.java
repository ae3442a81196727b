package io.probekv.cli.status;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.probekv.cli.common.ServerReplies;
import io.probekv.client.ClientOptions;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.client.InspectRequest;
import io.probekv.protocol.cluster.ClusterEpoch;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ReleaseInfo;
import io.probekv.protocol.cluster.ReplicaStatus.Role;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ServerState;
import io.probekv.protocol.cluster.ShardStats;
import io.probekv.protocol.control.WriteMode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The health of a cluster, derived from its servers' statuses. Shard 0 is the placement group. */
public record ClusterReport(
    String clusterId,
    int clusterVersion,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int clusterEpoch,
    boolean healthy,
    List<ServerRow> servers,
    List<ShardHealth> shards,
    List<HotKeyRow> hotKeys,
    List<BlockerRow> longBlockers,
    List<String> warnings) {
  /** A transaction that blocks others at this age makes the cluster unhealthy. */
  private static final long LONG_BLOCKER_MS = 5000;

  private static final int HOT_KEY_COUNT = 10;
  private static final int MAX_QUERY_COUNT = 3;

  /** Most leadership transfers and elections end within this time. */
  private static final long QUERY_INTERVAL_MS = 300;

  /** No query is repeated after this long, so that a slow cluster costs one reply timeout. */
  private static final long LAST_QUERY_START_MS = 1500;

  /**
   * One server. {@code problem} is empty if it is healthy. {@code warning} does not affect the
   * cluster's health. {@code release} is null if it is down. {@code starting} means that it cannot
   * lead at full speed yet.
   */
  public record ServerRow(
      int id,
      String zone,
      String address,
      ServerState state,
      boolean up,
      boolean starting,
      @Nullable ReleaseInfo release,
      long uptimeS,
      int replicaCount,
      long leaderCount,
      int openTransactionCount,
      String problem,
      String warning) {}

  /** One of the keys with the most lock requests. A striped counter has its base shard's id. */
  public record HotKeyRow(Key key, int shardId, long requestsPerS) {}

  /** The oldest transaction that blocks others on some shard, with the waiters of all stripes. */
  public record BlockerRow(String id, String label, Key key, long ageMs, int waiterCount) {
    private BlockerRow mergeStripe(BlockerRow other) {
      return new BlockerRow(
          id, label, key, Math.max(ageMs, other.ageMs), waiterCount + other.waiterCount);
    }
  }

  public static ClusterReport fetchReport(List<String> addresses, ClientOptions options)
      throws IOException {
    long lastStartNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(LAST_QUERY_START_MS);
    ClusterReport report = queryServers(addresses, options);
    for (int queryCount = 1;
        queryCount < MAX_QUERY_COUNT
            && System.nanoTime() < lastStartNanos
            && report.mayShowLeaderChange();
        queryCount++) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(QUERY_INTERVAL_MS));
      report = queryServers(addresses, options).keepHealthyShards(report);
    }
    return report;
  }

  private static ClusterReport queryServers(List<String> addresses, ClientOptions options)
      throws IOException {
    return fromReplies(
        ServerReplies.queryServers(
            addresses, options, new InspectRequest.GetStatus(), InspectReply.Status.class));
  }

  /** Returns the cluster version, the servers' releases, and whether an upgrade is unfinished. */
  String describeVersions() {
    Map<ReleaseInfo, List<Integer>> serverIdsByRelease = new LinkedHashMap<>();
    for (ServerRow server : servers) {
      if (server.release() != null) {
        serverIdsByRelease
            .computeIfAbsent(server.release(), unused -> new ArrayList<>())
            .add(server.id());
      }
    }
    String prefix = "Cluster version " + clusterVersion;
    if (serverIdsByRelease.size() != 1) {
      return serverIdsByRelease.entrySet().stream()
          .map(entry -> entry.getKey().formatName() + " on servers " + entry.getValue())
          .collect(Collectors.joining("; ", prefix + ", mixed releases: ", ""));
    }
    ReleaseInfo release = serverIdsByRelease.keySet().iterator().next();
    return prefix
        + ", release "
        + release.name()
        + (release.newestVersion() > clusterVersion
            ? "; 'probekv upgrade finalize' raises it to " + release.newestVersion()
            : "");
  }

  /** Returns whether a shard has no leader, or is degraded although its servers are healthy. */
  boolean mayShowLeaderChange() {
    Set<Integer> failedIds =
        servers.stream()
            .filter(server -> !server.problem().isEmpty())
            .map(ServerRow::id)
            .collect(Collectors.toSet());
    return shards.stream()
        .anyMatch(
            shard ->
                shard.state() == ShardHealth.State.UNAVAILABLE
                    || (shard.state() == ShardHealth.State.DEGRADED
                        && Collections.disjoint(shard.replicas(), failedIds)));
  }

  /**
   * Keeps the shards that were healthy in {@code earlier}, because a large cluster always has some
   * leadership in transfer.
   */
  ClusterReport keepHealthyShards(ClusterReport earlier) {
    Map<Integer, ShardHealth> healthyById =
        earlier.shards.stream()
            .filter(ShardHealth::isHealthy)
            .collect(Collectors.toMap(ShardHealth::id, shard -> shard));
    List<ShardHealth> merged =
        shards.stream()
            .map(shard -> shard.isHealthy() ? shard : healthyById.getOrDefault(shard.id(), shard))
            .toList();
    return new ClusterReport(
        clusterId,
        clusterVersion,
        clusterEpoch,
        isHealthy(servers, merged, longBlockers),
        servers,
        merged,
        hotKeys,
        longBlockers,
        warnings);
  }

  private static boolean isHealthy(
      List<ServerRow> servers, List<ShardHealth> shards, List<BlockerRow> longBlockers) {
    return longBlockers.isEmpty()
        && servers.stream().allMatch(server -> server.problem().isEmpty())
        && shards.stream().allMatch(ShardHealth::isHealthy);
  }

  static ClusterReport fromReplies(ServerReplies<InspectReply.Status> allReplies) {
    ServerReplies<InspectReply.Status> result = rejectOtherServers(allReplies);
    List<InspectReply.Replica> replicas =
        result.replies().values().stream().flatMap(status -> status.replicas().stream()).toList();
    Map<Integer, List<InspectReply.Replica>> replicasByGroup =
        replicas.stream().collect(Collectors.groupingBy(replica -> replica.status().groupId()));
    boolean hasPlacementLeader =
        replicasByGroup.getOrDefault(ClusterMap.PLACEMENT_GROUP_ID, List.of()).stream()
            .anyMatch(replica -> replica.status().role() == Role.LEADER);
    List<ServerRow> servers =
        result.map().servers().stream()
            .map(server -> describeServer(server, result, hasPlacementLeader))
            .toList();
    Map<Integer, String> causesByServer = diagnoseServers(result);
    ReplicaRequirement requirement = new ReplicaRequirement(result.map());
    List<ShardHealth> shards =
        result.map().listGroups().stream()
            .map(
                group ->
                    ShardHealth.diagnoseGroup(
                        group,
                        replicasByGroup.getOrDefault(group.id(), List.of()),
                        causesByServer,
                        requirement))
            .toList();
    List<BlockerRow> longBlockers = findLongBlockers(replicas);
    return new ClusterReport(
        ClusterMap.formatClusterId(result.map().clusterId()),
        result.replies().values().stream()
            .mapToInt(status -> status.version().clusterVersion())
            .max()
            .orElse(0),
        ClusterEpoch.getNumber(result.map().getEpochId()),
        isHealthy(servers, shards, longBlockers),
        servers,
        shards,
        findHotKeys(replicas, result.map()),
        longBlockers,
        Stream.concat(describeWriteModes(replicas), ZoneCapacity.listWarnings(result).stream())
            .toList());
  }

  /** Only leaders count, because a follower may lag behind a change of the mode. */
  private static Stream<String> describeWriteModes(List<InspectReply.Replica> replicas) {
    return replicas.stream()
        .filter(replica -> replica.status().role() == Role.LEADER)
        .flatMap(replica -> Stream.ofNullable(replica.stats()))
        .map(stats -> WriteMode.of(stats.writeMode(), 0))
        .filter(WriteMode::isRestricted)
        .map(mode -> "writes are refused: " + mode.describeCluster())
        .distinct();
  }

  /** Turns the reply of a member that runs at another member's address into an error. */
  private static ServerReplies<InspectReply.Status> rejectOtherServers(
      ServerReplies<InspectReply.Status> result) {
    Map<Integer, InspectReply.Status> replies = new TreeMap<>();
    Map<Integer, String> errors = new TreeMap<>(result.errors());
    result
        .replies()
        .forEach(
            (serverId, status) -> {
              if (status.serverId() == serverId) {
                replies.put(serverId, status);
              } else {
                errors.put(serverId, "server " + status.serverId() + " answers at this address");
              }
            });
    return new ServerReplies<>(result.map(), replies, errors);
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
      ServerInfo server, ServerReplies<InspectReply.Status> result, boolean hasPlacementLeader) {
    InspectReply.Status status = result.replies().get(server.id());
    if (status == null) {
      return new ServerRow(
          server.id(),
          server.zone(),
          server.address(),
          server.state(),
          false,
          false,
          null,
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
        !status.startupWait().isEmpty(),
        status.version().release(),
        status.uptimeMs() / 1000,
        status.replicas().size(),
        status.replicas().stream()
            .filter(replica -> replica.status().role() == Role.LEADER)
            .count(),
        status.openTransactionCount(),
        describeProblem(status, hasPlacementLeader),
        status.slowServers().stream()
            .filter(slow -> slow.serverId() == server.id())
            .map(slow -> "slow: " + slow.describeLatency())
            .collect(Collectors.joining()));
  }

  private static String describeProblem(InspectReply.Status status, boolean hasPlacementLeader) {
    if (status.isDiskFull()) {
      return "the disk is full";
    }
    return hasPlacementLeader && status.isCutOffFromPlacement()
        ? "it cannot reach the placement group's leader"
        : status.startupWait();
  }

  private static List<BlockerRow> findLongBlockers(List<InspectReply.Replica> replicas) {
    Map<Map.Entry<String, Key>, BlockerRow> rowsByIdAndKey = new LinkedHashMap<>();
    for (InspectReply.Replica replica : replicas) {
      if (replica.stats() == null) {
        continue;
      }
      for (ShardStats.Blocker blocker : replica.stats().listBlockers()) {
        String id = blocker.txnId().toString();
        rowsByIdAndKey.merge(
            Map.entry(id, blocker.key()),
            new BlockerRow(
                id, blocker.label(), blocker.key(), blocker.ageMs(), blocker.waiterCount()),
            BlockerRow::mergeStripe);
      }
    }
    return rowsByIdAndKey.values().stream().filter(row -> row.ageMs() >= LONG_BLOCKER_MS).toList();
  }

  private static List<HotKeyRow> findHotKeys(List<InspectReply.Replica> replicas, ClusterMap map) {
    Map<Key, Long> ratesByKey = new TreeMap<>();
    for (InspectReply.Replica replica : replicas) {
      if (replica.stats() != null && replica.status().role() == Role.LEADER) {
        replica
            .stats()
            .hotKeys()
            .forEach(hot -> ratesByKey.merge(hot.key(), hot.requestsPerSecond(), Long::sum));
      }
    }
    return ratesByKey.entrySet().stream()
        .map(
            entry ->
                new HotKeyRow(
                    entry.getKey(), map.findShard(entry.getKey().getSlot()).id(), entry.getValue()))
        .sorted(Comparator.comparingLong(HotKeyRow::requestsPerS).reversed())
        .limit(HOT_KEY_COUNT)
        .toList();
  }
}
