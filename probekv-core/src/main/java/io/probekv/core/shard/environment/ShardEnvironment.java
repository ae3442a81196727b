package io.probekv.core.shard.environment;

import io.probekv.core.deadlock.PairLimit;
import io.probekv.core.feed.FeedReadQueue;
import io.probekv.core.flow.FlowSettings;
import io.probekv.core.flow.RefusalCounters;
import io.probekv.core.runtime.HybridClock;
import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.core.shard.data.KeyLoader;
import io.probekv.core.storage.SnapshotTooOldException;
import io.probekv.core.storage.StoredValues;
import io.probekv.core.stripe.StripeSettings;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** What all shards of one loop share. */
public final class ShardEnvironment {
  public final Loop loop;
  public final ShardRouter router;
  public final BooleanSupplier isDiskFull;
  public final IntSupplier clusterVersion;
  public final HybridClock clock;
  public final StripeSettings stripeSettings;
  public final FlowSettings flow;
  public final ClockHistory clockHistory;
  public final KeyLoader keyLoader;
  public final DelayedProposals delayedProposals;
  public final ReadBudget readBudget = new ReadBudget();
  public final PairLimit pairLimit = new PairLimit();
  public final FeedReadQueue feedReads = new FeedReadQueue();
  public final FeedMetrics feedMetrics;
  public final RefusalCounters refusals;
  public final PendingReads pendingReads;

  /**
   * The deadline of the shutdown's first drain that awaits each transaction. All loops share it.
   */
  public final Map<TxnId, Long> shutdownHolders;

  private final IntOpenHashSet backloggedShardIds = new IntOpenHashSet();
  private int backlogCount;
  private int replicaCount = 1;

  public ShardEnvironment(
      Loop loop,
      ShardRouter router,
      HybridClock clock,
      KeyLoader keyLoader,
      BooleanSupplier isDiskFull,
      IntSupplier clusterVersion,
      StripeSettings stripeSettings,
      FlowSettings flow,
      Map<TxnId, Long> shutdownHolders) {
    this.shutdownHolders = shutdownHolders;
    this.flow = flow;
    this.stripeSettings = stripeSettings;
    this.loop = loop;
    this.router = router;
    this.isDiskFull = isDiskFull;
    this.clusterVersion = clusterVersion;
    this.clock = clock;
    this.clockHistory = new ClockHistory(loop, clock);
    this.keyLoader = keyLoader;
    this.feedMetrics = new FeedMetrics(loop);
    this.refusals = new RefusalCounters(loop.getMeters());
    this.delayedProposals = new DelayedProposals(loop);
    this.pendingReads = new PendingReads(loop.getMemory(), loop.getLoopCount());
  }

  public static String describeOversizedRead(int maxBytes) {
    return "refused a read whose values exceed the limit of " + maxBytes + " bytes";
  }

  public void setReplicaCount(int replicaCount) {
    this.replicaCount = Math.max(1, replicaCount);
  }

  public int getReplicaCount() {
    return replicaCount;
  }

  /** Returns the sum of the backlogs of this loop's leaders. */
  public int getBacklogCount() {
    return backlogCount;
  }

  public void addBacklogCount(int delta) {
    backlogCount += delta;
  }

  /** Sets whether the locations of {@code shardId} tell coordinators to send it no prepare. */
  public void setBacklogged(int shardId, boolean isBacklogged) {
    if (isBacklogged) {
      backloggedShardIds.add(shardId);
    } else {
      backloggedShardIds.remove(shardId);
    }
  }

  /** Returns the memory budget, divided equally among the server's replicas. */
  public long getReplicaShareBytes() {
    return loop.getMemory().getLimitBytes() / loop.getLoopCount() / replicaCount;
  }

  public void sendResponse(CoordinatorMessage.Response response) {
    pendingReads.removeRead(response.txnId(), response.waitId());
    loop.send(response.txnId().serverId(), response);
  }

  /** Fails {@code call}. The coordinator puts the shard's name before {@code reason}. */
  public void rejectCall(ShardMessage.Call call, ErrorCode code, String reason) {
    sendResponse(new CoordinatorMessage.Rejected(call.txnId(), call.waitId(), code, reason));
  }

  public void completeCall(ShardMessage.Call call, long timestamp) {
    sendResponse(
        new CoordinatorMessage.Completed(
            call.txnId(),
            call.waitId(),
            timestamp,
            List.of(),
            ValueKind.ALL_PLAIN,
            TxnReply.Values.NO_TTLS));
  }

