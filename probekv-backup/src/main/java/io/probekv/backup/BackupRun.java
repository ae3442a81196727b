package io.probekv.backup;

import io.probekv.client.ProbeKvClient;
import io.probekv.client.ProbeKvException;
import io.probekv.client.ScanPage;
import io.probekv.client.TransactionOptions;
import io.probekv.client.feed.FeedCursor;
import io.probekv.client.feed.FeedOptions;
import io.probekv.client.feed.FeedSummary;
import io.probekv.client.feed.Subscription;
import io.probekv.client.internal.EntryBatch;
import io.probekv.client.internal.MergedSubscription;
import io.probekv.protocol.FailureReason;
import io.probekv.protocol.Printable;
import io.probekv.protocol.ReadScope;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.ScopeChanges;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.feed.FeedEntry;
import java.io.IOException;
import java.io.PrintWriter;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Copies a cluster's missing slot ranges and, at the same time, its changes to a destination. */
public final class BackupRun {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final long WRITE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long IDLE_WRITE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long REPORT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int MAX_BUFFERED_BYTES = 8 << 20;
  private static final TransactionOptions CONTINUOUS_SCAN_OPTIONS =
      SnapshotScanner.OPTIONS.withRetryTimeout(Duration.ofMillis(Integer.MAX_VALUE));

  private final ProbeKvClient client;
  private final BackupDestination destination;
  private final BackupLease lease;
  private final PrintWriter messages;
  private final int threadCount;
  private final List<FeedEntry> bufferedEntries = new ArrayList<>();
  private long bufferedBytes;
  private long bufferedTimestamp;
  private final RestoreIntervals restoreIntervals = new RestoreIntervals();
  private final AtomicLong copiedKeyCount = new AtomicLong();
  private final WallClockPoller wallClocks;
  private boolean isResumed;
  private volatile BooleanSupplier isStopRequested = () -> false;
  private volatile boolean hasCopiedAllCommits;

  public BackupRun(
      ProbeKvClient client,
      BackupDestination destination,
      BackupLease lease,
      WallClockPoller wallClocks,
      int threadCount,
      PrintWriter messages) {
    this.client = client;
    this.destination = destination;
    this.lease = lease;
    this.wallClocks = wallClocks;
    this.threadCount = threadCount;
    this.messages = messages;
  }

  /**
   * Takes the lease, and starts or resumes the backup.
   *
   * @param isContinuous whether to wait out an outage, and to keep an earlier run that cannot be
   *     continued
   */
  public void openBackup(boolean isContinuous) throws IOException, InterruptedException {
    ScanPage markers =
        callCluster(
            isContinuous,
            () -> SnapshotScanner.readFirstKeys(client, RestoreIntervals.MARKER_PREFIX));
    List<ScanEntry> markerEntries = markers.entries();
    BackupState earlier = destination.resumeBackup();
    if (isContinuous && earlier != null) {
      // Its changes have the marker's creation, so a restore refuses those times.
      markerEntries.forEach(entry -> restoreIntervals.addExistingKey(entry.key()));
    } else {
      markerEntries.forEach(BackupRun::refuseRestoreMarker);
    }
    String obstacle =
        earlier == null ? null : tryRenewLease(earlier, markers.scope(), isContinuous);
    isResumed = earlier != null && obstacle == null;
    if (isResumed) {
      messages.println("Resuming the backup.");
      return;
    }
    if (obstacle != null) {
      if (isContinuous) {
        throw new IllegalStateException(obstacle + "; back up to a new directory");
      }
      messages.println("Starting again: " + obstacle + ".");
    }
    long backupId = destination.computeLeaseId(new SecureRandom().nextLong() | 1);
    try {
      FeedSummary summary = callCluster(isContinuous, () -> lease.acquire(backupId));
      destination.startBackup(
          new BackupBlock.Header(
              client.getClusterMap().clusterId(),
              backupId,
              summary.resolvedTimestamp(),
              markers.scope()));
    } catch (IOException | RuntimeException e) {
      // Without a header, no later run can resume with backupId.
      if (destination.isFinalFailure(e)) {
        lease.release();
      }
      throw e;
    }
  }

