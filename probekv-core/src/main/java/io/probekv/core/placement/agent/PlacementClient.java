package io.probekv.core.placement.agent;

import static io.probekv.protocol.cluster.ClusterMap.PLACEMENT_GROUP_ID;

import io.probekv.core.placement.ActiveVersion;
import io.probekv.core.placement.map.MapRouter;
import io.probekv.core.placement.map.ServerMap;
import io.probekv.core.placement.report.ReportIntervals;
import io.probekv.core.replication.LossEpochs;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.cluster.SlowServer;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.protocol.peer.PlacementMessage.GroupReport;
import io.probekv.protocol.peer.PlacementMessage.LoopReport;
import io.probekv.protocol.peer.PlacementMessage.ResourceWaits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Sends a server's reports to the placement leader from loop 0. The answers carry the map's
 * changes.
 */
final class PlacementClient {

  /** Enough to try each placement replica twice, which outlasts an election. */
  private static final int QUICK_RETRY_COUNT = 6;

  private final Loop loop;
  private final MapRouter router;
  private final ServerMap serverMap;
  private final ActiveVersion activeVersion;
  private final List<LoopReport> loopReports;
  private final long startMs;
  private final ServerStartup startup;
  private Set<Integer> ineligibleLeaderIds = Set.of();
  private long nextReportMs;
  private long earliestReportMs;
  private int lastRecipientId;
  private int unansweredCount;
  private List<SlowServer> slowServers = List.of();
  private boolean isReportRequested = true;
  private boolean isStopping;
  private boolean isDiskFull;

  PlacementClient(Loop loop, MapRouter router, ServerMap serverMap, ActiveVersion activeVersion) {
    this.loop = loop;
    this.router = router;
    this.serverMap = serverMap;
    this.activeVersion = activeVersion;
    loopReports =
        new ArrayList<>(
            Collections.nCopies(
                loop.getLoopCount(),
                new LoopReport(0, false, ResourceWaits.NONE, List.of(), List.of())));
    startMs = loop.getMonotonicMs();
    startup = new ServerStartup(loop);
  }

  ServerStartup getStartup() {
    return startup;
  }

  /** Returns the servers that are slow or starting. */
  Set<Integer> getIneligibleLeaderIds() {
    return ineligibleLeaderIds;
  }

  List<SlowServer> getSlowServers() {
    return slowServers;
  }

  boolean isCutOff() {
    return unansweredCount > QUICK_RETRY_COUNT;
  }

  void setLoopReport(int loopIndex, LoopReport report) {
    LoopReport previousReport = loopReports.set(loopIndex, report);
    isReportRequested |= report.isSaturated() != previousReport.isSaturated();
    Set<ShardInfo> previous =
        previousReport.ledGroups().stream().map(GroupReport::group).collect(Collectors.toSet());
    isReportRequested |=
        report.ledGroups().stream().anyMatch(led -> !previous.contains(led.group()));
  }

  void requestReport() {
    isReportRequested = true;
  }

  void markStopping() {
    isStopping = true;
    sendReport();
  }

  void tick(boolean hasFullDisk) {
    isDiskFull = hasFullDisk;
    startup.tick(
        loopReports.stream()
            .flatMap(report -> report.ledGroups().stream())
            .anyMatch(led -> led.group().id() != PLACEMENT_GROUP_ID),
        isCutOff());
    long nowMs = loop.getMonotonicMs();
    boolean isDue = nowMs >= nextReportMs || (isReportRequested && unansweredCount == 0);
    if (isDue && nowMs >= earliestReportMs) {
      if (unansweredCount > 0) {
        router.suspectPlacementLeader(lastRecipientId);
      }
      sendReport();
    }
  }

  private void sendReport() {
    ClusterMap map = serverMap.getMap();
    long nowMs = loop.getMonotonicMs();
    lastRecipientId = router.getLeader(PLACEMENT_GROUP_ID);
    loop.send(
        lastRecipientId,
        new PlacementMessage.ServerReport(
            map.version(),
            activeVersion.getClusterVersion(),
            nowMs - startMs,
            isStopping || isDiskFull,
            List.copyOf(loopReports),
            LossEpochs.decodeEpoch(map.version()) < LossEpochs.getEpoch(map.placementGroup().term())
                ? map.findServer(loop.getServerId())
                : null,
            startup.isStarting(),
            startup.isReturning()));
    isReportRequested = false;
    unansweredCount++;
    earliestReportMs = nowMs + ReportIntervals.getMinSpacingMs(map);
    nextReportMs =
        nowMs
            + (isCutOff()
                ? ReportIntervals.getReportIntervalMs(map)
                : ReportIntervals.RETRY_INTERVAL_MS);
    if (unansweredCount > ClusterMap.REPLICATION_FACTOR) {
      // The placement group is down, or has moved to servers that this map does not name.
      ServerInfo peer = map.servers().get(loop.getRandom().nextInt(map.servers().size()));
      loop.send(peer.id(), new PlacementMessage.FetchMap(map.version()));
      loop.send(
          peer.id(), new PlacementMessage.KnownClusterVersion(activeVersion.getClusterVersion()));
    }
  }

  void handleAccepted(int from, PlacementMessage.ReportAccepted accepted) {
    serverMap.applyDeltas(accepted.deltas());
    router.recordLeader(PLACEMENT_GROUP_ID, from);
    slowServers = accepted.slowServers();
    ineligibleLeaderIds =
        Stream.concat(
                slowServers.stream().map(SlowServer::serverId),
                accepted.startingServerIds().stream())
            .collect(Collectors.toUnmodifiableSet());
    startup.handleAccepted(accepted);
    unansweredCount = 0;
    long intervalMs = ReportIntervals.getReportIntervalMs(serverMap.getMap());
    nextReportMs =
        loop.getMonotonicMs() + loop.getRandom().nextLong(intervalMs * 3 / 4, intervalMs * 5 / 4);
  }
}
