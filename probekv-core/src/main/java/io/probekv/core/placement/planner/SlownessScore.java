package io.probekv.core.placement.planner;

/**
 * One comparison of a server with its peers.
 *
 * @param excess the server's figure as a multiple of its limit
 * @param signal what was compared, for the log
 * @param latencyMicros the latency that {@code status} shows for the server
 * @param referenceMicros the same for a typical server
 * @param metricName the name of those two latencies, or the empty string for the append latency
 */
record SlownessScore(
    double excess, String signal, double latencyMicros, double referenceMicros, String metricName) {
  SlownessScore selectWorse(SlownessScore other) {
    return other.excess > excess ? other : this;
  }
}
