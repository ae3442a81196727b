package io.probekv.protocol.cluster;

import java.util.List;
import java.util.stream.Stream;

/**
 * Where the slots from {@code firstSlot} (inclusive) to {@code endSlot} (exclusive) are stored.
 *
 * @param id positive; also the id of the shard's replication group
 * @param firstSlot never changes, because a split gives the upper part to a new shard
 * @param replicas the server ids of the committed voters
 * @param leaderHint the server that was last known to lead
 * @param learners the servers that receive the log and do not vote yet
 * @param configVersion orders values of {@code replicas} and {@code learners}
 * @param term the term in which {@code leaderHint} led, or 0 before the first election
 */
public record ShardInfo(
    int id,
    int firstSlot,
    int endSlot,
    List<Integer> replicas,
    int leaderHint,
    List<Integer> learners,
    long configVersion,
    long term) {
  public ShardInfo(int id, int firstSlot, int endSlot, List<Integer> replicas, int leaderHint) {
    this(id, firstSlot, endSlot, replicas, leaderHint, List.of(), 0, 0);
  }

  /** Returns whether {@code serverId} is a voter or a learner. */
  /** Returns false for a group of one or two voters, whose membership never changes. */
  public boolean isFullyReplicated() {
    return replicas.size() >= ClusterMap.REPLICATION_FACTOR;
  }

  public boolean hasMember(int serverId) {
    return replicas.contains(serverId) || learners.contains(serverId);
  }

  /** Returns the voters, then the learners. */
  public List<Integer> listMembers() {
    return Stream.concat(replicas.stream(), learners.stream()).toList();
  }

  public boolean containsSlot(int slot) {
    return firstSlot <= slot && slot < endSlot;
  }

  public int getSlotCount() {
    return endSlot - firstSlot;
  }

  /** Returns the slot that splits the range into halves. */
  public int getMiddleSlot() {
    return firstSlot + getSlotCount() / 2;
  }

  /**
   * Combines two observations of one shard. Returns this instance if {@code other} adds nothing.
   */
  public ShardInfo mergeWith(ShardInfo other) {
    boolean hasNewerConfig = other.configVersion > configVersion;
    boolean hasNewerLeader = other.term > term;
    if (!hasNewerConfig && !hasNewerLeader) {
      return this;
    }
    ShardInfo config = hasNewerConfig ? other : this;
    ShardInfo leader = hasNewerLeader ? other : this;
    return new ShardInfo(
        id,
        firstSlot,
        endSlot,
        config.replicas,
        leader.leaderHint,
        config.learners,
        config.configVersion,
        leader.term);
  }

  ShardInfo withEndSlot(int newEndSlot) {
    return newEndSlot == endSlot
        ? this
        : new ShardInfo(
            id, firstSlot, newEndSlot, replicas, leaderHint, learners, configVersion, term);
  }
}
