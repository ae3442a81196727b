package io.probekv.core.shard.admission;

import io.probekv.core.flow.FlowSettings;
import io.probekv.core.flow.KeyPermitLimit;
import io.probekv.core.flow.LargePermitLimit;
import io.probekv.core.flow.PermitPool;
import io.probekv.core.flow.PoolMetrics;
import io.probekv.core.runtime.Loop;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.protocol.Key;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.peer.ShardMessage.PermitMessage;

/** Carries a leader's messages to the {@link PermitPool}s that it uses, and runs its own pools. */
final class PoolLink {
  private static final int SHARDS_PER_POOL = 128;

  /**
   * After this many rounds of resends without a reply, which exceeds an election, the shard also
   * uses its own pool.
   */
  private static final int MAX_UNANSWERED_ROUNDS = 7;

  private final LeaderContext context;
  private final Loop loop;
  private final PermitPool ownPool;
  private final PermitPool ownLargePool;
  private int unansweredRoundCount;

  PoolLink(LeaderContext context) {
    this.context = context;
    this.loop = context.loop;
    FlowSettings settings = context.environment.flow;
    this.ownPool =
        new PermitPool(
            settings,
            new KeyPermitLimit(settings),
            new PoolMetrics(loop.getMeters(), context.shardId, "keys"),
            context.shardId,
            (message, serverId) -> loop.send(serverId, message),
            loop.getMonotonicMs());
    // No large transaction presumes a permit, so the shards need no notices.
    this.ownLargePool =
        new PermitPool(
            settings,
            new LargePermitLimit(),
            new PoolMetrics(loop.getMeters(), context.shardId, "large"),
            context.shardId,
            (message, serverId) -> {
              if (message instanceof PermitMessage.PermitReply) {
                loop.send(serverId, message);
              }
            },
            loop.getMonotonicMs());
  }

  void serveRequest(int senderId, PermitMessage.RequestPermit request) {
    getOwnPool(request.isLarge()).requestPermit(senderId, request, loop.getMonotonicMs());
  }

  void serveRelease(PermitMessage.ReleasePermit release) {
    getOwnPool(release.isLarge()).releasePermit(release, loop.getMonotonicMs());
  }

  /** Sends the {@code request} of a call that waits for the reply. */
  void sendRequest(PermitMessage.RequestPermit request) {
    sendToPool(request);
    if (unansweredRoundCount == MAX_UNANSWERED_ROUNDS && request.shardId() != context.shardId) {
      serveRequest(loop.getServerId(), request);
    }
  }

  /** The permit may have come from this shard's own pool. */
  void sendRelease(PermitMessage.ReleasePermit release) {
    sendToPool(release);
    serveRelease(release);
  }

  void recordResendRound() {
    unansweredRoundCount = Math.min(MAX_UNANSWERED_ROUNDS, unansweredRoundCount + 1);
  }

  void recordReply(PermitMessage.PermitReply reply) {
    if (reply.senderShardId() != context.shardId) {
      unansweredRoundCount = 0;
    }
  }

  void tickOwnPools(long nowMs) {
    if (loop.getPeerMonitor().hasUnresponsivePeers()) {
      ownPool.removeRequestsFrom(loop.getPeerMonitor()::isUnresponsive);
    }
    ownPool.tick(nowMs);
    ownLargePool.tick(nowMs);
  }

  void close() {
    ownPool.close();
    ownLargePool.close();
  }

  void sendToPool(PermitMessage message) {
    int leaderId = context.getLeaderId(message.shardId());
    if (leaderId != 0) {
      loop.send(leaderId, message);
    }
  }

  /**
   * Divides the slots into equal ranges, and returns the first shard of the range in which this
   * shard ends.
   */
  int findPoolShardId(int poolCount) {
    ClusterMap map = context.environment.router.getClusterMap();
    int rangeSlotCount = Key.SLOT_COUNT / poolCount;
    return map.findShard((context.getEndSlot() - 1) / rangeSlotCount * rangeSlotCount).id();
  }

  int getPoolCount() {
    int shardCount = context.environment.router.getClusterMap().shards().size();
    return Math.max(1, Integer.highestOneBit(shardCount / SHARDS_PER_POOL));
  }

  private PermitPool getOwnPool(boolean isLarge) {
    return isLarge ? ownLargePool : ownPool;
  }
}