  private <T> T callCluster(boolean isContinuous, Supplier<T> call) throws InterruptedException {
    return isContinuous ? OutageRetries.retryUntilAvailable(call, messages) : call.get();
  }

  /** Returns why {@code state} cannot be continued, or null. */
  private @Nullable String tryRenewLease(BackupState state, ReadScope scope, boolean isContinuous)
      throws InterruptedException {
    if (state.header().clusterId() != client.getClusterMap().clusterId()) {
      return "the earlier backup is of cluster "
          + ClusterMap.formatClusterId(state.header().clusterId());
    }
    Reply.Failure scopeChange = ScopeChanges.findChange(state.header().getScope(), scope);
    if (scopeChange != null) {
      return describeScopeChange(scopeChange.getReason(), state);
    }
    long feedTimestamp = destination.getFeedTimestamp();
    // A copy of a directory has its lease id, so a refusal must not end a lease that may be in use.
    FeedSummary feed = callCluster(isContinuous, client.getFeedAdmin()::fetchSummary);
    long startTimestamp =
        feed.isRecording() && feed.startTimestamp() > feedTimestamp
            ? feed.startTimestamp()
            : callCluster(isContinuous, () -> lease.acquire(getLeaseId(state))).startTimestamp();
    if (startTimestamp <= feedTimestamp) {
      return null;
    }
    if (!feed.isRecording()) {
      lease.release();
    }
    return "the earlier backup ends at "
        + FeedCursor.toInstant(state.resolvedTimestamp())
        + ", and there is a gap to the cluster's oldest change, at "
        + FeedCursor.toInstant(startTimestamp);
  }

  private static String describeScopeChange(FailureReason reason, BackupState state) {
    return (reason == FailureReason.EPOCH_CHANGED
            ? "the cluster has accepted a loss, and may lack commits that the backup has"
            : "the user's key patterns are not those that the backup records")
        + " ("
        + state.describeRestorableRange()
        + ")";
  }

  private long getLeaseId(BackupState state) {
    return destination.computeLeaseId(state.header().backupId());
  }

  public boolean isResumed() {
    return isResumed;
  }

  /**
   * Makes {@link #copyCluster} return with every commit acknowledged before {@code condition}
   * holds.
   */
  public void stopWhen(BooleanSupplier condition) {
    isStopRequested = condition;
  }

  /** Returns whether at most the verification of an earlier run's files remains. */
  public boolean hasCopiedAllCommits() {
    return hasCopiedAllCommits;
  }

  public String describeCopiedKeys() {
    return String.format(
        Locale.ROOT,
        "Backed up %s%,d keys%s",
        isResumed ? "the remaining " : "",
        copiedKeyCount.get(),
        destination.getState().header().isFiltered() ? " that match the user's key patterns" : "");
  }

  /** Copies until the backup is restorable, or if {@code isContinuous} until it is stopped. */
  public void copyCluster(boolean isContinuous) throws IOException, InterruptedException {
    try {
      copyRangesAndChanges(isContinuous);
    } catch (ProbeKvException e) {
      if (e.getReason() != FailureReason.EPOCH_CHANGED
          && e.getReason() != FailureReason.KEY_FILTER_CHANGED) {
        throw e;
      }
      // These changes may be the only copy of lost commits.
      writeChanges();
      destination.finishChanges();
      throw new IllegalStateException(
          describeScopeChange(e.getReason(), destination.getState()) + "; start a new backup", e);
    }
    destination.finishChanges();
  }

