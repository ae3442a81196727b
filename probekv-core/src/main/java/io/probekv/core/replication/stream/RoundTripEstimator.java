package io.probekv.core.replication.stream;

import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.context.Timeouts;

/** A moving average of the time from a request to its reply, sampled one request at a time. */
final class RoundTripEstimator {
  private static final double SAMPLE_WEIGHT = 0.25;

  private final HostContext context;
  private final int peerId;
  private long sampledAtMicros;
  private double estimateMs;
  private long sampledSequence;
  private long sampledAtMs;

  RoundTripEstimator(HostContext context, int peerId) {
    this.peerId = peerId;
    this.context = context;
  }

  int getEstimateMs() {
    return (int) estimateMs;
  }

  void onRequestSent(long sequence) {
    if (sampledSequence == 0) {
      sampledSequence = sequence;
      sampledAtMs = context.getNowMs();
      sampledAtMicros = context.loop.getMonotonicMicros();
    }
  }

  void onReplyReceived(long sequence) {
    if (sampledSequence != 0 && sequence >= sampledSequence) {
      estimateMs +=
          SAMPLE_WEIGHT
              * (Math.min(context.getNowMs() - sampledAtMs, Timeouts.MAX_ROUND_TRIP_MS)
                  - estimateMs);
      sampledSequence = 0;
      context.loop.getPeerMonitor().recordRoundTrip(peerId, getEstimateMs());
      context.loop.recordNetworkDelay(
          context.roundTripBaselines.recordSample(
              peerId, context.loop.getMonotonicMicros() - sampledAtMicros, context.getNowMs()));
    }
  }
}
