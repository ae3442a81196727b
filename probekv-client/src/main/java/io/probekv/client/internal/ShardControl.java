package io.probekv.client.internal;

import io.probekv.client.ProbeKvClient;
import io.probekv.protocol.WriteCursor;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.control.ShardRequest;
import io.probekv.protocol.control.ShardResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Sends {@link ShardRequest}s, through failovers and splits. They need the admin role. A request is
 * repeated for {@code timeout} after any failure but {@code ERR}; results complete on the client's
 * loop, and are in slot order.
 */
public final class ShardControl {
  private final FeedTransport transport;

  private ShardControl(FeedTransport transport) {
    this.transport = transport;
  }

  public static ShardControl of(ProbeKvClient client) {
    return new ShardControl(((ShardFeedAdmin) client.getFeedAdmin()).getTransport());
  }

  /** Returns the client loop on which the results complete. */
  public FeedTransport getTransport() {
    return transport;
  }

  public CompletableFuture<List<ShardResult>> sendToAll(ShardRequest request, Duration timeout) {
    return sendRequests(
        ShardRound.listAllRanges(
            transport.getClusterMap(), slot -> new ClusterRequest.ToShard(slot, request)),
        timeout);
  }

  /** Sends {@code request} to the shard that starts at slot 0. */
  public CompletableFuture<ShardResult> sendToFirst(ShardRequest request, Duration timeout) {
    return sendRequests(List.of(createRange(0, 1, request)), timeout)
        .thenApply(results -> results.get(0));
  }

  /** Sends each request to the shards that now have the slots of its shard in some map. */
  public CompletableFuture<List<ShardResult>> sendToShards(
      Map<ShardInfo, ? extends ShardRequest> requestsByShard, Duration timeout) {
    List<ShardRound.Range> ranges = new ArrayList<>();
    requestsByShard.forEach(
        (shard, request) -> ranges.add(createRange(shard.firstSlot(), shard.endSlot(), request)));
    return sendRequests(ranges, timeout);
  }

  /** Divides {@code writes} among their shards, and commits each part as a load. */
  public CompletableFuture<List<ShardResult>> loadWrites(
      long ownerId, WriteList writes, Duration timeout) {
    ClusterMap map = transport.getClusterMap();
    Map<ShardInfo, IntStream.Builder> indexesByShard =
        new TreeMap<>(Comparator.comparingInt(ShardInfo::firstSlot));
    for (int i = 0; i < writes.size(); ) {
      ShardInfo shard = map.findShard(writes.getSlot(i));
      IntStream.Builder indexes =
          indexesByShard.computeIfAbsent(shard, unused -> IntStream.builder());
      do {
        indexes.add(i++);
      } while (i < writes.size() && shard.containsSlot(writes.getSlot(i)));
    }
    Map<ShardInfo, ShardRequest> loads = new LinkedHashMap<>();
    indexesByShard.forEach(
        (shard, builder) -> {
          int[] indexes = builder.build().toArray();
          WriteList part = writes.select(indexes, indexes.length, new WriteCursor());
          loads.put(shard, new ShardRequest.Load(ownerId, part));
        });
    return sendToShards(loads, timeout);
  }

  private static ShardRound.Range createRange(int firstSlot, int endSlot, ShardRequest request) {
    return new ShardRound.Range(
        firstSlot, endSlot, slot -> new ClusterRequest.ToShard(slot, request));
  }

  private CompletableFuture<List<ShardResult>> sendRequests(
      List<ShardRound.Range> ranges, Duration timeout) {
    return new ShardRound<ShardResult>(
            transport, reply -> ((ClusterReply.FromShard) reply).result(), ShardResult::endSlot)
        .sendRequests(ranges, timeout);
  }
}
