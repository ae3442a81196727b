package io.probekv.sim.cluster;

import io.probekv.core.node.ClockStore;

/** A {@link ClockStore} in which a write is durable only when the next one starts. */
final class SimClockStore implements ClockStore {
  private long durableMicros;
  private long writtenMicros;

  @Override
  public long getSavedMicros() {
    return durableMicros;
  }

  @Override
  public void saveTime(long timeMicros) {
    durableMicros = writtenMicros;
    writtenMicros = timeMicros;
  }
}
