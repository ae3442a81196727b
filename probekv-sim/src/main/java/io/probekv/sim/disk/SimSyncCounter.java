package io.probekv.sim.disk;

import io.probekv.core.storage.log.SyncCounter;

/** A sync counter in the memory of a simulated machine. */
final class SimSyncCounter implements SyncCounter {
  private long epoch;
  private long logId;
  private long sequence;

  @Override
  public long getEpoch() {
    return epoch;
  }

  @Override
  public void setEpoch(long epoch) {
    this.epoch = epoch;
  }

  @Override
  public long getLogId() {
    return logId;
  }

  @Override
  public void setLogId(long logId) {
    this.logId = logId;
  }

  @Override
  public long getSequence() {
    return sequence;
  }

  @Override
  public void setSequence(long sequence) {
    this.sequence = sequence;
  }
}
