package io.probekv.core.placement;

import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Separates hot shards and evens out load, starting with the busiest server. A server with far too
 * many replicas moves one within its zone. Any other prefers to transfer a leadership, since no
 * data moves.
 *
 * <p>An action must lower the load that its shard meets by a margin, so noise causes no
 * oscillation. The hottest shard gains nothing by moving; the shards that share its servers leave
 * instead.
 */
final class BalancePlanner {
  private static final double MIN_TRANSFER_GAIN = 0.08;
  private static final double MIN_MOVE_GAIN = 0.2;

  /**
   * A move needs a sender or a receiver whose load differs from the zone's median by this factor.
   */
  private static final double OUTLIER_FACTOR = 1.5;

  /** A move considers only this many of the zone's least loaded servers. */
  private static final int RECEIVER_CANDIDATE_COUNT = 4;

  /** A hot shard moves if that leaves less than this share of its hot neighbours' rate. */
  private static final double MAX_NEIGHBOUR_RATE_SHARE = 0.5;

  private record Candidate(ShardInfo shard, int receiverId, double gain) {}

  private final ClusterMap map;
  private final ReportTable reports;
  private final ActionTable actions;
  private final LoadModel load;
  private final Map<String, List<Integer>> receiversByZone = new HashMap<>();
  private final Map<String, List<Double>> sortedLoadsByZone = new HashMap<>();
  private final Map<String, Integer> replicaCountsByZone = new HashMap<>();

  BalancePlanner(ClusterMap map, ReportTable reports, ActionTable actions, LoadModel load) {
    this.map = map;
    this.reports = reports;
    this.actions = actions;
    this.load = load;
  }

  void planBalance() {
    List<ServerInfo> servers =
        map.servers().stream()
            .filter(server -> isAvailable(server.id()))
            .sorted(Comparator.comparingDouble(server -> load.getReplicaLoad(server.id())))
            .toList();
    for (ServerInfo server : servers) {
      getSortedLoads(server.zone()).add(load.getReplicaLoad(server.id()));
      replicaCountsByZone.merge(server.zone(), load.getShards(server.id()).size(), Integer::sum);
      if (!actions.isReceiving(server.id())) {
        getReceivers(server.zone()).add(server.id());
      }
    }
    servers.forEach(this::separateHotShards);
    List<ServerInfo> senders = new ArrayList<>(servers);
    Collections.reverse(senders);
    // Transfers would use up the cooldowns of the servers that most need to lose replicas.
    for (ServerInfo server : senders) {
      if (isAvailable(server.id()) && hasExcessReplicas(server)) {
        moveReplica(server);
      }
    }
    for (ServerInfo server : senders) {
      if (isAvailable(server.id()) && !transferLeadership(server.id())) {
        moveReplica(server);
      }
    }
  }

  /**
   * Moves a hot replica other than the hottest, whatever the server's total load and the group's
   * cooldown.
   */
  private void separateHotShards(ServerInfo server) {
    List<ShardInfo> shards =
        load.getShards(server.id()).stream()
            .filter(load::needsSeparation)
            .sorted(Comparator.comparingDouble(load::getRate).reversed())
            .skip(1)
            .toList();
    for (ShardInfo shard : shards) {
      if (isAvailable(server.id()) && reports.isHealthy(shard) && actions.canStartMove(shard)) {
        double maxRate = MAX_NEIGHBOUR_RATE_SHARE * load.sumHotNeighbourRates(server.id(), shard);
        getReceivers(server.zone()).stream()
            .filter(
                id ->
                    isAvailable(id)
                        && !shard.hasMember(id)
                        && load.sumHotNeighbourRates(id, shard) < maxRate)
            .min(
                Comparator.comparingDouble((Integer id) -> load.sumHotNeighbourRates(id, shard))
                    .thenComparing(load.compareReceivers(shard)))
            .ifPresent(id -> startMove(server, shard, id));
      }
    }
  }

  /** Returns whether the move would give a hot shard hotter neighbours. */
  private boolean reducesSeparation(ShardInfo shard, int senderId, int receiverId) {
    return load.needsSeparation(shard)
        && load.sumHotNeighbourRates(receiverId, shard)
            > load.sumHotNeighbourRates(senderId, shard);
  }

