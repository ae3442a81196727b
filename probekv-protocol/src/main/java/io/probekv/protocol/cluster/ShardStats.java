package io.probekv.protocol.cluster;

import io.probekv.protocol.Key;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.control.WriteMode;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Since;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The load of one replica. Counts of commits and bytes start at 0 when the replica opens. */
public record ShardStats(
    long commitCount,
    long writtenBytes,
    int preparedCount,
    int inDoubtCount,
    int lockOwnerCount,
    long retainedOutcomeCount,
    List<HotKey> hotKeys,
    @Nullable Blocker oldestBlocker,
    @Since(value = ClusterVersions.SECOND, ignorable = true) List<Blocker> youngerBlockers,
    @Since(value = ClusterVersions.THIRD, ignorable = true) WriteMode.Kind writeMode) {
  /** Returns the reported blockers, oldest first. */
  public List<Blocker> listBlockers() {
    return Stream.concat(Stream.ofNullable(oldestBlocker), youngerBlockers.stream()).toList();
  }

  /**
   * A transaction that came to the shard {@code ageMs} ago, and holds a key that others wait for.
   */
  public record Blocker(TxnId txnId, String label, Key key, long ageMs, int waiterCount) {}

  /** A key with its sampled rate of lock requests. */
  public record HotKey(Key key, long requestsPerSecond) {}
}
