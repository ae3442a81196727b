package io.probekv.core.storage.log;

/**
 * The position of the log's last sync, in memory that outlives the process and is not part of the
 * data directory. It may be lost, but never returns to an earlier value.
 */
public interface SyncCounter {
  /** Returns the log history that the counter describes, or 0 if it proves nothing. */
  long getEpoch();

  void setEpoch(long epoch);

  long getSequence();

  void setSequence(long sequence);
}
