package io.probekv.client.feed;

import io.probekv.protocol.Key;
import io.probekv.protocol.feed.FeedFilter;
import io.probekv.protocol.feed.FeedRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a subscription starts, and what it receives.
 *
 * @param cursor null to start now
 * @param leaseId the lease of a backup, or 0
 * @param otherPrefixes select keys in addition to {@code prefix}
 */
public record FeedOptions(
    @Nullable FeedCursor cursor,
    Key prefix,
    int partitionIndex,
    int partitionCount,
    long leaseId,
    List<Key> otherPrefixes) {
  public static final FeedOptions DEFAULT =
      new FeedOptions(null, Key.of(""), 0, 1, FeedRequest.NO_LEASE);

  public FeedOptions {
    otherPrefixes = List.copyOf(otherPrefixes);
    String problem =
        new FeedFilter(prefix, partitionIndex, partitionCount, otherPrefixes).findProblem();
    if (problem != null) {
      throw new IllegalArgumentException(problem);
    }
  }

  public FeedOptions(
      @Nullable FeedCursor cursor,
      Key prefix,
      int partitionIndex,
      int partitionCount,
      long leaseId) {
    this(cursor, prefix, partitionIndex, partitionCount, leaseId, List.of());
  }

  /** Continues after {@code text}, a saved {@link FeedBatch#getCursor}. */
  public FeedOptions withCursor(String text) {
    return new FeedOptions(
        FeedCursor.parseText(text), prefix, partitionIndex, partitionCount, leaseId, otherPrefixes);
  }

  /**
   * Delivers only the writes to keys that start with {@code text}, and no transaction without any.
   */
  public FeedOptions withPrefix(String text) {
    return withPrefixes(List.of(text));
  }

  /** Likewise for keys that start with any of {@code texts}, of which there are 1 to 64. */
  public FeedOptions withPrefixes(List<String> texts) {
    if (texts.isEmpty()) {
      throw new IllegalArgumentException("the list of prefixes is empty");
    }
    List<Key> keys = texts.stream().map(Key::of).toList();
    return new FeedOptions(
        cursor, keys.get(0), partitionIndex, partitionCount, leaseId, keys.subList(1, keys.size()));
  }

  /** Delivers the share {@code index}, from 0, of {@code count} disjoint shares of transactions. */
  public FeedOptions withPartition(int index, int count) {
    return new FeedOptions(cursor, prefix, index, count, leaseId, otherPrefixes);
  }

  /** Reads under a lease that {@link FeedAdmin#setLease} has taken. */
  public FeedOptions withLeaseId(long value) {
    return new FeedOptions(cursor, prefix, partitionIndex, partitionCount, value, otherPrefixes);
  }
}
