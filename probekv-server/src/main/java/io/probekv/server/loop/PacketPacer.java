package io.probekv.server.loop;

import io.probekv.protocol.cluster.ClusterMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Chooses the gap that all connections of a server keep between their packets: the shortest that
 * keeps the server within its packet rate. See journal/decisions/packet-budget.md.
 *
 * <p>It counts packets and measures no delay, so neither a disk nor a busy loop can lengthen the
 * gap. One thread calls {@link #updateGap}, and any thread the other methods.
 */
public final class PacketPacer {
  public static final int DEFAULT_PACKET_RATE = 10_000;

  /** Bounds the latency that the gap adds to a hop. */
  private static final double MAX_GAP_MICROS = 5000;

  /**
   * The gap is at most what this many busy connections need, for each server beyond one group's.
   * Three servers have none: their turns fill each packet, and their lock holders need short hops.
   */
  private static final double CONNECTIONS_PER_SERVER = 2.5;

  /** The time that a typical connection has nothing to send after its gap. It sets the step. */
  private static final double IDLE_MICROS = 1000;

  private static final long MIN_PERIOD_MICROS = 40_000;

  /** This share of the packet rate may end a gap. The gap of the others grows to make up for it. */
  private static final double URGENT_SHARE = 0.3;

  private final AtomicLong packetCount = new AtomicLong();
  private final AtomicLong remainingUrgentCount = new AtomicLong();
  private volatile int maxPacketRate = DEFAULT_PACKET_RATE;
  private volatile long gapMicros;
  private long periodStartMicros;
  private long periodStartPacketCount;

  /** Sets the packets a second above which the gap grows. */
  public void setMaxPacketRate(int maxPacketRate) {
    this.maxPacketRate = maxPacketRate;
  }

  public void countPacket() {
    packetCount.incrementAndGet();
  }

  public long getPacketCount() {
    return packetCount.get();
  }

  public long getGapMicros() {
    return gapMicros;
  }

  /** Returns whether a packet of urgent work may be sent before its gap has passed. */
  public boolean tryAcquireUrgentPacket() {
    return remainingUrgentCount.getAndDecrement() > 0;
  }

  /** Adjusts the gap to the packets since the previous adjustment, unless that was too recent. */
  public void updateGap(int serverCount, long nowMicros) {
    long periodMicros = nowMicros - periodStartMicros;
    if (periodMicros < MIN_PERIOD_MICROS) {
      return;
    }
    long totalCount = packetCount.get();
    double allowedCount = periodMicros / 1e6 * maxPacketRate;
    // Half a step, because the rate of a few busy connections falls faster than the model's.
    double factor = Math.sqrt((totalCount - periodStartPacketCount) / allowedCount);
    double connectionCount = CONNECTIONS_PER_SERVER * (serverCount - ClusterMap.REPLICATION_FACTOR);
    double limitMicros = Math.min(MAX_GAP_MICROS, connectionCount * 1e6 / maxPacketRate);
    gapMicros =
        (long) Math.max(0, Math.min(limitMicros, (gapMicros + IDLE_MICROS) * factor - IDLE_MICROS));
    remainingUrgentCount.set(
        (long)
            (URGENT_SHARE * Math.min(periodMicros, 2 * MIN_PERIOD_MICROS) / 1e6 * maxPacketRate));
    periodStartMicros = nowMicros;
    periodStartPacketCount = totalCount;
  }
}
