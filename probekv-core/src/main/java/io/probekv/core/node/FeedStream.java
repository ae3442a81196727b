package io.probekv.core.node;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Limits;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.feed.FeedReply;
import io.probekv.protocol.feed.FeedRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Serves one {@link ClusterRequest.StreamFeed} on the loop of its connection. It keeps one read
 * waiting at each shard, and sends the pages of one period together.
 */
final class FeedStream {
  /** The shards of a server resolve their timestamps within about this time of each other. */
  private static final long MAX_PUSH_DELAY_MS = 10;

  private static final long TARGET_PUSH_BYTES = 256 << 10;

  private final Loop loop;
  private final ServerContext context;
  private final Consumer<Reply> onReply;
  private final long deadlineMs;
  private List<ClusterReply.FeedPages.ShardPage> pages = new ArrayList<>();
  private long pageBytes;
  private long pushCount;
  private int activeShardCount;
  private boolean isEnding;

  private FeedStream(Loop loop, ServerContext context, Consumer<Reply> onReply) {
    this.loop = loop;
    this.context = context;
    this.onReply = onReply;
    deadlineMs = loop.getMonotonicMs() + ClusterRequest.StreamFeed.DURATION_MS;
  }

  static void startStream(
      Loop loop,
      ServerContext context,
      ClusterRequest.StreamFeed request,
      Consumer<Reply> onReply) {
    String problem =
        Limits.checkRange(
            "shard count", request.reads().size(), 1, ClusterRequest.StreamFeed.MAX_SHARD_COUNT);
    if (problem != null) {
      onReply.accept(Reply.Failure.of(ErrorCode.ERR, problem));
      return;
    }
    FeedStream stream = new FeedStream(loop, context, onReply);
    stream.activeShardCount = request.reads().size();
    for (ClusterRequest.StreamFeed.ShardRead shard : request.reads()) {
      stream.readPage(shard, shard.read());
    }
  }

  private void readPage(ClusterRequest.StreamFeed.ShardRead shard, FeedRequest.Read read) {
    ShardDispatcher.dispatchRequest(
        loop,
        context,
        new ClusterRequest.Feed(shard.firstSlot(), read),
        reply -> addPage(shard, read, reply));
  }

  /** After any failure, the client reads that shard by itself, and so learns the cause. */
  private void addPage(
      ClusterRequest.StreamFeed.ShardRead shard, FeedRequest.Read read, Reply reply) {
    FeedReply answer =
        reply instanceof ClusterReply.Feed feed ? feed.reply() : new FeedReply.Redirect(0);
    var shardPage = new ClusterReply.FeedPages.ShardPage(shard.firstSlot(), answer);
    FeedReply.Page page = answer instanceof FeedReply.Result result ? result.page() : null;
    long sizeBytes = answer.computePageBytes();
    pages.add(shardPage);
    pageBytes += sizeBytes;
    long remainingBytes = read.maxBytes() - sizeBytes;
    isEnding |= 2 * remainingBytes < shard.read().maxBytes() || loop.getMonotonicMs() >= deadlineMs;
    if (page == null || isEnding || !shardPage.continuesStream()) {
      activeShardCount--;
    } else {
      // The shard may have replied from within the application of a log entry.
      loop.runAtTurnEnd(
          () -> readPage(shard, read.continueAfter(page.end(), (int) remainingBytes)));
    }
    schedulePush();
  }

  private void schedulePush() {
    if (activeShardCount == 0
        || (pages.size() >= activeShardCount && !isEnding)
        || pageBytes >= TARGET_PUSH_BYTES) {
      pushPages();
    } else if (pages.size() == 1) {
      long expectedPushCount = pushCount;
      loop.schedule(
          MAX_PUSH_DELAY_MS,
          () -> {
            if (pushCount == expectedPushCount) {
              pushPages();
            }
          });
    }
  }

  private void pushPages() {
    Reply push = new ClusterReply.FeedPages(pages, activeShardCount == 0);
    pages = new ArrayList<>();
    pageBytes = 0;
    pushCount++;
    onReply.accept(push);
  }
}
