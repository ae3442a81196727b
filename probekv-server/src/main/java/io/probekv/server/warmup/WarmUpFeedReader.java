package io.probekv.server.warmup;

import io.probekv.core.runtime.Loop;
import io.probekv.core.shard.ShardHost;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.feed.FeedFilter;
import io.probekv.protocol.feed.FeedPosition;
import io.probekv.protocol.feed.FeedReply;
import io.probekv.protocol.feed.FeedRequest;
import org.jspecify.annotations.Nullable;

/** Turns on and polls the change feed of one warm-up shard, while its node is the leader. */
final class WarmUpFeedReader {
  private static final int POLL_INTERVAL_MS = 100;
  private static final long RETENTION_MS = 60_000;
  private static final FeedRequest.Read FIRST_READ =
      new FeedRequest.Read(FeedRequest.NO_LEASE, FeedPosition.createAfter(0), FeedFilter.ALL, 1);

  private final Loop loop;
  private final ShardHost host;
  private final int shardId;
  private @Nullable FeedPosition position;

  WarmUpFeedReader(Loop loop, ShardHost host, int shardId) {
    this.loop = loop;
    this.host = host;
    this.shardId = shardId;
  }

  /** Polls periodically until the loop stops. */
  void pollShard() {
    host.handleFeedRequest(
        shardId,
        position == null
            ? new FeedRequest.SetRetention(RETENTION_MS, false)
            : FIRST_READ.continueAfter(position, FeedRequest.MAX_PAGE_BYTES),
        this::handleReply);
  }

  private void handleReply(Reply reply) {
    if (Reply.CODEC.decode(Reply.CODEC.encode(reply)) instanceof ClusterReply.Feed feed
        && feed.reply() instanceof FeedReply.Result result) {
      position =
          result.page() != null
              ? result.page().end()
              : FeedPosition.createAfter(result.status().startTimestamp());
    }
    loop.schedule(POLL_INTERVAL_MS, this::pollShard);
  }
}
