package io.probekv.core.replication;

import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.wire.ClusterVersions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What replicas read from this server's cluster map. The defaults describe an empty map. */
public interface ClusterView {
  /** Returns the members of {@code groupId} that are known from outside its log. */
  default List<Integer> listKnownMembers(int groupId) {
    return List.of();
  }

  /** Returns the map's entry of {@code groupId}, or null. */
  default @Nullable ShardInfo findKnownGroup(int groupId) {
    return null;
  }

  /** See {@code ClusterMap.findResumptionTerm}. */
  default long findResumptionTerm(int groupId, int firstSlot) {
    return 0;
  }

  /** Returns the ids of the map's servers. */
  default List<Integer> listKnownServers() {
    return List.of();
  }

  /** Returns whether placement knows {@code serverId} as slow or starting. */
  default boolean isIneligibleLeader(int serverId) {
    return false;
  }

  /** Returns the version whose messages and formats may be written. */
  default int getClusterVersion() {
    return ClusterVersions.THIRD;
  }

  /**
   * Returns how many replicas a loop needs before its leaders become quiescent. With fewer, their
   * own heartbeats cost next to nothing, and report each follower's condition sooner.
   */
  default int getMinQuiescentReplicaCount() {
    return 64;
  }

  /** Returns null if the map lacks {@code groupId}. */
  default @Nullable EmptyGroup createEmptyGroup(int groupId) {
    return null;
  }
}
