package io.probekv.core.runtime;

import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.ShardMessage;
import java.util.Set;
import java.util.TreeSet;

/** Reaches a shard whose leader is not known. */
public final class ShardBroadcast {
  /**
   * The longest interval between one sender's searches for a silent shard, in a cluster of any
   * size.
   */
  public static final long MAX_BACKOFF_MS = 5000;

  private ShardBroadcast() {}

  /**
   * Returns the limit of a search's backoff. It grows with the senders, so that a replica gets
   * about 200 searches a second.
   */
  public static long computeBackoffLimitMs(long minLimitMs, int senderCount) {
    return Math.max(minLimitMs, Math.min(MAX_BACKOFF_MS, 5L * senderCount));
  }

  /** Sends {@code message} to the presumed leader of its shard and to every replica in the map. */
  public static void sendToReplicas(Loop loop, ShardRouter router, ShardMessage message) {
    Set<Integer> serverIds = new TreeSet<>();
    serverIds.add(router.getLeader(message.shardId()));
    for (ShardInfo shard : router.getClusterMap().shards()) {
      if (shard.id() == message.shardId()) {
        serverIds.addAll(shard.replicas());
      }
    }
    serverIds.remove(0);
    serverIds.forEach(serverId -> loop.send(serverId, message));
  }
}
