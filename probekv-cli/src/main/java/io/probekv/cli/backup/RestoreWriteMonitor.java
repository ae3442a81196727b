package io.probekv.cli.backup;

import io.probekv.cli.feed.ChangesCommand;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.feed.CursorExpiredException;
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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds in the change feed the writes to restored keys that follow the load. The comparison reads
 * each range at its own snapshot, so it cannot see those after that snapshot. It also finds an
 * application's writes during the load, which would overwrite a deleted or expired key. Only a
 * successful run ends the lease, so that a later run can continue from the marker's cursor.
 */
final class RestoreWriteMonitor implements AutoCloseable {
  private record FoundWrite(Key key, long timestamp) {}

  /** What has been loaded into one shard since {@code startTimestamp}. */
  private static final class LoadWindow {
    long startTimestamp;
    int sizeBytes;
  }

  private static final int WINDOW_BYTES = 1 << 20;

  private final Map<Integer, LoadWindow> windowsByEndSlot = new ConcurrentHashMap<>();
  private final ProbeKvClient client;
  private final RestoreMarker marker;
  private final Key prefix;
  private final PrintWriter messages;
  private final BackupLease lease;

  // These read during the load and the comparison, which renews the lease.
  private final FutureTask<Boolean> loadReader;
  private final FutureTask<Boolean> reader;

  private final ExecutorService timestampThread = Executors.newSingleThreadExecutor();
  private final long startTimestamp;

  /** Shared by the calls of {@link #checkDeletes} that precede its read. */
  private @Nullable CompletableFuture<Long> nextTimestamp;

  /** Completes when {@link #readTimestamp} next rises, or fails with {@link #loadReader}. */
  private volatile CompletableFuture<Boolean> nextProgress = new CompletableFuture<>();

  private volatile boolean writesCursor;
  private volatile long readTimestamp;
  private volatile long loadedTimestamp = Long.MAX_VALUE;
  private volatile long comparedTimestamp = Long.MAX_VALUE;

  /** Starts after {@code cursorTimestamp}, or if that is 0, after every acknowledged commit. */
  RestoreWriteMonitor(
      ProbeKvClient client,
      RestoreMarker marker,
      Key prefix,
      long cursorTimestamp,
      PrintWriter messages) {
    this.client = client;
    this.marker = marker;
    this.prefix = prefix;
    this.messages = messages;
    lease = new BackupLease(client, messages);
    long leaseTimestamp = lease.acquire(marker.getLeaseId()).resolvedTimestamp();
    startTimestamp =
        cursorTimestamp != 0
            ? cursorTimestamp
            : Math.max(leaseTimestamp, SnapshotScanner.readTimestamp(client));
    loadReader = new FutureTask<>(this::readLoad, true);
    reader =
        new FutureTask<>(
            () ->
                requireNoWrite(
                    commit -> true,
                    Math.max(startTimestamp, loadedTimestamp),
                    () -> comparedTimestamp,
                    unused -> {}),
            true);
    new Thread(loadReader, "restore-delete-monitor").start();
  }

  private void readLoad() {
    try {
      requireNoDelete();
    } catch (RuntimeException | Error e) {
      nextProgress.completeExceptionally(e);
      throw e;
    }
  }

  private void requireNoDelete() {
    try (LoadCommits loadCommits =
        new LoadCommits(
            marker,
            prefix.getBytes().length == 0 ? null : subscribe(RestoreMarker.PREFIX, startTimestamp),
            messages)) {
      requireNoWrite(
          commit -> !loadCommits.containsCommit(commit),
          startTimestamp,
          () -> loadedTimestamp,
          timestamp -> {
            recordProgress(timestamp);
            loadCommits.discardCommits(timestamp);
          });
    } catch (CursorExpiredException e) {
      throw new IllegalStateException(
          "the change feed no longer shows whether an application has written keys since the"
              + " restore started; if none has, delete the key "
              + marker.getCursorKey()
              + " and run the restore with --resume",
          e);
    }
  }

  RestoreMarker getMarker() {
    return marker;
  }

  Write createCursorWrite() {
    return marker.createCursorWrite(Math.max(startTimestamp, readTimestamp));
  }

  /** Call it once the marker has this run's id. */
  void startCursorWrites() {
    writesCursor = true;
  }

  /** Call it once the restore has succeeded. Until then another run may depend on the lease. */
  void releaseLease() {
    lease.close();
  }

