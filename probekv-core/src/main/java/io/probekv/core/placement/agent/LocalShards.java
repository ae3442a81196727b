package io.probekv.core.placement.agent;

import io.probekv.core.replication.EmptyGroup;
import io.probekv.protocol.cluster.ShardInfo;
import java.util.OptionalInt;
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

  /** Splits the shard if this loop leads it and {@code splitSlot} is inside its range. */
  void requestSplit(int shardId, int splitSlot, int childShardId);

  /**
   * Returns the highest {@code endSlot} of {@link #logServedSlots} from {@code minLossEpoch} on.
   */
  OptionalInt findServedEndSlot(int shardId, long minLossEpoch);

  /**
   * Logs that the shard may have served the slots before {@code endSlot}, if this loop leads it.
   */
  void logServedSlots(int shardId, long lossEpoch, int endSlot);

  /** The slots from {@code firstSlot} (inclusive) to {@code endSlot} (exclusive). */
  record SlotRange(int firstSlot, int endSlot) {}
}
