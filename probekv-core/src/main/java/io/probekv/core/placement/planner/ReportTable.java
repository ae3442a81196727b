package io.probekv.core.placement.planner;

import io.probekv.core.placement.PlacementSettings;
import io.probekv.core.placement.report.LoopMeter;
import io.probekv.core.placement.report.RateMeter;
import io.probekv.core.placement.report.ReportIntervals;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ServerState;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.PlacementMessage.Downtime;
import io.probekv.protocol.peer.PlacementMessage.GroupReport;
import io.probekv.protocol.peer.PlacementMessage.LoopReport;
import io.probekv.protocol.peer.PlacementMessage.ServerReport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * What the placement leader knows from reports: which servers run, what load costs on their loops,
 * and each group's health and rate.
 */
public final class ReportTable {
  private static final int MISSED_REPORT_LIMIT = 3;

  /**
   * A group's average rate falls this many times more slowly than it rises, so that a pause in
   * traffic does not move replicas back next to hot shards.
   */
  private static final int RATE_DECAY_FACTOR = 25;

  /** Added to both sides of a ratio of utilizations, whose noise is large when loops are idle. */
  private static final int BASE_BUSY_PERCENT = 10;

  /** Long enough for the reports of all servers that became saturated together to arrive. */
  private static final long SATURATION_CONFIRMATION_MS = 500;

  /** Up to this median utilization, a doubling of the load saturates no typical loop. */
  private static final int SPARE_CAPACITY_PERCENT = 33;

  /** How long a server gets no replica after a leader could not reach it for one. */
  private static final long RECEIVER_EXCLUSION_MS = 10_000;

  private static final class ServerEntry {
    long excludedUntilMs = Long.MIN_VALUE;
    @Nullable ServerReport report;
    long reportMs;

    long rebuildDelayStartMs;

    /** The first report since the server was last down, as this placement leader saw it. */
    long upSinceMs;

    /** Until then, the reports may include the time in which the server was starting. */
    long measurableFromMs;

    long cooldownEndMs;
    boolean isUp;
    boolean isActive;

    /** By loop, the average ratio of its utilization to the one that its load explains. */
    double[] costRatios = {1};

    boolean isOverloaded;

    /** By how much its mean loop's utilization exceeds that of the previous measurement window. */
    double risePercent;

    /** When the reports began to show a saturated loop, or {@link Long#MAX_VALUE}. */
    long saturatedSinceMs = Long.MAX_VALUE;

    long recentlySaturatedUntilMs;
  }

  private static final class GroupEntry {
    long term;
    long configVersion;
    int slotCount;
    List<Integer> currentVoters = List.of();
    int leaderId;
    double commitsPerSecond = -1;
    long rateUpdateMs;
    long firstRateMs = Long.MAX_VALUE;

    /** Lowers the average after a split. It falls so slowly that the parent would look hot. */
    void recordSlotCount(int reportedCount) {
      if (reportedCount < slotCount) {
        commitsPerSecond *= (double) reportedCount / slotCount;
      }
      slotCount = reportedCount;
    }

    void recordRate(long sample, long nowMs, long riseTimeMs) {
      firstRateMs = Math.min(firstRateMs, nowMs);
      // A young average is a plain mean, so that it does not keep the noise of its first sample.
      long timeConstantMs =
          Math.min(
              nowMs - firstRateMs,
              sample > commitsPerSecond ? riseTimeMs : RATE_DECAY_FACTOR * riseTimeMs);
      commitsPerSecond =
          commitsPerSecond < 0
              ? (double) sample
              : Statistics.updateAverage(
                  commitsPerSecond, (double) sample, nowMs - rateUpdateMs, timeConstantMs);
      rateUpdateMs = nowMs;
    }
  }

  private final Loop loop;
  private final PlacementSettings settings;
  private final Map<Integer, ServerEntry> servers = new HashMap<>();
  private final Map<Integer, GroupEntry> groups = new HashMap<>();

