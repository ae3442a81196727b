package io.probekv.protocol.cluster;

import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Since;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The change that leads from the previous {@link ClusterMap} to {@code version}.
 *
 * @param servers added or changed servers
 * @param groups added or changed groups
 * @param epochs all of the map's if there is a new one, and otherwise none
 */
public record MapDelta(
    long version,
    List<ServerInfo> servers,
    List<Integer> deletedServerIds,
    List<ShardInfo> groups,
    @Since(ClusterVersions.THIRD) List<ClusterEpoch> epochs) {
  public MapDelta(
      long version,
      List<ServerInfo> servers,
      List<Integer> deletedServerIds,
      List<ShardInfo> groups) {
    this(version, servers, deletedServerIds, groups, List.of());
  }

  List<ServerInfo> applyToServers(List<ServerInfo> previous) {
    if (servers.isEmpty() && deletedServerIds.isEmpty()) {
      return previous;
    }
    List<ServerInfo> result = new ArrayList<>(previous);
    result.removeIf(server -> deletedServerIds.contains(server.id()));
    for (ServerInfo changed : servers) {
      result.removeIf(server -> server.id() == changed.id());
      result.add(changed);
    }
    result.sort(Comparator.comparingInt(ServerInfo::id));
    return result;
  }
}
