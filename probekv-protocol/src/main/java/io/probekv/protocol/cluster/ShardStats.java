package io.probekv.protocol.cluster;

import io.probekv.protocol.Key;
import java.util.List;

/** The load of one replica. Counts of commits and bytes start at 0 when the replica opens. */
public record ShardStats(
    long commitCount,
    long writtenBytes,
    int preparedCount,
    int inDoubtCount,
    int lockOwnerCount,
    long retainedOutcomeCount,
    List<HotKey> hotKeys) {
  /** A key with its sampled rate of lock requests. */
  public record HotKey(Key key, long requestsPerSecond) {}
}
