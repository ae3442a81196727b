package io.probekv.core.runtime;

/** Timestamps in Unix microseconds that never decrease and exceed every timestamp observed. */
public final class HybridClock {
  private final Loop loop;
  private long latest;

  public HybridClock(Loop loop) {
    this.loop = loop;
  }

  /** Returns a timestamp greater than any returned or observed before. */
  public long nextTimestamp() {
    latest = Math.max(latest + 1, loop.getWallClockMicros());
    return latest;
  }

  public void observeTimestamp(long timestamp) {
    latest = Math.max(latest, timestamp);
  }
}
