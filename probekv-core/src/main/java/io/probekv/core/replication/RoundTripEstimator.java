package io.probekv.core.replication;

import io.probekv.core.runtime.Interval;

/** A moving average of the time from a request to its reply, sampled one request at a time. */
final class RoundTripEstimator {
  private static final double SAMPLE_WEIGHT = 0.25;

  /** The shortest round trip of the last two such periods counts as free of queueing. */
  private static final int BASELINE_PERIOD_MS = 2000;

  private final HostContext context;
  private final Interval baselineInterval = new Interval(BASELINE_PERIOD_MS);
  private long minMicros = Long.MAX_VALUE;
  private long previousMinMicros;
  private long sampledAtMicros;
  private double estimateMs;
  private long sampledSequence;
  private long sampledAtMs;

  RoundTripEstimator(HostContext context) {
    this.context = context;
  }

  int getEstimateMs() {
    return (int) estimateMs;
  }

  void onRequestSent(long sequence) {
    if (sampledSequence == 0) {
      sampledSequence = sequence;
      sampledAtMs = context.nowMs;
      sampledAtMicros = context.loop.getMonotonicMicros();
    }
  }

  void onReplyReceived(long sequence) {
    if (sampledSequence != 0 && sequence >= sampledSequence) {
      estimateMs +=
          SAMPLE_WEIGHT
              * (Math.min(context.nowMs - sampledAtMs, Timeouts.MAX_ROUND_TRIP_MS) - estimateMs);
      sampledSequence = 0;
      reportQueueingDelay(context.loop.getMonotonicMicros() - sampledAtMicros);
    }
  }

  private void reportQueueingDelay(long roundTripMicros) {
    if (baselineInterval.tryStart(context.nowMs)) {
      previousMinMicros = minMicros;
      minMicros = roundTripMicros;
    }
    minMicros = Math.min(minMicros, roundTripMicros);
    context.loop.recordNetworkDelay(roundTripMicros - Math.min(minMicros, previousMinMicros));
  }
}
