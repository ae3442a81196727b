package io.probekv.core.placement.map;

import io.probekv.core.placement.report.ReportIntervals;
import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.PlacementMessage;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Routes by the server's map, and by this loop's presumed leaders until the map has newer ones. */
public final class MapRouter implements ShardRouter {
  private static final long REFRESH_INTERVAL_MS = 50;

  private final Loop loop;
  private final Runnable requestMapUpdate;
  private final Int2IntOpenHashMap presumedLeaders = new Int2IntOpenHashMap();
  private final Int2LongOpenHashMap nextRefreshMsByShard = new Int2LongOpenHashMap();
  private IndexedMap map;
  private long nextMapUpdateMs;
  private long nextMapFetchMs;

  public MapRouter(Loop loop, IndexedMap map, Runnable requestMapUpdate) {
    this.loop = loop;
    this.map = map;
    this.requestMapUpdate = requestMapUpdate;
  }

  public void installMap(IndexedMap newMap) {
    for (int groupId : presumedLeaders.keySet().toIntArray()) {
      if (!Objects.equals(map.findGroup(groupId), newMap.findGroup(groupId))) {
        presumedLeaders.remove(groupId);
      }
    }
    map = newMap;
  }

  @Override
  public @Nullable ShardInfo findGroup(int groupId) {
    return map.findGroup(groupId);
  }

  @Override
  public ClusterMap getClusterMap() {
    return map.getMap();
  }

  @Override
  public int getLeader(int shardId) {
    int presumedLeader = presumedLeaders.get(shardId);
    if (presumedLeader != 0) {
      return presumedLeader;
    }
    ShardInfo shard = map.findGroup(shardId);
    if (shard == null) {
      reportStaleMap();
      return 0;
    }
    return shard.leaderHint();
  }

  @Override
  public void recordLeader(int shardId, int serverId) {
    if (serverId != 0 && serverId != getLeader(shardId)) {
      presumedLeaders.put(shardId, serverId);
      // Leaders change in groups, and the map can name the others before a request times out.

      reportStaleMap();
    }
  }

  /** If {@code serverId} is the presumed placement leader, presumes the next replica instead. */
  public void suspectPlacementLeader(int serverId) {
    if (getLeader(ClusterMap.PLACEMENT_GROUP_ID) == serverId) {
      List<Integer> replicas = getClusterMap().placementReplicas();
      int nextServerId = replicas.get((replicas.indexOf(serverId) + 1) % replicas.size());
      presumedLeaders.put(ClusterMap.PLACEMENT_GROUP_ID, nextServerId);
    }
  }

  @Override
  public void refreshShard(int shardId, int serverId) {
    ShardInfo shard = map.findGroup(shardId);
    long nowMs = loop.getMonotonicMs();
    if (shard != null && serverId != 0 && nowMs >= nextRefreshMsByShard.get(shardId)) {
      nextRefreshMsByShard.put(shardId, nowMs + REFRESH_INTERVAL_MS);
      loop.send(serverId, new PlacementMessage.FetchShards(shard.firstSlot(), shard.endSlot()));
    }
    reportStaleMap();
  }

  /**
   * Asks {@code serverId} for its whole map, which works without the placement group. Rate-limited.
   */
  public void fetchMap(int serverId) {
    long nowMs = loop.getMonotonicMs();
    if (nowMs >= nextMapFetchMs) {
      nextMapFetchMs = nowMs + ReportIntervals.RETRY_INTERVAL_MS;
      loop.send(serverId, new PlacementMessage.FetchMap(getClusterMap().version()));
      reportStaleMap();
    }
  }

  /** Asks for the placement leader's changes sooner than the next periodic report would. */
  public void reportStaleMap() {
    long nowMs = loop.getMonotonicMs();
    if (nowMs >= nextMapUpdateMs) {
      nextMapUpdateMs = nowMs + ReportIntervals.RETRY_INTERVAL_MS;
      requestMapUpdate.run();
    }
  }
}
