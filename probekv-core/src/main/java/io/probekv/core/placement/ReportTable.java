package io.probekv.core.placement;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ServerState;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.PlacementMessage.GroupReport;
import io.probekv.protocol.peer.PlacementMessage.ServerReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the placement leader knows from reports: which servers run, and each group's health and
 * rate.
 */
final class ReportTable {
  private static final int MISSED_REPORT_LIMIT = 3;

  /** The weight of a new sample in a group's moving average of commits per second. */
  private static final double RISING_RATE_WEIGHT = 0.25;

  /**
   * The average falls slowly, so that a pause in traffic does not move replicas back next to hot
   * shards.
   */
  private static final double FALLING_RATE_WEIGHT = 0.01;

  /** The assumed share of a loop that one leadership takes, until reports show its effect. */
  private static final int LEADERSHIP_PERCENT = 8;

  private static final long UTILIZATION_LAG_MS = 1000;

  /** After a rise of the whole cluster's load, the other servers report theirs within this time. */
  private static final long MIN_SATURATED_MS = 400;

  /** A saturated leader limits a shard that commits less than this share of its average rate. */
  private static final double LIMITED_RATE_SHARE = 0.75;

  /** Longer than a failover lowers the measured rate. */
  private static final long MIN_LIMITED_MS = 2500;

  /** How long a server that was too slow for a dominant shard is not given one again. */
  private static final long SLOW_LEADER_EXCLUSION_MS = 10 * 60_000;

  private static final class ServerEntry {
    @Nullable ServerReport report;
    long reportMs;

    /** The start of the silence that counts toward a rebuild. */
    long silentSinceMs;

    boolean isUp;
    boolean isActive;

    /** The reported utilization, or the expected one until a report reflects recent shedding. */
    int busyPercent;

    long saturatedSinceMs = Long.MAX_VALUE;

    long lastTransferMs;
    long slowLeaderUntilMs;
    final SlowdownEstimate slowdown = new SlowdownEstimate();
  }

  private static final class GroupEntry {
    long term;
    int slotCount;
    List<Integer> currentVoters = List.of();
    double commitsPerSecond = -1;

    /** How long the reports of this term have shown a saturated leader and a low rate. */
    long limitedMs;

    long limitedSinceMs = Long.MAX_VALUE;

    /** Lowers the average after a split. It falls so slowly that the parent would look hot. */
    void recordSlotCount(int reportedCount) {
      if (reportedCount < slotCount) {
        commitsPerSecond *= (double) reportedCount / slotCount;
      }
      slotCount = reportedCount;
    }

    void recordRate(long sample) {
      double weight = sample > commitsPerSecond ? RISING_RATE_WEIGHT : FALLING_RATE_WEIGHT;
      commitsPerSecond =
          commitsPerSecond < 0
              ? (double) sample
              : commitsPerSecond + weight * (sample - commitsPerSecond);
    }

    void recordLimitation(boolean isLimited, long nowMs) {
      limitedSinceMs = isLimited ? Math.min(limitedSinceMs, nowMs) : Long.MAX_VALUE;
      limitedMs = isLimited ? nowMs - limitedSinceMs : 0;
    }
  }

  private final Loop loop;
  private final PlacementSettings settings;
  private final Map<Integer, ServerEntry> servers = new HashMap<>();
  private final Map<Integer, GroupEntry> groups = new HashMap<>();
  private int medianBusyPercent = 100;

  ReportTable(Loop loop, PlacementSettings settings) {
    this.loop = loop;
    this.settings = settings;
  }

  static long getLivenessTimeoutMs(ClusterMap map) {
    return MISSED_REPORT_LIMIT * PlacementClient.getReportIntervalMs(map);
  }

  void recordReport(int serverId, ServerReport report) {
    ServerEntry server = getServer(serverId);
    if (server.isUp) {
      server.slowdown.recordUtilization(
          report.busyPercent(), medianBusyPercent, loop.getMonotonicMs() - server.reportMs);
    }
    server.report = report;
    server.reportMs = loop.getMonotonicMs();
    server.silentSinceMs = server.reportMs;
    if (server.reportMs - server.lastTransferMs >= UTILIZATION_LAG_MS) {
      server.busyPercent = report.busyPercent();
      server.saturatedSinceMs =
          report.busyPercent() >= UtilizationMeter.SATURATED_PERCENT
              ? Math.min(server.saturatedSinceMs, server.reportMs)
              : Long.MAX_VALUE;
    }
    for (GroupReport groupReport : report.groups()) {
      recordGroup(groupReport, report.busyPercent());
    }
  }

