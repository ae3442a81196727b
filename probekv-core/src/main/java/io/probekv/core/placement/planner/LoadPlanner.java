package io.probekv.core.placement.planner;

import io.probekv.core.placement.PlacementSettings;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.cluster.SlowServer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Starts the actions that load calls for. Each plan runs the {@link EvacuationPlanner}, then evens
 * out replicas within each zone, and then leaderships.
 *
 * <p>An action must lower the load that its shard meets by a margin, so noise causes no
 * oscillation. The hottest shard gains nothing by moving; the shards that share its servers leave
 * instead.
 */
public final class LoadPlanner {
  /** A move considers only this many of the zone's least loaded servers. */
  private static final int RECEIVER_CANDIDATE_COUNT = 4;

  private record Candidate(ShardInfo shard, int senderId, int receiverId, double gain) {
    String describeGain() {
      return "the load that it meets falls by " + Math.round(100 * gain) + "%";
    }
  }

  private final ReportTable reports;
  private final SlowServerDetector detector;
  private final ActionTable actions;
  private final PlacementSettings.Balance settings;
  private final boolean isEnabled;

  /** The returning servers to which the last plan had nothing to give. */
  private final Set<Integer> balancedServerIds = new HashSet<>();

  public LoadPlanner(
      Loop loop, ReportTable reports, ActionTable actions, PlacementSettings settings) {
    this.reports = reports;
    this.actions = actions;
    this.settings = settings.balance();
    isEnabled = settings.isBalancingEnabled();
    detector = new SlowServerDetector(loop, reports, settings.detection());
  }

  public List<SlowServer> getSlowServers() {
    return detector.getSlowServers();
  }

  /** Returns whether {@code serverId} has started, and may yet get leaderships for balance. */
  public boolean awaitsLeaderships(ClusterMap map, int serverId) {
    return isEnabled
        && map.isActive(serverId)
        && (reports.isStarting(serverId)
            || (reports.isReturning(serverId) && !balancedServerIds.contains(serverId)));
  }

  /** Makes one plan, {@code elapsedMs} after the previous one. */
  public void planActions(ClusterMap map, LoadModel load, long elapsedMs) {
    reports.updateCostFactors(load, elapsedMs);
    detector.classifyServers(map, load, elapsedMs);
    actions.refillTransferBudget(map.shards().size(), elapsedMs);
    if (!isEnabled) {
      return;
    }
    new EvacuationPlanner(map, reports, detector, actions, load).planEvacuations();

    Map<String, List<Integer>> serverIdsByZone =
        map.servers().stream()
            .filter(server -> isEligible(server.id()))
            .collect(
                Collectors.groupingBy(
                    ServerInfo::zone, Collectors.mapping(ServerInfo::id, Collectors.toList())));
    serverIdsByZone.values().forEach(serverIds -> balanceReplicas(serverIds, load));
    balancedServerIds.clear();
    for (ServerInfo server : map.servers()) {
      if (reports.isReturning(server.id()) && isAvailable(server.id())) {
        returnLeaderships(server.id(), load);
      }
    }
    balanceLeaderships(map, load);
  }

  /**
   * Doubles the leaderships of a returning server, lightest first. Its cooldown lets each step show
   * whether it is slow, before the next.
   */
  private void returnLeaderships(int serverId, LoadModel load) {
    long maxCount = Math.max(1, load.countLeaderships(serverId));
    for (int count = 0; count < maxCount; count++) {
      List<Candidate> candidates =
          load.getShards(serverId).stream()
              .filter(shard -> actions.getPlannedLeader(shard) != serverId)
              .filter(shard -> !load.leadsDominantShard(serverId, shard))
              .map(shard -> createTransfer(shard, actions.getPlannedLeader(shard), serverId, load))
              .filter(candidate -> candidate.gain() >= settings.minCooldownGain())
              .toList();
      if (candidates.isEmpty() && count == 0) {
        balancedServerIds.add(serverId);
      }
      Optional<Candidate> best =
          candidates.stream()
              .filter(candidate -> !actions.hasAction(candidate.shard().id()))
              .filter(candidate -> reports.getCurrentVoters(candidate.shard()).contains(serverId))
              .max(Comparator.comparingDouble(Candidate::gain));
      if (best.isEmpty() || !actions.canStartTransfer()) {
        return;
      }
      new ActionStarter(actions, load)
          .startTransfer(best.get().shard(), serverId, "its receiver has returned");
    }
  }

  private static Candidate createTransfer(
      ShardInfo shard, int senderId, int receiverId, LoadModel load) {
    return new Candidate(
        shard, senderId, receiverId, load.computeTransferGain(shard, senderId, receiverId));
  }