  private void copyRangesAndChanges(boolean isContinuous) throws IOException, InterruptedException {
    BackupState state = destination.getState();
    List<Integer> ranges = state.listMissingRanges();
    ProgressReporter progress = new ProgressReporter(messages, "Backing up", ranges.size());
    // The ranges of an earlier run lack the commits that were acknowledged since.
    long endTimestamp =
        isContinuous ? Long.MAX_VALUE : isResumed ? SnapshotScanner.readTimestamp(client) : 0;
    FeedOptions options =
        FeedOptions.DEFAULT
            .withCursor(
                new FeedCursor(
                        state.header().clusterId(),
                        destination.getFeedTimestamp(),
                        state.header().getScope())
                    .toString())
            .withLeaseId(getLeaseId(state));
    ExecutorService thread = Executors.newCachedThreadPool();
    try (Subscription subscription = client.subscribe(options)) {
      ((MergedSubscription) subscription).limitCredit(destination.getFeedCreditBytes());
      Future<Boolean> snapshot =
          thread.submit(
              () -> {
                SlotRanges.processRanges(
                    ranges, threadCount, index -> copyRange(index, progress, isContinuous));
                return true;
              });
      Future<Boolean> verification =
          thread.submit(
              () -> {
                destination.completeRanges(isResumed);
                return true;
              });
      wallClocks.pollServers();
      var unused = thread.submit(wallClocks::pollUntilInterrupted);
      copyChanges(subscription, snapshot, verification, endTimestamp);
      hasCopiedAllCommits = true;
      SlotRanges.awaitResult(verification);
    } finally {
      thread.shutdownNow();
      thread.awaitTermination(15, TimeUnit.SECONDS);
    }
    String interval = restoreIntervals.findInterval(destination.getState().resolvedTimestamp());
    if (interval != null && !isContinuous) {
      throw new IllegalStateException(interval + "; repeat the command once the restore has ended");
    }
  }

  private void copyRange(int rangeIndex, ProgressReporter progress, boolean isContinuous)
      throws IOException {
    AtomicLong keyCount = new AtomicLong();
    BackupBlock.Header header = destination.getState().header();
    // The last page completes the range, so it waits until no further attempt is possible.
    BackupBlock.Keys lastPage =
        SnapshotScanner.scanRange(
            client,
            isContinuous ? CONTINUOUS_SCAN_OPTIONS : SnapshotScanner.OPTIONS,
            SnapshotScanner.ALL_KEYS,
            rangeIndex,
            progress,
            scanner -> {
              keyCount.set(0);
              for (int pageIndex = 0; ; pageIndex++) {
                ScanPage page = Objects.requireNonNull(scanner.readPage());
                header.requireScope(page);
                if (rangeIndex == SlotRanges.findIndex(RestoreIntervals.MARKER_PREFIX)) {
                  page.entries().forEach(BackupRun::refuseRestoreMarker);
                }
                progress.recordKeys(page.entries().size());
                keyCount.addAndGet(page.entries().size());
                BackupBlock.Keys block = BackupBlock.Keys.ofPage(rangeIndex, pageIndex, page);
                if (block.isLast()) {
                  return block;
                }
                destination.writeBlock(block);
              }
            });
    destination.writeBlock(lastPage);
    copiedKeyCount.addAndGet(keyCount.get());
    progress.recordFinishedRange();
  }

