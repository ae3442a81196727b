package io.probekv.core.shard.state;

import io.probekv.core.expiry.ExpiryCutoff;
import io.probekv.core.expiry.ExpiryHistory;
import io.probekv.core.feed.FeedLog;
import io.probekv.core.runtime.HybridClock;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Relates the shard time, in which TTLs are stored, to the timestamps of the change feed. */
final class FeedTimeConverter {
  /** The usual bound on the age of a replica's last cutoff. */
  private static final long MAX_CUTOFF_AGE_MICROS = 300_000;

  private final FeedLog feed;
  private final ExpiryHistory history;
  private ShardCommand.ClockReading clockReading = new ShardCommand.ClockReading(0, 0);

  FeedTimeConverter(FeedLog feed, ExpiryHistory history) {
    this.feed = feed;
    this.history = history;
  }

  /** Keeps the earlier reading if {@code reading} is null. */
  void recordClockReading(ShardCommand.@Nullable ClockReading reading) {
    clockReading = Objects.requireNonNullElse(reading, clockReading);
  }

  /** Adds a commit to the feed, with the time by which its TTLs have already run. */
  void recordCommit(ShardCommand.Prepare prepare, long commitTimestamp) {
    long waitMs = computeTtlWaitMs(prepare, commitTimestamp);
    feed.recordCommit(
        prepare.txnId(),
        commitTimestamp,
        prepare.writes(),
        waitMs,
        waitMs == 0 ? 0 : Math.min(waitMs, computeMaxElapsedMs(prepare, commitTimestamp)));
  }

  /** The store counts a TTL from the prepare, and the feed from the commit, which may be later. */
  private long computeTtlWaitMs(ShardCommand.Prepare prepare, long commitTimestamp) {
    return prepare.shardTime() == ShardCommand.Prepare.NO_SHARD_TIME || !feed.isRecording()
        ? 0
        : Math.max(0, commitTimestamp - prepare.timestamp() - HybridClock.MAX_LEAD_MICROS) / 1000;
  }

  /** Timestamps are equal on all replicas, but can jump. Cutoffs bound the time that has passed. */
  private long computeMaxElapsedMs(ShardCommand.Prepare prepare, long commitTimestamp) {
    ExpiryCutoff cutoff = history.findNearest(commitTimestamp);
    long commitTime = cutoff.shardTime() - Math.max(0, cutoff.timestamp() - commitTimestamp);
    return Math.max(0, commitTime - prepare.shardTime() + MAX_CUTOFF_AGE_MICROS) / 1000;
  }

  /**
   * Returns how much more the timestamps have advanced than the shard time, between the last cutoff
   * and the entry with {@code timestamp}; or {@code Long.MAX_VALUE} if the log does not tell.
   */
  long computeMaxIdleMicros(long timestamp) {
    ExpiryCutoff cutoff = history.getLatest();
    return clockReading.timestamp() < timestamp
            || cutoff.lockedValues().size() >= ExpiryCutoff.MAX_LOCKED_VALUES
        ? Long.MAX_VALUE
        : (clockReading.timestamp() - cutoff.timestamp())
            - (clockReading.shardTime() - cutoff.shardTime());
  }
}