  /**
   * Spends the cluster's budget on the largest gains. A light shard gains most, so a returning
   * server starts with one.
   */
  private void balanceLeaderships(ClusterMap map, LoadModel load) {
    List<Candidate> candidates =
        map.shards().stream()
            .flatMap(shard -> streamTransfers(shard, load))
            .filter(candidate -> candidate.gain() >= getMinTransferGain(candidate))
            .sorted(Comparator.comparingDouble(Candidate::gain).reversed())
            .toList();
    for (Candidate candidate : candidates) {
      if (actions.canStartTransfer()
          && !actions.isGroupInCooldown(candidate.shard().id())
          && isAvailable(candidate.senderId())
          && isAvailable(candidate.receiverId())
          && load.canAcceptLeadership(candidate.receiverId(), candidate.shard())) {
        new ActionStarter(actions, load)
            .startTransfer(candidate.shard(), candidate.receiverId(), candidate.describeGain());
      }
    }
  }

  /** A large imbalance or an election starts the balancing, which then goes on until it is even. */
  private double getMinTransferGain(Candidate candidate) {
    return reports.isInCooldown(candidate.senderId())
            || reports.isInCooldown(candidate.receiverId())
        ? settings.minCooldownGain()
        : settings.minGain();
  }

  private Stream<Candidate> streamTransfers(ShardInfo shard, LoadModel load) {
    int leaderId = shard.leaderHint();
    return reports.getCurrentVoters(shard).stream()
        .filter(id -> id != leaderId)
        .map(id -> createTransfer(shard, leaderId, id, load));
  }

  /** Moves at most one replica from each server of a zone, starting with the busiest. */
  private void balanceReplicas(List<Integer> zoneServerIds, LoadModel load) {
    List<Integer> serverIds = new ArrayList<>(zoneServerIds);
    serverIds.sort(Comparator.comparingDouble(load::getReplicaLoad));
    double medianLoad =
        (load.getReplicaLoad(serverIds.get((serverIds.size() - 1) / 2))
                + load.getReplicaLoad(serverIds.get(serverIds.size() / 2)))
            / 2;
    double meanCount =
        serverIds.stream().mapToInt(id -> load.getShards(id).size()).average().orElseThrow();
    List<Integer> receiverIds = new ArrayList<>(serverIds);
    receiverIds.removeIf(id -> !isAvailable(id) || actions.isReceiving(id));
    for (int index = serverIds.size() - 1; index >= 0; index--) {
      int senderId = serverIds.get(index);
      // The count matters too, because a server that sends its heaviest replicas keeps many light
      // ones.
      boolean hasExcess =
          load.getReplicaLoad(senderId) > medianLoad * settings.outlierFactor()
              || load.getShards(senderId).size() > meanCount * settings.outlierFactor();
      List<Integer> coldReceiverIds =
          receiverIds.stream()
              .limit(RECEIVER_CANDIDATE_COUNT)
              .filter(
                  id ->
                      hasExcess || load.getReplicaLoad(id) < medianLoad / settings.outlierFactor())
              .toList();
      Optional<Candidate> best =
          load.getShards(senderId).stream()
              .flatMap(
                  shard ->
                      findMove(
                          shard,
                          senderId,
                          load.hasHotNeighbour(senderId, shard) ? receiverIds : coldReceiverIds,
                          load)
                          .stream())
              // The move that shifts the most load comes first, so that few snapshots are needed.
              .max(
                  Comparator.comparingDouble(
                      move -> move.gain() * load.getReplicaWeight(move.shard())));
      if (best.isPresent() && isAvailable(senderId)) {
        Candidate move = best.get();
        new ActionStarter(actions, load)
            .startMove(move.shard(), senderId, move.receiverId(), "balance", move.describeGain());
        receiverIds.removeAll(List.of(senderId, move.receiverId()));
      }
    }
  }

  private Optional<Candidate> findMove(
      ShardInfo shard, int senderId, List<Integer> receiverIds, LoadModel load) {
    if (receiverIds.isEmpty()
        || !reports.isHealthy(shard)
        || !actions.canStartMove(shard)
        || (actions.isGroupInCooldown(shard.id()) && !load.hasHotNeighbour(senderId, shard))) {
      return Optional.empty();
    }
    return receiverIds.stream()
        .filter(id -> !shard.hasMember(id))
        .map(id -> new Candidate(shard, senderId, id, load.computeMoveGain(shard, senderId, id)))
        .filter(candidate -> candidate.gain() >= settings.minGain())
        .min(Comparator.comparing(Candidate::receiverId, load.compareReceivers(shard)));
  }

  private boolean isEligible(int serverId) {
    return reports.isWarmedUp(serverId) && !detector.isSuspect(serverId);
  }

  private boolean isAvailable(int serverId) {
    return isEligible(serverId) && !actions.isServerInCooldown(serverId);
  }
}
