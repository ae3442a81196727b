package io.probekv.client.feed;

import io.probekv.protocol.Key;
import io.probekv.protocol.feed.FeedFilter;
import io.probekv.protocol.feed.FeedRequest;
import org.jspecify.annotations.Nullable;

/**
 * Where a subscription starts, and what it receives.
 *
 * @param cursor null to start now
 * @param leaseId the lease of a backup, or 0
 */
public record FeedOptions(
    @Nullable FeedCursor cursor, Key prefix, int partitionIndex, int partitionCount, long leaseId) {
  public static final FeedOptions DEFAULT =
      new FeedOptions(null, Key.of(""), 0, 1, FeedRequest.NO_LEASE);

  public FeedOptions {
    String problem = new FeedFilter(prefix, partitionIndex, partitionCount).findProblem();
    if (problem != null) {
      throw new IllegalArgumentException(problem);
    }
  }

  /** Continues after {@code text}, a saved {@link FeedBatch#getCursor}. */
  public FeedOptions withCursor(String text) {
    return new FeedOptions(
        FeedCursor.parseText(text), prefix, partitionIndex, partitionCount, leaseId);
  }

  /**
   * Delivers only the writes to keys that start with {@code text}, and no transaction without any.
   */
  public FeedOptions withPrefix(String text) {
    return new FeedOptions(cursor, Key.of(text), partitionIndex, partitionCount, leaseId);
  }

  /** Delivers the share {@code index}, from 0, of {@code count} disjoint shares of transactions. */
  public FeedOptions withPartition(int index, int count) {
    return new FeedOptions(cursor, prefix, index, count, leaseId);
  }

  /** Reads under a lease that {@link FeedAdmin#setLease} has taken. */
  public FeedOptions withLeaseId(long value) {
    return new FeedOptions(cursor, prefix, partitionIndex, partitionCount, value);
  }
}
