package io.probekv.sim.fault;

import io.probekv.core.node.Node;
import io.probekv.core.shard.Shard;
import io.probekv.protocol.Key;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.cluster.ShardStats;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import java.util.Arrays;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Checks of server state after the faults and the load have ended. Each returns the first problem,
 * or null.
 */
final class EndChecks {
  private final SimCluster cluster;

  EndChecks(SimCluster cluster) {
    this.cluster = cluster;
  }

  /** Looks for a transaction, lock, probe, pinned snapshot or outcome record on an idle cluster. */
  @Nullable String findLeak() {

    for (SimServer server : cluster.getServers()) {
      for (Node node : server.getNodes()) {
        String leak = findLeak(server, node);
        if (leak != null && cluster.getMap().findServer(server.getId()) != null) {
          return "server " + server.getId() + " retains " + leak;
        }
      }
    }
    return null;
  }

  /**
   * Looks for a slot without exactly one leader, or for a voter whose value of one of {@code keys}
   * differs from its leader's.
   */
  @Nullable String findDivergence(Collection<Key> keys) {
    for (ShardInfo info : cluster.getMap().shards()) {
      ReplicaStatus leader = cluster.findLeaderStatus(info.id());
      if (leader == null) {
        return "shard " + info.id() + " has no leader";
      }
      Shard leaderShard = cluster.getServer(leader.serverId()).findShard(info.id());
      for (int voterId : leader.membership().voters()) {
        Shard shard = cluster.getServer(voterId).findShard(info.id());
        if (leaderShard == null
            || shard == null
            || shard.getFirstSlot() != info.firstSlot()
            || shard.getEndSlot() != info.endSlot()) {
          return "server "
              + voterId
              + " does not have the range of "
              + info
              + ": "
              + cluster.getServer(voterId).findStatus(info.id());
        }
        for (Key key : keys) {
          if (key.getSlot() >= info.firstSlot()
              && key.getSlot() < info.endSlot()
              && !Arrays.equals(shard.readAppliedValue(key), leaderShard.readAppliedValue(key))) {
            return "servers "
                + voterId
                + " and "
                + leader.serverId()
                + " differ on "
                + key
                + " of shard "
                + info.id()
                + ": "
                + leader;
          }
        }
      }
    }
    return null;
  }

  private @Nullable String findLeak(SimServer server, Node node) {
    if (node.getCoordinator().getOpenTransactionCount() > 0) {
      return "an open transaction";
    }
    if (node.getCoordinator().getDetector().getRetainedEntryCount() > 0) {
      return "deadlock detector state";
    }
    if (node.getShardHost().getPinnedSnapshotCount() > 0) {
      return "a pinned snapshot";
    }
    for (Shard shard : node.getShardHost().getShards()) {
      ShardStats stats = shard.getStats();
      int lockCount = shard.getLockTable() == null ? 0 : shard.getLockTable().getLocks().size();
      if (lockCount + stats.lockOwnerCount() + stats.preparedCount() + stats.retainedOutcomeCount()
          > 0) {
        return lockCount + " locks and " + stats + " in " + server.findStatus(shard.getId());
      }
    }
    return null;
  }
}
