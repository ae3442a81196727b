package io.probekv.core.shard.environment;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.probekv.core.runtime.Loop;

/** The metrics of the feed's consumers at the shards that one loop leads. */
public final class FeedMetrics {
  /** A consumer reports its cursor at least once a second. */
  private static final long WINDOW_MS = 5000;

  private final Loop loop;
  private final Counter sentBytes;
  private volatile long maxLagMicros;
  private volatile long previousMaxLagMicros;
  private boolean isRotationScheduled;

  FeedMetrics(Loop loop) {
    this.loop = loop;
    sentBytes = Counter.builder("probekv.feed.sent").baseUnit("bytes").register(loop.getMeters());
    Gauge.builder("probekv.feed.lag.seconds", this, FeedMetrics::computeLagSeconds)
        .tag("loop", Integer.toString(loop.getLoopIndex()))
        .register(loop.getMeters());
  }

  public void recordPage(long sizeBytes) {
    sentBytes.increment((double) sizeBytes);
  }

  /** Records that a consumer's cursor is {@code lagMicros} before the cluster's time. */
  public void recordLag(long lagMicros) {
    maxLagMicros = Math.max(maxLagMicros, lagMicros);
    scheduleRotation();
  }

  private double computeLagSeconds() {
    return Math.max(maxLagMicros, previousMaxLagMicros) / 1e6;
  }

  private void scheduleRotation() {
    if (!isRotationScheduled) {
      isRotationScheduled = true;
      loop.schedule(WINDOW_MS, this::rotateWindows);
    }
  }

  private void rotateWindows() {
    isRotationScheduled = false;
    previousMaxLagMicros = maxLagMicros;
    maxLagMicros = 0;
    if (previousMaxLagMicros > 0) {
      scheduleRotation();
    }
  }
}
