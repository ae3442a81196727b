package io.probekv.cli.status;

import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.cluster.ReplicaStatus.Role;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.cluster.ShardSize;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The health of one replication group, with the causes of any problem.
 *
 * @param leaderId 0 if no server reports that it leads
 * @param possibleLoss what its members have lost, if the group waits for {@code accept-loss}
 * @param size the leader's last measurement, or null if there is none
 * @param remedy what an operator can do for an unavailable group, and null for any other
 */
public record ShardHealth(
    int id,
    int firstSlot,
    int endSlot,
    State state,
    int leaderId,
    List<Integer> replicas,
    List<String> causes,
    @Nullable String possibleLoss,
    @Nullable ShardSize size,
    @Nullable String remedy) {
  /** A degraded group has a leader, and an unavailable one has none. */
  public enum State {
    HEALTHY,
    DEGRADED,
    UNAVAILABLE
  }

  boolean isHealthy() {
    return state == State.HEALTHY;
  }

  public String formatName() {
    return formatName(id, firstSlot, endSlot);
  }

  public static String formatName(int id, int firstSlot, int endSlot) {
    return id == ClusterMap.PLACEMENT_GROUP_ID
        ? "placement group"
        : "shard " + id + " (slots " + firstSlot + "-" + (endSlot - 1) + ")";
  }

  /** {@code causesByServer} has the problems that affect every replica of a server. */
  static ShardHealth diagnoseGroup(
      ShardInfo group,
      List<InspectReply.Replica> replicas,
      Map<Integer, String> causesByServer,
      ReplicaRequirement requirement) {
    InspectReply.Replica leader =
        replicas.stream()
            .filter(replica -> replica.status().role() == Role.LEADER)
            .max(Comparator.comparingLong(replica -> replica.status().term()))
            .orElse(null);
    List<Integer> voters =
        leader == null ? group.replicas() : leader.status().membership().voters();
    List<String> causes = new ArrayList<>();
    if (leader == null) {
      causes.add("no leader");
    }
    for (int serverId : voters) {
      String cause =
          causesByServer.containsKey(serverId)
              ? causesByServer.get(serverId)
              : diagnoseReplica(
                  serverId, replicas, leader == null ? List.of() : leader.status().followers());
      if (!cause.isEmpty()) {
        causes.add("server " + serverId + " " + cause);
      }
    }
    causes.addAll(requirement.listViolations(voters));
    if (leader != null && leader.stats() != null && leader.stats().inDoubtCount() > 0) {
      causes.add(leader.stats().inDoubtCount() + " transactions are in doubt");
    }
    State state =
        leader == null || leader.status().isWaitingForClock()
            ? State.UNAVAILABLE
            : causes.isEmpty() ? State.HEALTHY : State.DEGRADED;
    return new ShardHealth(
        group.id(),
        group.firstSlot(),
        group.endSlot(),
        state,
        leader == null ? 0 : leader.status().serverId(),
        voters,
        causes,
        leader == null ? findPossibleLoss(voters, replicas) : null,
        leader == null ? null : leader.size(),
        state == State.UNAVAILABLE ? findRecoveryAction(voters, replicas, causesByServer) : null);
  }

  private static String findRecoveryAction(
      List<Integer> voters,
      List<InspectReply.Replica> replicas,
      Map<Integer, String> causesByServer) {
    List<ReplicaStatus> statuses =
        replicas.stream()
            .map(InspectReply.Replica::status)
            .filter(status -> voters.contains(status.serverId()))
            .toList();
    List<Integer> failedIds = voters.stream().filter(causesByServer::containsKey).toList();
    List<Integer> recoveringIds =
        statuses.stream()
            .filter(status -> status.role() == Role.RECOVERING)
            .map(ReplicaStatus::serverId)
            .toList();
    if (findPossibleLoss(voters, replicas) != null) {
      return "start its servers on their latest disks; if those are lost, restore a backup or run 'probekv accept-loss'";
    }
    if (statuses.stream().anyMatch(ReplicaStatus::isWaitingForClock)) {
      return "start the servers whose time is awaited; or check the wall clocks, and run 'probekv trust-disk' for one running server";
    }
    if (failedIds.isEmpty()) {
      return recoveringIds.isEmpty()
          ? "check the network between servers " + voters
          : "wait for servers "
              + recoveringIds
              + " to recover; if they do not, check the network between servers "
              + voters;
    }
    String repair = "start, reconnect or free disk space on servers " + failedIds;
    return recoveringIds.isEmpty()
        ? repair + "; a server whose disk is lost starts on an empty directory"
        : repair
            + "; or run 'probekv trust-disk' for those of servers "
            + recoveringIds
            + " whose disk is neither new nor restored from a copy";
  }

  private static @Nullable String findPossibleLoss(
      List<Integer> voters, List<InspectReply.Replica> replicas) {
    return replicas.stream()
        .map(InspectReply.Replica::status)
        .filter(status -> voters.contains(status.serverId()))
        .map(ReplicaStatus::possibleLoss)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private static String diagnoseReplica(
      int serverId, List<InspectReply.Replica> replicas, List<ReplicaStatus.Follower> followers) {
    ReplicaStatus status =
        replicas.stream()
            .map(InspectReply.Replica::status)
            .filter(candidate -> candidate.serverId() == serverId)
            .findFirst()
            .orElse(null);
    if (status == null) {
      return "has no replica yet";
    }
    if (status.role() == Role.RECOVERING) {
      return "is " + status.waitReason();
    }
    for (ReplicaStatus.Follower follower : followers) {
      if (follower.serverId() == serverId && !follower.isCaughtUp()) {
        return describeFollower(follower);
      }
    }
    return status.waitReason().isEmpty() ? "" : "reports: " + status.waitReason();
  }

  private static String describeFollower(ReplicaStatus.Follower follower) {
    if (follower.isReceivingSnapshot()) {
      return "is receiving a snapshot";
    }
    String lastReply = "last answered the leader " + follower.replyAgeMs() + " ms ago";
    return follower.lagEntries() > 0
        ? "lags by " + follower.lagEntries() + " entries and " + lastReply
        : "is shutting down or slow to answer, sync or apply, and " + lastReply;
  }
}
