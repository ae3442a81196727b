package io.probekv.client.internal;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.feed.FeedReply;
import io.probekv.protocol.feed.FeedRequest;
import io.probekv.protocol.feed.FeedStatus;
import io.probekv.transport.Connection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Sends one request to every shard. Each reply names the end of its shard's slots, so the round
 * also reaches the shards that the client's map lacks.
 */
final class ShardRound {
  private static final long TIMEOUT_MICROS = 30_000_000;

  private final FeedTransport transport;
  private final FeedRequest request;
  private final CompletableFuture<List<FeedStatus>> result;
  private final Set<Integer> firstSlots = new HashSet<>();
  private final TreeMap<Integer, FeedStatus> statusesByFirstSlot = new TreeMap<>();
  private long deadlineMicros;

  private ShardRound(FeedTransport transport, FeedRequest request) {
    this.transport = transport;
    this.request = request;
    result = transport.createResult();
  }

  /** Returns the shards' statuses in slot order. */
  static CompletableFuture<List<FeedStatus>> sendToAllShards(
      FeedTransport transport, FeedRequest request) {
    ShardRound round = new ShardRound(transport, request);
    transport.execute(round::start);
    return round.result;
  }

  private void start() {
    deadlineMicros = transport.getNowMicros() + TIMEOUT_MICROS;
    transport.getClusterMap().shards().forEach(shard -> sendToShard(shard.firstSlot()));
  }

  private void sendToShard(int firstSlot) {
    if (firstSlot == Key.SLOT_COUNT || !firstSlots.add(firstSlot)) {
      return;
    }
    transport.sendRequest(
        firstSlot,
        request,
        new FeedTransport.Listener() {
          @Override
          public void onResult(FeedReply.Result reply, Connection connection) {
            statusesByFirstSlot.put(firstSlot, reply.status());
            sendToShard(reply.status().endSlot());
            if (statusesByFirstSlot.size() == firstSlots.size()) {
              result.complete(List.copyOf(statusesByFirstSlot.values()));
            }
          }

          @Override
          public boolean onFailure(Reply.Failure failure) {
            if (failure.code() == ErrorCode.ERR || transport.getNowMicros() >= deadlineMicros) {
              result.completeExceptionally(Conversions.toException(failure));
            }
            return !result.isDone();
          }
        });
  }
}
