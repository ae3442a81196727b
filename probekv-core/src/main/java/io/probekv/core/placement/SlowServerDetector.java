package io.probekv.core.placement;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.SlowServer;
import io.probekv.protocol.peer.PlacementMessage.LoopReport;
import io.probekv.protocol.peer.PlacementMessage.PeerLatency;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the servers whose appends take much longer than the others', as their groups' leaders
 * measure them. That one signal covers a server's network, loops and disk.
 *
 * <p>Each link is compared with the others between the same zones, so neither uniform overload nor
 * the distance of a whole zone makes a server slow.
 */
final class SlowServerDetector {
  private static final Logger LOG = LoggerFactory.getLogger(SlowServerDetector.class);

  /** The resolution of timers. Differences below it are not attributable to a server. */
  private static final double MIN_REFERENCE_MICROS = 1000;

  private static final class Link {
    final Server leader;
    final Server follower;
    final double latencyMicros;
    double referenceMicros;

    Link(Server leader, Server follower, double latencyMicros) {
      this.leader = leader;
      this.follower = follower;
      this.latencyMicros = Math.max(1, latencyMicros);
    }

    double getRatio() {
      return latencyMicros / referenceMicros;
    }

    List<String> listZones() {
      return Stream.of(leader.info.zone(), follower.info.zone()).sorted().toList();
    }
  }

  private static final class Server {
    final ServerInfo info;
    final List<Link> incomingLinks = new ArrayList<>();
    final List<Link> outgoingLinks = new ArrayList<>();
    double latencyMicros;
    double referenceMicros;

    /** How unusual all its links are, in either direction. */
    double blame;

    boolean isOutlier;
    boolean isSlow;

    /** Rises while the server is an outlier, and otherwise falls by half of the elapsed time. */
    double suspicionMs;

    /** The limit of {@link #suspicionMs} while the server is slow. */
    double maxSuspicionMs;

    /** Until then, another slow period is a relapse. */
    long relapseUntilMs;

    Server(ServerInfo info) {
      this.info = info;
    }
  }

  private final Loop loop;
  private final ReportTable reports;
  private final PlacementSettings.Detection settings;
  private final Map<Integer, Server> servers = new TreeMap<>();
  private List<SlowServer> slowServers = List.of();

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

  /** Returns whether the server is slow, or has recently had the latency of a slow server. */
  boolean isSuspect(int serverId) {
    Server server = servers.get(serverId);
    return server != null && server.suspicionMs > 0;
  }

  /** Takes the current reports as valid for the last {@code elapsedMs}. */
  void updateVerdicts(ClusterMap map, LoadModel load, long elapsedMs) {
    assignReferences(collectLinks(map));
    for (Server server : servers.values()) {
      server.blame =
          computeGeometricMean(server.incomingLinks, Link::getRatio)
              + computeGeometricMean(server.outgoingLinks, Link::getRatio);
    }
    // A slow server measures all its peers as slow. It is judged before them, and then ignored.
    List<Server> judgingOrder = new ArrayList<>(servers.values());
    judgingOrder.sort(Comparator.comparingDouble(server -> -server.blame));
    // A report stays current for one interval, which is long in a large cluster.
    long detectionMs =
        Math.max(settings.detectionMs(), PlacementClient.getReportIntervalMs(map) * 2);
    double spread = measureSpread();
    for (Server server : judgingOrder) {
      List<Link> links = selectEvidence(server);
      server.latencyMicros = computeGeometricMean(links, link -> link.latencyMicros);
      server.referenceMicros = computeGeometricMean(links, link -> link.referenceMicros);
      double factor = server.isSlow ? settings.recoveryLatencyFactor() : settings.latencyFactor();
      // Latency that a high load explains would follow that load to any other server.
      double loadAllowance =
          reports.isOverloaded(server.info.id())
              ? settings.overloadAllowance()
              : Math.max(1, load.getLoadRatio(server.info.id()));
      double excess =
          server.latencyMicros / (factor * spread * loadAllowance * server.referenceMicros);
      server.isOutlier = excess > 1;
      // 1.5 times the limit counts in full, and a marginal excess must last much longer.
      double suspicionRate = server.isOutlier ? Math.min(1, 2 * (excess - 1)) : -0.5;
      updateVerdict(server, suspicionRate * elapsedMs, detectionMs);
    }
    slowServers =
        servers.values().stream()
            .filter(server -> server.isSlow)
            .map(SlowServerDetector::describeServer)
            .toList();
  }

