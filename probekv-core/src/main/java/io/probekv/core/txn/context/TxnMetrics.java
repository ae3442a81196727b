package io.probekv.core.txn.context;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.probekv.core.flow.RefusalCounters;
import io.probekv.core.runtime.LatencyTimers;
import io.probekv.protocol.ErrorCode;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** A coordinator's meters. */
public final class TxnMetrics {
  private final Map<ErrorCode, Counter> failureCounters = new EnumMap<>(ErrorCode.class);
  private final Timer latency;
  private final RefusalCounters refusals;
  private final Counter withdrawalCounter;
  private final Counter stripeReleaseCounter;

  TxnMetrics(MeterRegistry meters) {
    for (ErrorCode code : ErrorCode.values()) {
      failureCounters.put(
          code, meters.counter("probekv.transactions.aborted", "code", code.name()));
    }
    withdrawalCounter = meters.counter("probekv.commits.withdrawn");
    stripeReleaseCounter = meters.counter("probekv.counters.stripe.releases");
    refusals = new RefusalCounters(meters);
    latency = LatencyTimers.getTransactionTimer(meters);
  }

  public void recordCommit(long durationMicros) {
    latency.record(durationMicros, TimeUnit.MICROSECONDS);
  }

  public void recordWithdrawal() {
    withdrawalCounter.increment();
  }

  public void recordStripeRelease() {
    stripeReleaseCounter.increment();
  }

  public void recordRefusal(RefusalCounters.Rule rule) {
    refusals.recordRefusal(rule);
  }

  public void recordFailure(ErrorCode code) {
    Objects.requireNonNull(failureCounters.get(code)).increment();
  }
}
