package io.probekv.protocol.cluster;

import io.probekv.protocol.wire.Fixed;
import java.util.List;

/**
 * An immutable version of the membership and of the shards, which are sorted by slot and cover
 * every slot.
 */
public record ClusterMap(
    @Fixed long clusterId,
    long version,
    List<ServerInfo> servers,
    List<ShardInfo> shards,
    List<Integer> placementReplicas) {
  /** Returns the shard whose range contains {@code slot}. */
  public ShardInfo findShard(int slot) {
    int low = 0;
    int high = shards.size() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (shards.get(middle).endSlot() <= slot) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return shards.get(low);
  }
}
