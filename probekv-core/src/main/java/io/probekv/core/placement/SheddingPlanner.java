package io.probekv.core.placement;

import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;

/**
 * Starts the leadership transfers that cannot wait for {@link BalancePlanner}'s cooldowns: from a
 * loop that leads a dominant shard, and from a saturated one. See journal/placement.md.
 *
 * <p>Only a follower with spare capacity receives one, so nothing moves if all are equally busy.
 */
final class SheddingPlanner {
  private final ClusterMap map;
  private final ReportTable reports;
  private final ActionTable actions;
  private final LoadModel load;

  SheddingPlanner(ClusterMap map, ReportTable reports, ActionTable actions, LoadModel load) {
    this.map = map;
    this.reports = reports;
    this.actions = actions;
    this.load = load;
  }

  void planShedding() {
    for (ServerInfo server : map.servers()) {
      boolean isSaturated = reports.isSaturated(server.id());
      if (isSaturated || load.hasDominantReplica(server.id())) {
        shedLeaderships(server.id(), isSaturated);
      }
    }
  }

  private void shedLeaderships(int serverId, boolean isSaturated) {
    List<ShardInfo> shards = load.listLedShards(serverId);
    for (int index = 0; index < shards.size(); index++) {
      ShardInfo shard = shards.get(index);

      boolean isLoopSaturated = isSaturated && reports.isOnMeasuredLoop(shard, serverId);
      if (load.isDominant(shard)) {
        if (isLoopSaturated && reports.isLimitedByLeader(shard.id())) {
          replaceSlowLeader(shard, serverId);
        }
      } else if (load.isLoopReserved(serverId, shard)) {
        tryTransfer(shard, serverId, receiverId -> true);
      } else if (isLoopSaturated && index > 0) {
        relieveSaturatedServer(shard, serverId);
      }
    }
  }

  private void relieveSaturatedServer(ShardInfo shard, int serverId) {
    int maxReceiverPercent = reports.getBusyPercent(serverId) - UtilizationMeter.MIN_EXCESS_PERCENT;
    if (tryTransfer(shard, serverId, id -> reports.getBusyPercent(id) <= maxReceiverPercent)) {
      reports.recordShedLeadership(serverId);
    }
  }

  private void replaceSlowLeader(ShardInfo shard, int serverId) {
    if (tryTransfer(shard, serverId, reports::canLeadDominantShard)) {
      reports.markSlowLeader(serverId);
    }
  }

  private boolean tryTransfer(ShardInfo shard, int senderId, IntPredicate receiverFilter) {
    if (actions.hasAction(shard.id())) {
      return false;
    }
    Optional<Integer> receiver =
        reports.getCurrentVoters(shard).stream()
            .filter(id -> canReceive(shard, senderId, id) && receiverFilter.test(id))
            .min(Comparator.comparingInt(reports::getBusyPercent));
    receiver.ifPresent(
        receiverId -> {
          load.applyAction(shard, () -> actions.startTransfer(shard, receiverId));
          actions.startCooldown(shard.id(), senderId, receiverId);
          reports.anticipateTransfer(senderId, receiverId);
        });
    return receiver.isPresent();
  }

  private boolean canReceive(ShardInfo shard, int senderId, int receiverId) {
    return receiverId != senderId
        && reports.canReceiveReplicas(receiverId)
        && (reports.isWarmedUp(receiverId) || !reports.isWarmedUp(senderId))
        && reports.getBusyPercent(receiverId) < UtilizationMeter.BUSY_PERCENT
        && !load.isLoopReserved(receiverId, shard);
  }
}