  /** Until the first reports are due, every zone seems to be down. */
  private final long startMs;

  private long reportIntervalMs;
  private double medianPercent;
  private boolean hasSpareCapacity;
  private long confirmationMs;

  public ReportTable(Loop loop, PlacementSettings settings) {
    this.loop = loop;
    this.settings = settings;
    startMs = loop.getMonotonicMs();
  }

  public static long getLivenessTimeoutMs(ClusterMap map) {
    return MISSED_REPORT_LIMIT * ReportIntervals.getReportIntervalMs(map);
  }

  public List<Downtime> listDowntimes() {
    long nowMs = loop.getMonotonicMs();
    return servers.entrySet().stream()
        .filter(entry -> !entry.getValue().isUp)
        .map(entry -> new Downtime(entry.getKey(), nowMs - entry.getValue().rebuildDelayStartMs))
        .toList();
  }

  /** Continues a predecessor's rebuild delays. A server that has returned has time to report. */
  public void inheritDowntimes(ClusterMap map, List<Downtime> downtimes) {
    long maxDurationMs = Math.max(0, settings.rebuildDelayMs() - getLivenessTimeoutMs(map));
    for (Downtime downtime : downtimes) {
      getServer(downtime.serverId()).rebuildDelayStartMs =
          loop.getMonotonicMs() - Math.min(downtime.durationMs(), maxDurationMs);
    }
  }

  public void recordReport(int serverId, ServerReport report) {
    ServerEntry server = getServer(serverId);
    if (server.report != null) {
      double risePercent =
          computeMeanPercent(report.loops()) - computeMeanPercent(server.report.loops());
      // An early report may repeat the previous window.
      if (risePercent != 0 || loop.getMonotonicMs() - server.reportMs >= LoopMeter.WINDOW_MS) {
        server.risePercent = risePercent;
      }
    }
    server.report = report;
    server.reportMs = loop.getMonotonicMs();
    server.rebuildDelayStartMs = server.reportMs;
    if (!server.isUp) {
      server.upSinceMs = server.reportMs;
    }
    if (server.costRatios.length != report.loops().size()) {
      server.costRatios = new double[report.loops().size()];
      Arrays.fill(server.costRatios, 1);
    }
    if (report.isStarting()) {
      server.measurableFromMs = server.reportMs + 2 * LoopMeter.WINDOW_MS + reportIntervalMs;
    }
    if (!report.isStarting() && report.loops().stream().anyMatch(LoopReport::isSaturated)) {
      server.saturatedSinceMs = Math.min(server.saturatedSinceMs, server.reportMs);
      server.recentlySaturatedUntilMs = server.reportMs + settings.balance().cooldownMs();
    } else {
      server.saturatedSinceMs = Long.MAX_VALUE;
    }
    report.listGroups().forEach(this::recordGroup);
  }

  private void recordGroup(GroupReport report) {
    ShardInfo info = report.group();
    GroupEntry group = getGroup(info.id());
    if (info.term() < group.term) {
      return;
    }
    long nowMs = loop.getMonotonicMs();
    if (group.leaderId != 0 && group.leaderId != info.leaderHint()) {
      getServer(group.leaderId).cooldownEndMs = nowMs + settings.balance().cooldownMs();
      getServer(info.leaderHint()).cooldownEndMs = nowMs + settings.balance().cooldownMs();
    }
    group.recordSlotCount(info.getSlotCount());
    group.term = info.term();
    group.configVersion = info.configVersion();
    group.leaderId = info.leaderHint();
    group.currentVoters = report.currentVoters();
    report
        .unresponsiveLearnerIds()
        .forEach(id -> getServer(id).excludedUntilMs = nowMs + RECEIVER_EXCLUSION_MS);
    if (report.commitsPerSecond() != RateMeter.UNKNOWN_RATE) {
      group.recordRate(report.commitsPerSecond(), nowMs, settings.balance().cooldownMs() / 3);
    }
  }

