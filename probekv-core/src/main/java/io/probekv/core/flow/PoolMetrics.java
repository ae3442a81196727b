package io.probekv.core.flow;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** The gauges of one {@link PermitPool}. They exist only while shards use it. */
public final class PoolMetrics {
  /** {@code limit} is {@link Integer#MAX_VALUE} for a pool without one. */
  record State(int limit, int holderCount, int queueLength, int congestedKeyCount) {}

  private final MeterRegistry meters;
  private final Tags tags;
  private List<Meter> gauges = List.of();
  private volatile State state = new State(0, 0, 0, 0);

  public PoolMetrics(MeterRegistry meters, int shardId, String poolName) {
    this.meters = meters;
    tags = Tags.of("shard", Integer.toString(shardId), "pool", poolName);
  }

  void publishState(State newState) {
    state = newState;
    if (gauges.isEmpty()) {
      gauges =
          List.of(
              registerGauge("probekv.permits.limit", State::limit),
              registerGauge("probekv.permits.holders", State::holderCount),
              registerGauge("probekv.permits.queued", State::queueLength),
              registerGauge("probekv.permits.keys", State::congestedKeyCount));
    }
  }

  void removeGauges() {
    gauges.forEach(meters::remove);
    gauges = List.of();
  }

  private Meter registerGauge(String name, ToDoubleFunction<State> field) {
    return Gauge.builder(name, () -> field.applyAsDouble(state)).tags(tags).register(meters);
  }
}
