package io.probekv.core.placement.planner;

import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Starts moves for groups that have a surplus replica, have too many in one zone, or have one on a
 * server that is dead or leaving.
 *
 * <p>Zones are counted from the membership, not from liveness. With three zones a replica is
 * therefore rebuilt only in its own zone, and the loss of a zone moves nothing.
 */
public final class RepairPlanner {
  private final ClusterMap map;
  private final ReportTable reports;
  private final ActionTable actions;
  private final LoadModel load;
  private final int maxReplicasPerZone;
  private final List<Integer> idleReceivers = new ArrayList<>();

  public RepairPlanner(ClusterMap map, ReportTable reports, ActionTable actions, LoadModel load) {
    this.map = map;
    this.reports = reports;
    this.actions = actions;
    this.load = load;
    maxReplicasPerZone = map.computeMaxReplicasPerZone();
    for (ServerInfo server : map.servers()) {
      if (reports.canReceiveReplicas(server.id()) && !actions.isReceiving(server.id())) {
        idleReceivers.add(server.id());
      }
    }
  }

  public void planRepairs() {
    List<ShardInfo> groups = map.listGroups();
    groups.sort(Comparator.comparingInt(reports::countRunningVoters));
    for (ShardInfo group : groups) {
      List<Integer> target = chooseKeptVoters(group);
      boolean isIntact =
          target.size() == ClusterMap.REPLICATION_FACTOR
              && ActionTable.hasOnlyVoters(group, target);
      if (!isIntact && actions.canStartMove(group)) {
        repairGroup(group, target);
      }
    }
  }

  private List<Integer> chooseKeptVoters(ShardInfo group) {
    List<Integer> kept = new ArrayList<>();
    for (int serverId : sortByPreference(group)) {
      if (reports.canKeepReplicas(serverId) && canAddReplica(kept, serverId)) {
        kept.add(serverId);
      }
    }
    return kept;
  }

  private List<Integer> sortByPreference(ShardInfo group) {
    List<Integer> voters = new ArrayList<>(group.replicas());
    voters.sort(
        Comparator.<Integer, Boolean>comparing(id -> !reports.isUp(id))
            .thenComparingDouble(load::getReplicaLoad));
    return voters;
  }

  /** Adds at most one new replica to {@code target}. A voter that has no replacement yet stays. */
  private void repairGroup(ShardInfo group, List<Integer> target) {
    Optional<Integer> receiver =
        idleReceivers.stream()
            .filter(id -> !group.replicas().contains(id) && canAddReplica(target, id))
            .min(
                Comparator.<Integer, Boolean>comparing(id -> !group.learners().contains(id))
                    .thenComparing(load.compareReceivers(group)));
    if (receiver.filter(group.learners()::contains).isEmpty() && hasUsableLearner(group, target)) {
      return;
    }
    receiver.ifPresent(target::add);
    receiver.ifPresent(idleReceivers::remove);
    List<Integer> unreplaced = sortByPreference(group);
    unreplaced.removeAll(target);
    unreplaced.sort(Comparator.comparing(id -> !canAddReplica(target, id)));
    int missingCount = ClusterMap.REPLICATION_FACTOR - target.size();
    target.addAll(0, unreplaced.subList(0, missingCount));
    if (!ActionTable.hasOnlyVoters(group, target)) {
      load.applyAction(
          group, () -> actions.startMove(group, target, "repair", describeDefect(group)));
    }
  }

  /** A move without such a learner would discard the replacement that another move has begun. */
  private boolean hasUsableLearner(ShardInfo group, List<Integer> target) {
    return group.learners().stream()
        .anyMatch(id -> canAddReplica(target, id) && reports.canReceiveReplicas(id));
  }

  private String describeDefect(ShardInfo group) {
    return group.replicas().stream()
        .filter(id -> !reports.canKeepReplicas(id))
        .findFirst()
        .map(id -> "server " + id + (reports.isUp(id) ? " is leaving" : " is down"))
        .orElse("its members are too many, or in too few zones");
  }

  private boolean canAddReplica(List<Integer> replicas, int serverId) {
    String zone = getZone(serverId);
    int zoneReplicaCount = 0;
    for (int replica : replicas) {
      zoneReplicaCount += getZone(replica).equals(zone) ? 1 : 0;
    }
    return replicas.size() < ClusterMap.REPLICATION_FACTOR && zoneReplicaCount < maxReplicasPerZone;
  }

  private String getZone(int serverId) {
    ServerInfo server = map.findServer(serverId);
    return server == null ? "" : server.zone();
  }
}
