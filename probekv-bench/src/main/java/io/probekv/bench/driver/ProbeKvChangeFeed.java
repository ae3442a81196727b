package io.probekv.bench.driver;

import io.probekv.client.ProbeKvClient;
import io.probekv.client.TransactionOptions;
import io.probekv.client.feed.FeedBatch;
import io.probekv.client.feed.FeedOptions;
import io.probekv.client.feed.Subscription;
import java.time.Duration;

/** Subscribes to the benchmark's keys, from now on. The caller closes the client. */
public final class ProbeKvChangeFeed implements ChangeFeed {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);
  private final ProbeKvClient client;
  private final Subscription subscription;

  public ProbeKvChangeFeed(ProbeKvClient client, int partitionIndex, int partitionCount) {
    this.client = client;
    subscription =
        client.subscribe(
            FeedOptions.DEFAULT
                .withPrefix(Namespace.BENCH.formatKey(""))
                .withPartition(partitionIndex, partitionCount));
  }

  @Override
  public FeedBatch pollBatch() {
    return subscription.poll(POLL_TIMEOUT);
  }

  @Override
  public long readTimestamp() {
    return Retries.retryIdempotent(
            () ->
                client.runTransactionAsync(
                    TransactionOptions.READ_ONLY,
                    transaction ->
                        transaction.scanPage(Namespace.BENCH.createKey(""), new byte[0], 1)))
        .join()
        .snapshotTimestamp();
  }

  @Override
  public void close() {
    subscription.close();
  }
}
