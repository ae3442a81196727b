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
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The threads that read the change feed during a benchmark, and pass it to a replay. Those of one
 * subscription take turns to poll it.
 */
final class FeedConsumer {
  private static final long CATCH_UP_TIMEOUT_SECONDS = 180;
  private static final int MIN_THREAD_COUNT = 4;

  private final List<ChangeFeed> partitions;
  private final Ledger ledger;
  private final FeedReplay replay;
  private final int threadCount;

  /** Each partition's resolved timestamp, which is also the monitor of its polls. */
  private final List<AtomicLong> resolvedTimestamps;

  private final CompletableFuture<?> completion;
  private volatile long endTimestamp = Long.MAX_VALUE;
  private volatile boolean hasFailed;
  private volatile @Nullable RunRecorder recorder;

  /** Call before the first payment. The consumer closes {@code partitions}. */
  FeedConsumer(
      List<ChangeFeed> partitions, Accounts accounts, Ledger ledger, long[] initialBalances) {
    this.partitions = partitions;
    this.ledger = ledger;
    long startTimestamp = partitions.get(0).readTimestamp();
    replay = new FeedReplay(accounts, ledger, initialBalances, startTimestamp, partitions.size());
    threadCount = Math.max(MIN_THREAD_COUNT, partitions.size());
    resolvedTimestamps =
        partitions.stream().map(unused -> new AtomicLong(FeedReplay.BEFORE_FIRST_BATCH)).toList();
    completion =
        CompletableFuture.allOf(
                IntStream.range(0, threadCount)
                    .mapToObj(index -> startThread(index % partitions.size()))
                    .toArray(CompletableFuture<?>[]::new))
            .whenComplete((unused, error) -> partitions.forEach(ChangeFeed::close));
  }

  /** Records the consumer's lag in {@code value} from now on. */
  void setRecorder(RunRecorder value) {
    recorder = value;
  }

  /** Waits until the replay has every commit so far, and ends the consumer. */
  void awaitCommits() {
    endTimestamp = partitions.get(0).readTimestamp();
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

  private CompletableFuture<?> startThread(int partitionIndex) {
    return CompletableFuture.runAsync(
            () -> consumePartition(partitionIndex),
            task -> {
              Thread thread = new Thread(task, "bench-feed-consumer");
              thread.setDaemon(true);
              thread.start();
            })
        .whenComplete(
            (unused, error) -> {
              if (error != null) {
                hasFailed = true;
              }
            });
  }

  private void consumePartition(int index) {
    AtomicLong resolvedTimestamp = resolvedTimestamps.get(index);
    while (!hasFailed) {
      long afterTimestamp;
      FeedBatch batch;
      synchronized (resolvedTimestamp) {
        afterTimestamp = resolvedTimestamp.get();
        if (afterTimestamp >= endTimestamp) {
          return;
        }
        batch = partitions.get(index).pollBatch();
        resolvedTimestamp.set(Math.max(afterTimestamp, batch.getResolvedTimestamp()));
      }
      checkBatch(index, afterTimestamp, batch);
    }
  }

  private void checkBatch(int partitionIndex, long afterTimestamp, FeedBatch batch) {
    long startNanos = System.nanoTime();
    List<FeedCommit> commits = batch.listCommits();
    replay.addBatch(partitionIndex, afterTimestamp, commits, batch.getResolvedTimestamp());
    RunRecorder current = recorder;
    if (current != null && !commits.isEmpty()) {
      long lagMicros = 1000 * System.currentTimeMillis() - commits.get(0).timestamp();
      current.recordDuration(Metrics.FEED_LAG, startNanos, 1000 * lagMicros);
      long busyMicros = (System.nanoTime() - startNanos) / 1000;
      current.addStepCount(Metrics.FEED_BUSY_MICROS, startNanos, busyMicros / threadCount);
    }
  }
}
