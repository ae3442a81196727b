package io.probekv.client.internal;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.transport.Connection;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;

/**
 * Sends requests to the shards of some ranges of slots. Each reply names the end of its shard's
 * slots, so the round also reaches the shards that the client's map lacks.
 */
final class ShardRound<T> {
  /** The slots of one shard in a map, and the request for a shard that starts at one of them. */
  record Range(int firstSlot, int endSlot, IntFunction<ClusterRequest> createRequest) {}

  private final FeedTransport transport;
  private final Function<ClusterReply, T> getResult;
  private final ToIntFunction<T> getEndSlot;
  private final CompletableFuture<List<T>> result;
  private final TreeMap<Integer, T> resultsByFirstSlot = new TreeMap<>();
  private int pendingCount;
  private long deadlineMicros;

  ShardRound(
      FeedTransport transport, Function<ClusterReply, T> getResult, ToIntFunction<T> getEndSlot) {
    this.transport = transport;
    this.getResult = getResult;
    this.getEndSlot = getEndSlot;
    result = transport.createResult();
  }

  static List<Range> listAllRanges(ClusterMap map, IntFunction<ClusterRequest> createRequest) {
    return map.shards().stream()
        .map(shard -> new Range(shard.firstSlot(), shard.endSlot(), createRequest))
        .toList();
  }

  /**
   * Returns the shards' results in slot order. A failed request is repeated for {@code timeout},
   * unless the result is completed earlier.
   */
  CompletableFuture<List<T>> sendRequests(List<Range> ranges, Duration timeout) {
    transport.execute(
        () -> {
          deadlineMicros = transport.getNowMicros() + 1000 * timeout.toMillis();
          pendingCount = ranges.size();
          ranges.forEach(range -> sendToShard(range.firstSlot(), range));
          completeIfDone();
        });
    return result;
  }

  private void completeIfDone() {
    if (pendingCount == 0) {
      result.complete(List.copyOf(resultsByFirstSlot.values()));
    }
  }

  private void sendToShard(int firstSlot, Range range) {
    transport.sendRequest(
        firstSlot,
        range.createRequest().apply(firstSlot),
        new FeedTransport.Listener() {
          @Override
          public void onResult(ClusterReply reply, Connection connection) {
            T shardResult = getResult.apply(reply);
            resultsByFirstSlot.put(firstSlot, shardResult);
            int endSlot = getEndSlot.applyAsInt(shardResult);
            if (endSlot < range.endSlot()) {
              sendToShard(endSlot, range);
            } else {
              pendingCount--;
              completeIfDone();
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
