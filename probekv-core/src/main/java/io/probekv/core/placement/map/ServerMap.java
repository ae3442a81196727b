package io.probekv.core.placement.map;

import io.probekv.core.replication.LossEpochs;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.Key;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.MapDelta;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.PlacementMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A server's newest map, kept on loop 0. It merges what it hears and answers other servers. */
public final class ServerMap {
  private final Loop loop;
  private final Consumer<ClusterMap> onChanged;
  private ClusterMap map;

  public ServerMap(Loop loop, ClusterMap map, Consumer<ClusterMap> onChanged) {
    this.loop = loop;
    this.map = map;
    this.onChanged = onChanged;
  }

  public ClusterMap getMap() {
    return map;
  }

  public void mergeGroups(List<ShardInfo> observations) {
    replaceMap(map.mergeGroups(observations));
  }

  /**
   * A map from after a loss may lack this server only because its join was lost. The server then
   * keeps itself and its version, until the placement leader adds it again or confirms its removal.
   */
  public void mergeMap(ClusterMap other) {
    if (LossEpochs.decodeEpoch(other.version()) <= LossEpochs.decodeEpoch(map.version())
        || other.findServer(loop.getServerId()) != null
        || map.isRemoved(loop.getServerId())) {
      replaceMap(map.mergeWith(other));
      return;
    }
    List<ServerInfo> servers = other.hasServerOutside(map) ? other.servers() : List.of();
    MapDelta delta =
        new MapDelta(map.version() + 1, servers, List.of(), other.listGroups(), other.epochs());
    if (!servers.isEmpty()
        || other.getEpochId() != map.getEpochId()
        || other.listGroups().stream().anyMatch(map::isChangedBy)) {
      replaceMap(map.applyDeltas(List.of(delta)).withVersion(map.version()));
    }
  }

  public void handleFullMap(PlacementMessage.FullMap reply) {
    if (reply.confirmsRemoval()) {
      replaceMap(map.mergeWith(reply.map()));
    } else {
      mergeMap(reply.map());
    }
  }

  public void applyDeltas(List<MapDelta> deltas) {
    replaceMap(map.applyDeltas(deltas));
  }

  public void handleFetchMap(int from, PlacementMessage.FetchMap request) {
    if (map.version() > request.knownVersion()) {
      loop.send(from, new PlacementMessage.FullMap(map));
    }
  }

  public void handleFetchShards(int from, PlacementMessage.FetchShards request) {
    List<ShardInfo> shards = new ArrayList<>();
    for (int slot = request.firstSlot(); slot < Math.min(request.endSlot(), Key.SLOT_COUNT); ) {
      ShardInfo shard = map.findShard(slot);
      shards.add(shard);
      slot = shard.endSlot();
    }
    loop.send(from, new PlacementMessage.KnownShards(shards));
  }

  @SuppressWarnings("ReferenceEquality") // An unchanged map is the same instance.
  private void replaceMap(ClusterMap newMap) {
    if (newMap != map) {
      map = newMap;
      onChanged.accept(newMap);
    }
  }
}
