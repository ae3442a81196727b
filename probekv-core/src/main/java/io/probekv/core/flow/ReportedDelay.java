package io.probekv.core.flow;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;

/**
 * The longest queueing delay that shards have recently reported to one coordinator.
 *
 * <p>A delay counts in proportion to its server's share of the reports. Delaying every start hardly
 * relieves a server that few transactions use, and among hundreds of servers some are always slow.
 */
final class ReportedDelay {
  /** A delay counts for this multiple of itself. */
  private static final int LIFETIME_FACTOR = 4;

  /** A server with at least this share counts fully. */
  private static final double FULL_SHARE = 0.125;

  /** The counts are halved when their sum reaches this. */
  private static final int MAX_REPORT_COUNT = 16_384;

  private final long maxDelayMicros;
  private final Int2IntOpenHashMap reportCountsByServerId = new Int2IntOpenHashMap();
  private int reportCount;
  private long delayMicros;
  private long expiryMicros;

  ReportedDelay(long maxDelayMicros) {
    this.maxDelayMicros = maxDelayMicros;
  }

  long getDelayMicros(long nowMicros) {
    return nowMicros < expiryMicros ? delayMicros : 0;
  }

  void recordReport(int serverId, long reportedMicros, long nowMicros) {
    double weight = Math.min(1, countReport(serverId) / FULL_SHARE);
    long weightedMicros = (long) (Math.min(reportedMicros, 2 * maxDelayMicros) * weight);
    if (weightedMicros >= getDelayMicros(nowMicros)) {
      delayMicros = Math.min(weightedMicros, maxDelayMicros);
      expiryMicros = nowMicros + LIFETIME_FACTOR * delayMicros;
    }
  }

  /** Returns the share of {@code serverId} in the recent reports, including this one. */
  private double countReport(int serverId) {
    if (reportCount == MAX_REPORT_COUNT) {
      reportCount /= 2;
      reportCountsByServerId
          .int2IntEntrySet()
          .forEach(entry -> entry.setValue(entry.getIntValue() / 2));
    }
    return (reportCountsByServerId.addTo(serverId, 1) + 1.0) / ++reportCount;
  }
}
