package io.probekv.core.placement.planner;

import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * Starts the actions of one plan that cannot wait for balancing, and ignore its margins and
 * cooldowns. A slow server leads nothing and is needed for no quorum, and a loop that is a
 * bottleneck leads one shard.
 */
final class EvacuationPlanner {
  private record LoopId(int serverId, int loopIndex) {}

  private final ClusterMap map;
  private final ReportTable reports;
  private final SlowServerDetector detector;
  private final ActionTable actions;
  private final LoadModel load;
  private final ActionStarter starter;

  EvacuationPlanner(
      ClusterMap map,
      ReportTable reports,
      SlowServerDetector detector,
      ActionTable actions,
      LoadModel load) {
    this.map = map;
    this.reports = reports;
    this.detector = detector;
    this.actions = actions;
    this.load = load;
    starter = new ActionStarter(actions, load);
  }

  void planEvacuations() {
    for (ShardInfo shard : map.shards()) {
      if (detector.isSlow(shard.leaderHint())) {
        // With one voter away, the receiver would lead for all three.
        boolean hasAllVoters = shard.replicas().stream().allMatch(this::canLead);
        transferLeadership(
            shard,
            id -> !reports.isStarting(id) && (hasAllVoters || reports.isHalfIdle(id)),
            "its leader is slow");
      }
      replaceSlowQuorumMember(shard);
    }
    map.shards().stream()
        .filter(this::isLedByBottleneck)
        .collect(
            Collectors.groupingBy(
                shard ->
                    new LoopId(
                        shard.leaderHint(), shard.id() % reports.getLoopCount(shard.leaderHint())),
                LinkedHashMap::new,
                Collectors.toList()))
        .values()
        .forEach(this::evacuateLoop);
  }

  private boolean canLead(int serverId) {
    return reports.isUp(serverId) && !reports.isStarting(serverId);
  }

  private boolean isLedByBottleneck(ShardInfo shard) {
    int leaderId = shard.leaderHint();
    return actions.getPlannedLeader(shard) == leaderId
        && (load.leadsDominantShard(leaderId, shard) || reports.isSaturatedAlone(leaderId, shard));
  }

  /**
   * The shard that probably causes the load stays, because it would only take the load along. One
   * that has just arrived may be hot with reads, which its commit rate does not show.
   */
  private void evacuateLoop(List<ShardInfo> ledShards) {
    ledShards.stream()
        .sorted(
            Comparator.comparing(load::isDominant)
                .thenComparing(shard -> actions.isGroupInCooldown(shard.id()))
                .thenComparingDouble(load::getReplicaWeight)
                .reversed())
        .skip(1)
        .forEachOrdered(
            shard ->
                transferLeadership(
                    shard,
                    id ->
                        load.canAcceptLeadership(id, shard)
                            && (reports.isWarmedUp(id) || !reports.isWarmedUp(shard.leaderHint())),
                    "its leader's loop is a bottleneck"));
  }

  private void transferLeadership(ShardInfo shard, IntPredicate isAcceptable, String reason) {
    int leaderId = shard.leaderHint();
    if (actions.hasAction(shard.id()) || !actions.canStartUrgentTransfer()) {
      return;
    }
    List<Integer> receiverIds =
        reports.getCurrentVoters(shard).stream()
            .filter(
                id -> id != leaderId && reports.canReceiveReplicas(id) && !detector.isSuspect(id))
            .filter(isAcceptable::test)
            .toList();
    List<Integer> warmedUpIds = receiverIds.stream().filter(reports::isWarmedUp).toList();
    load.selectUrgentReceiver(shard, warmedUpIds.isEmpty() ? receiverIds : warmedUpIds)
        .ifPresent(
            receiverId -> {
              starter.startTransfer(shard, receiverId, reason);
              if (reports.isSaturatedAlone(leaderId, shard)) {
                detector.recordShedding(map, leaderId);
              }
            });
  }

  /**
   * Moves a replica if every quorum of {@code shard} has a server that is slow even as a follower.
   */
  private void replaceSlowQuorumMember(ShardInfo shard) {
    List<Integer> slowIds = shard.replicas().stream().filter(detector::isSlowAsFollower).toList();
    // A move would postpone the transfer of a slow leadership, which is much quicker.
    boolean awaitsTransfer =
        detector.isSlow(shard.leaderHint()) && slowIds.size() < shard.replicas().size();
    if (2 * slowIds.size() < shard.replicas().size()
        || awaitsTransfer
        || !reports.isHealthy(shard)
        || !actions.canStartMove(shard)) {
      return;
    }
    // Slow servers keep similar numbers of replicas, without which none could be seen to recover.
    int senderId = slowIds.stream().max(Comparator.comparing(load::getReplicaLoad)).orElseThrow();
    String zone = Objects.requireNonNull(map.findServer(senderId)).zone();
    map.servers().stream()
        .filter(server -> server.zone().equals(zone))
        .map(ServerInfo::id)
        .filter(id -> !shard.hasMember(id) && !actions.isReceiving(id))
        .filter(id -> reports.isWarmedUp(id) && !detector.isSuspect(id))
        .min(load.compareReceivers(shard))
        .ifPresent(
            receiverId ->
                starter.startMove(
                    shard, senderId, receiverId, "slow", "its commits wait for a slow server"));
  }
}
