package io.probekv.protocol;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * A named snapshot.
 *
 * @param timestamp it has exactly the commits at or before this timestamp
 * @param expiryTimestamp the cluster deletes it then
 * @param dropReason empty unless the state is {@link State#DROPPED}
 * @param storedBytes about the size, on one replica of each shard, of the values that were replaced
 *     between it and the next snapshot
 */
public record SnapshotInfo(
    String name,
    long timestamp,
    long expiryTimestamp,
    State state,
    String dropReason,
    long storedBytes) {
  /** The stage of a snapshot's life. */
  public enum State {
    /** Its time has not come. */
    SCHEDULED,
    /** Clients can read it. */
    READY,
    /** The servers have discarded it before its expiry. */
    DROPPED
  }

  public Instant getTime() {
    return toInstant(timestamp);
  }

  public Instant getExpiryTime() {
    return toInstant(expiryTimestamp);
  }

  public static Instant toInstant(long timestamp) {
    return Instant.EPOCH.plus(timestamp, ChronoUnit.MICROS);
  }
}
