package io.probekv.core.node;

import io.probekv.core.placement.agent.LocalShards;
import io.probekv.core.replication.EmptyGroup;
import io.probekv.core.shard.Shard;
import io.probekv.core.shard.ShardHost;
import io.probekv.core.shard.state.ShardState;
import io.probekv.protocol.cluster.ShardInfo;
import org.jspecify.annotations.Nullable;

/** Presents a {@link ShardHost} to placement, which does not depend on the shard package. */
final class ShardHostAdapter implements LocalShards {
  private final ShardHost shardHost;

  ShardHostAdapter(ShardHost shardHost) {
    this.shardHost = shardHost;
  }

  @Override
  public LocalShards.@Nullable SlotRange findRange(int shardId) {
    Shard shard = shardHost.findShard(shardId);
    return shard == null
        ? null
        : new LocalShards.SlotRange(shard.getFirstSlot(), shard.getEndSlot());
  }

  @Override
  public EmptyGroup createEmptyGroup(ShardInfo shard) {
    return new EmptyGroup(
        ShardState.getKeyRanges(shard.id(), shard.firstSlot(), shard.endSlot()),
        ShardHost.createInitialState(shard.id(), shard.firstSlot(), shard.endSlot()));
  }

  @Override
  public long getReadAgeMs() {
    return shardHost.getReadAgeMs();
  }

  @Override
  public long getCommitCount(int shardId) {
    Shard shard = shardHost.findShard(shardId);
    return shard == null ? 0 : shard.getCommitCount();
  }

  @Override
  public boolean hasLargeLockLoad(int shardId) {
    Shard shard = shardHost.findShard(shardId);
    return shard != null && shard.hasLargeLockLoad();
  }

  @Override
  public void requestSplit(int shardId, int splitSlot, int childShardId) {
    Shard shard = shardHost.findShard(shardId);
    if (shard != null
        && shard.isLeader()
        && shard.getFirstSlot() < splitSlot
        && splitSlot < shard.getEndSlot()) {
      shard.requestSplit(splitSlot, childShardId);
    }
  }
}
