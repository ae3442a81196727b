package io.probekv.protocol.cluster;

import java.util.Locale;

/**
 * A server that placement keeps free of leaderships.
 *
 * @param latencyMicros its recent append latency, steal time per second, cache miss or write stall,
 *     whichever is most unusual
 * @param referenceMicros the same for a typical server
 */
public record SlowServer(int serverId, long latencyMicros, long referenceMicros) {
  public String describeLatency() {
    return String.format(
        Locale.ROOT,
        "its latency is %.1f ms, and a typical server's %.1f ms",
        latencyMicros / 1000.0,
        referenceMicros / 1000.0);
  }
}
