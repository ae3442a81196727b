package io.probekv.server.loop;

/**
 * Estimates how long this server's packets queue, in its kernel or on its link, from the delays of
 * recent round trips.
 *
 * <p>It takes their minimum, so a slow peer or a single pause does not count.
 */
public final class NetworkDelayFilter {
  private static final long WINDOW_MICROS = 25_000;
  private static final int WINDOW_COUNT = 3;

  /** The estimate is 0 if the last sample is older. */
  private static final long MAX_AGE_MICROS = 500_000;

  /** Jitter and a follower's fsync cause this much without any standing queue. */
  private static final long TOLERATED_MICROS = 15_000;

  private final long[] minimumsMicros = new long[WINDOW_COUNT];
  private int windowIndex;
  private long windowStartMicros;

  public void recordSample(long delayMicros, long nowMicros) {
    if (nowMicros - windowStartMicros >= WINDOW_MICROS) {
      windowStartMicros = nowMicros;
      windowIndex = (windowIndex + 1) % WINDOW_COUNT;
      minimumsMicros[windowIndex] = delayMicros;
    }
    minimumsMicros[windowIndex] = Math.min(minimumsMicros[windowIndex], delayMicros);
  }

  public long getDelayMicros(long nowMicros) {
    long delayMicros = nowMicros - windowStartMicros < MAX_AGE_MICROS ? Integer.MAX_VALUE : 0;
    for (long minimumMicros : minimumsMicros) {
      delayMicros = Math.min(delayMicros, minimumMicros);
    }
    return Math.max(0, delayMicros - TOLERATED_MICROS);
  }
}
