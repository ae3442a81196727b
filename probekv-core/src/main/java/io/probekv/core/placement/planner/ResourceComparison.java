package io.probekv.core.placement.planner;

import io.probekv.core.placement.PlacementSettings;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.peer.PlacementMessage.ResourceWaits;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/** Compares one of the waits that servers measure themselves, for one plan. */
final class ResourceComparison {
  private final String signal;
  private final Map<Integer, Double> valuesByServer = new HashMap<>();
  private final double median;
  private final double limit;

  /**
   * Finds the limit for this plan.
   *
   * @param getValue returns a server's wait, or {@link ResourceWaits#UNKNOWN}
   * @param minLimit a wait up to this is harmless, however short the peers' are
   */
  ResourceComparison(
      String signal,
      ToLongFunction<ResourceWaits> getValue,
      double minLimit,
      ClusterMap map,
      ReportTable reports,
      PlacementSettings.Detection settings) {
    this.signal = signal;
    map.servers()
        .forEach(
            server ->
                reports.getMeasurements(server.id()).stream()
                    .mapToLong(report -> getValue.applyAsLong(report.waits()))
                    .filter(value -> value != ResourceWaits.UNKNOWN)
                    .max()
                    .ifPresent(value -> valuesByServer.put(server.id(), (double) value)));
    double[] values = valuesByServer.values().stream().mapToDouble(value -> value).toArray();
    median = Statistics.computeMedian(Arrays.stream(values));
    limit =
        Math.max(
            minLimit,
            settings.latencyFactor()
                * Statistics.computeQuantile(Arrays.stream(values), 1 - settings.maxSlowShare()));
  }

  /** Compares the server's wait with the limit, multiplied by {@code allowance}. */
  SlownessScore compareServer(int serverId, double allowance) {
    double value = valuesByServer.getOrDefault(serverId, 0.0);
    return new SlownessScore(value / (allowance * limit), signal, value, median, signal);
  }
}
