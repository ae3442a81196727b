package io.probekv.protocol.cluster;

import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Since;
import java.util.Locale;

/**
 * A server that placement keeps free of leaderships.
 *
 * @param latencyMicros its recent append latency, steal time per second, cache miss or write stall,
 *     whichever is most unusual
 * @param referenceMicros the same for a typical server
 * @param signal the name of that figure, or the empty string for the append latency
 */
public record SlowServer(
    int serverId,
    long latencyMicros,
    long referenceMicros,
    @Since(value = ClusterVersions.THIRD, ignorable = true) String signal) {
  public SlowServer(int serverId, long latencyMicros, long referenceMicros) {
    this(serverId, latencyMicros, referenceMicros, "");
  }

  public String describeLatency() {
    return String.format(
        Locale.ROOT,
        "its %s is %.1f ms, and a typical server's %.1f ms",
        signal.isEmpty() ? "latency" : signal,
        latencyMicros / 1000.0,
        referenceMicros / 1000.0);
  }
}
