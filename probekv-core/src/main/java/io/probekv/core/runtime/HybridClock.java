package io.probekv.core.runtime;

import java.util.function.LongSupplier;

/**
 * Timestamps in microseconds, close to the Unix time, that never decrease and exceed every
 * timestamp observed.
 */
public final class HybridClock {
  /**
   * How far the commit protocol puts a timestamp ahead of the physical time, by a maximum read
   * timestamp.
   */
  public static final long MAX_LEAD_MICROS = 150_000;

  private final LongSupplier getTimeMicros;
  private long latest;

  /** {@code getTimeMicros} returns the physical time, which may jump in either direction. */
  public HybridClock(LongSupplier getTimeMicros) {
    this.getTimeMicros = getTimeMicros;
  }

  /** Returns a timestamp greater than any returned or observed before. */
  public long nextTimestamp() {
    latest = Math.max(latest + 1, getTimeMicros.getAsLong());
    return latest;
  }

  public long getLatestTimestamp() {
    return latest;
  }

  public long getPhysicalMicros() {
    return getTimeMicros.getAsLong();
  }

  /**
   * Returns the cluster's time: that of the timestamps, without the lead of a maximum read
   * timestamp.
   */
  public long readTimeMicros() {
    return Math.max(getPhysicalMicros(), latest - MAX_LEAD_MICROS);
  }

  public void observeTimestamp(long timestamp) {
    latest = Math.max(latest, timestamp);
  }
}
