package io.probekv.cli.backup;

import io.probekv.cli.feed.ChangesCommand;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.feed.FeedBatch;
import io.probekv.client.feed.FeedCommit;
import io.probekv.client.feed.FeedCursor;
import io.probekv.client.feed.FeedOptions;
import io.probekv.client.feed.Subscription;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.PrintWriter;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds in the change feed the writes to restored keys that follow the load. The comparison reads
 * each range at its own snapshot, so it cannot see those after that snapshot. It also finds deletes
 * during the load, which would hide them by writing the absent key.
 */
final class RestoreWriteMonitor implements AutoCloseable {
  private record FoundWrite(Key key, long timestamp) {}

  /** What has been loaded into one shard since {@code startTimestamp}. */
  private static final class LoadWindow {
    long startTimestamp;
    int sizeBytes;
  }

  private static final int WINDOW_BYTES = 1 << 20;
  private static final long POLL_INTERVAL_MS = 5;

  private final Map<Integer, LoadWindow> windowsByEndSlot = new ConcurrentHashMap<>();
  private final ProbeKvClient client;
  private final RestoreMarker marker;
  private final Key prefix;
  private final PrintWriter messages;
  private final BackupLease lease;

  // These read during the load and the comparison, which renews the lease.
  private final FutureTask<Boolean> loadReader;
  private final FutureTask<Boolean> reader;

  private volatile long readTimestamp;
  private volatile long loadedTimestamp = Long.MAX_VALUE;
  private volatile long comparedTimestamp = Long.MAX_VALUE;

  /** Starts after every commit that has been acknowledged. */
  RestoreWriteMonitor(
      ProbeKvClient client, RestoreMarker marker, Key prefix, PrintWriter messages) {
    this.client = client;
    this.marker = marker;
    this.prefix = prefix;
    this.messages = messages;
    lease = new BackupLease(client, messages);
    long leaseTimestamp = lease.acquire(marker.getLeaseId()).resolvedTimestamp();
    long startTimestamp = Math.max(leaseTimestamp, SnapshotScanner.readTimestamp(client));
    loadReader =
        new FutureTask<>(
            () -> requireNoWrite(Write.Delete.class, startTimestamp, () -> loadedTimestamp), true);
    reader =
        new FutureTask<>(
            () ->
                requireNoWrite(
                    Write.class,
                    Math.max(startTimestamp, loadedTimestamp),
                    () -> comparedTimestamp),
            true);
    new Thread(loadReader, "restore-delete-monitor").start();
  }

  /**
   * Keeps a shard's load within two windows of the feed's reader, because a shard deletes unread
   * entries that exceed its share of the disk.
   */
  void awaitCapacity(int endSlot, int sizeBytes) throws IOException {
    LoadWindow window = windowsByEndSlot.computeIfAbsent(endSlot, unused -> new LoadWindow());
    synchronized (window) {
      if (window.sizeBytes >= WINDOW_BYTES) {
        awaitLoadReader(window.startTimestamp);
        window.startTimestamp = SnapshotScanner.readTimestamp(client);
        window.sizeBytes = 0;
      }
      window.sizeBytes += sizeBytes;
    }
  }

  private void awaitLoadReader(long timestamp) throws IOException {
    try {
      while (readTimestamp < timestamp && !loadReader.isDone()) {
        Thread.sleep(POLL_INTERVAL_MS);
      }
      if (loadReader.isDone()) {
        SlotRanges.awaitResult(loadReader);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted before the feed reached " + timestamp);
    }
  }

  /** Makes every later write a conflict. Call it once the load has ended. */
  void startComparison() {
    loadedTimestamp = SnapshotScanner.readTimestamp(client);
    new Thread(reader, "restore-write-monitor").start();
  }

  /** Throws {@link IllegalStateException} if a restored key has been written so far. */
  void checkComparison() throws IOException, InterruptedException {
    comparedTimestamp = SnapshotScanner.readTimestamp(client);
    SlotRanges.awaitResult(loadReader);
    SlotRanges.awaitResult(reader);
  }

  /** Continues {@link #checkComparison} up to the commit that has deleted the marker. */
  void checkMarkerDeletion() {
    FoundWrite deletion =
        Objects.requireNonNull(
            findWrite(
                RestoreMarker.PREFIX,
                write -> marker.isOwnKey(write.key()),
                comparedTimestamp,
                () -> Long.MAX_VALUE));
    requireNoWrite(Write.class, comparedTimestamp, deletion::timestamp);
  }

  private void requireNoWrite(
      Class<? extends Write> writeType, long afterTimestamp, LongSupplier endTimestamp) {
    FoundWrite write =
        findWrite(
            prefix,
            candidate -> writeType.isInstance(candidate) && !marker.isOwnKey(candidate.key()),
            afterTimestamp,
            endTimestamp);
    if (write != null) {
      throw RestoreAudit.createConflict("key " + write.key() + " was written");
    }
  }

  private @Nullable FoundWrite findWrite(
      Key keyPrefix, Predicate<Write> isMatch, long afterTimestamp, LongSupplier endTimestamp) {
    FeedCursor cursor = new FeedCursor(client.getClusterMap().clusterId(), afterTimestamp);
    try (Subscription subscription =
        client.subscribe(new FeedOptions(cursor, keyPrefix, 0, 1, marker.getLeaseId()))) {
      for (long timestamp = afterTimestamp; timestamp < endTimestamp.getAsLong(); ) {
        FeedBatch batch = ChangesCommand.pollBatch(subscription, timestamp, messages);
        for (FeedCommit commit : batch.listCommits()) {
          for (Write write : commit.writes()) {
            if (commit.timestamp() <= endTimestamp.getAsLong() && isMatch.test(write)) {
              return new FoundWrite(write.key(), commit.timestamp());
            }
          }
        }
        timestamp = batch.getResolvedTimestamp();
        readTimestamp = timestamp;
      }
    }
    return null;
  }

  @Override
  public void close() {
    loadReader.cancel(true);
    reader.cancel(true);
    lease.close();
  }
}
