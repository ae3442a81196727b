package io.probekv.core.replication;

/** A moving average of the time from a request to its reply, sampled one request at a time. */
final class RoundTripEstimator {
  private static final double SAMPLE_WEIGHT = 0.25;
  private double estimateMs;
  private long sampledSequence;
  private long sampledAtMs;

  int getEstimateMs() {
    return (int) estimateMs;
  }

  void onRequestSent(long sequence, long nowMs) {
    if (sampledSequence == 0) {
      sampledSequence = sequence;
      sampledAtMs = nowMs;
    }
  }

  void onReplyReceived(long sequence, long nowMs) {
    if (sampledSequence != 0 && sequence >= sampledSequence) {
      estimateMs +=
          SAMPLE_WEIGHT * (Math.min(nowMs - sampledAtMs, Timeouts.MAX_ROUND_TRIP_MS) - estimateMs);
      sampledSequence = 0;
    }
  }
}
