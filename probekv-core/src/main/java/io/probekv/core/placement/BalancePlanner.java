package io.probekv.core.placement;

import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Evens out load, starting with the busiest server. It transfers a leadership if that helps, since
 * no data moves, and otherwise moves a replica within the zone.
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

  private record Candidate(ShardInfo shard, int receiverId, double gain) {}

  private final ClusterMap map;
  private final ReportTable reports;
  private final ActionTable actions;
  private final LoadModel load;
  private final Map<String, List<Integer>> receiversByZone = new HashMap<>();
  private final Map<String, List<Double>> sortedLoadsByZone = new HashMap<>();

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
      if (!actions.isReceiving(server.id())) {
        getReceivers(server.zone()).add(server.id());
      }
    }
    for (int i = servers.size() - 1; i >= 0; i--) {
      ServerInfo server = servers.get(i);
      if (isAvailable(server.id()) && !transferLeadership(server.id())) {
        moveReplica(server);
      }
    }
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
      startAction(serverId, best, () -> actions.startTransfer(best.shard(), best.receiverId()));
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

  private void moveReplica(ServerInfo server) {
    List<Double> loads = getSortedLoads(server.zone());
    double medianLoad = (loads.get((loads.size() - 1) / 2) + loads.get(loads.size() / 2)) / 2;
    double senderLoad = load.getReplicaLoad(server.id());
    double maxReceiverLoad =
        senderLoad > medianLoad * OUTLIER_FACTOR || load.hasDominantReplica(server.id())
            ? senderLoad
            : medianLoad / OUTLIER_FACTOR;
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
            .filter(id -> !shard.hasMember(id))
            .min(load.compareReceivers(shard))
            .ifPresent(
                id ->
                    candidates.add(
                        new Candidate(shard, id, load.computeMoveGain(shard, server.id(), id))));
      }
    }
    Candidate best = findBest(candidates, MIN_MOVE_GAIN);
    if (best != null) {
      List<Integer> target = new ArrayList<>(best.shard().replicas());
      target.remove(Integer.valueOf(server.id()));
      target.add(best.receiverId());
      startAction(server.id(), best, () -> actions.startMove(best.shard(), target, "balance"));
      getReceivers(server.zone()).remove(Integer.valueOf(best.receiverId()));
    }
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

  private void startAction(int senderId, Candidate candidate, Runnable start) {
    load.applyAction(candidate.shard(), start);
    actions.startCooldown(candidate.shard().id(), senderId, candidate.receiverId());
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