  /**
   * Decides which servers are up. Downtime does not count toward a rebuild while several servers,
   * and over a third of their zone, are down: the rest of the zone could not absorb their replicas.
   */
  public void updateLiveness(ClusterMap map) {
    long nowMs = loop.getMonotonicMs();
    long timeoutMs = getLivenessTimeoutMs(map);
    reportIntervalMs = ReportIntervals.getReportIntervalMs(map);
    servers.keySet().removeIf(id -> map.findServer(id) == null);
    Map<String, List<ServerEntry>> serversByZone = new TreeMap<>();
    for (ServerInfo info : map.servers()) {
      ServerEntry server = getServer(info.id());
      server.isUp = server.report != null && nowMs - server.reportMs < timeoutMs;
      server.isActive = info.state() == ServerState.ACTIVE;
      if (server.isActive) {
        serversByZone.computeIfAbsent(info.zone(), zone -> new ArrayList<>()).add(server);
      }
    }
    for (List<ServerEntry> zone : serversByZone.values()) {
      long downCount = zone.stream().filter(server -> !server.isUp).count();
      if (downCount > 1 && downCount * 3 > zone.size() && nowMs - startMs >= timeoutMs) {
        zone.forEach(server -> server.rebuildDelayStartMs = nowMs);
      }
    }
  }

  /**
   * Compares each loop's utilization with the median. Batching makes utilization grow more slowly
   * than load, so a loop with less load is expected to cost more for each unit.
   */
  void updateCostFactors(LoadModel load, long elapsedMs) {
    medianPercent = computeMedian(id -> computeMeanPercent(getLoopReports(id)));
    // Idle or rising windows may predate a load that saturates all servers, so the next must
    // arrive.
    boolean isLoadSteady =
        medianPercent >= BASE_BUSY_PERCENT
            && computeMedian(id -> getServer(id).risePercent) <= BASE_BUSY_PERCENT;
    confirmationMs =
        SATURATION_CONFIRMATION_MS + (isLoadSteady ? 0 : LoopMeter.WINDOW_MS + reportIntervalMs);
    long saturatedCount =
        servers.values().stream()
            .filter(server -> server.isUp && server.saturatedSinceMs != Long.MAX_VALUE)
            .count();
    hasSpareCapacity =
        medianPercent <= SPARE_CAPACITY_PERCENT
            && saturatedCount <= Math.max(1, settings.detection().maxSlowShare() * servers.size());
    servers.forEach(
        (serverId, server) -> {
          List<LoopReport> loops = getMeasurements(serverId);
          server.isOverloaded = false;
          for (int index = 0; index < loops.size(); index++) {
            double loadRatio = load.getLoadRatio(serverId, index);
            double expectedPercent = medianPercent * Math.max(loadRatio, Math.sqrt(loadRatio));
            server.isOverloaded |=
                Math.min(
                        loops.get(index).busyPercent(),
                        expectedPercent / (1 - settings.balance().minGain()))
                    >= LoopMeter.SATURATED_PERCENT;
            double ratio =
                (loops.get(index).busyPercent() + BASE_BUSY_PERCENT)
                    / (expectedPercent + BASE_BUSY_PERCENT);
            server.costRatios[index] =
                Statistics.updateAverage(
                    server.costRatios[index], ratio, elapsedMs, settings.balance().cooldownMs());
          }
        });
  }

  /** Returns the median of {@code getValue} over the servers that are up. */
  private double computeMedian(ToDoubleFunction<Integer> getValue) {
    return Statistics.computeMedian(
        servers.keySet().stream().filter(this::isUp).mapToDouble(getValue));
  }

  private static double computeMeanPercent(List<LoopReport> loops) {
    return loops.stream().mapToInt(LoopReport::busyPercent).average().orElse(0);
  }

