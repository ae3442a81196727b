package io.probekv.client.feed;

import io.probekv.protocol.Key;
import io.probekv.protocol.feed.FeedFilter;
import io.probekv.protocol.feed.FeedRequest;
import org.jspecify.annotations.Nullable;

/**
 * Where a subscription starts, and what it receives.
 *
 * @param cursor null to start now
 * @param leaseId the lease of a backup, or {@link FeedRequest#NO_LEASE}
 */
public record FeedOptions(@Nullable FeedCursor cursor, FeedFilter filter, long leaseId) {
  public static final FeedOptions DEFAULT =
      new FeedOptions(null, FeedFilter.ALL, FeedRequest.NO_LEASE);

  public FeedOptions {
    String problem = filter.findProblem();
    if (problem != null) {
      throw new IllegalArgumentException(problem);
    }
  }

  /** Continues after {@code text}, a saved {@link FeedBatch#getCursor}. */
  public FeedOptions withCursor(String text) {
    return new FeedOptions(FeedCursor.parseText(text), filter, leaseId);
  }

  /** Delivers only the writes to keys with {@code prefix}, and no transaction without any. */
  public FeedOptions withPrefix(String prefix) {
    return withFilter(
        new FeedFilter(Key.of(prefix), filter.partitionIndex(), filter.partitionCount()));
  }

  /** Delivers the share {@code index}, from 0, of {@code count} disjoint shares of transactions. */
  public FeedOptions withPartition(int index, int count) {
    return withFilter(new FeedFilter(filter.prefix(), index, count));
  }

  private FeedOptions withFilter(FeedFilter newFilter) {
    return new FeedOptions(cursor, newFilter, leaseId);
  }
}
