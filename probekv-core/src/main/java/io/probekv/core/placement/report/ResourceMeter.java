package io.probekv.core.placement.report;

import io.micrometer.core.instrument.Timer;
import io.probekv.core.runtime.LatencyTimers;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.peer.PlacementMessage.ResourceWaits;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Measures a whole server's steal time and cache misses. */
final class ResourceMeter {
  private record Totals(long timeMs, long stealMs, long missCount, long missMicros) {}

  private final Loop loop;
  private @Nullable Totals previous;

  ResourceMeter(Loop loop) {
    this.loop = loop;
  }

  /** Returns the waits since the previous call, which must be at least a millisecond ago. */
  ResourceWaits measureWaits() {
    Timer misses = LatencyTimers.getCacheMissTimer(loop.getMeters());
    Totals start = previous;
    Totals end =
        new Totals(
            loop.getMonotonicMs(),
            loop.readStealMs(),
            misses.count(),
            (long) misses.totalTime(TimeUnit.MICROSECONDS));
    previous = end;
    if (start == null) {
      return ResourceWaits.NONE;
    }
    long missCount = end.missCount() - start.missCount();
    return new ResourceWaits(
        Math.max(0, end.stealMs() - start.stealMs()) * 1_000_000 / (end.timeMs() - start.timeMs()),
        missCount < LoopMeter.MIN_SAMPLE_COUNT
            ? ResourceWaits.UNKNOWN
            : (end.missMicros() - start.missMicros()) / missCount,
        ResourceWaits.UNKNOWN);
  }
}
