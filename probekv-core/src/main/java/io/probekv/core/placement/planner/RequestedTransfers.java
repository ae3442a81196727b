package io.probekv.core.placement.planner;

import io.probekv.core.placement.map.IndexedMap;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ShardInfo;
import org.jspecify.annotations.Nullable;

/** The leadership transfers that an operator requests. The planners may later undo them. */
public final class RequestedTransfers {
  private final int placementLeaderId;
  private final ReportTable reports;
  private final ActionTable actions;

  public RequestedTransfers(int placementLeaderId, ReportTable reports, ActionTable actions) {
    this.placementLeaderId = placementLeaderId;
    this.reports = reports;
    this.actions = actions;
  }

  /** Starts the transfer if possible. Returns null until {@code map} shows the new leader. */
  public @Nullable Reply requestTransfer(ClusterMap map, ClusterRequest.TransferLeader request) {
    int serverId = request.serverId();
    ShardInfo group = new IndexedMap(map).findGroup(request.groupId());
    if (group == null) {
      return Reply.Failure.of(ErrorCode.ERR, "shard " + request.groupId() + " does not exist");
    }
    if (!group.replicas().contains(serverId)) {
      return Reply.Failure.of(
          ErrorCode.ERR,
          "server %d is not among the voters %s of shard %d"
              .formatted(serverId, group.replicas(), group.id()));
    }
    if (group.id() == ClusterMap.PLACEMENT_GROUP_ID && serverId == placementLeaderId) {
      // A new placement leader has no reports yet.
      return new Reply.Ok();
    }
    if (!reports.isUp(serverId)) {
      return Reply.Failure.of(
          ErrorCode.UNAVAILABLE, "the placement leader has no recent report of server " + serverId);
    }
    if (group.leaderHint() == serverId) {
      return reports.hasLeader(group)
          ? new Reply.Ok()
          : Reply.Failure.of(
              ErrorCode.UNAVAILABLE,
              "server "
                  + serverId
                  + " no longer leads shard "
                  + group.id()
                  + ", which has no known leader");
    }
    if (!actions.hasAction(group.id()) && reports.getCurrentVoters(group).contains(serverId)) {
      actions.startTransfer(group, serverId, "an operator has requested it");
    }
    return null;
  }
}
