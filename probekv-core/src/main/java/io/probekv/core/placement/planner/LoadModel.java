package io.probekv.core.placement.planner;

import io.probekv.core.placement.PlacementSettings;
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
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/**
 * The load of each server and loop as it will be after the actions in progress, for one plan.
 *
 * <p>A replica's weight is its shard's commit rate plus a term proportional to its slot count,
 * which stands for stored data and lets an idle cluster balance too.
 */
public final class LoadModel {
  /** Replicas with common peers share connections, and so packets. */
  private static final double COMMON_PEER_FACTOR = 0.9;

  private static final class ServerLoad {
    /** By loop, without leaderships. */
    final double[] replicaWeights;

    /** By loop, with leaderships. */
    final double[] totalWeights;

    final List<ShardInfo> shards = new ArrayList<>();
    final List<ShardInfo> dominantShards = new ArrayList<>();

    ServerLoad(int loopCount) {
      replicaWeights = new double[loopCount];
      totalWeights = new double[loopCount];
    }
  }

  private final ReportTable reports;
  private final ActionTable actions;
  private final PlacementSettings.Balance settings;
  private final Map<Integer, ServerLoad> servers = new HashMap<>();
  private final double hotRate;
  private final double dominantRate;
  private final double weightPerSlot;
  private final double medianLoad;

