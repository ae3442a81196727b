package io.probekv.core.shard.leader;

import io.probekv.core.replication.ReplicatedLog;
import io.probekv.core.runtime.HybridClock;
import io.probekv.core.runtime.Loop;
import io.probekv.core.shard.environment.CommandLog;
import io.probekv.core.shard.environment.ShardEnvironment;
import io.probekv.core.shard.expiry.ExpiryService;
import io.probekv.core.shard.feed.FeedService;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.core.shard.state.ShardState;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.peer.ShardMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One uninterrupted period in which a replica leads, and what the leader's parts share during it.
 */
public final class LeaderContext {
  public final int shardId;
  public final ShardEnvironment environment;
  public final Loop loop;
  public final HybridClock clock;
  public final ShardState state;
  public final ReplicatedLog replica;
  public final CommandLog log;
  public final ExpiryService expiry;
  public final FeedService feed;
  public final WriteGate writeGate;
  public final PrepareBacklog backlog;

  private int endSlot;

  public LeaderContext(
      int shardId, ShardEnvironment environment, ShardState state, ReplicatedLog replica) {
    this.shardId = shardId;
    this.environment = environment;
    this.loop = environment.loop;
    this.clock = environment.clock;
    this.state = state;
    this.replica = replica;
    this.log =
        new CommandLog(
            loop,
            replica,
            environment.delayedProposals,
            () -> createClockReading(environment, state));
    this.backlog = new PrepareBacklog(shardId, environment, state.getTransactions(), log);
    this.endSlot = state.getEndSlot();
    this.expiry = new ExpiryService(environment, state, log);
    this.writeGate = new WriteGate(environment, state.getControl());
    this.feed = new FeedService(shardId, environment, state, log);
  }

  /** Returns the command that starts an entry after a gap in the log's timestamps, or null. */
  private static @Nullable ShardCommand createClockReading(
      ShardEnvironment environment, ShardState state) {
    if (!state.getFeed().followsGap(environment.clock.getLatestTimestamp())
        || !state.mayHaveTtls()) {
      return null;
    }
    return new ShardCommand.ClockReading(environment.clock.nextTimestamp(), state.readShardTime());
  }

  /** Returns the end of the slots that this leader serves, which a proposed split has lowered. */
  public int getEndSlot() {
    return endSlot;
  }

  /** Returns the shard's end slot in this server's map. */
  public int readMappedEndSlot() {
    return environment.router.getClusterMap().findShard(state.getFirstSlot()).endSlot();
  }

  /** Proposes {@code split}, and stops serving the slots that it moves. */
  public void proposeSplit(ShardCommand.Split split) {
    endSlot = split.splitSlot();
    // The reads that released the last locks may still wait for a maximum read timestamp, which the
    // child needs.
    raiseMaxReadTimestampToClock();
    log.appendCommand(
        new ShardCommand.Split(
            split.splitSlot(), split.childShardId(), replica.getForkIncarnations()),
        CommandLog.NO_CALLBACK);
    // No recovery reply may fall between the read of the incarnations and the append.
    log.flushCommands();
  }

  /** Returns whether the shard still has {@code slot}, and otherwise rejects {@code call}. */
  public boolean checkSlot(ShardMessage.Call call, int slot) {
    if (slot >= endSlot) {
      environment.rejectCall(call, ErrorCode.UNAVAILABLE, environment.reportMovedSlots(call));
    }
    return slot < endSlot;
  }

  /**
   * Logs the current timestamp as the maximum read timestamp, and returns it. Once a later command
   * is applied, no leader of these slots assigns an earlier one.
   */
  public long raiseMaxReadTimestampToClock() {
    long timestamp = clock.nextTimestamp();
    log.appendLazily(new ShardCommand.RaiseMaxReadTimestamp(timestamp));
    return timestamp;
  }

  /**
   * Returns the presumed leader of {@code targetShardId}, or 0. The router can be wrong even about
   * this shard.
   */
  public int getLeaderId(int targetShardId) {
    return targetShardId == shardId
        ? loop.getServerId()
        : environment.router.getLeader(targetShardId);
  }

  /**
   * Returns the highest slot that {@code call} locks. A split moves only a shard's highest slots.
   */
  public int getMaxSlot(ShardMessage.LockingCall call) {
    if (call instanceof ShardMessage.Acquire acquire) {
      return getMaxSlot(acquire.keys());
    }
    ShardMessage.Prepare prepare = (ShardMessage.Prepare) call;
    int maxSlot = prepare.writes().getMaxSlot();
    for (int i = 0; i < prepare.conditions().size(); i++) {
      maxSlot = Math.max(maxSlot, prepare.conditions().get(i).key().getSlot());
    }
    return maxSlot;
  }

  public static int getMaxSlot(List<Key> keys) {
    int maxSlot = 0;
    for (int i = 0; i < keys.size(); i++) {
      maxSlot = Math.max(maxSlot, keys.get(i).getSlot());
    }
    return maxSlot;
  }
}
