package io.probekv.client;

import io.probekv.protocol.cluster.ClusterMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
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

  RoutingTable(ClusterMap map) {
    this.map = map;
    map.servers().forEach(server -> addressesByServer.put(server.id(), server.address()));
    map.shards().forEach(shard -> recordLeader(shard.firstSlot(), shard.leaderHint()));
  }

  ClusterMap getMap() {
    return map;
  }

  @Nullable String findLeaderAddress(int slot) {
    return leaderAddressesByShard.get(map.findShard(slot).id());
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
  List<String> listAlternatives(int slot, List<String> seeds) {
    List<String> addresses = new ArrayList<>();
    for (int serverId : map.findShard(slot).replicas()) {
      String address = addressesByServer.get(serverId);
      if (address != null) {
        addresses.add(address);
      }
    }
    sampleRange(map.servers(), server -> addresses.add(server.address()));
    sampleRange(seeds, addresses::add);
    return addresses;
  }

  private static <T> void sampleRange(List<T> items, Consumer<T> consumer) {
    int offset = ThreadLocalRandom.current().nextInt(items.size());
    for (int i = 0; i < Math.min(items.size(), RANDOM_ALTERNATIVE_COUNT); i++) {
      consumer.accept(items.get((offset + i) % items.size()));
    }
  }
}
