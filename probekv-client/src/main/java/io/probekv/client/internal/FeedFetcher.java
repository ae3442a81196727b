package io.probekv.client.internal;

import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.feed.FeedPosition;
import io.probekv.protocol.feed.FeedReply;
import io.probekv.protocol.feed.FeedRequest;
import io.probekv.transport.Connection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Requests the pages of a subscription, within each shard's credit.
 *
 * <p>The shards that are up to date share one stream from their leader's server. A shard is read by
 * itself while its leader is unknown, while it has a backlog, until it can join the next stream,
 * and in a cluster of version 2.
 */
final class FeedFetcher {
  static final int MIN_CREDIT_BYTES = 32 << 10;

  private static final int MAX_POOL_BYTES = 16 << 20;

  /** A shard returns extra credit after a stream in which it used less than one part in this. */
  private static final int UNUSED_CREDIT_DIVISOR = 8;

  /** The subscription that the pages are for. */
  interface Receiver {
    boolean isStopped();

    /** Returns whether the feed has waited for some shard for a while. */
    boolean isStalled();

    long getDeliveredTimestamp();

    int getShardCount();

    FeedRequest.Read createRead(FeedPosition after, int maxBytes);

    void onResult(ShardStream shard, FeedReply.Result result);

    void onFailure(Reply.Failure failure);

    /** Returns whether it takes a page of {@code sizeBytes} that exceeds its shard's credit. */
    boolean admitLargePage(long sizeBytes);
  }

  /** A server, and the shards that it was last known to lead. */
  static final class Leader {
    private final Set<ShardStream> shards = new LinkedHashSet<>();
    private Connection connection;
    private boolean isStreaming;

    private Leader(Connection connection) {
      this.connection = connection;
    }
  }

  private final FeedTransport transport;
  private final Receiver receiver;
  private final Map<String, Leader> leadersByAddress = new HashMap<>();

  /** The equal shares of all shards together, and likewise their extra credits. */
  private int poolBytes = MAX_POOL_BYTES;

  private int totalExtraCreditBytes;

  FeedFetcher(FeedTransport transport, Receiver receiver) {
    this.transport = transport;
    this.receiver = receiver;
  }

  void limitCredit(long totalBytes) {
    poolBytes = (int) Math.min(MAX_POOL_BYTES, totalBytes / 2);
  }

  /** Is called periodically for every shard. */
  void pollShard(ShardStream shard) {
    if (shard.request != null || receiver.isStopped()) {
      return;
    }
    if (!isFull(shard)) {
      requestPages(shard);
    } else if (receiver.isStalled() || shard.firstSlot == 0) {
      // This only reports the stall and the lag, and renews the lease.
      readShard(shard, true);
    }
  }

  /** Requests more of {@code shard} at once, unless its server must be polled periodically. */
  void continueShard(ShardStream shard) {
    if (shard.request == null
        && (shard.isBehind || shard.leader != null)
        && !isFull(shard)
        && !receiver.isStopped()) {
      requestPages(shard);
    }
  }

  private void requestPages(ShardStream shard) {
    if (shard.leader != null && !shard.leader.isStreaming && !shard.isBehind) {
      openStream(shard.leader);
    } else {
      readShard(shard, false);
    }
  }

  private int computeCreditBytes(ShardStream shard) {
    int shareBytes = Math.max(MIN_CREDIT_BYTES, poolBytes / receiver.getShardCount());
    return Math.min(FeedRequest.MAX_PAGE_BYTES, shareBytes + shard.extraCreditBytes);
  }

  /** Entries that share one timestamp can exceed the credit before any of them is deliverable. */
  private boolean isFull(ShardStream shard) {
    return (shard.awaitsCursor || shard.getQueuedBytes() >= computeCreditBytes(shard))
        && shard.position.getCompleteTimestamp() > receiver.getDeliveredTimestamp();
  }

  private FeedRequest.Read startRequest(ShardStream shard, Object request, FeedPosition after) {
    shard.request = request;
    shard.receivedBytes = 0;
    return receiver.createRead(after, computeCreditBytes(shard));
  }

  private void readShard(ShardStream shard, boolean omitsPage) {
    FeedTransport.Listener listener =
        new FeedTransport.Listener() {
          @Override
          public void onResult(ClusterReply reply, Connection connection) {
            if (!equals(shard.request)) {
              return;
            }
            FeedReply.Result result = (FeedReply.Result) ((ClusterReply.Feed) reply).reply();
            shard.request = null;
            if (!omitsPage) {
              boolean canStream = result.page() != null && result.page().encodedEntries() != null;
              setLeader(shard, canStream ? connection : null);
              addResult(shard, result);
              continueShard(shard);
            }
          }

          @Override
          public boolean onFailure(Reply.Failure failure) {
            if (equals(shard.request)) {
              setLeader(shard, null);
              receiver.onFailure(failure);
            }
            return equals(shard.request) && !receiver.isStopped();
          }
        };
    FeedPosition after = omitsPage ? FeedPosition.createAfter(Long.MAX_VALUE) : shard.position;
    transport.sendRequest(
        shard.firstSlot,
        new ClusterRequest.Feed(shard.firstSlot, startRequest(shard, listener, after)),
        listener);
  }

