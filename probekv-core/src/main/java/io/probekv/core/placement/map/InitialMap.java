package io.probekv.core.placement.map;

import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Builds the first map of a cluster.
 *
 * <p>Each zone's servers divide the sequence of shards into equal runs. A server therefore shares
 * shards with at most two servers of another zone of similar size, which keeps replication batched.
 * The shards that it leads have consecutive ids, so they spread evenly over any number of loops.
 */
public final class InitialMap {
  /** Lets three servers with up to four loops lead one shard on each loop. */
  private static final int MIN_DEFAULT_SHARDS = 12;

  public static final int SHARDS_PER_SERVER = 4;

  private final Map<String, List<ServerInfo>> serversByZone = new TreeMap<>();
  private final Map<String, Integer> replicaCountsByZone = new TreeMap<>();
  private final List<ServerInfo> interleavedServers;

  private InitialMap(List<ServerInfo> servers) {
    for (ServerInfo server : servers) {
      serversByZone.computeIfAbsent(server.zone(), zone -> new ArrayList<>()).add(server);
    }
    Map<Integer, Double> positions = new HashMap<>();
    for (List<ServerInfo> zone : serversByZone.values()) {
      for (int i = 0; i < zone.size(); i++) {
        positions.put(zone.get(i).id(), (i + 0.5) / zone.size());
      }
    }
    interleavedServers =
        servers.stream()
            .sorted(Comparator.comparingDouble(server -> positions.getOrDefault(server.id(), 0.0)))
            .toList();
  }

  public static int getDefaultShardCount(int serverCount) {
    return serverCount
        * Math.max(SHARDS_PER_SERVER, (MIN_DEFAULT_SHARDS + serverCount - 1) / serverCount);
  }

  /**
   * Returns a map with equal slot ranges, replicas in distinct zones where possible, and even
   * leaders.
   */
  public static ClusterMap build(long clusterId, List<ServerInfo> servers, int shardCount) {
    checkRange("server count", servers.size(), ClusterMap.MAX_SERVERS);
    checkRange("shard count", shardCount, ClusterMap.MAX_SHARDS);
    List<ServerInfo> sortedServers =
        servers.stream().sorted(Comparator.comparingInt(ServerInfo::id)).toList();
    InitialMap builder = new InitialMap(sortedServers);
    List<ShardInfo> shards = new ArrayList<>();
    for (int i = 0; i < shardCount; i++) {
      List<Integer> replicas = builder.chooseReplicas(i, shardCount);
      shards.add(
          new ShardInfo(
              i + 1,
              i * Key.SLOT_COUNT / shardCount,
              (i + 1) * Key.SLOT_COUNT / shardCount,
              replicas,
              replicas.get(0)));
    }
    return new ClusterMap(
        clusterId, 1, sortedServers, shards, shards.get(shardCount - 1).replicas());
  }

  private static void checkRange(String quantity, int value, int limit) {
    String error = Limits.checkRange(quantity, value, 1, limit);
    if (error != null) {
      throw new IllegalArgumentException(error);
    }
  }

  /** Returns the shard's replicas, leader first. */
  private List<Integer> chooseReplicas(int shardIndex, int shardCount) {
    int serverCount = interleavedServers.size();
    int replicaCount = Math.min(ClusterMap.REPLICATION_FACTOR, serverCount);
    int leaderIndex = shardIndex * serverCount / shardCount;
    ServerInfo leader = interleavedServers.get(leaderIndex);
    Set<ServerInfo> chosen = new LinkedHashSet<>(List.of(leader));
    serversByZone.values().stream()
        .filter(zone -> !zone.get(0).zone().equals(leader.zone()))
        .sorted(Comparator.comparingDouble(this::getReplicasPerServer))
        .limit(replicaCount - 1L)
        .forEachOrdered(zone -> chosen.add(zone.get(shardIndex * zone.size() / shardCount)));
    for (int i = leaderIndex + 1; chosen.size() < replicaCount; i++) {
      chosen.add(interleavedServers.get(i % serverCount));
    }
    chosen.forEach(server -> replicaCountsByZone.merge(server.zone(), 1, Integer::sum));
    return chosen.stream().map(ServerInfo::id).toList();
  }

  private double getReplicasPerServer(List<ServerInfo> zone) {
    return (double) replicaCountsByZone.getOrDefault(zone.get(0).zone(), 0) / zone.size();
  }
}
