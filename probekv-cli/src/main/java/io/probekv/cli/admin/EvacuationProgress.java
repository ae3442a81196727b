package io.probekv.cli.admin;

import io.probekv.cli.common.ServerReplies;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ServerState;
import io.probekv.protocol.cluster.ShardInfo;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides from successive statuses of all members whether a drained or removed server can be
 * stopped.
 *
 * <p>A map may be stale, and shows a move only after its first step. So the groups' leaders decide:
 * each knows its current members, and adds no server that its map shows as inactive.
 */
final class EvacuationProgress {
  private final int serverId;
  private final ServerState requestedState;

  /** The oldest map version since which every observed map has shown the server as inactive. */
  private long inactiveSinceVersion = Long.MAX_VALUE;

  private int replicaCount;

  EvacuationProgress(int serverId, ServerState requestedState) {
    this.serverId = serverId;
    this.requestedState = requestedState;
  }

  /** Returns the number of groups that had the server as a member in the last statuses. */
  int getReplicaCount() {
    return replicaCount;
  }

  /** Returns why the server cannot be stopped yet, or null. */
  @Nullable String findObstacle(ServerReplies<InspectReply.Status> statuses) {
    ClusterMap map = statuses.map();
    ServerInfo server = map.findServer(serverId);
    boolean isActive = server != null && server.state() == ServerState.ACTIVE;
    inactiveSinceVersion =
        isActive ? Long.MAX_VALUE : Math.min(inactiveSinceVersion, map.version());
    Set<Integer> groupIds = new HashSet<>();
    map.listGroups().stream()
        .filter(group -> group.hasMember(serverId))
        .map(ShardInfo::id)
        .forEach(groupIds::add);
    boolean hasPlacementLeader = false;
    int staleLeaderId = 0;
    for (InspectReply.Status status : statuses.replies().values()) {
      for (InspectReply.Replica replica : status.replicas()) {
        ReplicaStatus group = replica.status();
        if (group.role() != ReplicaStatus.Role.LEADER) {
          continue;
        }
        hasPlacementLeader |= group.groupId() == ClusterMap.PLACEMENT_GROUP_ID;
        if (group.membership().isMember(serverId)
            || group.committedMembership().isMember(serverId)) {
          groupIds.add(group.groupId());
        }
        if (status.mapVersion() < inactiveSinceVersion) {
          staleLeaderId = status.serverId();
        }
      }
    }
    replicaCount = groupIds.size();
    if (isActive) {
      return "is " + ServerState.ACTIVE + ", not " + requestedState;
    }
    if (replicaCount > 0) {
      return "still has " + replicaCount + " replicas";
    }
    if (!hasPlacementLeader) {
      return "may have replicas, because no leader of the placement group answers";
    }
    if (staleLeaderId != 0) {
      return "may get a replica from server " + staleLeaderId + ", whose map is stale";
    }
    return requestedState == ServerState.REMOVING && server != null ? "is still a member" : null;
  }
}
