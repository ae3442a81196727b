package io.probekv.core.placement.map;

import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ShardInfo;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A map with an index by group id. It is immutable, so the loops of a server share one instance.
 */
public final class IndexedMap {
  private final ClusterMap map;
  private final Int2ObjectOpenHashMap<ShardInfo> groupsById;

  public IndexedMap(ClusterMap map) {
    this.map = map;
    groupsById = new Int2ObjectOpenHashMap<>(map.shards().size() + 1);
    for (ShardInfo group : map.listGroups()) {
      groupsById.put(group.id(), group);
    }
  }

  public ClusterMap getMap() {
    return map;
  }

  public @Nullable ShardInfo findGroup(int groupId) {
    return groupsById.get(groupId);
  }
}
