package io.probekv.core.replication;

import java.util.HashMap;
import java.util.Map;

/**
 * The round trip to each peer without queueing: its shortest, which rises slowly so that it follows
 * a longer route but not a standing queue.
 */
final class RoundTripBaselines {
  private static final long RISE_MICROS_PER_MS = 8;

  private static final class Baseline {
    long roundTripMicros;
    long sampledAtMs;
  }

  private final Map<Integer, Baseline> baselinesByPeer = new HashMap<>();

  /** Takes one sample, and returns its excess over the baseline. */
  long recordSample(int peerId, long roundTripMicros, long nowMs) {
    Baseline baseline = baselinesByPeer.get(peerId);
    long baselineMicros = roundTripMicros;
    if (baseline == null) {
      baseline = new Baseline();
      baselinesByPeer.put(peerId, baseline);
    } else {
      long riseMicros = RISE_MICROS_PER_MS * (nowMs - baseline.sampledAtMs);
      baselineMicros = Math.min(roundTripMicros, baseline.roundTripMicros + riseMicros);
    }
    baseline.roundTripMicros = baselineMicros;
    baseline.sampledAtMs = nowMs;
    return roundTripMicros - baselineMicros;
  }
}
