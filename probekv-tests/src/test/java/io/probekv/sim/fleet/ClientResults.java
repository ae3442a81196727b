package io.probekv.sim.fleet;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** The latencies and errors that clients saw in one interval of virtual time. */
final class ClientResults {
  static final String PAYMENT = "payment";
  static final String FAILED = "failed";

  private final Map<String, Histogram> latenciesMicros = new TreeMap<>();
  private final Map<String, Long> counts = new TreeMap<>();

  Histogram getLatencies(String name) {
    return latenciesMicros.computeIfAbsent(name, unused -> new Histogram(2));
  }

  Set<String> getLatencyNames() {
    return latenciesMicros.keySet();
  }

  double getPercentileMs(String name, double percentile) {
    return getLatencies(name).getValueAtPercentile(percentile) / 1000.0;
  }

  void countEvent(String name) {
    counts.merge(name, 1L, Long::sum);
  }

  Map<String, Long> getCounts() {
    return counts;
  }

  void addResults(ClientResults other) {
    other.latenciesMicros.forEach((name, histogram) -> getLatencies(name).add(histogram));
    other.counts.forEach((name, count) -> counts.merge(name, count, Long::sum));
  }
}
