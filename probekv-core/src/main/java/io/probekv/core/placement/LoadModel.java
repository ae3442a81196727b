package io.probekv.core.placement;

import io.probekv.protocol.Key;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ShardInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The load of each server and loop as it will be after the actions in progress, for one plan.
 *
 * <p>A replica's weight is its shard's commit rate plus a term proportional to its slot count,
 * which stands for stored data and lets an idle cluster balance too.
 */
final class LoadModel {
  /**
   * What leading adds to a replica's weight, as a multiple of it: locks, reads and coordination.
   */
  static final double LEADER_FACTOR = 2;

  /** The weight of all slots, as a share of the cluster's commit rate. */
  private static final double DATA_SHARE = 0.5;

  /** Rates far below this many commits per second on each server are not worth a move. */
  private static final double MIN_DATA_WEIGHT_PER_SERVER = 50;

  private static final double COMMON_PEER_FACTOR = 0.9;

  private static final class ServerLoad {
    final double[] loopWeights;
    final List<ShardInfo> shards = new ArrayList<>();
    double totalWeight;

    ServerLoad(int loopCount) {
      loopWeights = new double[loopCount];
    }
  }

  private final ReportTable reports;
  private final ActionTable actions;
  private final Map<Integer, ServerLoad> servers = new HashMap<>();
  private final double weightPerSlot;

  LoadModel(ClusterMap map, ReportTable reports, ActionTable actions) {
    this.reports = reports;
    this.actions = actions;
    double totalRate =
        map.shards().stream().mapToDouble(shard -> reports.getCommitsPerSecond(shard.id())).sum();
    weightPerSlot =
        Math.max(totalRate * DATA_SHARE, MIN_DATA_WEIGHT_PER_SERVER * map.servers().size())
            / Key.SLOT_COUNT;
    for (ShardInfo shard : map.shards()) {
      addShard(shard, 1);
      for (int serverId : actions.getPlannedReplicas(shard)) {
        getServer(serverId).shards.add(shard);
      }
    }
  }

  /**
   * Runs {@code startAction}, which starts an action on {@code shard}, and accounts for its effect.
   */
  void applyAction(ShardInfo shard, Runnable startAction) {
    addShard(shard, -1);
    startAction.run();
    addShard(shard, 1);
  }

  private void addShard(ShardInfo shard, int sign) {
    for (int serverId : actions.getPlannedReplicas(shard)) {
      ServerLoad server = getServer(serverId);
      double weight = sign * getWeightOnServer(shard, serverId);
      server.totalWeight += weight;
      server.loopWeights[shard.id() % server.loopWeights.length] += weight;
    }
  }

  double getReplicaWeight(ShardInfo shard) {
    return reports.getCommitsPerSecond(shard.id()) + weightPerSlot * shard.getSlotCount();
  }

  /**
   * Returns the weight of the replica on {@code serverId}, including its leadership if it has it.
   */
  double getWeightOnServer(ShardInfo shard, int serverId) {
    return getReplicaWeight(shard)
        * (actions.getPlannedLeader(shard) == serverId ? 1 + LEADER_FACTOR : 1);
  }

  /** Returns the shards that had a replica planned on {@code serverId} when this plan started. */
  List<ShardInfo> getShards(int serverId) {
    return getServer(serverId).shards;
  }

  double getMeanLoopLoad(int serverId) {
    ServerLoad server = getServer(serverId);
    return server.totalWeight / server.loopWeights.length;
  }

  /**
   * Returns the load that {@code shard} would meet on {@code serverId} with {@code addedWeight}:
   * the average of its own loop's load and of the server's mean loop load.
   */
  double getEffectiveLoad(int serverId, ShardInfo shard, double addedWeight) {
    ServerLoad server = getServer(serverId);
    int loopCount = server.loopWeights.length;
    return ((server.totalWeight + addedWeight) / loopCount
            + server.loopWeights[shard.id() % loopCount]
            + addedWeight)
        / 2;
  }

  /**
   * Ranks receivers of a replica: by effective load, slightly favouring those that already
   * replicate with its peers.
   */
  Comparator<Integer> compareReceivers(ShardInfo shard, double addedWeight) {
    return Comparator.comparingDouble(
        serverId -> {
          boolean hasCommonPeer =
              getShards(serverId).stream()
                  .anyMatch(other -> !Collections.disjoint(other.replicas(), shard.replicas()));
          return getEffectiveLoad(serverId, shard, addedWeight)
              * (hasCommonPeer ? COMMON_PEER_FACTOR : 1);
        });
  }

  private ServerLoad getServer(int serverId) {
    return servers.computeIfAbsent(serverId, id -> new ServerLoad(reports.getLoopCount(id)));
  }
}
