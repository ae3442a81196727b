package io.probekv.protocol.feed;

import io.probekv.protocol.ReadScope;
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
 * @param clusterVersion 0 from a server that does not report {@code keyFilterId}
 * @param keyFilterId that of the reply's {@link ReadScope}
 */
public record FeedStatus(
    int endSlot,
    long retentionMs,
    int leaseCount,
    long startTimestamp,
    long resolvedTimestamp,
    long storedBytes,
    @Since(value = ClusterVersions.SECOND, ignorable = true) @Nullable WallClockSample wallClock,
    @Since(value = ClusterVersions.FOURTH, ignorable = true) int clusterVersion,
    @Since(value = ClusterVersions.FOURTH, ignorable = true) long keyFilterId) {
  public FeedStatus(
      int endSlot,
      long retentionMs,
      int leaseCount,
      long startTimestamp,
      long resolvedTimestamp,
      long storedBytes) {
    this(
        endSlot,
        retentionMs,
        leaseCount,
        startTimestamp,
        resolvedTimestamp,
        storedBytes,
        null,
        0,
        ReadScope.NO_KEY_FILTER);
  }

  public FeedStatus withScope(int newClusterVersion, long newKeyFilterId) {
    return new FeedStatus(
        endSlot,
        retentionMs,
        leaseCount,
        startTimestamp,
        resolvedTimestamp,
        storedBytes,
        null,
        newClusterVersion,
        newKeyFilterId);
  }

  /** Returns null while some server may omit its part of the scope, or refuse a cursor with one. */
  public @Nullable ReadScope findScope(long epochId) {
    return clusterVersion < ClusterVersions.FOURTH ? null : new ReadScope(epochId, keyFilterId);
  }

  public boolean isRecording() {
    return retentionMs > 0 || leaseCount > 0;
  }
}
