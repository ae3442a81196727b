package io.probekv.core.node;

import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.core.txn.Coordinator;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ShardInfo;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes a client's request for one shard to the loop that hosts it, and the reply back. */
final class ShardDispatcher {
  private interface Handler {
    void handleRequest(Node host, int shardId, Consumer<Reply> onReply);
  }

  private ShardDispatcher() {}

  static void dispatchRequest(
      Loop loop, ServerContext context, ClusterRequest.Feed request, Consumer<Reply> onReply) {
    dispatchRequest(
        loop,
        context,
        request.firstSlot(),
        request.request().findProblem(),
        (host, shardId, onHostReply) ->
            host.getShardHost().handleFeedRequest(shardId, request.request(), onHostReply),
        onReply);
  }

  static void dispatchRequest(
      Loop loop, ServerContext context, ClusterRequest.ToShard request, Consumer<Reply> onReply) {
    dispatchRequest(
        loop,
        context,
        request.firstSlot(),
        request.request().findProblem(),
        (host, shardId, onHostReply) -> {
          if (host.getClock().isSet()) {
            host.getShardHost().handleControlRequest(shardId, request.request(), onHostReply);
          } else {
            onHostReply.accept(Coordinator.NOT_STARTED);
          }
        },
        onReply);
  }

  private static void dispatchRequest(
      Loop loop,
      ServerContext context,
      int firstSlot,
      @Nullable String requestProblem,
      Handler handler,
      Consumer<Reply> onReply) {
    String problem =
        Limits.findFirstProblem(
            Limits.checkRange("firstSlot", firstSlot, 0, Key.SLOT_COUNT - 1), requestProblem);
    if (problem != null) {
      onReply.accept(Reply.Failure.of(ErrorCode.ERR, problem));
      return;
    }
    ShardRouter router = context.getNode(loop.getLoopIndex()).getRouter();
    ShardInfo shard = router.getClusterMap().findShard(firstSlot);
    if (shard.firstSlot() != firstSlot) {
      router.refreshShard(shard.id(), router.getLeader(shard.id()));
      onReply.accept(ClusterReply.createRedirect(0));
      return;
    }
    context.forwardRequest(
        loop,
        shard.id() % loop.getLoopCount(),
        (host, onHostReply) -> handler.handleRequest(host, shard.id(), onHostReply),
        onReply);
  }
}
