package io.probekv.core.feed;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.feed.FeedRequest;
import io.probekv.protocol.peer.LogicalWrites;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Since;
import java.util.List;

/**
 * A recording shard's feed state apart from its entries, as a checkpoint stores it. A shard that
 * does not record has none. Its times in ms are those of a {@link RetentionClock}.
 */
record FeedMetadata(
    int formatVersion,
    long retentionMs,
    List<Lease> leases,
    long startTimestamp,
    List<Segment> segments,
    List<TxnId> earlierPrepares,
    List<Description> descriptions,
    @Since(value = ClusterVersions.SECOND, ignorable = true) long retentionClockMs) {
  static final int FORMAT_VERSION = 1;
  static final Codec<FeedMetadata> CODEC = Codec.of(FeedMetadata.class);

  FeedMetadata {
    if (formatVersion != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "feed format version is " + formatVersion + ", expected " + FORMAT_VERSION);
    }
  }

  record Lease(
      @Fixed long id,
      long renewalTimestamp,
      @Since(value = ClusterVersions.SECOND, ignorable = true) long renewedAtMs,
      @Since(value = ClusterVersions.THIRD, ignorable = true) long savedTimestamp,
      @Since(ClusterVersions.THIRD) boolean isLong,
      @Since(ClusterVersions.FOURTH) long ownerId) {
    long getDurationMs() {
      return isLong ? FeedRequest.LONG_LEASE_DURATION_MS : FeedRequest.LEASE_DURATION_MS;
    }
  }

  /** Consecutively applied entries, which are dropped together. */
  record Segment(
      long firstTimestamp,
      long maxTimestamp,
      long sizeBytes,
      @Since(value = ClusterVersions.SECOND, ignorable = true) long extendedAtMs) {}

  record Description(TxnId txnId, LogicalWrites writes) {}
}
