package io.probekv.core.placement.planner;

import io.probekv.core.placement.PlacementSettings;
import io.probekv.core.placement.report.LoopMeter;
import io.probekv.core.placement.report.ReportIntervals;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.SlowServer;
import io.probekv.protocol.peer.PlacementMessage.ResourceWaits;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the servers that stay much slower than their peers, by the worst of their appends, steal
 * time, cache misses and stalls of the store. Every limit rises with the slowest healthy servers'
 * figure, so a condition that many servers share makes none of them slow.
 */
final class SlowServerDetector {
  private static final Logger LOG = LoggerFactory.getLogger(SlowServerDetector.class);

  /** A server whose utilization explains less queueing than this is not slow from its load. */
  private static final double BUSY_QUEUE_FACTOR = 1.2;

  private static final class Server {
    SlowServer description = new SlowServer(0, 0, 0);
    boolean isSlow;
    boolean isOutlier;

    /** From then on, the load of its former leaderships explains none of its latency. */
    long evacuatedFromMs;

    /** When its reports first exclude the leaderships that it shed, or {@link Long#MAX_VALUE}. */
    long reassessAtMs = Long.MAX_VALUE;

    /** Whether it is in its cooldown after {@link #reassessAtMs}. */
    boolean hasShedRecently;

    /** Rises while the server is an outlier, and otherwise falls by half of the elapsed time. */
    double suspicionMs;

    /** The limit of {@link #suspicionMs} while the server is slow. */
    double maxSuspicionMs;

    /** Until then, another slow period doubles the hold-down time. */
    long backoffUntilMs;
  }

  private final Loop loop;
  private final ReportTable reports;
  private final PlacementSettings.Detection settings;
  private final Map<Integer, Server> servers = new TreeMap<>();
  private List<SlowServer> slowServers = List.of();
  private double averageQueueingMicros;
  private long observedMs;

  SlowServerDetector(Loop loop, ReportTable reports, PlacementSettings.Detection settings) {
    this.loop = loop;
    this.reports = reports;
    this.settings = settings;
  }

  List<SlowServer> getSlowServers() {
    return slowServers;
  }

  boolean isSlow(int serverId) {
    Server server = servers.get(serverId);
    return server != null && server.isSlow;
  }

  /** Returns whether the server is still an outlier although it has lost its leaderships' load. */
  boolean isSlowAsFollower(int serverId) {
    Server server = servers.get(serverId);
    return server != null
        && server.isSlow
        && server.isOutlier
        && loop.getMonotonicMs() >= server.evacuatedFromMs;
  }

  /** Returns whether the server is slow, or has recently had the latency of a slow server. */
  boolean isSuspect(int serverId) {
    Server server = servers.get(serverId);
    return server != null && server.suspicionMs > 0;
  }

  /**
   * Records that a leadership is leaving a saturated loop of {@code serverId}. That may end its
   * latency, so its suspicion counts only as far as the first report without that load confirms it.
   */
  void recordShedding(ClusterMap map, int serverId) {
    servers.computeIfAbsent(serverId, id -> new Server()).reassessAtMs = computeFreshReportMs(map);
  }

  /** Returns the time from which the current reports were measured entirely after this call. */
  private long computeFreshReportMs(ClusterMap map) {
    return loop.getMonotonicMs()
        + 2 * LoopMeter.WINDOW_MS
        + ReportIntervals.getReportIntervalMs(map);
  }

