package io.probekv.protocol.feed;

import io.probekv.protocol.Limits;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Since;
import io.probekv.protocol.wire.Tag;
import org.jspecify.annotations.Nullable;

/**
 * A request about one shard's part of the change feed. Each is idempotent.
 *
 * <p>A shard records its commits while it has a retention or a lease. A backup takes a lease, so
 * that it works without a retention.
 */
public sealed interface FeedRequest {
  /** The {@code leaseId} of a reader that depends on the operator's retention. */
  long NO_LEASE = 0;

  /** Stands for every admin, and owns the leases that were taken before cluster version 4. */
  long ADMIN_USER_ID = 0;

  /** How long a lease keeps commits, and how long it outlives the last read. */
  long LEASE_DURATION_MS = 3_600_000;

  /** The same for a standby's lease, which must outlast the outage of a region. */
  long LONG_LEASE_DURATION_MS = 24 * LEASE_DURATION_MS;

  long MIN_RETENTION_MS = 1000;
  long MAX_RETENTION_MS = 365 * 24 * 3_600_000L;
  int MAX_PAGE_BYTES = 1 << 20;

  /** Returns why a server must refuse this request, or null. */
  default @Nullable String findProblem() {
    return null;
  }

  /** Asks only for the {@link FeedStatus}. */
  @Tag(0)
  record GetStatus() implements FeedRequest {}

  /**
   * Asks for the entries that follow {@code after}, and renews the lease {@code leaseId}. A reader
   * that has them all waits for the shard's next resolved timestamp.
   *
   * @param isStalled whether the consumer waits for some shard, which suspends this one's retention
   * @param savedTimestamp the lease need not keep the commits up to this
   * @param acceptsEncodedEntries whether the page may have {@link FeedReply.Page#encodedEntries}
   * @param deliveredTimestamp the consumer's cursor, for the metric of its lag; or 0
   * @param defersLargeEntries whether the page ends before an entry that exceeds {@code maxBytes},
   *     unless its timestamp directly follows {@code deliveredTimestamp}
   */
  @Tag(1)
  record Read(
      @Fixed long leaseId,
      FeedPosition after,
      FeedFilter filter,
      int maxBytes,
      @Since(value = ClusterVersions.SECOND, ignorable = true) boolean isStalled,
      @Since(value = ClusterVersions.THIRD, ignorable = true) long savedTimestamp,
      @Since(value = ClusterVersions.THIRD, ignorable = true) boolean acceptsEncodedEntries,
      @Since(value = ClusterVersions.THIRD, ignorable = true) long deliveredTimestamp,
      @Since(value = ClusterVersions.FOURTH, ignorable = true) boolean defersLargeEntries)
      implements FeedRequest {
    public Read(long leaseId, FeedPosition after, FeedFilter filter, int maxBytes) {
      this(leaseId, after, filter, maxBytes, false, 0, false, 0, false);
    }

    public Read withoutSavedTimestamp() {
      return new Read(
          leaseId,
          after,
          filter,
          maxBytes,
          isStalled,
          0,
          acceptsEncodedEntries,
          deliveredTimestamp,
          defersLargeEntries);
    }

    /** Returns the next read of a stream, which has {@code remainingBytes} of credit. */
    public Read continueAfter(FeedPosition position, int remainingBytes) {
      return new Read(
          leaseId,
          position,
          filter,
          remainingBytes,
          isStalled,
          savedTimestamp,
          true,
          0,
          defersLargeEntries);
    }

    @Override
    public @Nullable String findProblem() {
      String problem = Limits.checkRange("maxBytes", maxBytes, 1, MAX_PAGE_BYTES);
      problem =
          problem != null
              ? problem
              : Limits.checkRange("timestamp", after.timestamp(), 0, Long.MAX_VALUE);
      return problem != null ? problem : filter.findProblem();
    }
  }

  /** Sets the operator's retention, or removes it if {@code retentionMs} is 0. */
  @Tag(2)
  record SetRetention(long retentionMs, boolean endsLeases) implements FeedRequest {
    @Override
    public @Nullable String findProblem() {
      return retentionMs == 0
          ? null
          : Limits.checkRange("retention in ms", retentionMs, MIN_RETENTION_MS, MAX_RETENTION_MS);
    }
  }

  /**
   * Takes or releases a lease. Only an admin may take one that {@code isLong}.
   *
   * @param userId the server that receives the request sets it; {@link #ADMIN_USER_ID} for an admin
   */
  @Tag(3)
  record SetLease(
      @Fixed long leaseId,
      boolean isHeld,
      @Since(ClusterVersions.THIRD) boolean isLong,
      @Since(ClusterVersions.FOURTH) long userId)
      implements FeedRequest {
    public SetLease(long leaseId, boolean isHeld) {
      this(leaseId, isHeld, false);
    }

    public SetLease(long leaseId, boolean isHeld, boolean isLong) {
      this(leaseId, isHeld, isLong, ADMIN_USER_ID);
    }

    /** Returns 0 for a release. */
    public long getDurationMs() {
      return !isHeld ? 0 : isLong ? LONG_LEASE_DURATION_MS : LEASE_DURATION_MS;
    }

    @Override
    public @Nullable String findProblem() {
      return leaseId == NO_LEASE ? "leaseId must not be " + NO_LEASE : null;
    }
  }
}
