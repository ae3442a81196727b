package io.probekv.client.internal;

import io.probekv.client.ProbeKvException;
import io.probekv.client.feed.FeedBatch;
import io.probekv.client.feed.FeedCursor;
import io.probekv.client.feed.FeedOptions;
import io.probekv.client.feed.Subscription;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.feed.FeedRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Subscription}, which passes its calls to a {@link FeedMerger} on the client's loop.
 */
public final class MergedSubscription implements Subscription {
  /** No limit of the credit lowers a shard's below this. */
  public static final int MIN_SHARD_CREDIT_BYTES = FeedFetcher.MIN_CREDIT_BYTES;

  private static final Duration MAX_POLL_TIMEOUT = Duration.ofDays(365);

  private final FeedTransport transport;
  private final FeedMerger merger;
  private final FeedCursor startCursor;

  private MergedSubscription(
      FeedTransport transport,
      FeedOptions options,
      FeedCursor startCursor,
      @Nullable LongPredicate largePageLimit) {
    this.transport = transport;
    this.startCursor = startCursor;
    merger = new FeedMerger(transport, options, startCursor, largePageLimit);
    transport.execute(merger::tick);
  }

  /**
   * A page that exceeds its shard's credit is taken only when it is the next to be delivered.
   * {@code largePageLimit} gets its size, on the client's loop. If it returns false, the
   * subscription fails with {@code OVERLOADED}. With that limit, it has the least credit until
   * {@link #limitCredit} is called.
   */
  public static CompletableFuture<Subscription> open(
      FeedTransport transport, FeedOptions options, @Nullable LongPredicate largePageLimit) {
    long clusterId = transport.getClusterMap().clusterId();
    FeedCursor cursor = options.cursor();
    if (cursor == null) {
      return new ShardFeedAdmin(transport)
          .awaitStart()
          .thenApply(
              summary -> {
                if (summary.retention().isZero() && options.leaseId() == FeedRequest.NO_LEASE) {
                  throw FeedMerger.createFeedOffError();
                }
                return new MergedSubscription(
                    transport,
                    options,
                    new FeedCursor(clusterId, summary.resolvedTimestamp(), summary.scope()),
                    largePageLimit);
              });
    }
    if (cursor.clusterId() != clusterId) {
      throw new IllegalArgumentException(
          "the cursor is of cluster "
              + ClusterMap.formatClusterId(cursor.clusterId())
              + ", but this is cluster "
              + ClusterMap.formatClusterId(clusterId));
    }
    return CompletableFuture.completedFuture(
        new MergedSubscription(transport, options, cursor, largePageLimit));
  }

  @Override
  public FeedCursor getStartCursor() {
    return startCursor;
  }

  @Override
  public FeedBatch poll(Duration timeout) {
    return transport.awaitResult(() -> pollAsync(timeout), this::close);
  }

  @Override
  public CompletableFuture<FeedBatch> pollAsync(Duration timeout) {
    long timeoutMicros =
        1000 * (timeout.compareTo(MAX_POLL_TIMEOUT) < 0 ? timeout : MAX_POLL_TIMEOUT).toMillis();
    CompletableFuture<FeedBatch> batch = transport.createResult();
    transport.execute(() -> merger.startPoll(batch, timeoutMicros));
    return batch;
  }

  /** Lets the subscription's lease drop the commits up to {@code timestamp}, within minutes. */
  public void confirmSaved(long timestamp) {
    merger.setSavedTimestamp(timestamp);
  }

  /** Sets the bytes that all shards together may send ahead of the consumer. */
  public void limitCredit(long totalBytes) {
    transport.execute(() -> merger.limitCredit(totalBytes));
  }

  @Override
  public @Nullable String findDelayReason() {
    return merger.findDelayReason();
  }

  @Override
  public void close() {
    transport.execute(
        () -> merger.stop(new ProbeKvException(ErrorCode.ERR, "the subscription is closed")));
  }
}
