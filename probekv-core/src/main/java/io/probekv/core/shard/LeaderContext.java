package io.probekv.core.shard;

import io.probekv.core.replication.ReplicatedLog;
import io.probekv.core.runtime.HybridClock;
import io.probekv.core.runtime.Loop;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.core.shard.state.ShardState;
import io.probekv.protocol.Condition;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.peer.ShardMessage;
import java.util.List;

/**
 * One uninterrupted period in which a replica leads, and what the leader's parts share during it.
 */
final class LeaderContext {
  final int shardId;
  final ShardEnvironment environment;
  final Loop loop;
  final HybridClock clock;
  final ShardState state;
  final ReplicatedLog replica;
  final CommandLog log;
  final ExpiryService expiry;
  final CallLoader loader;
  final FeedService feed;

  /** The end of the slots that this leader serves. It shrinks as soon as a split is proposed. */
  int endSlot;

  LeaderContext(
      int shardId, ShardEnvironment environment, ShardState state, ReplicatedLog replica) {
    this.shardId = shardId;
    this.environment = environment;
    this.loop = environment.loop;
    this.clock = environment.clock;
    this.state = state;
    this.replica = replica;
    this.log = new CommandLog(loop, replica, environment.delayedProposals);
    this.endSlot = state.getEndSlot();
    this.expiry = new ExpiryService(this);
    this.loader = new CallLoader(this);
    this.feed = new FeedService(this);
  }

  /**
   * Logs the current timestamp as the ceiling, and returns it. Once a later command is applied, no
   * leader of these slots assigns an earlier one.
   */
  long raiseCeilingToClock() {
    long timestamp = clock.nextTimestamp();
    log.appendLazily(new ShardCommand.RaiseCeiling(timestamp));
    return timestamp;
  }

  /**
   * Returns the presumed leader of {@code targetShardId}, or 0. The router can be wrong even about
   * this shard.
   */
  int getLeaderId(int targetShardId) {
    return targetShardId == shardId
        ? loop.getServerId()
        : environment.router.getLeader(targetShardId);
  }

  /**
   * Returns the highest slot that {@code call} locks. A split moves only a shard's highest slots.
   */
  static int getMaxSlot(ShardMessage.LockingCall call) {
    if (call instanceof ShardMessage.Acquire acquire) {
      return getMaxSlot(acquire.keys());
    }
    int maxSlot = 0;
    ShardMessage.Prepare prepare = (ShardMessage.Prepare) call;
    for (Write write : prepare.writes()) {
      maxSlot = Math.max(maxSlot, write.key().getSlot());
    }
    for (Condition condition : prepare.conditions()) {
      maxSlot = Math.max(maxSlot, condition.key().getSlot());
    }
    return maxSlot;
  }

  static int getMaxSlot(List<Key> keys) {
    int maxSlot = 0;
    for (Key key : keys) {
      maxSlot = Math.max(maxSlot, key.getSlot());
    }
    return maxSlot;
  }
}
