package io.probekv.resp.command;

import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.resp.codec.RespValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The reply to {@code SLOTS}, with which a client sends a transaction to its first key's leader.
 */
public final class SlotTable {
  private SlotTable() {}

  /**
   * Returns the first slot, last slot, host, RESP port and server id of each shard, and whether
   * that is {@code loop}'s server and the shard is on {@code loop}.
   */
  public static RespValue encodeSlots(ShardRouter router, Loop loop) {
    ClusterMap map = router.getClusterMap();
    Map<Integer, ServerInfo> serversById = new HashMap<>();
    map.servers().forEach(server -> serversById.put(server.id(), server));
    List<RespValue> ranges = new ArrayList<>(map.shards().size());
    for (ShardInfo shard : map.shards()) {
      // While the leader is unknown, a replica is the most likely next one.
      Stream.concat(Stream.of(router.getLeader(shard.id())), shard.replicas().stream())
          .map(serversById::get)
          .filter(Objects::nonNull)
          .findFirst()
          .ifPresent(server -> ranges.add(encodeRange(shard, server, loop)));
    }
    return new RespValue.Aggregate(ranges);
  }

  private static RespValue encodeRange(ShardInfo shard, ServerInfo server, Loop loop) {
    boolean isLocal =
        server.id() == loop.getServerId()
            && shard.id() % loop.getLoopCount() == loop.getLoopIndex();
    String address = server.address();
    int colonIndex = address.lastIndexOf(':');
    String host =
        address.startsWith("[")
            ? address.substring(1, colonIndex - 1)
            : address.substring(0, colonIndex);
    return new RespValue.Aggregate(
        List.of(
            new RespValue.Int64(shard.firstSlot()),
            new RespValue.Int64(shard.endSlot() - 1),
            RespValue.encodeText(host),
            new RespValue.Int64(Integer.parseInt(address.substring(colonIndex + 1)) + 1),
            new RespValue.Int64(server.id()),
            new RespValue.Int64(isLocal ? 1 : 0)));
  }
}