  /** The stream replaces the pending reads of its shards. */
  private void openStream(Leader leader) {
    Map<Integer, ShardStream> shardsByFirstSlot = new LinkedHashMap<>();
    List<ClusterRequest.StreamFeed.ShardRead> reads = new ArrayList<>();
    Object request = new Object();
    for (ShardStream shard : leader.shards) {
      if (!shard.isBehind
          && !isFull(shard)
          && reads.size() < ClusterRequest.StreamFeed.MAX_SHARD_COUNT) {
        shardsByFirstSlot.put(shard.firstSlot, shard);
        reads.add(
            new ClusterRequest.StreamFeed.ShardRead(
                shard.firstSlot, startRequest(shard, request, shard.position)));
      }
    }
    leader.isStreaming = true;
    transport.sendRequest(
        leader.connection,
        new ClusterRequest.StreamFeed(reads),
        reply -> handlePush(leader, request, shardsByFirstSlot, reply));
  }

  private void handlePush(
      Leader leader, Object request, Map<Integer, ShardStream> shardsByFirstSlot, Reply reply) {
    if (reply instanceof ClusterReply.FeedPages push) {
      for (ClusterReply.FeedPages.ShardPage page : push.pages()) {
        ShardStream shard = Objects.requireNonNull(shardsByFirstSlot.get(page.firstSlot()));
        if (request.equals(shard.request)) {
          addStreamedPage(shard, page);
        }
      }
    }
    if (ClusterReply.isPartial(reply)) {
      return;
    }
    leader.isStreaming = false;
    for (ShardStream shard : shardsByFirstSlot.values()) {
      if (request.equals(shard.request)) {
        shard.request = null;
        returnUnusedCredit(shard);
        if (reply instanceof Reply.Failure) {
          setLeader(shard, null);
        }
      }
    }
    shardsByFirstSlot.values().forEach(this::continueShard);
  }

  private void addStreamedPage(ShardStream shard, ClusterReply.FeedPages.ShardPage page) {
    if (page.reply() instanceof FeedReply.Result result) {
      addResult(shard, result);
    } else {
      setLeader(shard, null);
    }
    if (!page.continuesStream()) {
      shard.request = null;
      pollShard(shard);
    }
  }

  private void addResult(ShardStream shard, FeedReply.Result received) {
    int creditBytes = computeCreditBytes(shard);
    FeedReply.Result result = deferLargeEntry(shard, received, creditBytes);
    if (result.isTruncated() && !received.isTruncated()) {
      // The rest of the stream would continue after the discarded entry.
      shard.request = null;
    }
    long pageBytes = result.page() == null ? 0 : result.page().computeSizeBytes();
    boolean isLarge = pageBytes > 0 && shard.getQueuedBytes() + pageBytes > 2L * creditBytes;
    if (isLarge && !receiver.admitLargePage(pageBytes)) {
      return;
    }
    shard.isBehind = result.isTruncated();
    if (shard.isBehind) {
      addExtraCredit(
          shard,
          Math.min(
              Math.min(creditBytes, FeedRequest.MAX_PAGE_BYTES - creditBytes),
              Math.max(0, poolBytes - totalExtraCreditBytes)));
    }
    receiver.onResult(shard, result);
  }

  /**
   * Does what {@link FeedRequest.Read#defersLargeEntries} asks of the shard, because a cluster of
   * version 3 ignores that.
   */
  private FeedReply.Result deferLargeEntry(
      ShardStream shard, FeedReply.Result result, int creditBytes) {
    FeedReply.Page page = result.page();
    if (page == null || page.computeSizeBytes() <= 2L * creditBytes) {
      return result;
    }
    FeedPosition previous = FeedPosition.createAfter(page.listEntries().get(0).timestamp() - 1);
    if (previous.timestamp() <= receiver.getDeliveredTimestamp()) {
      return result;
    }
    FeedPosition end = previous.compareTo(shard.position) > 0 ? previous : shard.position;
    return new FeedReply.Result(
        result.status(), new FeedReply.Page(List.of(), end, null, /* hasDeferredEntry= */ true));
  }

  private void returnUnusedCredit(ShardStream shard) {
    if (shard.receivedBytes < computeCreditBytes(shard) / UNUSED_CREDIT_DIVISOR) {
      addExtraCredit(shard, -shard.extraCreditBytes / 2);
    }
  }

  private void addExtraCredit(ShardStream shard, int deltaBytes) {
    shard.extraCreditBytes += deltaBytes;
    totalExtraCreditBytes += deltaBytes;
  }

  /** {@code connection} is null if the leader is unknown, or cannot stream. */
  private void setLeader(ShardStream shard, @Nullable Connection connection) {
    if (shard.leader != null) {
      shard.leader.shards.remove(shard);
      shard.leader = null;
    }
    if (connection != null) {
      Leader leader =
          leadersByAddress.computeIfAbsent(
              connection.getAddress(), address -> new Leader(connection));
      leader.connection = connection;
      leader.shards.add(shard);
      shard.leader = leader;
    }
  }
}