  public LoadModel(
      ClusterMap map,
      ReportTable reports,
      ActionTable actions,
      PlacementSettings.Balance settings) {
    this.reports = reports;
    this.actions = actions;
    this.settings = settings;
    double[] rates =
        map.shards().stream()
            .filter(shard -> reports.hasRate(shard.id()))
            .mapToDouble(this::getRate)
            .toArray();
    double medianRate = Statistics.computeMedian(Arrays.stream(rates));
    hotRate = Math.max(settings.minRate(), settings.hotRateFactor() * medianRate);
    dominantRate = Math.max(settings.minDominantRate(), settings.dominantRateFactor() * medianRate);
    weightPerSlot =
        settings.dataWeightShare()
            * Math.max(
                Arrays.stream(rates).map(this::computeRateWeight).sum(),
                settings.minRate() * map.servers().size())
            / Key.SLOT_COUNT;
    for (ShardInfo shard : map.shards()) {
      addShard(shard, 1);
      for (int serverId : actions.getPlannedReplicas(shard)) {
        getServer(serverId).shards.add(shard);
        if (isDominant(shard)) {
          getServer(serverId).dominantShards.add(shard);
        }
      }
    }
    medianLoad =
        Statistics.computeMedian(
            servers.values().stream().mapToDouble(server -> computeMean(server.totalWeights)));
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
          serverId == leaderId ? (1 + settings.leaderWeight()) * weight : weight;
    }
  }

  double getReplicaWeight(ShardInfo shard) {
    return computeRateWeight(getRate(shard)) + weightPerSlot * shard.getSlotCount();
  }

  /** A hot shard's commits are batched, and coordinated elsewhere, so each of them costs less. */
  private double computeRateWeight(double rate) {
    return Math.min(rate, Math.sqrt(rate * hotRate));
  }

  private double getRate(ShardInfo shard) {
    return reports.getCommitsPerSecond(shard.id());
  }

  private boolean isHot(ShardInfo shard) {
    return getRate(shard) >= hotRate;
  }

  boolean isDominant(ShardInfo shard) {
    return getRate(shard) >= dominantRate;
  }

  /** Returns whether the loop of {@code shard} on {@code serverId} leads any dominant shard. */
  boolean leadsDominantShard(int serverId, ShardInfo shard) {
    return getServer(serverId).dominantShards.stream()
        .anyMatch(
            other ->
                actions.getPlannedLeader(other) == serverId
                    && (other.id() - shard.id()) % reports.getLoopCount(serverId) == 0);
  }

  /**
   * Returns whether the leadership of {@code shard} would meet no bottleneck on {@code serverId}.
   */
  boolean canAcceptLeadership(int serverId, ShardInfo shard) {
    return !leadsDominantShard(serverId, shard) && !reports.wasRecentlySaturated(serverId);
  }

  /** Returns the shards that had a replica planned on {@code serverId} when this plan started. */
  List<ShardInfo> getShards(int serverId) {
    return getServer(serverId).shards;
  }

  boolean hasHotNeighbour(int serverId, ShardInfo shard) {
    return isHot(shard) && sumHotNeighbourRates(serverId, shard) > 0;
  }

  /** Returns the total rate of the hot shards on {@code serverId}, other than {@code shard}. */
  private double sumHotNeighbourRates(int serverId, ShardInfo shard) {
    return getShards(serverId).stream()
        .filter(other -> other.id() != shard.id() && isHot(other))
        .mapToDouble(this::getRate)
        .sum();
  }

  /** Returns the weight of the server's replicas per loop, without leaderships. */
  double getReplicaLoad(int serverId) {
    return computeMean(getServer(serverId).replicaWeights);
  }

  /** Returns the server's weight per loop, as a multiple of the median server's. */
  double getLoadRatio(int serverId) {
    return computeMean(getServer(serverId).totalWeights) / medianLoad;
  }

  /** Returns one loop's weight, as a multiple of the median server's weight per loop. */
  double getLoadRatio(int serverId, int loopIndex) {
    return getServer(serverId).totalWeights[loopIndex] / medianLoad;
  }

  /**
   * Returns the fraction by which a transfer would lower the load that the shard's leader meets.
   *
   * <p>The shard itself may be what makes its loop costly, so it keeps that loop's cost factor.
   */
  double computeTransferGain(ShardInfo shard, int senderId, int receiverId) {
    double senderFactor = reports.getCostFactor(senderId, shard);
    double receiverFactor = reports.getCostFactor(receiverId, shard);
    double addedWeight =
        settings.leaderWeight()
            * getReplicaWeight(shard)
            * Math.max(1, senderFactor / receiverFactor);
    return 1
        - receiverFactor
            * computeEffectiveLoad(getServer(receiverId).totalWeights, shard, addedWeight)
            / (senderFactor * computeEffectiveLoad(getServer(senderId).totalWeights, shard, 0));
  }

  /**
   * Selects the receiver of an urgent transfer among {@code receiverIds}. Just after a change of
   * load, the rates depend on when each leader reported. So among the loads within the planner's
   * margin of the lowest, the number of leaderships decides.
   */
  Optional<Integer> selectUrgentReceiver(ShardInfo shard, List<Integer> receiverIds) {
    ToDoubleFunction<Integer> getRelativeLoad =
        id -> 1 - computeTransferGain(shard, shard.leaderHint(), id);
    double minLoad = receiverIds.stream().mapToDouble(getRelativeLoad).min().orElse(0);
    return receiverIds.stream()
        .min(
            Comparator.comparing(
                    (Integer id) ->
                        getRelativeLoad.applyAsDouble(id) * (1 - settings.minGain()) > minLoad)
                .thenComparingDouble(this::countLeadershipsPerLoop)
                .thenComparingDouble(getRelativeLoad));
  }

  long countLeaderships(int serverId) {
    return getShards(serverId).stream()
        .filter(shard -> actions.getPlannedLeader(shard) == serverId)
        .count();
  }

  private double countLeadershipsPerLoop(int serverId) {
    return (double) countLeaderships(serverId) / reports.getLoopCount(serverId);
  }

  /**
   * Returns the fraction by which a move would lower the load that the replica meets. Leaderships
   * are left out: any replica may have to lead after a failure, and a failover should move no data.
   * For a hot replica only other hot ones count, because cold ones can make room afterwards.
   */
  double computeMoveGain(ShardInfo shard, int senderId, int receiverId) {
    double senderRate = isHot(shard) ? sumHotNeighbourRates(senderId, shard) : 0;
    double receiverRate = isHot(shard) ? sumHotNeighbourRates(receiverId, shard) : 0;
    return senderRate + receiverRate > 0
        ? (senderRate - receiverRate) / (senderRate + getRate(shard))
        : 1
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
    return reports.getCostFactor(receiverId, shard)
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
    return Arrays.stream(loopWeights).sum() / loopWeights.length;
  }

  private ServerLoad getServer(int serverId) {
    return servers.computeIfAbsent(serverId, id -> new ServerLoad(reports.getLoopCount(id)));
  }
}
