package io.probekv.sim.cluster;

import io.probekv.core.clock.ClockStore;

/** A {@link ClockStore} in which a write is durable only when the next starts, or it is awaited. */
final class SimClockStore implements ClockStore {
  private record Content(long timeMicros, long generation) {}

  private Content durableContent;
  private Content writtenContent;

  SimClockStore(long savedMicros, long savedGeneration) {
    durableContent = new Content(savedMicros, savedGeneration);
    writtenContent = durableContent;
  }

  /** Returns what a new process finds. */
  SimClockStore copyDurableContent() {
    return new SimClockStore(getSavedMicros(), getSavedGeneration());
  }

  @Override
  public long getSavedMicros() {
    return durableContent.timeMicros();
  }

  @Override
  public long getSavedGeneration() {
    return durableContent.generation();
  }

  @Override
  public boolean hasWritten(long generation) {
    if (getSavedGeneration() < generation) {
      durableContent = writtenContent;
    }
    return getSavedGeneration() >= generation;
  }

  @Override
  public void saveTime(long timeMicros, long generation) {
    durableContent = writtenContent;
    writtenContent = new Content(timeMicros, generation);
  }
}