  /** Completes once the feed has shown that no application wrote a key before this call. */
  synchronized CompletableFuture<Boolean> checkDeletes() {
    if (nextTimestamp == null) {
      nextTimestamp = CompletableFuture.supplyAsync(this::readNextTimestamp, timestampThread);
    }
    return nextTimestamp.thenCompose(this::awaitProgress);
  }

  private long readNextTimestamp() {
    synchronized (this) {
      nextTimestamp = null;
    }
    return SnapshotScanner.readTimestamp(client);
  }

  private CompletableFuture<Boolean> awaitProgress(long timestamp) {
    // In this order, no progress is missed between the two reads.
    CompletableFuture<Boolean> progress = nextProgress;
    return readTimestamp >= timestamp
        ? CompletableFuture.completedFuture(true)
        : progress.thenCompose(unused -> awaitProgress(timestamp));
  }

  /** The feed has no application's write up to {@code timestamp}. */
  private void recordProgress(long timestamp) {
    CompletableFuture<Boolean> progress = nextProgress;
    readTimestamp = timestamp;
    nextProgress = new CompletableFuture<>();
    progress.complete(true);
    if (writesCursor) {
      writeCursor(marker.createCursorWrite(timestamp));
    }
  }

  private void writeCursor(Write write) {
    RestoreCommand.writeMarker(client, marker, unused -> false, List.of(write));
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
      SlotRanges.awaitResult(awaitProgress(timestamp));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted before the feed reached " + timestamp);
    }
  }

  /** Makes every later write a conflict. Call it once the load has ended. */
  void startComparison() throws IOException, InterruptedException {
    loadedTimestamp = SnapshotScanner.readTimestamp(client);
    new Thread(reader, "restore-write-monitor").start();
    SlotRanges.awaitResult(loadReader);
    writeCursor(new Write.Delete(marker.getCursorKey()));
  }

  /** Throws {@link IllegalStateException} if a restored key has been written so far. */
  void checkComparison() throws IOException, InterruptedException {
    comparedTimestamp = SnapshotScanner.readTimestamp(client);
    SlotRanges.awaitResult(reader);
  }

  /** Continues {@link #checkComparison} up to the commit that has deleted the marker. */
  void checkMarkerDeletion() {
    FoundWrite deletion =
        Objects.requireNonNull(
            findWrite(
                RestoreMarker.PREFIX,
                commit -> true,
                write -> marker.isOwnKey(write.key()),
                comparedTimestamp,
                () -> Long.MAX_VALUE,
                unused -> {}));
    requireNoWrite(commit -> true, comparedTimestamp, deletion::timestamp, unused -> {});
  }

  private void requireNoWrite(
      Predicate<FeedCommit> isCandidate,
      long afterTimestamp,
      LongSupplier endTimestamp,
      LongConsumer onProgress) {
    FoundWrite write =
        findWrite(
            prefix,
            isCandidate,
            candidate -> !marker.isOwnKey(candidate.key()),
            afterTimestamp,
            endTimestamp,
            onProgress);
    if (write != null) {
      throw RestoreAudit.createConflict("key " + write.key() + " was written");
    }
  }

  private @Nullable FoundWrite findWrite(
      Key keyPrefix,
      Predicate<FeedCommit> isCandidate,
      Predicate<Write> isMatch,
      long afterTimestamp,
      LongSupplier endTimestamp,
      LongConsumer onProgress) {
    try (Subscription subscription = subscribe(keyPrefix, afterTimestamp)) {
      for (long timestamp = afterTimestamp; timestamp < endTimestamp.getAsLong(); ) {
        FeedBatch batch = ChangesCommand.pollBatch(subscription, timestamp, messages);
        for (FeedCommit commit : batch.listCommits()) {
          if (commit.timestamp() > endTimestamp.getAsLong() || !isCandidate.test(commit)) {
            continue;
          }
          for (Write write : commit.writes()) {
            if (isMatch.test(write)) {
              return new FoundWrite(write.key(), commit.timestamp());
            }
          }
        }
        timestamp = batch.getResolvedTimestamp();
        onProgress.accept(timestamp);
      }
    }
    return null;
  }

  private Subscription subscribe(Key keyPrefix, long afterTimestamp) {
    FeedCursor cursor = new FeedCursor(client.getClusterMap().clusterId(), afterTimestamp);
    return client.subscribe(new FeedOptions(cursor, keyPrefix, 0, 1, marker.getLeaseId()));
  }

  @Override
  public void close() {
    loadReader.cancel(true);
    reader.cancel(true);
    timestampThread.shutdownNow();
  }
}