  public void rejectOldSnapshot(ShardMessage.Call call, SnapshotTooOldException cause) {
    // The location carries this shard's clock, so that a retry chooses a late enough timestamp.
    sendLocation(call, CoordinatorMessage.Location.LEADER);
    rejectCall(call, ErrorCode.UNAVAILABLE, String.valueOf(cause.getMessage()));
  }

  /** Sends the coordinator of {@code call} to look for the next leader. */
  public void redirectCall(ShardMessage.Call call) {
    sendResponse(new CoordinatorMessage.Redirect(call.txnId(), call.waitId(), 0));
  }

  /** Reads one key in its stored form, and may omit the user's bytes after {@code prefixBytes}. */
  public interface KeyReader<E extends Exception> {
    byte @Nullable [] readKey(Key key, int prefixBytes) throws E;
  }

  /** Returns the values of {@code keys}, or null after rejecting {@code call} for their size. */
  public <E extends Exception> @Nullable List<byte @Nullable []> readValues(
      ShardMessage.Call call, List<Key> keys, KeyReader<E> reader) throws E {
    List<byte @Nullable []> values = new ArrayList<>(keys.size());
    long totalBytes = 0;
    int prefixBytes = call.truncatesValues() ? Limits.TRUNCATED_VALUE_BYTES : Integer.MAX_VALUE;
    for (int i = 0; i < keys.size(); i++) {
      byte[] stored = reader.readKey(keys.get(i), prefixBytes);
      byte[] value = StoredValues.decodeValue(stored);
      if (stored != null
          && value != null
          && value.length > StoredValues.computeReadLimit(stored, 0, prefixBytes)) {
        value = Arrays.copyOf(value, prefixBytes);
      }
      int valueBytes = value == null ? 0 : value.length;
      totalBytes += valueBytes;
      if (totalBytes > Limits.MAX_REPLY_BYTES) {
        rejectCall(call, ErrorCode.ERR, describeOversizedRead(Limits.MAX_REPLY_BYTES));
        return null;
      }
      if (!readBudget.trySpend(valueBytes, totalBytes)) {
        rejectCall(call, ErrorCode.OVERLOADED, ReadBudget.EXHAUSTED);
        return null;
      }
      values.add(value);
    }
    return values;
  }

  /** Sends {@code location} from a leader to the coordinator of {@code call}. */
  public void sendLocation(ShardMessage.Call call, CoordinatorMessage.Location location) {
    sendLocation(
        call.txnId().serverId(),
        call.txnId().loopIndex(),
        call.shardId(),
        location,
        loop.getServerId());
  }

  /**
   * Answers {@code message} on a server that does not serve its shard. {@code leaderId} is 0 if
   * unknown.
   */
  public void redirectSender(
      int senderId, ShardMessage message, CoordinatorMessage.Location location, int leaderId) {
    if (message instanceof ShardMessage.Call call) {
      sendResponse(new CoordinatorMessage.Redirect(call.txnId(), call.waitId(), leaderId));
    } else if (message instanceof ShardMessage.FindLeader find) {
      sendLocation(senderId, find.loopIndex(), find.shardId(), location, leaderId);
    } else if (message instanceof ShardMessage.Query query) {
      sendLocation(senderId, query.senderShardId(), query.shardId(), location, leaderId);
    }
  }

  /**
   * Passes a message that frees locks, and is sent only once, to {@code leaderId} unless that is 0.
   * Requiring the coordinator as sender prevents forwarding loops.
   */
  public void forwardRelease(int senderId, ShardMessage message, int leaderId) {
    boolean isForwardable =
        (message instanceof ShardMessage.Decide decide && decide.txnId().serverId() == senderId)
            || (message instanceof ShardMessage.ReleaseLocks release
                && release.txnId().serverId() == senderId);
    if (isForwardable && leaderId != 0 && leaderId != loop.getServerId()) {
      loop.send(leaderId, message);
    }
  }

  public void sendLocation(
      int serverId,
      int routingKey,
      int shardId,
      CoordinatorMessage.Location location,
      int leaderId) {
    loop.send(
        serverId,
        new CoordinatorMessage.ShardLocation(
            routingKey,
            shardId,
            location,
            leaderId,
            clock.nextTimestamp(),
            backloggedShardIds.contains(shardId)));
  }

  /**
   * Tells the coordinator of {@code call} that its map is stale, and returns the reason for failing
   * the call.
   */
  public String reportMovedSlots(ShardMessage.Call call) {
    sendLocation(call, CoordinatorMessage.Location.MOVED);
    return "was split and no longer has a requested key";
  }
}
