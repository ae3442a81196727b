package io.probekv.protocol.cluster;

import io.probekv.protocol.wire.Fixed;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one server stores, as the input of {@code accept-loss}.
 *
 * @param processId random for each process
 * @param epochs those of the server's map
 */
public record Inventory(
    int serverId, @Fixed long processId, List<ClusterEpoch> epochs, List<Replica> replicas) {
  /** The group id of slots whose keys are passing from one replica of the server to another. */
  public static final int UNKNOWN_SHARD_ID = Integer.MAX_VALUE;

  /** What a replica stores of its group. */
  public enum Content {
    /** Nothing, or a part of a snapshot. */
    NONE,
    /** A state that is becoming a retained copy. */
    RETAINING,
    /** A consistent state without a log. */
    RETAINED_COPY,
    /** A state and its log. */
    LOG
  }

  /** How far a replica takes part in its group. */
  public enum Activity {
    /** Nothing shows that its disk has lost a vote or an entry. */
    INTACT,
    LEADING,
    /** Its disk is empty or old. */
    DISK_LOST,
    /** It executes a {@link Resumption} as a voter. */
    RESUMING,
    /** It executes a {@link Resumption} as the source. */
    RESUMING_SOURCE
  }

  /**
   * One replica.
   *
   * @param mapEntry the group in this server's map, or null
   * @param firstSlot with {@code endSlot}, the range of the stored keys
   * @param term the current one, which may follow {@code lastTerm}
   * @param lastTerm with {@code lastIndex}, the end of the log
   * @param retainedTimestamp a retained copy has no later commit
   * @param memberIds those of the log's last membership
   * @param lostQuorumIds the servers that, according to its recovery, have lost their disks and
   *     could have committed alone
   */
  public record Replica(
      int groupId,
      @Nullable ShardInfo mapEntry,
      Content content,
      Activity activity,
      int firstSlot,
      int endSlot,
      long term,
      long lastTerm,
      long lastIndex,
      long retainedTimestamp,
      List<Integer> memberIds,
      List<Integer> lostQuorumIds) {}
}
