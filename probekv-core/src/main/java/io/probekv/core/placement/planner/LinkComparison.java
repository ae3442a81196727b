package io.probekv.core.placement.planner;

import io.probekv.core.placement.PlacementSettings;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.peer.PlacementMessage.LoopReport;
import io.probekv.protocol.peer.PlacementMessage.PeerLatency;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Compares the servers' append latencies, as their groups' leaders measure them, for one plan.
 *
 * <p>Each link is compared with the others between the same zones, so neither uniform overload nor
 * the distance of a whole zone makes a server slow.
 */
final class LinkComparison {
  /** The resolution of timers. Differences below it are not attributable to a server. */
  private static final double MIN_REFERENCE_MICROS = 1000;

  private static final class Link {
    final ServerInfo leader;
    final ServerInfo follower;
    final double latencyMicros;
    final double minMicros;
    double referenceMicros;
    double minReferenceMicros;

    Link(ServerInfo leader, ServerInfo follower, PeerLatency latency) {
      this.leader = leader;
      this.follower = follower;
      latencyMicros = (double) Math.max(1, latency.latencyMicros());
      minMicros = (double) latency.minMicros();
    }

    double getRatio() {
      return latencyMicros / referenceMicros;
    }

    boolean hasEndpoint(ServerInfo server) {
      return leader.id() == server.id() || follower.id() == server.id();
    }

    List<String> listZones() {
      return Stream.of(leader.zone(), follower.zone()).sorted().toList();
    }
  }

  private record Server(ServerInfo info, List<Link> incomingLinks, List<Link> outgoingLinks) {
    /** Returns how unusual all its links are, in either direction. */
    double computeSlowness() {
      return computeGeometricMean(incomingLinks, Link::getRatio)
          + computeGeometricMean(outgoingLinks, Link::getRatio);
    }
  }

  private final PlacementSettings.Detection settings;
  private final Map<Integer, Server> servers = new TreeMap<>();

  /** How many times the typical latency the slowest healthy servers have. */
  private final double spread;

  private final double queueingMicros;

  LinkComparison(ClusterMap map, ReportTable reports, PlacementSettings.Detection settings) {
    this.settings = settings;
    assignReferences(collectLinks(map, reports));
    spread = Math.max(1, measureSlowestHealthyServer(Link::getRatio));
    queueingMicros =
        Math.max(
            1000.0 * settings.minDelayMs(),
            measureSlowestHealthyServer(link -> link.latencyMicros - link.minReferenceMicros));
  }

  /** Returns how much longer than an unqueued append the slowest healthy servers take. */
  double getQueueingMicros() {
    return queueingMicros;
  }

