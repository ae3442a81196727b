package io.probekv.core.replication;

import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.cluster.ShardInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Observes one loop's replicas. Calls come at the end of a turn, so they may use the {@code
 * ReplicaHost}.
 */
public interface ReplicaListener {
  /** The local replica now believes that {@code leaderId} leads, or knows no leader if it is 0. */
  default void onLeaderChanged(int groupId, int leaderId, long term) {}

  /** The local replica applied a committed membership change. A replay repeats old changes. */
  default void onMembershipCommitted(int groupId, Membership membership) {}

  /** The local replica of a forked group has started. It is called on the child's loop. */
  default void onGroupForked(int parentGroupId, int childGroupId) {}

  /**
   * Returns the members of {@code groupId} that are known from outside its log. This call comes at
   * once.
   */
  default List<Integer> listKnownMembers(int groupId) {
    return List.of();
  }

  /** Returns the map's entry of {@code groupId}, or null. This call comes at once. */
  default @Nullable ShardInfo findKnownGroup(int groupId) {
    return null;
  }

  /** See {@code ClusterMap.findResumptionTerm}. This call comes at once. */
  default long findResumptionTerm(int groupId, int firstSlot) {
    return 0;
  }

  /** Returns the ids of the map's servers. This call comes at once. */
  default List<Integer> listKnownServers() {
    return List.of();
  }

  /** Returns null if the map lacks {@code groupId}. This call comes at once. */
  default @Nullable EmptyGroup createEmptyGroup(int groupId) {
    return null;
  }

  /** Fetches the map of {@code serverId}, and merges it into this server's. */
  default void mergeMapOf(int serverId) {}

  /** The local replica was replaced by a tombstone. */
  default void onReplicaRemoved(int groupId) {}

  /** {@code peerId} confirmed an append as durable. This call comes at once. */
  default void onAppendAcknowledged(int peerId, long latencyMicros) {}
}
