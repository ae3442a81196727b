package io.probekv.client.feed;

import io.probekv.client.ProbeKvException;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.feed.FeedRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One consumer's stream of committed transactions. It follows failovers, splits and moves by
 * itself, and buffers a bounded amount while nothing polls it.
 */
public final class Subscription implements AutoCloseable {
  private static final Duration MAX_POLL_TIMEOUT = Duration.ofDays(365);

  private final FeedTransport transport;
  private final FeedMerger merger;
  private final FeedCursor startCursor;

  private Subscription(FeedTransport transport, FeedOptions options, FeedCursor startCursor) {
    this.transport = transport;
    this.startCursor = startCursor;
    merger = new FeedMerger(transport, options, startCursor);
    transport.execute(merger::tick);
  }

  /** Applications call {@code ProbeKvClient.subscribe}. */
  public static CompletableFuture<Subscription> open(FeedTransport transport, FeedOptions options) {
    long clusterId = transport.getClusterMap().clusterId();
    FeedCursor cursor = options.cursor();
    if (cursor == null) {
      return new FeedAdmin(transport)
          .awaitStart()
          .thenApply(
              summary -> {
                if (summary.retention().isZero() && options.leaseId() == FeedRequest.NO_LEASE) {
                  throw FeedMerger.createFeedOffError();
                }
                return new Subscription(
                    transport, options, new FeedCursor(clusterId, summary.resolvedTimestamp()));
              });
    }
    if (cursor.clusterId() != clusterId) {
      throw new IllegalArgumentException(
          "the cursor is of cluster "
              + ClusterMap.formatClusterId(cursor.clusterId())
              + ", but this is cluster "
              + ClusterMap.formatClusterId(clusterId));
    }
    return CompletableFuture.completedFuture(new Subscription(transport, options, cursor));
  }

  /** Returns the cursor after which the first batch starts. */
  public FeedCursor getStartCursor() {
    return startCursor;
  }

  /**
   * Waits for the next batch. An idle cluster yields an empty one about every 100 ms. After {@code
   * timeout} without progress, it returns an empty batch with the previous cursor. An interrupt
   * closes the subscription.
   *
   * @throws CursorExpiredException if the cluster has dropped commits that this subscription needs
   * @throws ProbeKvException if the feed is off, or the subscription or its client is closed
   */
  public FeedBatch poll(Duration timeout) {
    return transport.awaitResult(() -> pollAsync(timeout), this::close);
  }

  /** The asynchronous form of {@code poll}. One poll may be pending at a time. */
  public CompletableFuture<FeedBatch> pollAsync(Duration timeout) {
    long timeoutMicros =
        1000 * (timeout.compareTo(MAX_POLL_TIMEOUT) < 0 ? timeout : MAX_POLL_TIMEOUT).toMillis();
    CompletableFuture<FeedBatch> batch = transport.createResult();
    transport.execute(() -> merger.startPoll(batch, timeoutMicros));
    return batch;
  }

  /** Returns the last failure of a request since the feed last advanced, or null. */
  public @Nullable String findDelayReason() {
    return merger.findDelayReason();
  }

  @Override
  public void close() {
    transport.execute(
        () -> merger.stop(new ProbeKvException(ErrorCode.ERR, "the subscription is closed")));
  }
}
