package io.probekv.core.shard;

import io.probekv.core.feed.FeedReadQueue;
import io.probekv.core.flow.FlowSettings;
import io.probekv.core.runtime.HybridClock;
import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.core.shard.data.KeyLoader;
import io.probekv.core.shard.data.StoredValues;
import io.probekv.core.stripe.StripeSettings;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What all shards of one loop share. */
final class ShardEnvironment {
  final Loop loop;
  final ShardRouter router;
  final BooleanSupplier isDiskFull;
  final HybridClock clock;
  final StripeSettings stripeSettings;
  final FlowSettings flow;
  final ClockHistory clockHistory;
  final KeyLoader keyLoader;
  final SnapshotPins pins;
  final DelayedProposals delayedProposals;
  final ReadBudget readBudget = new ReadBudget();
  final FeedReadQueue feedReads = new FeedReadQueue();

  ShardEnvironment(
      Loop loop,
      ShardRouter router,
      HybridClock clock,
      KeyLoader keyLoader,
      BooleanSupplier isDiskFull,
      StripeSettings stripeSettings,
      FlowSettings flow) {
    this.flow = flow;
    this.stripeSettings = stripeSettings;
    this.loop = loop;
    this.router = router;
    this.isDiskFull = isDiskFull;
    this.clock = clock;
    this.clockHistory = new ClockHistory(loop, clock);
    this.keyLoader = keyLoader;
    this.delayedProposals = new DelayedProposals(loop);
    this.pins = new SnapshotPins(loop, keyLoader.getStore(), readBudget);
  }

  static String describeOversizedRead(int maxBytes) {
    return "refused a read whose values exceed the limit of " + maxBytes + " bytes";
  }

  void sendResponse(CoordinatorMessage.Response response) {
    loop.send(response.txnId().serverId(), response);
  }

  /** Fails {@code call}. The coordinator puts the shard's name before {@code reason}. */
  void rejectCall(ShardMessage.Call call, ErrorCode code, String reason) {
    sendResponse(new CoordinatorMessage.Rejected(call.txnId(), call.waitId(), code, reason));
  }

  /** Sends the coordinator of {@code call} to look for the next leader. */
  void redirectCall(ShardMessage.Call call) {
    sendResponse(new CoordinatorMessage.Redirect(call.txnId(), call.waitId(), 0));
  }

  /** Reads one key in its stored form. */
  interface KeyReader<E extends Exception> {
    byte @Nullable [] readKey(Key key) throws E;
  }

  /** Returns the values of {@code keys}, or null after rejecting {@code call} for their size. */
  <E extends Exception> @Nullable List<byte @Nullable []> readValues(
      ShardMessage.Call call, List<Key> keys, KeyReader<E> reader) throws E {
    List<byte @Nullable []> values = new ArrayList<>(keys.size());
    long totalBytes = 0;
    for (Key key : keys) {
      byte[] value = StoredValues.decodeValue(reader.readKey(key));
      if (call.truncatesValues() && value != null && value.length > Limits.TRUNCATED_VALUE_BYTES) {
        value = Arrays.copyOf(value, Limits.TRUNCATED_VALUE_BYTES);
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
  void sendLocation(ShardMessage.Call call, CoordinatorMessage.Location location) {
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
  void redirectSender(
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
  void forwardRelease(int senderId, ShardMessage message, int leaderId) {
    boolean isForwardable =
        (message instanceof ShardMessage.Decide decide && decide.txnId().serverId() == senderId)
            || (message instanceof ShardMessage.Release release
                && release.txnId().serverId() == senderId);
    if (isForwardable && leaderId != 0 && leaderId != loop.getServerId()) {
      loop.send(leaderId, message);
    }
  }

  void sendLocation(
      int serverId,
      int routingKey,
      int shardId,
      CoordinatorMessage.Location location,
      int leaderId) {
    loop.send(
        serverId,
        new CoordinatorMessage.ShardLocation(
            routingKey, shardId, location, leaderId, clock.nextTimestamp()));
  }

  /**
   * Tells the coordinator of {@code call} that its map is stale, and returns the reason for failing
   * the call.
   */
  String reportMovedSlots(ShardMessage.Call call) {
    sendLocation(call, CoordinatorMessage.Location.MOVED);
    return "was split and no longer has a requested key";
  }
}
