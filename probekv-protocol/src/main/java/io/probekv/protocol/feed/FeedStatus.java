package io.probekv.protocol.feed;

import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Since;
import org.jspecify.annotations.Nullable;

/**
 * The state of one shard's part of the change feed.
 *
 * @param endSlot the end of the shard's slots. Later commits beyond it are on other shards.
 * @param retentionMs the operator's retention, or 0
 * @param startTimestamp the shard has every commit after it
 * @param resolvedTimestamp the shard will get no further commit at or before it; 0 if unknown
 * @param wallClock reserved; always null
 */
public record FeedStatus(
    int endSlot,
    long retentionMs,
    int leaseCount,
    long startTimestamp,
    long resolvedTimestamp,
    long storedBytes,
    @Since(value = ClusterVersions.SECOND, ignorable = true) @Nullable WallClockSample wallClock) {
  public FeedStatus(
      int endSlot,
      long retentionMs,
      int leaseCount,
      long startTimestamp,
      long resolvedTimestamp,
      long storedBytes) {
    this(endSlot, retentionMs, leaseCount, startTimestamp, resolvedTimestamp, storedBytes, null);
  }

  public boolean isRecording() {
    return retentionMs > 0 || leaseCount > 0;
  }
}
