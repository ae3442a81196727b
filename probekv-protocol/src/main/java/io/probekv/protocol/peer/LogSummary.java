package io.probekv.protocol.peer;

import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.cluster.ShardInfo;

/**
 * The end of one server's log of a shard.
 *
 * @param endSlot the end of the shard's slots after every split in the log, applied or not
 * @param membership the newest membership in the log
 * @param committedMembership the newest membership that the server knows to be committed
 * @param isProven whether the log provably has every entry that the server has acknowledged
 */
public record LogSummary(
    int shardId,
    int firstSlot,
    int endSlot,
    LogPosition lastPosition,
    Membership membership,
    Membership committedMembership,
    boolean isProven) {
  /** Summarizes an empty log, with the slots and members of a map's {@code shard}. */
  public static LogSummary createEmpty(ShardInfo shard, boolean isProven) {
    Membership membership =
        new Membership(shard.configVersion(), shard.replicas(), shard.learners());
    return new LogSummary(
        shard.id(),
        shard.firstSlot(),
        shard.endSlot(),
        LogPosition.EMPTY,
        membership,
        membership,
        isProven);
  }
}
