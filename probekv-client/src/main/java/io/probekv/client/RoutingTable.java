package io.probekv.client;

import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.transport.KnownEpoch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One version of the cluster map, with the leader changes that replies have revealed since.
 * Thread-safe.
 */
final class RoutingTable {
  private static final int RANDOM_ALTERNATIVE_COUNT = 6;

  private final ClusterMap map;
  private final Map<Integer, String> addressesByServer = new HashMap<>();
  private final Map<Integer, String> leaderAddressesByShard = new ConcurrentHashMap<>();

  /** All versions of a client's table share it. */
  private final KnownEpoch knownEpoch;

  RoutingTable(ClusterMap map) {
    this(map, new KnownEpoch());
  }

  private RoutingTable(ClusterMap map, KnownEpoch knownEpoch) {
    this.knownEpoch = knownEpoch;
    knownEpoch.observeEpoch(map.getEpochId());
    this.map = map;
    map.servers().forEach(server -> addressesByServer.put(server.id(), server.address()));
    map.shards().forEach(shard -> recordLeader(shard.firstSlot(), shard.leaderHint()));
  }

  KnownEpoch getKnownEpoch() {
    return knownEpoch;
  }

  ClusterMap getMap() {
    return map;
  }

  @Nullable String findLeaderAddress(int slot) {
    return findShardLeaderAddress(map.findShard(slot).id());
  }

  @Nullable String findShardLeaderAddress(int shardId) {
    return leaderAddressesByShard.get(shardId);
  }

  void recordLeader(int slot, int serverId) {
    String address = addressesByServer.get(serverId);
    if (address != null && !address.equals(findLeaderAddress(slot))) {
      leaderAddressesByShard.put(map.findShard(slot).id(), address);
    }
  }

  /**
   * Returns the addresses of the slot's replicas, then of a few other servers and {@code seeds}.
   */
  List<String> listAlternatives(int slot, List<String> seeds, RandomGenerator random) {
    List<String> addresses = new ArrayList<>();
    for (int serverId : map.findShard(slot).replicas()) {
      String address = addressesByServer.get(serverId);
      if (address != null) {
        addresses.add(address);
      }
    }
    sampleRange(map.servers(), random, server -> addresses.add(server.address()));
    sampleRange(seeds, random, addresses::add);
    return addresses;
  }

  /** If {@code address} is the presumed leader of the slot's shard, presumes the next replica. */
  void suspectLeader(int slot, String address) {
    List<Integer> replicas = map.findShard(slot).replicas();
    if (address.equals(findLeaderAddress(slot)) && !replicas.isEmpty()) {
      int index = replicas.stream().map(addressesByServer::get).toList().indexOf(address);
      recordLeader(slot, replicas.get((index + 1) % replicas.size()));
    }
  }

  boolean hasServer(String address) {
    return addressesByServer.containsValue(address);
  }

  /**
   * Returns a table with {@code fetched} merged in. A newer term always replaces an observed
   * leader.
   */
  RoutingTable mergeMap(ClusterMap fetched, boolean keepObservedLeaders) {
    RoutingTable merged = new RoutingTable(map.mergeWith(fetched), knownEpoch);
    for (ShardInfo shard : merged.map.shards()) {
      String observed = leaderAddressesByShard.get(shard.id());
      if (keepObservedLeaders
          && observed != null
          && shard.term() == map.findShard(shard.firstSlot()).term()) {
        merged.leaderAddressesByShard.put(shard.id(), observed);
      }
    }
    return merged;
  }

  private static <T> void sampleRange(List<T> items, RandomGenerator random, Consumer<T> consumer) {
    int offset = random.nextInt(items.size());
    for (int i = 0; i < Math.min(items.size(), RANDOM_ALTERNATIVE_COUNT); i++) {
      consumer.accept(items.get((offset + i) % items.size()));
    }
  }
}
