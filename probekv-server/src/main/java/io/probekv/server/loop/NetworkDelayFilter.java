package io.probekv.server.loop;

/**
 * Estimates how long this server's packets queue, in its kernel or on its link, from the delays of
 * recent round trips.
 *
 * <p>It takes their minimum or their lower quartile, so a slow peer or a single pause does not
 * count.
 */
public final class NetworkDelayFilter {
  private static final long WINDOW_MICROS = 25_000;
  private static final int WINDOW_COUNT = 3;

  /** The estimate is 0 if the last sample is older. */
  private static final long MAX_AGE_MICROS = 500_000;

  /** Jitter and a follower's fsync cause this much without any standing queue. */
  private static final long TOLERATED_MICROS = 15_000;

  /** Bounds the latency that gaps add to a hop. */
  private static final long MAX_PACKET_GAP_MICROS = 10_000;

  /**
   * In a smaller cluster each turn already fills a packet for every peer, and round trips grow with
   * the loops' turns instead of the network's queue. See journal/measurements/payment-cost.md.
   */
  private static final int MIN_SERVERS_FOR_PACKET_GAP = 10;

  private final long[] minimumsMicros = new long[WINDOW_COUNT];
  private int windowIndex;
  private long windowStartMicros;

  /** An estimate that rises by one step and falls by three settles at the lower quartile. */
  private long quartileMicros;

  public void recordSample(long delayMicros, long nowMicros) {
    if (nowMicros - windowStartMicros >= WINDOW_MICROS) {
      windowStartMicros = nowMicros;
      windowIndex = (windowIndex + 1) % WINDOW_COUNT;
      minimumsMicros[windowIndex] = delayMicros;
    }
    minimumsMicros[windowIndex] = Math.min(minimumsMicros[windowIndex], delayMicros);
    long stepMicros = quartileMicros / 64 + 5;
    quartileMicros += delayMicros > quartileMicros ? stepMicros : -3 * stepMicros;
    quartileMicros = Math.max(0, Math.min(MAX_PACKET_GAP_MICROS, quartileMicros));
  }

  /**
   * Returns the delay that three quarters of all round trips exceed. A longer gap would lengthen
   * round trips enough to sustain itself.
   */
  public long getPacketGapMicros(int serverCount, long nowMicros) {
    boolean isCurrent = nowMicros - windowStartMicros < MAX_AGE_MICROS;
    return isCurrent && serverCount >= MIN_SERVERS_FOR_PACKET_GAP ? quartileMicros : 0;
  }

  public long getDelayMicros(long nowMicros) {
    long delayMicros = nowMicros - windowStartMicros < MAX_AGE_MICROS ? Integer.MAX_VALUE : 0;
    for (long minimumMicros : minimumsMicros) {
      delayMicros = Math.min(delayMicros, minimumMicros);
    }
    return Math.max(0, delayMicros - TOLERATED_MICROS);
  }
}