  /**
   * Returns how many times more than usual a unit of load costs on the shard's loop, for example
   * because of reads or a slower machine. An excess within the planner's margin does not count.
   */
  double getCostFactor(int serverId, ShardInfo shard) {
    double[] ratios = getServer(serverId).costRatios;
    return Math.max(1, ratios[shard.id() % ratios.length] * (1 - settings.balance().minGain()));
  }

  /** Returns whether a loop is saturated by a load that would saturate a typical one too. */
  boolean isOverloaded(int serverId) {
    return getServer(serverId).isOverloaded;
  }

  /**
   * Returns whether the shard's loop on {@code serverId} is saturated in a lightly loaded cluster.
   */
  boolean isSaturatedAlone(int serverId, ShardInfo shard) {
    List<LoopReport> loops = getLoopReports(serverId);
    return hasSpareCapacity
        && !loops.isEmpty()
        && loops.get(shard.id() % loops.size()).isSaturated()
        && loop.getMonotonicMs() - confirmationMs >= getServer(serverId).saturatedSinceMs;
  }

  /** Returns whether a loop was saturated so recently that its cost factor may not show it yet. */
  boolean wasRecentlySaturated(int serverId) {
    return loop.getMonotonicMs() < getServer(serverId).recentlySaturatedUntilMs;
  }

  /** Returns how many times the median server's queue the server's utilization explains. */
  double estimateQueueFactor(int serverId) {
    return (100 + BASE_BUSY_PERCENT - medianPercent)
        / (100 + BASE_BUSY_PERCENT - getMaxBusyPercent(serverId));
  }

  /** Returns whether a loop's utilization is within the planner's margin of 100%. */
  boolean isNearSaturation(int serverId) {
    return getMaxBusyPercent(serverId) >= 100 * (1 - settings.balance().minGain());
  }

  private int getMaxBusyPercent(int serverId) {
    return getLoopReports(serverId).stream().mapToInt(LoopReport::busyPercent).max().orElse(0);
  }

  /** Returns whether the server has recently gained or lost a leadership. */
  boolean isInCooldown(int serverId) {
    return loop.getMonotonicMs() < getServer(serverId).cooldownEndMs;
  }

  /** Returns the latest measurements by loop, or none if the server is down. */
  List<LoopReport> getLoopReports(int serverId) {
    ServerEntry server = getServer(serverId);
    return server.isUp && server.report != null ? server.report.loops() : List.of();
  }

  /** Returns whether the server's latency and utilization say anything about its speed. */
  boolean isMeasurable(int serverId) {
    return loop.getMonotonicMs() >= getServer(serverId).measurableFromMs;
  }

  /** Like {@link #getLoopReports}, but returns none unless the server {@link #isMeasurable}. */
  List<LoopReport> getMeasurements(int serverId) {
    return isMeasurable(serverId) ? getLoopReports(serverId) : List.of();
  }

  boolean isStarting(int serverId) {
    ServerEntry server = getServer(serverId);
    return server.report != null && server.report.isStarting();
  }

  boolean isReturning(int serverId) {
    ServerEntry server = getServer(serverId);
    return server.report != null && server.report.isReturning();
  }

  public List<Integer> listStartingServerIds() {
    return servers.keySet().stream().filter(id -> isUp(id) && isStarting(id)).sorted().toList();
  }

  /** Compares the mean loop's current rate with {@link LoopMeter#BUSY_COMMITS_PER_SECOND}. */
  public boolean isClusterBusy() {
    List<LoopReport> loops =
        servers.keySet().stream().flatMap(id -> getLoopReports(id).stream()).toList();
    long appliedRate =
        loops.stream()
            .flatMap(report -> report.ledGroups().stream())
            .mapToLong(led -> Math.max(0, led.commitsPerSecond()) * led.group().replicas().size())
            .sum();
    return appliedRate > LoopMeter.BUSY_COMMITS_PER_SECOND * loops.size();
  }

