package io.probekv.protocol.cluster;

import java.util.Locale;

/**
 * A server that placement keeps free of leaderships.
 *
 * @param latencyMicros how long it recently took to make an append durable, as its peers measure it
 * @param referenceMicros the same for a typical server
 */
public record SlowServer(int serverId, long latencyMicros, long referenceMicros) {
  public String describeLatency() {
    return String.format(
        Locale.ROOT,
        "its appends take %.1f ms, and a typical server's %.1f ms",
        latencyMicros / 1000.0,
        referenceMicros / 1000.0);
  }
}
