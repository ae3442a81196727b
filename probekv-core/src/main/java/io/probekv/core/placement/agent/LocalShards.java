package io.probekv.core.placement.agent;

import io.probekv.core.replication.EmptyGroup;
import io.probekv.protocol.cluster.ShardInfo;
import org.jspecify.annotations.Nullable;

/** What placement needs from the shards of one loop. */
public interface LocalShards {
  /** Returns the shard's slots, or null if this loop holds no complete state of it. */
  @Nullable SlotRange findRange(int shardId);

  /** Returns {@code shard} as it would be stored without keys. */
  EmptyGroup createEmptyGroup(ShardInfo shard);

  /** Returns a count that increases with each commit while this loop leads the shard. */
  long getCommitCount(int shardId);

  /**
   * Returns whether the shard has an unprepared transaction of thousands of locks, or very many
   * waiters.
   */
  boolean hasLargeLockLoad(int shardId);

  /** Returns the age of the loop's oldest unfinished read of uncached keys, or 0. */
  long getReadAgeMs();

  /** Splits the shard if this loop leads it and {@code splitSlot} is inside its range. */
  void requestSplit(int shardId, int splitSlot, int childShardId);

  /** The slots from {@code firstSlot} (inclusive) to {@code endSlot} (exclusive). */
  record SlotRange(int firstSlot, int endSlot) {}
}
