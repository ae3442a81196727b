package io.probekv.core.runtime;

import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.ShardMessage;
import java.util.Set;
import java.util.TreeSet;

/** Reaches a shard whose leader is not known. */
public final class ShardBroadcast {
  private ShardBroadcast() {}

  /** Sends {@code message} to the presumed leader of its shard and to every replica in the map. */
  public static void sendToReplicas(Loop loop, ShardRouter router, ShardMessage message) {
    Set<Integer> serverIds = new TreeSet<>();
    serverIds.add(router.getLeader(message.shardId()));
    ShardInfo shard = router.findGroup(message.shardId());
    if (shard != null) {
      serverIds.addAll(shard.replicas());
    }
    serverIds.remove(0);
    serverIds.forEach(serverId -> loop.send(serverId, message));
  }
}