  private boolean transferLeadership(int serverId) {
    List<Candidate> candidates = new ArrayList<>();
    for (ShardInfo shard : load.getShards(serverId)) {
      if (shard.leaderHint() != serverId || actions.isGroupInCooldown(shard.id())) {
        continue;
      }
      for (int voterId : reports.getCurrentVoters(shard)) {
        if (voterId != serverId && canTransfer(shard, serverId, voterId)) {
          candidates.add(
              new Candidate(shard, voterId, load.computeTransferGain(shard, serverId, voterId)));
        }
      }
    }
    Candidate best = findBest(candidates, MIN_TRANSFER_GAIN);
    // A transfer that must wait for its receiver's cooldown is still cheaper than a move.
    if (best != null && isAvailable(best.receiverId())) {
      startAction(
          best.shard(),
          serverId,
          best.receiverId(),
          () -> actions.startTransfer(best.shard(), best.receiverId()));
    }
    return best != null;
  }

  /** Excludes the transfers that {@link SheddingPlanner} would undo. */
  private boolean canTransfer(ShardInfo shard, int senderId, int receiverId) {
    if (!reports.isWarmedUp(receiverId)
        || (reports.isOnMeasuredLoop(shard, receiverId)
            && UtilizationMeter.isBusierThan(
                reports.getBusyPercent(receiverId), reports.getBusyPercent(senderId)))) {
      return false;
    }
    return load.isDominant(shard)
        ? load.leadsOtherDominantShard(senderId, shard) && reports.canLeadDominantShard(receiverId)
        : !load.isLoopReserved(receiverId, shard);
  }

  /**
   * The count matters too, because a server that sends its heaviest replicas first keeps many light
   * ones.
   */
  private boolean hasExcessReplicas(ServerInfo server) {
    double meanCount =
        (double) replicaCountsByZone.getOrDefault(server.zone(), 0)
            / getSortedLoads(server.zone()).size();
    return load.getReplicaLoad(server.id()) > getMedianLoad(server.zone()) * OUTLIER_FACTOR
        || load.getShards(server.id()).size() > meanCount * OUTLIER_FACTOR
        || load.hasDominantReplica(server.id());
  }

  private double getMedianLoad(String zone) {
    List<Double> loads = getSortedLoads(zone);
    return (loads.get((loads.size() - 1) / 2) + loads.get(loads.size() / 2)) / 2;
  }

  private void moveReplica(ServerInfo server) {
    double maxReceiverLoad =
        hasExcessReplicas(server)
            ? load.getReplicaLoad(server.id())
            : getMedianLoad(server.zone()) / OUTLIER_FACTOR;
    List<Integer> receivers =
        getReceivers(server.zone()).stream()
            .filter(this::isAvailable)
            .limit(RECEIVER_CANDIDATE_COUNT)
            .filter(id -> load.getReplicaLoad(id) < maxReceiverLoad)
            .toList();
    if (receivers.isEmpty()) {
      return;
    }
    List<Candidate> candidates = new ArrayList<>();
    for (ShardInfo shard : load.getShards(server.id())) {
      if (reports.isHealthy(shard)
          && !actions.isGroupInCooldown(shard.id())
          && actions.canStartMove(shard)) {

        receivers.stream()
            .filter(id -> !shard.hasMember(id) && !reducesSeparation(shard, server.id(), id))
            .min(load.compareReceivers(shard))
            .ifPresent(
                id ->
                    candidates.add(
                        new Candidate(shard, id, load.computeMoveGain(shard, server.id(), id))));
      }
    }
    Candidate best = findBest(candidates, MIN_MOVE_GAIN);
    if (best != null) {
      startMove(server, best.shard(), best.receiverId());
    }
  }

  private void startMove(ServerInfo sender, ShardInfo shard, int receiverId) {
    List<Integer> target = new ArrayList<>(shard.replicas());
    target.remove(Integer.valueOf(sender.id()));
    target.add(receiverId);
    startAction(shard, sender.id(), receiverId, () -> actions.startMove(shard, target, "balance"));
    getReceivers(sender.zone()).remove(Integer.valueOf(receiverId));
  }

  /** Prefers the action that shifts the most load, so that few actions are needed. */
  private @Nullable Candidate findBest(List<Candidate> candidates, double minGain) {
    return candidates.stream()
        .filter(candidate -> candidate.gain() >= minGain)
        .max(
            Comparator.comparingDouble(
                candidate -> candidate.gain() * load.getReplicaWeight(candidate.shard())))
        .orElse(null);
  }

  private void startAction(ShardInfo shard, int senderId, int receiverId, Runnable start) {
    load.applyAction(shard, start);
    actions.startCooldown(shard.id(), senderId, receiverId);
  }

  private boolean isAvailable(int serverId) {
    return reports.isWarmedUp(serverId) && !actions.isServerInCooldown(serverId);
  }

  private List<Double> getSortedLoads(String zone) {
    return sortedLoadsByZone.computeIfAbsent(zone, name -> new ArrayList<>());
  }

  private List<Integer> getReceivers(String zone) {
    return receiversByZone.computeIfAbsent(zone, name -> new ArrayList<>());
  }
}
