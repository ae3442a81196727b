package io.probekv.cli.status;

import io.probekv.cli.common.ServerReplies;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Estimates whether the other zones could carry the present load without one zone. */
final class ZoneCapacity {
  private static final int SATURATED_PERCENT = 90;

  private ZoneCapacity() {}

  static List<String> listWarnings(ServerReplies<InspectReply.Status> result) {
    Map<String, List<Integer>> percentsByZone = new TreeMap<>();
    for (ServerInfo server : result.map().servers()) {
      InspectReply.Status status = result.replies().get(server.id());
      if (status != null && status.startupWait().isEmpty()) {
        percentsByZone
            .computeIfAbsent(server.zone(), zone -> new ArrayList<>())
            .add(status.busyPercent());
      }
    }
    if (percentsByZone.size() < ClusterMap.REPLICATION_FACTOR) {
      return List.of();
    }
    List<Integer> all = percentsByZone.values().stream().flatMap(List::stream).toList();
    double meanPercent = all.stream().mapToInt(percent -> percent).average().orElseThrow();
    int largestZoneSize = percentsByZone.values().stream().mapToInt(List::size).max().orElseThrow();
    double loadFactor = (double) all.size() / (all.size() - largestZoneSize);
    // Batching makes utilization grow with about the square root of the load.
    return meanPercent * Math.sqrt(loadFactor) < SATURATED_PERCENT
        ? List.of()
        : List.of(
            "the servers are %d%% busy, so the cluster probably could not carry this load without one zone; add servers or cores"
                .formatted(Math.round(meanPercent)));
  }
}
