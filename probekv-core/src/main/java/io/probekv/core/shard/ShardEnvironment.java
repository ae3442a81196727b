package io.probekv.core.shard;

import io.probekv.core.runtime.HybridClock;
import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import java.util.function.BooleanSupplier;

/** What all shards of one loop share. */
final class ShardEnvironment {
  final Loop loop;
  final ShardRouter router;
  final BooleanSupplier isDiskFull;
  final HybridClock clock;
  final ClockHistory clockHistory;
  final SnapshotPins pins;

  ShardEnvironment(Loop loop, ShardRouter router, BooleanSupplier isDiskFull) {
    this.loop = loop;
    this.router = router;
    this.isDiskFull = isDiskFull;
    this.clock = new HybridClock(loop);
    this.clockHistory = new ClockHistory(loop, clock);
    this.pins = new SnapshotPins(loop);
  }

  void sendResponse(CoordinatorMessage.Response response) {
    loop.send(response.txnId().serverId(), response);
  }

  /** Fails {@code call}. The coordinator puts the shard's name before {@code reason}. */
  void rejectCall(ShardMessage.Call call, ErrorCode code, String reason) {
    sendResponse(new CoordinatorMessage.Rejected(call.txnId(), call.waitId(), code, reason));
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
    sendLocation(
        call.txnId().serverId(),
        call.txnId().loopIndex(),
        call.shardId(),
        CoordinatorMessage.Location.MOVED,
        loop.getServerId());
    return "was split and no longer has a requested key";
  }
}
