package io.probekv.core.shard.recovery;

import io.probekv.core.flow.PeerHealth;
import io.probekv.core.runtime.ShardBroadcast;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.protocol.peer.ShardMessage;
import java.util.HashMap;
import java.util.Map;

/**
 * Sends a shard's recovery queries. A participant that has not answered lately gets one query at a
 * time, with backoff, however many transactions wait for it: it may be unresponsive because of its
 * load.
 */
final class VoteQueries {
  /**
   * Exceeds one period of the owner check, so that an answer lets the next period's queries
   * through.
   */
  private static final long ANSWER_LIFETIME_MS = 400;

  private static final class Target {
    int leaderId;
    long answerExpiryMs;
    final PeerHealth health = new PeerHealth();
  }

  private final LeaderContext context;
  private final Map<Integer, Target> targetsByShardId = new HashMap<>();

  VoteQueries(LeaderContext context) {
    this.context = context;
  }

  void sendQuery(ShardMessage.QueryVote query) {
    long nowMs = context.loop.getMonotonicMs();
    Target target = getTarget(query.shardId());
    if (nowMs < target.answerExpiryMs) {
      context.loop.send(target.leaderId, query);
      return;
    }
    target.health.recordRequest(0, nowMs);
    target.health.expediteProbe(nowMs);
    if (target.health.tryStartProbe(
        context.environment.router.getClusterMap().shards().size(),
        context.loop.getRepairBackoffMs(),
        nowMs)) {
      ShardBroadcast.sendToReplicas(context.loop, context.environment.router, query);
    }
  }

  /**
   * Records an answer from the leader of {@code shardId}, and returns whether queries to it were
   * withheld.
   */
  boolean recordAnswer(int shardId, int leaderId) {
    long nowMs = context.loop.getMonotonicMs();
    Target target = getTarget(shardId);
    boolean wasUnresponsive = nowMs >= target.answerExpiryMs;
    target.leaderId = leaderId;
    target.answerExpiryMs = nowMs + ANSWER_LIFETIME_MS + context.loop.getRepairBackoffMs();
    target.health.recordAnswer();
    return wasUnresponsive;
  }

  private Target getTarget(int shardId) {
    return targetsByShardId.computeIfAbsent(shardId, unused -> new Target());
  }
}
