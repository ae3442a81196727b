package io.probekv.core.storage.log;

/**
 * The position of the log's last sync, in memory that outlives the process and is not part of the
 * data directory. It may be lost, but never returns to an earlier value.
 */
public interface SyncCounter {
  /** Matches no log history, because their epochs are odd. The log id and sequence stay valid. */
  long REVOKED_EPOCH = 2;

  /** Returns the log history that the counter describes, or 0 if it proves nothing. */
  long getEpoch();

  void setEpoch(long epoch);

  /** Withdraws the proof that a log is current, and keeps the evidence against older logs. */
  default void revokeEpoch() {
    if (getEpoch() != 0) {
      setEpoch(REVOKED_EPOCH);
    }
  }

  /** Returns the id of the log that the sequence belongs to, or 0 if it is unknown. */
  long getLogId();

  void setLogId(long logId);

  long getSequence();

  void setSequence(long sequence);
}
