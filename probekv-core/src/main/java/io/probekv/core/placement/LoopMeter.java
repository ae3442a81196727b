package io.probekv.core.placement;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.peer.PlacementMessage.GroupReport;
import io.probekv.protocol.peer.PlacementMessage.LoopReport;
import io.probekv.protocol.peer.PlacementMessage.PeerLatency;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;

/**
 * Measures one loop's utilization and its followers' latencies, in windows that do not overlap, so
 * that a single pause is soon forgotten.
 */
final class LoopMeter {
  private static final long WINDOW_MS = 1000;

  /** Fewer appends in a window say more about chance than about a follower. */
  private static final int MIN_SAMPLE_COUNT = 8;

  private static final class Samples {
    int count;
    double sumOfSquares;
  }

  private final Loop loop;
  private final Int2ObjectOpenHashMap<Samples> samplesByPeer = new Int2ObjectOpenHashMap<>();
  private long windowStartMs;
  private long windowStartBusyMs;
  private int busyPercent;
  private List<PeerLatency> latencies = List.of();

  LoopMeter(Loop loop) {
    this.loop = loop;
  }

  void recordLatency(int peerId, long latencyMicros) {
    Samples samples = samplesByPeer.computeIfAbsent(peerId, id -> new Samples());
    samples.count++;
    samples.sumOfSquares += (double) latencyMicros * latencyMicros;
  }

  /** Returns the measurements of the last complete window. */
  LoopReport createReport(List<GroupReport> ledGroups) {
    long elapsedMs = loop.getMonotonicMs() - windowStartMs;
    if (elapsedMs >= WINDOW_MS) {
      busyPercent = (int) Math.min(100, 100 * (loop.getBusyMs() - windowStartBusyMs) / elapsedMs);
      latencies =
          samplesByPeer.int2ObjectEntrySet().stream()
              .filter(entry -> entry.getValue().count >= MIN_SAMPLE_COUNT)
              .map(
                  entry ->
                      new PeerLatency(
                          entry.getIntKey(),
                          (long) Math.sqrt(entry.getValue().sumOfSquares / entry.getValue().count)))
              .toList();
      samplesByPeer.clear();
      windowStartMs = loop.getMonotonicMs();
      windowStartBusyMs = loop.getBusyMs();
    }
    return new LoopReport(busyPercent, latencies, ledGroups);
  }
}
