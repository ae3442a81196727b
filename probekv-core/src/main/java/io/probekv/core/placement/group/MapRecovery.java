package io.probekv.core.placement.group;

import io.probekv.core.placement.map.ServerMap;
import io.probekv.core.placement.planner.ReportTable;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.peer.PlacementMessage;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Collects the newest map from the servers after the placement group's loss was accepted. Its log
 * may lack joins and splits that have taken effect, whose ids must not be given out again.
 */
public final class MapRecovery {
  /** How long to wait for servers that do not report. */
  private static final long TIMEOUT_MS = 10_000;

  private final Loop loop;
  private final ServerMap serverMap;
  private final long deadlineMs;
  private final Map<Integer, Long> versionsByServer = new HashMap<>();

  MapRecovery(Loop loop, ServerMap serverMap, ClusterMap survivingMap) {
    this.loop = loop;
    this.serverMap = serverMap;
    serverMap.mergeMap(survivingMap);
    deadlineMs =
        loop.getMonotonicMs()
            + Math.max(TIMEOUT_MS, ReportTable.getLivenessTimeoutMs(survivingMap));
  }

  public void recordReport(int serverId, PlacementMessage.ServerReport report) {
    versionsByServer.put(serverId, report.knownVersion());
    serverMap.mergeGroups(
        report.listGroups().stream().map(PlacementMessage.GroupReport::group).toList());
    if (report.knownVersion() > serverMap.getMap().version()) {
      loop.send(serverId, new PlacementMessage.FetchMap(serverMap.getMap().version()));
    }
  }

  /** Returns the newest map once every server has reported or timed out, and null before. */
  @Nullable ClusterMap findNewestMap() {
    ClusterMap map = serverMap.getMap();
    boolean isComplete =
        map.servers().stream()
            .allMatch(
                server ->
                    versionsByServer.getOrDefault(server.id(), Long.MAX_VALUE) <= map.version());
    return isComplete || loop.getMonotonicMs() >= deadlineMs ? map : null;
  }
}
