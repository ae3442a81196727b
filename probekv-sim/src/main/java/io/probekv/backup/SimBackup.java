package io.probekv.backup;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.bench.history.FeedAudit;
import io.probekv.client.AsyncTransaction;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.feed.FeedCommit;
import io.probekv.client.feed.FeedCursor;
import io.probekv.client.feed.FeedOptions;
import io.probekv.client.feed.Subscription;
import io.probekv.client.internal.EntryBatch;
import io.probekv.protocol.Key;
import io.probekv.sim.Simulator;
import io.probekv.sim.client.SimClusterClients;
import io.probekv.sim.cluster.SimCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A continuous backup of a simulated cluster. It drives the production scans, feed, file format and
 * restore points, with callbacks in place of the command's threads.
 */
public final class SimBackup {
  private static final int CONCURRENT_RANGES = 8;
  private static final int RESTORE_COUNT = 4;
  private static final long BACKUP_ID = 1;

  private final SimCluster cluster;
  private final Simulator simulator;
  private final ProbeKvClient client;
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private final BackupDestination destination = new StreamDestination("memory", output);
  private final ArrayDeque<Integer> ranges =
      new ArrayDeque<>(SlotRanges.listIndexes(SnapshotScanner.ALL_KEYS));
  private @Nullable Throwable failure;

  /** Starts to copy changes after {@code start}, and the ranges a little later. */
  public SimBackup(SimCluster cluster, ProbeKvClient client, FeedCursor start) {
    this.cluster = cluster;
    this.client = client;
    simulator = cluster.getSimulator();
    try {
      destination.startBackup(
          new BackupBlock.Header(start.clusterId(), BACKUP_ID, start.timestamp()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    new SimClusterClients(cluster)
        .awaitResult(client.getFeedAdmin().setLeaseAsync(BACKUP_ID, true));
    copyChanges(
        client
            .subscribeAsync(FeedOptions.DEFAULT.withCursor(start.toString()).withLeaseId(BACKUP_ID))
            .join());
    for (int i = 0; i < CONCURRENT_RANGES; i++) {
      simulator.scheduleMs(simulator.getRandom().nextLong(3000), this::copyNextRange);
    }
  }

  /**
   * Restores the keys with {@code prefix} to random times, and to exactly a commit's timestamp.
   * Returns how many of those times are before the last of {@code commits}.
   */
  public int checkRestores(List<FeedCommit> commits, Key prefix, long endTimestamp) {
    return readBackup(endTimestamp, index -> checkRestores(index, commits, prefix));
  }

  /** Ends the backup, and returns the keys that a restore to {@code timestamp} writes. */
  public List<BackupEntry> restoreEntries(long timestamp) {
    return readBackup(timestamp, index -> listEntries(index, timestamp, SnapshotScanner.ALL_KEYS));
  }

  private static List<BackupEntry> listEntries(BackupIndex index, long timestamp, Key prefix) {
    List<BackupEntry> entries = new ArrayList<>();
    try (RestorePoint point =
        new RestorePoint(
            index,
            timestamp,
            prefix,
            SlotRanges.listIndexes(prefix),
            RestorePoint.MAX_BUFFERED_BYTES,
            Path.of("unused"))) {
      for (int rangeIndex : point.listRanges()) {
        RangeReader reader = point.openRange(rangeIndex);
        for (BackupEntry entry; (entry = reader.readEntry()) != null; ) {
          entries.add(entry);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return entries;
  }

  private <T> T readBackup(long endTimestamp, Function<BackupIndex, T> reader) {
    cluster.waitUntilResolved(
        "stalled backup",
        60_000,
        () ->
            failure != null
                    || (destination.getState().isRestorable()
                        && destination.getState().resolvedTimestamp() >= endTimestamp)
                ? null
                : destination.getState().describeRestorableRange());
    assertThat(failure).isNull();
    writeBlock(new BackupBlock.End());
    try {
      Path file =
          Files.write(Files.createTempFile("probekv-sim-", ".backup"), output.toByteArray());
      try {
        return reader.apply(BackupIndex.verifyBackup(file));
      } finally {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private int checkRestores(BackupIndex index, List<FeedCommit> commits, Key prefix) {
    long earliest = index.getState().getEarliestTimestamp();
    List<Long> commitTimestamps =
        commits.stream().map(FeedCommit::timestamp).filter(time -> time > earliest).toList();
    List<Long> timestamps =
        new ArrayList<>(List.of(earliest, index.getState().resolvedTimestamp()));
    for (int i = 0; i < RESTORE_COUNT && !commitTimestamps.isEmpty(); i++) {
      timestamps.add(simulator.drawElement(commitTimestamps) - i % 2);
    }
    for (long timestamp : timestamps) {
      Map<Key, byte[]> restored = new TreeMap<>();
      for (BackupEntry entry : listEntries(index, timestamp, prefix)) {
        assertThat(restored.put(entry.key(), entry.value())).isNull();
      }
      assertThat(
              FeedAudit.findDifference(
                  FeedAudit.replayCommits(commits, prefix, timestamp), restored))
          .as("a differing key in the restore to %d", timestamp)
          .isNull();
    }
    return timestamps.size() - 2;
  }

  private void copyChanges(Subscription subscription) {
    runAfter(
        subscription.pollAsync(Duration.ofHours(1)),
        batch -> {
          BackupBlock.Changes.ofEntries(
                  destination.getState().resolvedTimestamp(),
                  ((EntryBatch) batch).getEntries(),
                  batch.getResolvedTimestamp())
              .forEach(this::writeBlock);
          simulator.scheduleMs(500, () -> copyChanges(subscription));
        });
  }

  private void copyNextRange() {
    Integer rangeIndex = ranges.poll();
    if (rangeIndex != null) {
      runAfter(
          client.runTransactionAsync(
              SnapshotScanner.OPTIONS,
              transaction ->
                  copyPages(transaction, rangeIndex, 0, SlotRanges.createCursor(rangeIndex))),
          lastPage -> {
            writeBlock(lastPage);
            copyNextRange();
          });
    }
  }

  private CompletableFuture<BackupBlock> copyPages(
      AsyncTransaction transaction, int rangeIndex, int pageIndex, byte[] cursor) {
    return transaction
        .scanPage(SnapshotScanner.ALL_KEYS, cursor, 16)
        .thenCompose(
            page -> {
              BackupBlock.Keys block = BackupBlock.Keys.ofPage(rangeIndex, pageIndex, page);
              if (block.isLast()) {
                return CompletableFuture.completedFuture(block);
              }
              writeBlock(block);
              return copyPages(
                  transaction, rangeIndex, pageIndex + 1, requireNonNull(page.nextCursor()));
            });
  }

  private <T> void runAfter(CompletableFuture<T> step, Consumer<T> action) {
    var unused = step.thenAccept(action).whenComplete((result, error) -> recordFailure(error));
  }

  private void recordFailure(Throwable error) {
    failure = failure != null ? failure : error;
  }

  private void writeBlock(BackupBlock block) {
    try {
      destination.writeBlock(block);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