  /**
   * Returns how many times the typical latency the slowest healthy servers have. On shared hosts
   * they differ severalfold. Each counts with a lower median, because a slow observer is not yet
   * excluded.
   */
  private double measureSpread() {
    return Math.max(
        1,
        Statistics.computeQuantile(
            servers.values().stream()
                .filter(server -> !server.incomingLinks.isEmpty())
                .mapToDouble(
                    server ->
                        Statistics.computeMedian(
                            server.incomingLinks.stream().mapToDouble(Link::getRatio))),
            1 - settings.maxSlowShare()));
  }

  private List<Link> collectLinks(ClusterMap map) {
    servers.keySet().removeIf(id -> map.findServer(id) == null);
    for (ServerInfo info : map.servers()) {
      Server server = servers.computeIfAbsent(info.id(), id -> new Server(info));
      server.incomingLinks.clear();
      server.outgoingLinks.clear();
      server.isOutlier = false;
    }
    List<Link> links = new ArrayList<>();
    for (Server leader : servers.values()) {
      for (LoopReport report : reports.getLoopReports(leader.info.id())) {
        for (PeerLatency latency : report.latencies()) {
          Server follower = servers.get(latency.serverId());
          if (follower != null) {
            Link link = new Link(leader, follower, (double) latency.latencyMicros());
            leader.outgoingLinks.add(link);
            follower.incomingLinks.add(link);
            links.add(link);
          }
        }
      }
    }
    return links;
  }

  /** Links between two zones are their own reference, unless they all share one server. */
  private static void assignReferences(List<Link> links) {
    double clusterMicros = Math.max(MIN_REFERENCE_MICROS, computeTypicalLatency(links));
    for (List<Link> zoneLinks :
        links.stream().collect(Collectors.groupingBy(Link::listZones)).values()) {
      boolean hasCommonServer =
          Stream.of(zoneLinks.get(0).leader, zoneLinks.get(0).follower)
              .anyMatch(
                  server ->
                      zoneLinks.stream()
                          .allMatch(link -> link.leader == server || link.follower == server));
      double referenceMicros =
          Math.max(clusterMicros, hasCommonServer ? 0 : computeTypicalLatency(zoneLinks));
      zoneLinks.forEach(link -> link.referenceMicros = referenceMicros);
    }
  }

  /** One slow server of three is on two thirds of the links, so a median would not do. */
  private static double computeTypicalLatency(List<Link> links) {
    return Statistics.computeQuantile(links.stream().mapToDouble(link -> link.latencyMicros), 0.25);
  }

  /** A server that follows no leader is judged by the link to its fastest follower. */
  private static List<Link> selectEvidence(Server server) {
    return server.incomingLinks.isEmpty()
        ? server.outgoingLinks.stream()
            .filter(link -> !link.follower.isSlow)
            .min(Comparator.comparingDouble(Link::getRatio))
            .stream()
            .toList()
        : server.incomingLinks.stream()
            .filter(link -> !link.leader.isSlow && !link.leader.isOutlier)
            .toList();
  }

  /** One bad link counts little in a geometric mean. It is 1 if there are no links. */
  private static double computeGeometricMean(List<Link> links, ToDoubleFunction<Link> getValue) {
    return StrictMath.exp(
        links.stream().mapToDouble(getValue).map(StrictMath::log).average().orElse(0));
  }

  private void updateVerdict(Server server, double addedSuspicionMs, long detectionMs) {
    long nowMs = loop.getMonotonicMs();
    server.suspicionMs = Math.max(0, server.suspicionMs + addedSuspicionMs);
    if (!server.isSlow && server.suspicionMs >= detectionMs) {
      server.isSlow = true;
      server.maxSuspicionMs =
          nowMs < server.relapseUntilMs
              ? Math.min(settings.maxProbationMs() / 2.0, 2 * server.maxSuspicionMs)
              : (double) detectionMs;
      server.suspicionMs = server.maxSuspicionMs;
      LOG.warn("Server {} is slow: {}", server.info.id(), describeServer(server).describeLatency());
    } else if (server.isSlow && server.suspicionMs == 0) {
      server.isSlow = false;
      server.relapseUntilMs = nowMs + settings.maxProbationMs();
      LOG.info("Server {} is no longer slow", server.info.id());
    } else if (server.isSlow) {
      server.suspicionMs = Math.min(server.suspicionMs, server.maxSuspicionMs);
    }
  }

  private static SlowServer describeServer(Server server) {
    return new SlowServer(
        server.info.id(), (long) server.latencyMicros, (long) server.referenceMicros);
  }
}
