package io.probekv.sim.cluster;

import io.probekv.core.clock.ClockStore;

/** A {@link ClockStore} in which a write is durable only when the next one starts. */
final class SimClockStore implements ClockStore {
  private long durableMicros;
  private long writtenMicros;

  SimClockStore(long savedMicros) {
    durableMicros = savedMicros;
    writtenMicros = savedMicros;
  }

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
