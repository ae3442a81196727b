package io.probekv.core.shard;

import io.probekv.core.flow.PeerHealth;
import io.probekv.core.shard.environment.ShardEnvironment;
import io.probekv.core.shard.leader.CoordinatorAddress;
import io.probekv.protocol.peer.CoordinatorMessage;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The coordinators that recently asked a follower for its shard's leader. If it wins an election,
 * they learn that before their next search.
 */
final class LeaderSearches {
  /** Exceeds the longest interval between the searches of one coordinator. */
  private static final long RETENTION_MS = PeerHealth.MAX_BACKOFF_MS + 1000;

  private static final int MAX_COORDINATORS = 4096;

  private final int shardId;
  private final ShardEnvironment environment;
  private final Set<CoordinatorAddress> coordinators = new LinkedHashSet<>();
  private long lastSearchMs;

  LeaderSearches(int shardId, ShardEnvironment environment) {
    this.shardId = shardId;
    this.environment = environment;
  }

  void recordSearch(int serverId, int loopIndex) {
    discardExpiredSearches();
    lastSearchMs = environment.loop.getMonotonicMs();
    if (coordinators.size() < MAX_COORDINATORS) {
      coordinators.add(new CoordinatorAddress(serverId, loopIndex));
    }
  }

  void announceLeadership() {
    discardExpiredSearches();
    for (CoordinatorAddress address : coordinators) {
      environment.sendLocation(
          address.serverId(),
          address.loopIndex(),
          shardId,
          CoordinatorMessage.Location.LEADER,
          environment.loop.getServerId());
    }
    coordinators.clear();
  }

  private void discardExpiredSearches() {
    if (environment.loop.getMonotonicMs() - lastSearchMs > RETENTION_MS) {
      coordinators.clear();
    }
  }
}