  /** Returns whether the server could carry twice its load. */
  boolean isHalfIdle(int serverId) {
    return getMaxBusyPercent(serverId) <= 50;
  }

  boolean isUp(int serverId) {
    return getServer(serverId).isUp;
  }

  /** Returns whether the server is active and has not been down for the rebuild delay. */
  boolean canKeepReplicas(int serverId) {
    ServerEntry server = getServer(serverId);
    return server.isActive
        && (server.isUp
            || loop.getMonotonicMs() - server.rebuildDelayStartMs < settings.rebuildDelayMs());
  }

  /**
   * Returns whether {@code info} is what the group's leader has last reported to this placement
   * leader, which also knows whether each member runs.
   */
  boolean isCurrent(ShardInfo info) {
    GroupEntry group = getGroup(info.id());
    return group.leaderId != 0
        && group.term == info.term()
        && group.configVersion <= info.configVersion()
        && info.listMembers().stream().noneMatch(this::awaitsFirstReport);
  }

  /** Returns whether this placement leader is too new to know whether the server runs. */
  private boolean awaitsFirstReport(int serverId) {
    return getServer(serverId).report == null
        && loop.getMonotonicMs() - startMs < MISSED_REPORT_LIMIT * reportIntervalMs;
  }

  boolean canReceiveReplicas(int serverId) {
    ServerEntry server = getServer(serverId);
    return server.isActive
        && server.isUp
        && server.report != null
        && !server.report.isStopping()
        && loop.getMonotonicMs() >= server.excludedUntilMs;
  }

  /** Returns whether the server may receive leaders and replicas for load balancing. */
  boolean isWarmedUp(int serverId) {
    ServerEntry server = getServer(serverId);
    return canReceiveReplicas(serverId)
        && server.report != null
        && !server.report.isStarting()
        && Math.min(server.report.uptimeMs(), loop.getMonotonicMs() - server.upSinceMs)
            >= settings.warmUpMs();
  }

  int getLoopCount(int serverId) {
    return getServer(serverId).costRatios.length;
  }

  boolean hasRate(int groupId) {
    return getGroup(groupId).commitsPerSecond >= 0;
  }

  double getCommitsPerSecond(int groupId) {
    return Math.max(0, getGroup(groupId).commitsPerSecond);
  }

  /** Returns the voters that the group's running leader reported as responsive and caught up. */
  List<Integer> getCurrentVoters(ShardInfo info) {
    GroupEntry group = getGroup(info.id());
    return group.term == info.term() && isUp(info.leaderHint()) ? group.currentVoters : List.of();
  }

  int countRunningVoters(ShardInfo info) {
    int count = 0;
    for (int serverId : info.replicas()) {
      count += isUp(serverId) ? 1 : 0;
    }
    return count;
  }

  /**
   * Two of four voters are a quorum in a joint membership, which only their leader's report shows.
   */
  boolean hasRunningMajority(ShardInfo info) {
    return countRunningVoters(info) > info.replicas().size() / 2
        || (info.replicas().size() > ClusterMap.REPLICATION_FACTOR && hasLeader(info));
  }

  /** The map keeps the last leader of a group that has none. Its latest report does not. */
  boolean hasLeader(ShardInfo info) {
    return getLoopReports(info.leaderHint()).stream()
        .flatMap(report -> report.ledGroups().stream())
        .anyMatch(led -> led.group().id() == info.id());
  }

  public boolean isHealthy(ShardInfo info) {
    return info.learners().isEmpty() && getCurrentVoters(info).containsAll(info.replicas());
  }

  private GroupEntry getGroup(int groupId) {
    return groups.computeIfAbsent(groupId, id -> new GroupEntry());
  }

  private ServerEntry getServer(int serverId) {
    ServerEntry server = servers.get(serverId);
    if (server == null) {
      server = new ServerEntry();
      server.rebuildDelayStartMs = loop.getMonotonicMs();
      servers.put(serverId, server);
    }
    return server;
  }
}
