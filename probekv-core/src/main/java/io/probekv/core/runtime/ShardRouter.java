package io.probekv.core.runtime;

import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ShardInfo;
import org.jspecify.annotations.Nullable;

/** One loop's possibly stale view of where shards are. Redirects correct it. */
public interface ShardRouter {
  /** Returns the newest known map. It is cheap enough to call for every key. */
  ClusterMap getClusterMap();

  /** Returns the entry of {@code groupId} in that map, or null. */
  default @Nullable ShardInfo findGroup(int groupId) {
    return getClusterMap().listGroups().stream()
        .filter(group -> group.id() == groupId)
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns the server most likely to lead {@code shardId}, or 0 (and starts a refresh) if the
   * shard is unknown.
   */
  int getLeader(int shardId);

  /**
   * Records that {@code serverId} leads {@code shardId}, even if the map lists no replica there.
   */
  void recordLeader(int shardId, int serverId);

  /**
   * Reports that {@code serverId} contradicted the map's range or replicas of {@code shardId}.
   * Rate-limited.
   */
  void refreshShard(int shardId, int serverId);
}
