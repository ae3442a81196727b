package io.probekv.core.node;

import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.feed.FeedReply;
import java.util.function.Consumer;

/** Takes a client's feed request to the loop that hosts its shard, and the reply back. */
final class FeedDispatcher {
  private FeedDispatcher() {}

  static void dispatchRequest(
      Loop loop, ServerContext context, ClusterRequest.Feed request, Consumer<Reply> onReply) {
    String problem = Limits.checkRange("firstSlot", request.firstSlot(), 0, Key.SLOT_COUNT - 1);
    problem = problem != null ? problem : request.request().findProblem();
    if (problem != null) {
      onReply.accept(Reply.Failure.of(ErrorCode.ERR, problem));
      return;
    }
    ShardRouter router = context.getNode(loop.getLoopIndex()).getRouter();
    ShardInfo shard = router.getClusterMap().findShard(request.firstSlot());
    if (shard.firstSlot() != request.firstSlot()) {
      router.refreshShard(shard.id(), router.getLeader(shard.id()));
      onReply.accept(new ClusterReply.Feed(new FeedReply.Redirect(0)));
      return;
    }
    context.forwardRequest(
        loop,
        shard.id() % loop.getLoopCount(),
        (host, onHostReply) ->
            host.getShardHost().handleFeedRequest(shard.id(), request.request(), onHostReply),
        onReply);
  }
}
