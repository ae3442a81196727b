package io.probekv.core.runtime;

import java.util.function.LongSupplier;

/** Timestamps in Unix microseconds that never decrease and exceed every timestamp observed. */
public final class HybridClock {
  private final LongSupplier getTimeMicros;
  private long latest;

  /** {@code getTimeMicros} returns the Unix time, and may jump in either direction. */
  public HybridClock(LongSupplier getTimeMicros) {
    this.getTimeMicros = getTimeMicros;
  }

  /** Returns a timestamp greater than any returned or observed before. */
  public long nextTimestamp() {
    latest = Math.max(latest + 1, getTimeMicros.getAsLong());
    return latest;
  }

  public void observeTimestamp(long timestamp) {
    latest = Math.max(latest, timestamp);
  }
}
