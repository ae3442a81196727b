package io.probekv.core.node;

import io.probekv.core.placement.agent.Placement;
import io.probekv.core.placement.map.MembershipRules;
import io.probekv.core.replication.host.ReplicaHost;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks a client's request about the cluster, and passes it to the part that executes it. */
final class ClusterRequestHandler {
  private final Loop loop;
  private final ServerContext context;
  private final Placement placement;
  private final ReplicaHost replicaHost;

  ClusterRequestHandler(
      Loop loop, ServerContext context, Placement placement, ReplicaHost replicaHost) {
    this.loop = loop;
    this.context = context;
    this.placement = placement;
    this.replicaHost = replicaHost;
  }

  void handleRequest(ClusterRequest request, Consumer<Reply> onReply) {
    String error = checkRequest(request);
    if (error != null) {
      onReply.accept(Reply.Failure.of(ErrorCode.ERR, error));
    } else if (request instanceof ClusterRequest.GetMap) {
      onReply.accept(
          new ClusterReply.CurrentMap(loop.getServerId(), placement.getRouter().getClusterMap()));
    } else if (request instanceof ClusterRequest.Feed feed) {
      ShardDispatcher.dispatchRequest(loop, context, feed, onReply);
    } else if (request instanceof ClusterRequest.ToShard toShard) {
      ShardDispatcher.dispatchRequest(loop, context, toShard, onReply);
    } else if (request instanceof ClusterRequest.StreamFeed stream) {
      FeedStream.startStream(loop, context, stream, onReply);
    } else if (request instanceof ClusterRequest.TrustDisk) {
      replicaHost.trustDisk(
          resumed -> {
            if (resumed.refusedGroupIds().isEmpty()) {
              loop.runOnLoop(0, () -> context.getNode(0).getClock().ignoreUnresponsiveServers());
            }
            onReply.accept(resumed);
          });
    } else if (request instanceof ClusterRequest.LossRequest loss) {
      Node first = context.getNode(0);
      Consumer<Reply> returnReply =
          reply -> first.getLoop().runOnLoop(loop.getLoopIndex(), () -> onReply.accept(reply));
      loop.runOnLoop(0, () -> first.getPlanExecutor().handleRequest(loss, returnReply));
    } else {
      placement.forwardRequest(request, onReply);
    }
  }

  private @Nullable String checkRequest(ClusterRequest request) {
    if (request instanceof ClusterRequest.GetIdentity
        || request instanceof ClusterRequest.Initialize) {
      return "server " + loop.getServerId() + " already belongs to a cluster";
    }
    if (request instanceof ClusterRequest.AcceptLoss) {
      return "use the 'probekv accept-loss' of release "
          + context.activeVersion.getRelease().name();
    }
    if (request instanceof ClusterRequest.Split split) {
      return Limits.checkRange("slot", split.slot(), 1, Key.SLOT_COUNT - 1);
    }
    if (request instanceof ClusterRequest.TrustDisk trust
        && trust.serverId() != loop.getServerId()) {
      return "this is server " + loop.getServerId() + ", not server " + trust.serverId();
    }
    return request instanceof ClusterRequest.Join join
        ? MembershipRules.checkServer(join.zone(), join.address())
        : null;
  }
}
