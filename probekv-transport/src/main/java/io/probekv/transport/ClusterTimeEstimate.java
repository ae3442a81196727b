package io.probekv.transport;

import io.probekv.protocol.client.TxnReply;

/**
 * A lower bound of the cluster's time, from the latest {@link TxnReply.Pong} of one connection.
 * Arguments in microseconds are readings of the client's monotonic clock.
 */
final class ClusterTimeEstimate {
  private static final long REFRESH_AGE_MICROS = 10_000_000;

  /** Bounds the drift between the client's and the servers' monotonic clocks. */
  private static final long MAX_AGE_MICROS = 60_000_000;

  /** The estimate is too low by up to the round trip of its ping. */
  private static final long MAX_ROUND_TRIP_MICROS = 250_000;

  private long timestamp = TxnReply.Pong.UNSET_TIMESTAMP;
  private long requestedMicros;
  private long receivedMicros;

  void recordReading(long pongTimestamp, long pingMicros, long nowMicros) {
    timestamp = pongTimestamp;
    requestedMicros = pingMicros;
    receivedMicros = nowMicros;
  }

  /** Makes the estimate unusable until the next reading. It remains a lower bound. */
  void markOutdated() {
    requestedMicros -= MAX_AGE_MICROS;
  }

  boolean isUsable(long nowMicros) {
    return timestamp != TxnReply.Pong.UNSET_TIMESTAMP
        && nowMicros - requestedMicros < MAX_AGE_MICROS;
  }

  boolean needsRefresh(long nowMicros) {
    return !isUsable(nowMicros)
        || nowMicros - requestedMicros >= REFRESH_AGE_MICROS
        || receivedMicros - requestedMicros > MAX_ROUND_TRIP_MICROS;
  }

  /** Returns the estimate for {@code monotonicMicros}, or 0 if the reply had no time. */
  long getTimestamp(long monotonicMicros) {
    return timestamp == 0
        ? 0
        : Math.max(TxnReply.Pong.UNSET_TIMESTAMP, timestamp + monotonicMicros - receivedMicros);
  }
}