  private void recordGroup(GroupReport report, int leaderBusyPercent) {
    GroupEntry group = getGroup(report.group().id());
    if (report.group().term() < group.term) {
      return;
    }
    group.recordSlotCount(report.group().getSlotCount());
    long sample = report.commitsPerSecond();
    group.recordLimitation(
        report.group().term() == group.term
            && leaderBusyPercent >= UtilizationMeter.SATURATED_PERCENT
            && sample < LIMITED_RATE_SHARE * group.commitsPerSecond,
        loop.getMonotonicMs());
    group.term = report.group().term();
    group.currentVoters = report.currentVoters();
    if (sample != RateMeter.UNKNOWN_RATE) {
      group.recordRate(sample);
    }
  }

  /**
   * Returns the utilization of the server's loop 0, with the expected effect of recent shedding.
   */
  int getBusyPercent(int serverId) {
    return getServer(serverId).busyPercent;
  }

  boolean isSaturated(int serverId) {
    ServerEntry server = getServer(serverId);
    return server.busyPercent >= UtilizationMeter.SATURATED_PERCENT
        && loop.getMonotonicMs() - server.saturatedSinceMs >= MIN_SATURATED_MS;
  }

  void anticipateTransfer(int senderId, int receiverId) {
    ServerEntry sender = getServer(senderId);
    ServerEntry receiver = getServer(receiverId);
    sender.busyPercent -= LEADERSHIP_PERCENT;
    receiver.busyPercent += LEADERSHIP_PERCENT;
    sender.lastTransferMs = loop.getMonotonicMs();
    receiver.lastTransferMs = sender.lastTransferMs;
  }

  /**
   * Returns whether the group's leader stays saturated although it commits less than the group used
   * to.
   */
  boolean isLimitedByLeader(int groupId) {
    return getGroup(groupId).limitedMs >= MIN_LIMITED_MS;
  }

  void markSlowLeader(int serverId) {
    getServer(serverId).slowLeaderUntilMs = loop.getMonotonicMs() + SLOW_LEADER_EXCLUSION_MS;
  }

  boolean canLeadDominantShard(int serverId) {
    return loop.getMonotonicMs() >= getServer(serverId).slowLeaderUntilMs;
  }

  /**
   * Decides which servers are up. Silence does not count toward a rebuild while several servers,
   * and over a third of their zone, are down: the rest of the zone could not absorb their replicas.
   */
  void updateLiveness(ClusterMap map) {
    long nowMs = loop.getMonotonicMs();
    long timeoutMs = getLivenessTimeoutMs(map);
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
      if (downCount > 1 && downCount * 3 > zone.size()) {
        zone.forEach(server -> server.silentSinceMs = nowMs);
      }
    }
    updateMedianUtilization();
  }

  private void updateMedianUtilization() {
    int[] busyPercents =
        servers.values().stream()
            .filter(server -> server.isUp)
            .mapToInt(server -> Objects.requireNonNull(server.report).busyPercent())
            .sorted()
            .toArray();
    medianBusyPercent = busyPercents.length == 0 ? 100 : busyPercents[busyPercents.length / 2];
  }

  double getSlowdown(int serverId) {
    return getServer(serverId).slowdown.getFactor();
  }

  void recordShedLeadership(int serverId) {
    getServer(serverId).slowdown.recordShedLeadership();
  }

  boolean isUp(int serverId) {
    return getServer(serverId).isUp;
  }

  /** Returns whether the server is active and has not been silent for the rebuild delay. */
  boolean canKeepReplicas(int serverId) {
    ServerEntry server = getServer(serverId);
    return server.isActive
        && (server.isUp
            || loop.getMonotonicMs() - server.silentSinceMs < settings.rebuildDelayMs());
  }

  boolean canReceiveReplicas(int serverId) {
    ServerEntry server = getServer(serverId);
    return server.isActive && server.isUp && server.report != null && !server.report.isStopping();
  }

  /** Returns whether the server may receive leaders and replicas for load balancing. */
  boolean isWarmedUp(int serverId) {
    ServerReport report = getServer(serverId).report;
    return canReceiveReplicas(serverId)
        && report != null
        && report.uptimeMs() >= settings.warmUpMs();
  }

  int getLoopCount(int serverId) {
    ServerReport report = getServer(serverId).report;
    return report == null ? 1 : report.loopCount();
  }

  /** Servers report the utilization of loop 0 only. */
  boolean isOnMeasuredLoop(ShardInfo shard, int serverId) {
    return shard.id() % getLoopCount(serverId) == 0;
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

  boolean hasRunningMajority(ShardInfo info) {
    return countRunningVoters(info) > info.replicas().size() / 2;
  }

  boolean isHealthy(ShardInfo info) {
    return info.learners().isEmpty() && getCurrentVoters(info).containsAll(info.replicas());
  }

  private GroupEntry getGroup(int groupId) {
    return groups.computeIfAbsent(groupId, id -> new GroupEntry());
  }

  private ServerEntry getServer(int serverId) {
    ServerEntry server = servers.get(serverId);
    if (server == null) {
      server = new ServerEntry();
      server.silentSinceMs = loop.getMonotonicMs();
      servers.put(serverId, server);
    }
    return server;
  }
}