  private void copyChanges(
      Subscription subscription, Future<?> snapshot, Future<?> verification, long minEndTimestamp)
      throws IOException, InterruptedException {
    long endTimestamp = minEndTimestamp;
    CompletableFuture<Long> stopTimestamp = null;
    long writeNanos = System.nanoTime();
    long progressNanos = writeNanos;
    long reportNanos = writeNanos - REPORT_INTERVAL_NANOS;
    for (boolean isDone = false; !isDone; ) {
      if (isStopRequested.getAsBoolean() && stopTimestamp == null) {
        // The read waits for every shard, while resolved changes can still be saved.
        stopTimestamp = CompletableFuture.supplyAsync(() -> SnapshotScanner.readTimestamp(client));
      } else if (stopTimestamp != null && stopTimestamp.isDone()) {
        SlotRanges.awaitResult(stopTimestamp);
        endTimestamp = stopTimestamp.join();
      }
      EntryBatch batch = (EntryBatch) subscription.poll(POLL_TIMEOUT);
      bufferBatch(batch);
      boolean isVerified = verification.isDone();
      if (isVerified) {
        SlotRanges.awaitResult(verification);
      }
      if (snapshot.isDone()) {
        SlotRanges.awaitResult(snapshot);
        isDone =
            batch.getResolvedTimestamp()
                >= Math.max(endTimestamp, destination.getState().getEarliestTimestamp());
      }
      long nowNanos = System.nanoTime();
      if (batch.getResolvedTimestamp() > destination.getState().resolvedTimestamp()) {
        progressNanos = nowNanos;
      }
      if (isDone
          || bufferedBytes >= MAX_BUFFERED_BYTES
          || nowNanos - writeNanos
              >= (bufferedEntries.isEmpty() ? IDLE_WRITE_INTERVAL_NANOS : WRITE_INTERVAL_NANOS)) {
        writeNanos = nowNanos;
        writeChanges();
        ((MergedSubscription) subscription).confirmSaved(destination.getSavedTimestamp());
      }
      if (nowNanos - reportNanos >= REPORT_INTERVAL_NANOS
          && reportState(
              subscription,
              isVerified && minEndTimestamp == Long.MAX_VALUE,
              nowNanos - progressNanos >= STALL_NANOS)) {
        reportNanos = nowNanos;
      }
    }
  }

  /** Returns whether there was anything to report. */
  private boolean reportState(Subscription subscription, boolean isContinuous, boolean isStalled) {
    BackupState state = destination.getState();
    String delay = subscription.findDelayReason();
    if (delay == null && isStalled) {
      delay = "a shard has an undecided transaction or no quorum";
    }
    if (isContinuous && state.isRestorable()) {
      String interval = restoreIntervals.findInterval(state.resolvedTimestamp());
      messages.println(
          "The backup is "
              + state.describeRestorableRange()
              + (interval == null ? "" : ", except that " + interval)
              + ".");
    }
    if (delay != null) {
      messages.println("Waiting for changes: " + Printable.escapeText(delay));
    }
    return delay != null || (isContinuous && state.isRestorable());
  }

  private void bufferBatch(EntryBatch batch) {
    long afterTimestamp = destination.getState().resolvedTimestamp();
    for (FeedEntry entry : batch.getEntries()) {
      if (entry.timestamp() > afterTimestamp || entry.isIdlePeriod()) {
        bufferedEntries.add(entry);
        bufferedBytes += entry.getSizeBytes();
        restoreIntervals.addEntry(entry);
      }
    }
    bufferedTimestamp = batch.getResolvedTimestamp();
  }

  private void writeChanges() throws IOException {
    long afterTimestamp = destination.getState().resolvedTimestamp();
    if (bufferedTimestamp > afterTimestamp) {
      for (BackupBlock.Changes block :
          BackupBlock.Changes.ofEntries(afterTimestamp, bufferedEntries, bufferedTimestamp)) {
        destination.writeBlock(block.withWallClock(wallClocks.findLatestSample()));
      }
      bufferedEntries.clear();
      bufferedBytes = 0;
    }
    destination.syncBlocks();
  }

  static void refuseRestoreMarker(ScanEntry entry) {
    if (entry.key().startsWith(RestoreIntervals.MARKER_PREFIX)) {
      throw new IllegalStateException(
          "the cluster holds an incomplete restore; finish it with 'restore --resume', or run 'restore --cancel' and delete the keys that start with "
              + RestoreIntervals.MARKER_PREFIX
              + " to accept the partial data");
    }
  }
}
