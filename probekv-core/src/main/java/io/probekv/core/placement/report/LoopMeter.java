package io.probekv.core.placement.report;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.peer.PlacementMessage.GroupReport;
import io.probekv.protocol.peer.PlacementMessage.LoopReport;
import io.probekv.protocol.peer.PlacementMessage.PeerLatency;
import io.probekv.protocol.peer.PlacementMessage.ResourceWaits;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;

/**
 * Measures one loop's utilization, its waits and its followers' latencies, in windows that do not
 * overlap, so that a single pause is soon forgotten.
 */
public final class LoopMeter {
  /** Fewer samples in a window say more about chance than about a server. */
  static final int MIN_SAMPLE_COUNT = 8;

  /** From this utilization on, a loop's queue makes up most of its latency. */
  public static final int SATURATED_PERCENT = 90;

  /** A loop that applies fewer commits could also lead them without compiled code. */
  public static final long BUSY_COMMITS_PER_SECOND = 1000;

  public static final long WINDOW_MS = 1000;

  /** Saturation starts or ends after this many consecutive ticks. */
  private static final int SATURATION_TICK_COUNT = 2;

  private static final class Samples {
    int count;
    double sumOfSquares;
    long minMicros = Long.MAX_VALUE;

    PeerLatency summarizeLatency(int peerId) {
      return new PeerLatency(peerId, (long) Math.sqrt(sumOfSquares / count), minMicros);
    }
  }

  private final Loop loop;
  private final ResourceMeter resourceMeter;
  private final Int2ObjectOpenHashMap<Samples> samplesByPeer = new Int2ObjectOpenHashMap<>();
  private long windowStartMs;
  private long windowStartBusyMs;
  private int busyPercent;
  private List<PeerLatency> latencies = List.of();
  private ResourceWaits waits = ResourceWaits.NONE;
  private long lastTickMs;
  private long lastTickBusyMs;
  private int contraryTickCount;
  private boolean isSaturated;

  public LoopMeter(Loop loop) {
    this.loop = loop;
    resourceMeter = new ResourceMeter(loop);
  }

  public void recordLatency(int peerId, long latencyMicros) {
    Samples samples = samplesByPeer.computeIfAbsent(peerId, id -> new Samples());
    samples.count++;
    samples.sumOfSquares += (double) latencyMicros * latencyMicros;
    samples.minMicros = Math.min(samples.minMicros, latencyMicros);
  }

  public int getBusyPercent() {
    return busyPercent;
  }

  public void tick() {
    long nowMs = loop.getMonotonicMs();
    boolean wasTickSaturated =
        100 * (loop.getBusyMs() - lastTickBusyMs) >= SATURATED_PERCENT * (nowMs - lastTickMs);
    lastTickMs = nowMs;
    lastTickBusyMs = loop.getBusyMs();
    contraryTickCount = wasTickSaturated == isSaturated ? 0 : contraryTickCount + 1;
    if (contraryTickCount == SATURATION_TICK_COUNT) {
      isSaturated = wasTickSaturated;
      contraryTickCount = 0;
    }
    if (nowMs - windowStartMs >= WINDOW_MS) {
      finishWindow(nowMs - windowStartMs);
    }
  }

  private void finishWindow(long elapsedMs) {
    busyPercent = (int) Math.min(100, 100 * (loop.getBusyMs() - windowStartBusyMs) / elapsedMs);
    latencies =
        samplesByPeer.int2ObjectEntrySet().stream()
            .filter(entry -> entry.getValue().count >= MIN_SAMPLE_COUNT)
            .map(entry -> entry.getValue().summarizeLatency(entry.getIntKey()))
            .toList();
    samplesByPeer.clear();
    if (loop.getLoopIndex() == 0) {
      waits = resourceMeter.measureWaits();
    }
    windowStartMs = loop.getMonotonicMs();
    windowStartBusyMs = loop.getBusyMs();
  }

  /** Returns the measurements of the last complete window, with {@code writeStallMs}. */
  public LoopReport createReport(List<GroupReport> ledGroups, long writeStallMs) {
    return new LoopReport(
        busyPercent,
        isSaturated,
        waits.withWriteStallMicros(1000 * writeStallMs),
        latencies,
        ledGroups);
  }
}
