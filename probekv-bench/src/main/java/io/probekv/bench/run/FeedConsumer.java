package io.probekv.bench.run;

import io.probekv.bench.driver.Accounts;
import io.probekv.bench.driver.ChangeFeed;
import io.probekv.bench.measure.Metrics;
import io.probekv.bench.measure.RunRecorder;
import io.probekv.bench.payments.FeedReplay;
import io.probekv.bench.payments.Ledger;
import io.probekv.client.feed.FeedBatch;
import io.probekv.client.feed.FeedCommit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The thread that reads the change feed during a benchmark, and passes it to a replay. */
final class FeedConsumer {
  private static final long CATCH_UP_TIMEOUT_SECONDS = 180;
  private final ChangeFeed feed;
  private final Ledger ledger;
  private final FeedReplay replay;
  private final CompletableFuture<?> completion;
  private volatile long endTimestamp = Long.MAX_VALUE;
  private volatile @Nullable RunRecorder recorder;

  /** Call before the first payment. The consumer closes {@code feed}. */
  FeedConsumer(ChangeFeed feed, Accounts accounts, Ledger ledger, long[] initialBalances) {
    this.feed = feed;
    this.ledger = ledger;
    replay = new FeedReplay(accounts, ledger, initialBalances, feed.readTimestamp());
    completion =
        CompletableFuture.runAsync(
            this::consumeFeed,
            task -> {
              Thread thread = new Thread(task, "bench-feed-consumer");
              thread.setDaemon(true);
              thread.start();
            });
  }

  /** Records the consumer's lag in {@code value} from now on. */
  void setRecorder(RunRecorder value) {
    recorder = value;
  }

  /** Waits until the replay has every commit so far, and ends the consumer. */
  void awaitCommits() {
    endTimestamp = feed.readTimestamp();
    try {
      completion.orTimeout(CATCH_UP_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    } catch (CompletionException e) {
      ledger.recordViolation("the feed's consumer did not reach the last commit: " + e.getCause());
    }
  }

  /** Call after {@link #awaitCommits}. */
  void checkBalances(long[] expected) {
    replay.checkBalances(expected);
  }

  private void consumeFeed() {
    try (feed) {
      FeedBatch batch;
      do {
        batch = feed.pollBatch();
        long startNanos = System.nanoTime();
        List<FeedCommit> commits = batch.listCommits();
        replay.applyBatch(commits, batch.getResolvedTimestamp());
        RunRecorder current = recorder;
        if (current != null && !commits.isEmpty()) {
          long lagMicros = 1000 * System.currentTimeMillis() - commits.get(0).timestamp();
          current.recordDuration(Metrics.FEED_LAG, startNanos, 1000 * lagMicros);
          current.addStepCount(
              Metrics.FEED_BUSY_MICROS, startNanos, (System.nanoTime() - startNanos) / 1000);
        }
      } while (batch.getResolvedTimestamp() < endTimestamp);
    }
  }
}
