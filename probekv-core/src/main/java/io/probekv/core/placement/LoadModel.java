package io.probekv.core.placement;

import io.probekv.protocol.Key;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ShardInfo;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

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
  private static final double LEADER_FACTOR = 2;

  /** The weight of all slots, as a share of the cluster's commit rate. */
  private static final double DATA_SHARE = 0.5;

  /** Rates far below this many commits per second on each server are not worth a move. */
  private static final double MIN_DATA_WEIGHT_PER_SERVER = 50;

  /**
   * The relative cost of a shard's commits above the median rate. They are a hot key's: batched,
   * and coordinated elsewhere.
   */
  private static final double HOT_COMMIT_FACTOR = 0.25;

  /** Fewer commits per second do not batch, whatever the median. */
  private static final double MIN_HOT_RATE = 250;

  /**
   * A dominant shard has this many times the median rate: twice that of a typical server's replicas
   * together.
   */
  private static final double DOMINANT_RATE_FACTOR = 24;

  private static final double MIN_DOMINANT_RATE = 1000;

  /** Shards with this many times the median rate are kept on different servers. */
  private static final double SEPARATION_RATE_FACTOR = 4;

  private static final double MIN_SEPARATION_RATE = 100;
  private static final double COMMON_PEER_FACTOR = 0.9;

  private static final class ServerLoad {
    /** By loop, without leaderships. */
    final double[] replicaWeights;

    /** By loop, with leaderships. */
    final double[] totalWeights;

    final List<ShardInfo> shards = new ArrayList<>();

    ServerLoad(int loopCount) {
      replicaWeights = new double[loopCount];
      totalWeights = new double[loopCount];
    }
  }

  private final ReportTable reports;
  private final ActionTable actions;
  private final Map<Integer, ServerLoad> servers = new HashMap<>();
  private final double weightPerSlot;
  private final double hotRate;
  private final double dominantRate;
  private final double separationRate;

  LoadModel(ClusterMap map, ReportTable reports, ActionTable actions) {
    this.reports = reports;
    this.actions = actions;
    double[] rates =
        map.shards().stream()
            .filter(shard -> reports.hasRate(shard.id()))
            .mapToDouble(this::getRate)
            .sorted()
            .toArray();
    double medianRate = rates.length == 0 ? 0 : rates[rates.length / 2];
    hotRate = Math.max(MIN_HOT_RATE, medianRate);
    dominantRate = Math.max(MIN_DOMINANT_RATE, DOMINANT_RATE_FACTOR * medianRate);
    separationRate = Math.max(MIN_SEPARATION_RATE, SEPARATION_RATE_FACTOR * medianRate);
    double totalRate = Arrays.stream(rates).map(this::computeRateWeight).sum();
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
    double weight = sign * getReplicaWeight(shard);
    int leaderId = actions.getPlannedLeader(shard);
    for (int serverId : actions.getPlannedReplicas(shard)) {
      ServerLoad server = getServer(serverId);
      int loopIndex = shard.id() % server.totalWeights.length;
      server.replicaWeights[loopIndex] += weight;
      server.totalWeights[loopIndex] +=
          serverId == leaderId ? (1 + LEADER_FACTOR) * weight : weight;
    }
  }

  double getReplicaWeight(ShardInfo shard) {
    return computeRateWeight(reports.getCommitsPerSecond(shard.id()))
        + weightPerSlot * shard.getSlotCount();
  }

  private double computeRateWeight(double commitsPerSecond) {
    return Math.min(commitsPerSecond, hotRate)
        + HOT_COMMIT_FACTOR * Math.max(0, commitsPerSecond - hotRate);
  }

  /** Returns the shards that had a replica planned on {@code serverId} when this plan started. */
  List<ShardInfo> getShards(int serverId) {
    return getServer(serverId).shards;
  }

  /** Returns the shards that {@code serverId} is planned to lead, by descending rate. */
  List<ShardInfo> listLedShards(int serverId) {
    return getShards(serverId).stream()
        .filter(shard -> actions.getPlannedLeader(shard) == serverId)
        .sorted(Comparator.comparingDouble(this::getRate).reversed())
        .toList();
  }

  double getRate(ShardInfo shard) {
    return reports.getCommitsPerSecond(shard.id());
  }

  boolean needsSeparation(ShardInfo shard) {
    return getRate(shard) >= separationRate;
  }

  /**
   * Returns the total rate of the shards on {@code serverId}, other than {@code shard}, that need
   * separation.
   */
  double sumHotNeighbourRates(int serverId, ShardInfo shard) {
    return getShards(serverId).stream()
        .filter(other -> other.id() != shard.id() && needsSeparation(other))
        .mapToDouble(this::getRate)
        .sum();
  }

  boolean isDominant(ShardInfo shard) {
    return getRate(shard) >= dominantRate;
  }

  boolean hasDominantReplica(int serverId) {
    return getShards(serverId).stream().anyMatch(this::isDominant);
  }

  boolean leadsOtherDominantShard(int serverId, ShardInfo shard) {
    return streamOtherDominantShards(serverId, shard).findAny().isPresent();
  }

  /**
   * Returns whether the loop of {@code shard} on {@code serverId} leads another, dominant shard.
   */
  boolean isLoopReserved(int serverId, ShardInfo shard) {
    return streamOtherDominantShards(serverId, shard)
        .anyMatch(other -> (other.id() - shard.id()) % reports.getLoopCount(serverId) == 0);
  }

  private Stream<ShardInfo> streamOtherDominantShards(int leaderId, ShardInfo shard) {
    return getShards(leaderId).stream()
        .filter(
            other ->
                other.id() != shard.id()
                    && isDominant(other)
                    && actions.getPlannedLeader(other) == leaderId);
  }

  /** Returns the weight of the server's replicas per loop, without leaderships. */
  double getReplicaLoad(int serverId) {
    return computeMean(getServer(serverId).replicaWeights);
  }

  /**
   * Returns the fraction by which a transfer would lower the load that the shard's leader meets.
   */
  double computeTransferGain(ShardInfo shard, int senderId, int receiverId) {
    // A dominant shard makes any leader look slow.
    double slowdownRatio =
        isDominant(shard) ? 1 : reports.getSlowdown(receiverId) / reports.getSlowdown(senderId);
    return 1
        - slowdownRatio
            * computeEffectiveLoad(
                getServer(receiverId).totalWeights, shard, LEADER_FACTOR * getReplicaWeight(shard))
            / computeEffectiveLoad(getServer(senderId).totalWeights, shard, 0);
  }

  /**
   * Returns the fraction by which a move would lower the load that the replica meets. Leaderships
   * are left out: any replica may have to lead after a failure, and a failover should move no data.
   */
  double computeMoveGain(ShardInfo shard, int senderId, int receiverId) {
    return 1
        - computeReceiverLoad(shard, receiverId)
            / computeEffectiveLoad(getServer(senderId).replicaWeights, shard, 0);
  }

  /**
   * Ranks receivers of a replica by load, slightly favouring those that already replicate with its
   * peers.
   */
  Comparator<Integer> compareReceivers(ShardInfo shard) {
    return Comparator.comparingDouble(
        serverId -> {
          boolean hasCommonPeer =
              getShards(serverId).stream()
                  .anyMatch(other -> !Collections.disjoint(other.replicas(), shard.replicas()));
          return computeReceiverLoad(shard, serverId) * (hasCommonPeer ? COMMON_PEER_FACTOR : 1);
        });
  }

  private double computeReceiverLoad(ShardInfo shard, int receiverId) {
    return reports.getSlowdown(receiverId)
        * computeEffectiveLoad(
            getServer(receiverId).replicaWeights, shard, getReplicaWeight(shard));
  }

  /**
   * Returns the average of the shard's own loop and of the server's mean loop, with {@code
   * addedWeight}.
   */
  private static double computeEffectiveLoad(
      double[] loopWeights, ShardInfo shard, double addedWeight) {
    return (computeMean(loopWeights)
            + addedWeight / loopWeights.length
            + loopWeights[shard.id() % loopWeights.length]
            + addedWeight)
        / 2;
  }

  private static double computeMean(double[] loopWeights) {
    double sum = 0;
    for (double weight : loopWeights) {
      sum += weight;
    }
    return sum / loopWeights.length;
  }

  private ServerLoad getServer(int serverId) {
    return servers.computeIfAbsent(serverId, id -> new ServerLoad(reports.getLoopCount(id)));
  }
}