  /** A slow server measures all its peers as slow, so it must be judged before them. */
  List<Integer> listServerIdsBySlowness() {
    return servers.values().stream()
        .map(server -> Map.entry(server.info().id(), -server.computeSlowness()))
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Compares the server's usual append with a multiple of its peers', which reveals pauses, loss
   * and queues. It also compares its fastest append with theirs. Their queues do not lengthen that
   * one, so a constant delay shows even in a congested cluster.
   *
   * @param isUnreliable selects the peers whose links say nothing about {@code serverId}
   * @param latencyAllowance multiplies the limit of the usual append
   * @param delayAllowance multiplies the limit of the fastest append's delay
   */
  SlownessScore compareServer(
      int serverId, IntPredicate isUnreliable, double latencyAllowance, double delayAllowance) {
    List<Link> links =
        selectComparableLinks(Objects.requireNonNull(servers.get(serverId)), isUnreliable);
    double latencyMicros = computeGeometricMean(links, link -> link.latencyMicros);
    double referenceMicros = computeGeometricMean(links, link -> link.referenceMicros);
    double latencyExcess =
        latencyMicros / (settings.latencyFactor() * spread * latencyAllowance * referenceMicros);
    double delayExcess =
        Statistics.computeMedian(links.stream().mapToDouble(this::computeDelayExcess))
            / delayAllowance;
    return new SlownessScore(latencyExcess, "append latency", latencyMicros, referenceMicros, "")
        .selectWorse(
            new SlownessScore(delayExcess, "constant delay", latencyMicros, referenceMicros, ""));
  }

  /** A delay of less than half of a long link's round trip is not worth an evacuation. */
  private double computeDelayExcess(Link link) {
    return (link.minMicros - link.minReferenceMicros)
        / Math.max(queueingMicros, link.minReferenceMicros / 2);
  }

  /**
   * On shared hosts healthy servers differ severalfold. Each counts with the lower median of its
   * links, because a slow observer is not yet excluded.
   */
  private double measureSlowestHealthyServer(ToDoubleFunction<Link> getValue) {
    return Statistics.computeQuantile(
        servers.values().stream()
            .filter(server -> !server.incomingLinks().isEmpty())
            .mapToDouble(
                server ->
                    Statistics.computeMedian(
                        server.incomingLinks().stream().mapToDouble(getValue))),
        1 - settings.maxSlowShare());
  }

  private List<Link> collectLinks(ClusterMap map, ReportTable reports) {
    for (ServerInfo info : map.servers()) {
      servers.put(info.id(), new Server(info, new ArrayList<>(), new ArrayList<>()));
    }
    List<Link> links = new ArrayList<>();
    for (Server leader : servers.values()) {
      for (LoopReport report : reports.getMeasurements(leader.info().id())) {
        for (PeerLatency latency : report.latencies()) {
          Server follower = servers.get(latency.serverId());
          if (follower != null && reports.isMeasurable(latency.serverId())) {
            Link link = new Link(leader.info(), follower.info(), latency);
            leader.outgoingLinks().add(link);
            follower.incomingLinks().add(link);
            links.add(link);
          }
        }
      }
    }
    return links;
  }

  /** Links between two zones are their own reference, unless they all share one server. */
  private static void assignReferences(List<Link> links) {
    for (List<Link> zoneLinks :
        links.stream().collect(Collectors.groupingBy(Link::listZones)).values()) {
      boolean hasCommonServer =
          Stream.of(zoneLinks.get(0).leader, zoneLinks.get(0).follower)
              .anyMatch(server -> zoneLinks.stream().allMatch(link -> link.hasEndpoint(server)));
      List<List<Link>> groups = hasCommonServer ? List.of(links) : List.of(links, zoneLinks);
      double referenceMicros = computeReference(groups, link -> link.latencyMicros);
      double minReferenceMicros = computeReference(groups, link -> link.minMicros);
      for (Link link : zoneLinks) {
        link.referenceMicros = referenceMicros;
        link.minReferenceMicros = minReferenceMicros;
      }
    }
  }

  /**
   * Returns the highest lower quartile among {@code groups}. One slow server of three is on two
   * thirds of the links, so a median would not do.
   */
  private static double computeReference(
      List<List<Link>> groups, ToDoubleFunction<Link> getMicros) {
    return groups.stream()
        .mapToDouble(
            links -> Statistics.computeQuantile(links.stream().mapToDouble(getMicros), 0.25))
        .reduce(MIN_REFERENCE_MICROS, Math::max);
  }

  /** A server that follows no leader is judged by the link to its fastest follower. */
  private static List<Link> selectComparableLinks(Server server, IntPredicate isUnreliable) {
    return server.incomingLinks().isEmpty()
        ? server.outgoingLinks().stream()
            .filter(link -> !isUnreliable.test(link.follower.id()))
            .min(Comparator.comparingDouble(Link::getRatio))
            .stream()
            .toList()
        : server.incomingLinks().stream()
            .filter(link -> !isUnreliable.test(link.leader.id()))
            .toList();
  }

  /** One bad link counts little in a geometric mean. It is 1 if there are no links. */
  private static double computeGeometricMean(List<Link> links, ToDoubleFunction<Link> getValue) {
    return StrictMath.exp(
        links.stream().mapToDouble(getValue).map(StrictMath::log).average().orElse(0));
  }
}
