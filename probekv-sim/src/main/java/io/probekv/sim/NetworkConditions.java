package io.probekv.sim;

/**
 * The behaviour of every link between two servers. A link is FIFO apart from late messages and
 * duplicates.
 *
 * @param delayMicros the least one-way delay
 * @param jitterMicros the largest random addition to it
 * @param lateProbability the share of messages that later ones overtake, as across a reconnect
 * @param maxLateMs the largest extra delay of a late message or a duplicate
 */
public record NetworkConditions(
    long delayMicros,
    long jitterMicros,
    double lossProbability,
    double duplicateProbability,
    double lateProbability,
    long maxLateMs) {
  /** Zones 2 ms apart, without faults. */
  public static final NetworkConditions DEFAULT = createReliable(1000);

  public static NetworkConditions createReliable(long delayMicros) {
    return new NetworkConditions(delayMicros, 200, 0, 0, 0, 0);
  }
}
