package io.probekv.core.replication;

import io.probekv.protocol.cluster.Membership;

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

  /** Fetches the map of {@code serverId}, and merges it into this server's. */
  default void mergeMapOf(int serverId) {}

  /** The local replica was replaced by a tombstone. */
  default void onReplicaRemoved(int groupId) {}

  /** {@code peerId} confirmed an append as durable. This call comes at once. */
  default void onAppendAcknowledged(int peerId, long latencyMicros) {}
}
