package io.probekv.client.feed;

import io.probekv.client.ProbeKvException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One consumer's stream of committed transactions. It follows failovers, splits and moves by
 * itself, and buffers a bounded amount while nothing polls it.
 */
public interface Subscription extends AutoCloseable {
  /** Returns the cursor after which the first batch starts. */
  FeedCursor getStartCursor();

  /**
   * Waits for the next batch. An idle cluster yields an empty one every 50 to 100 ms. After {@code
   * timeout} without progress, it returns an empty batch with the previous cursor. An interrupt
   * closes the subscription.
   *
   * @throws CursorExpiredException if the cluster has dropped commits that this subscription needs
   * @throws ProbeKvException if the feed is off, or the subscription or its client is closed
   */
  FeedBatch poll(Duration timeout);

  /** The asynchronous form of {@code poll}. One poll may be pending at a time. */
  CompletableFuture<FeedBatch> pollAsync(Duration timeout);

  /** Returns the last failure of a request since the feed last advanced, or null. */
  @Nullable String findDelayReason();

  @Override
  void close();
}