  /** Takes the current reports as valid for the last {@code elapsedMs}. */
  void classifyServers(ClusterMap map, LoadModel load, long elapsedMs) {
    servers.keySet().removeIf(id -> map.findServer(id) == null);
    LinkComparison links = new LinkComparison(map, reports, settings);
    List<ResourceComparison> resources = compareResources(map);
    double queueingGrowth = updateQueueingGrowth(links.getQueueingMicros(), elapsedMs);
    // A report stays current for one interval, which is long in a large cluster.
    long detectionMs =
        Math.max(settings.detectionMs(), ReportIntervals.getReportIntervalMs(map) * 2);
    Set<Integer> outlierIds = new HashSet<>();
    for (int serverId : links.listServerIdsBySlowness()) {
      Server server = servers.computeIfAbsent(serverId, id -> new Server());
      // Latency that a high load explains would follow that load to any other server.
      double loadAllowance =
          reports.isOverloaded(serverId)
              ? settings.overloadAllowance()
              : Math.max(1, load.getLoadRatio(serverId));
      // A standing queue resembles a constant delay. Busy servers and rising loads have those.
      double queueAllowance =
          queueingGrowth * Math.max(loadAllowance, reports.estimateQueueFactor(serverId));
      SlownessScore score =
          links.compareServer(
              serverId, id -> isSlow(id) || outlierIds.contains(id), loadAllowance, queueAllowance);
      for (ResourceComparison resource : resources) {
        score = score.selectWorse(resource.compareServer(serverId, queueAllowance));
      }
      boolean isReassessmentDue = loop.getMonotonicMs() >= server.reassessAtMs;
      server.hasShedRecently =
          isReassessmentDue || (server.hasShedRecently && reports.isInCooldown(serverId));
      // Shedding that leaves a loop almost saturated shortens its queue only until the next burst.
      boolean needsRecovery =
          server.isSlow || (server.hasShedRecently && reports.isNearSaturation(serverId));
      double excess =
          score.excess()
              * (needsRecovery ? settings.latencyFactor() / settings.recoveryLatencyFactor() : 1);
      server.isOutlier = excess > 1;
      if (!server.isSlow) {
        server.evacuatedFromMs =
            reports.estimateQueueFactor(serverId) < BUSY_QUEUE_FACTOR
                ? 0
                : computeFreshReportMs(map);
      }
      if (server.isOutlier) {
        outlierIds.add(serverId);
      }
      server.description =
          new SlowServer(
              serverId,
              (long) score.latencyMicros(),
              (long) score.referenceMicros(),
              score.metricName());
      // 1.5 times the limit counts in full, and a marginal excess must last much longer.
      double suspicionRate = server.isOutlier ? Math.min(1, 2 * (excess - 1)) : -0.5;
      if (isReassessmentDue) {
        server.reassessAtMs = Long.MAX_VALUE;
        server.suspicionMs *= server.isSlow ? 1 : Math.max(0, suspicionRate);
      }
      classifyServer(server, score, suspicionRate * elapsedMs, detectionMs);
    }
    slowServers =
        servers.values().stream()
            .filter(server -> server.isSlow)
            .map(server -> server.description)
            .toList();
  }

  private List<ResourceComparison> compareResources(ClusterMap map) {
    return List.of(
        new ResourceComparison(
            "steal time per second",
            ResourceWaits::stealMicrosPerSecond,
            10_000.0 * settings.minStealPercent(),
            map,
            reports,
            settings),
        new ResourceComparison(
            "cache miss time",
            ResourceWaits::cacheMissMicros,
            1000.0 * settings.minCacheMissMs(),
            map,
            reports,
            settings),
        new ResourceComparison(
            "store stall",
            ResourceWaits::writeStallMicros,
            1000.0 * settings.minWriteStallMs(),
            map,
            reports,
            settings));
  }

  /** Returns how many times its recent average the healthy servers' queueing is, and at least 1. */
  private double updateQueueingGrowth(double queueingMicros, long elapsedMs) {
    averageQueueingMicros =
        Statistics.updateAverage(
            averageQueueingMicros,
            queueingMicros,
            elapsedMs,
            Math.min(observedMs, settings.queueingAverageMs()));
    observedMs += elapsedMs;
    return Math.max(1, queueingMicros / averageQueueingMicros);
  }

  private void classifyServer(
      Server server, SlownessScore score, double addedSuspicionMs, long detectionMs) {
    long nowMs = loop.getMonotonicMs();
    server.suspicionMs = Math.max(0, server.suspicionMs + addedSuspicionMs);
    if (!server.isSlow && server.suspicionMs >= detectionMs) {
      server.isSlow = true;
      server.maxSuspicionMs =
          nowMs < server.backoffUntilMs
              ? Math.min(settings.maxHoldDownMs() / 2.0, 2 * server.maxSuspicionMs)
              : (double) detectionMs;
      server.suspicionMs = server.maxSuspicionMs;
      LOG.warn(
          "Server {} is slow, judged by {}: {}",
          server.description.serverId(),
          score.signal(),
          server.description.describeLatency());
    } else if (server.isSlow && server.suspicionMs == 0) {
      server.isSlow = false;
      server.backoffUntilMs = nowMs + settings.maxHoldDownMs();
      LOG.info("Server {} is no longer slow", server.description.serverId());
    } else if (server.isSlow) {
      server.suspicionMs = Math.min(server.suspicionMs, server.maxSuspicionMs);
    }
  }
}
