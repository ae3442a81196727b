package io.probekv.core.replication.context;

import java.util.HashMap;
import java.util.Map;

/**
 * The round trip to each peer without queueing: its shortest, which rises slowly so that it follows
 * a longer route but not a standing queue.
 */
public final class RoundTripBaselines {
  private static final long RISE_MICROS_PER_MS = 16;

  /** A baseline that rose at once would follow jitter. */
  private static final long HOLD_MS = 2000;

  private record Minimum(long roundTripMicros, long sampledAtMs) {
    long computeBaselineMicros(long nowMs) {
      return roundTripMicros + RISE_MICROS_PER_MS * Math.max(0, nowMs - sampledAtMs - HOLD_MS);
    }
  }

  private final Map<Integer, Minimum> minimumsByPeer = new HashMap<>();

  /** Takes one sample, and returns its excess over the baseline. */
  public long recordSample(int peerId, long roundTripMicros, long nowMs) {
    Minimum minimum = minimumsByPeer.get(peerId);
    long excessMicros =
        minimum == null ? 0 : roundTripMicros - minimum.computeBaselineMicros(nowMs);
    if (excessMicros <= 0) {
      minimumsByPeer.put(peerId, new Minimum(roundTripMicros, nowMs));
    }
    return Math.max(0, excessMicros);
  }
}
