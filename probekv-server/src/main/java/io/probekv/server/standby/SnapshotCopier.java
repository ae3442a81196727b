package io.probekv.server.standby;

import io.probekv.client.ProbeKvClient;
import io.probekv.client.ScanPage;
import io.probekv.client.TransactionOptions;
import io.probekv.client.internal.Conversions;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.SlotCursor;
import io.probekv.protocol.SnapshotInfo;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.ScopeChanges;
import io.probekv.protocol.control.ShardResult;
import io.probekv.protocol.control.StandbyControl;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Copies one partition's ranges of slots from the primary's snapshot into the standby. */
final class SnapshotCopier {
  private static final int RANGE_BITS = Integer.numberOfTrailingZeros(StandbyControl.RANGE_COUNT);
  private static final int SLOTS_PER_RANGE = Key.SLOT_COUNT / StandbyControl.RANGE_COUNT;
  private static final int CONCURRENT_RANGE_COUNT = 8;

  /** A range that is being copied. Its cursor outlasts a failure. */
  private static final class Range {
    byte @Nullable [] cursor;
  }

  private final StandbyWorker worker;
  private final List<Range> ranges = new ArrayList<>();
  private int copiedCount;

  SnapshotCopier(StandbyWorker worker) {
    this.worker = worker;
  }

  int getCopiedCount() {
    return copiedCount;
  }

  /** Copies the next few ranges, and returns false if none was left. */
  CompletableFuture<Boolean> copyRanges() {
    if (ranges.isEmpty()) {
      startRanges(worker.getControl());
    }
    CompletableFuture<?>[] copies =
        ranges.stream().map(this::copyPages).toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(copies)
        .thenApply(
            unused -> {
              copiedCount += ranges.size();
              ranges.clear();
              return copies.length > 0;
            });
  }

  private void startRanges(StandbyControl control) {
    int partitionIndex = worker.partitionIndex;
    int partitionCount = control.getPlan().pullerSlots().size();
    copiedCount = Math.max(copiedCount, control.progress().copiedCounts().get(partitionIndex));
    int rangeCount =
        (StandbyControl.RANGE_COUNT - partitionIndex + partitionCount - 1) / partitionCount;
    int endCount = Math.min(copiedCount + CONCURRENT_RANGE_COUNT, rangeCount);
    for (int i = copiedCount; i < endCount; i++) {
      // With its bits reversed, consecutive ranges are far apart, and so on different shards.
      int index =
          Integer.reverse(i * partitionCount + partitionIndex) >>> (Integer.SIZE - RANGE_BITS);
      Range range = new Range();
      range.cursor = SlotCursor.ofRange(index * SLOTS_PER_RANGE, (index + 1) * SLOTS_PER_RANGE);
      ranges.add(range);
    }
  }

  private CompletableFuture<?> copyPages(Range range) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    copyNextPage(range, result);
    return result;
  }

  private void copyNextPage(Range range, CompletableFuture<Boolean> result) {
    byte[] cursor = range.cursor;
    if (cursor == null) {
      result.complete(true);
      return;
    }
    var unused =
        readPage(cursor)
            .thenCompose(page -> loadEntries(page.entries()).thenApply(results -> page))
            .whenComplete(
                (page, error) -> {
                  if (error != null) {
                    result.completeExceptionally(error);
                  } else {
                    worker.clearError();
                    range.cursor = page.nextCursor();
                    copyNextPage(range, result);
                  }
                });
  }

  private CompletableFuture<ScanPage> readPage(byte[] cursor) {
    StandbyControl control = worker.getControl();
    String name = SourceConnection.getSnapshotName(control.id());
    TransactionOptions options =
        TransactionOptions.READ_ONLY
            .withLabel("standby")
            .withSnapshot(name, control.getPlan().snapshotTimestamp());
    return worker.callSource(
        client ->
            client
                .runTransactionAsync(
                    options,
                    transaction ->
                        transaction.scanPage(Key.of(""), cursor, Limits.MAX_SCAN_PAGE_KEYS))
                .exceptionallyCompose(error -> explainReadError(client, name, error))
                .thenApply(page -> requireSourceScope(control, page)));
  }

  private static ScanPage requireSourceScope(StandbyControl control, ScanPage page) {
    Reply.Failure change = ScopeChanges.findChange(Puller.getSourceScope(control), page.scope());
    if (change != null) {
      throw Puller.explainScopeChange(Conversions.toException(change));
    }
    return page;
  }

  private static CompletableFuture<ScanPage> explainReadError(
      ProbeKvClient client, String name, Throwable error) {
    return client
        .getSnapshotAdmin()
        .listAsync()
        .thenCompose(
            snapshots ->
                CompletableFuture.failedFuture(
                    snapshots.stream()
                            .filter(snapshot -> snapshot.state() != SnapshotInfo.State.DROPPED)
                            .anyMatch(snapshot -> snapshot.name().equals(name))
                        ? error
                        : new StandbyBrokenException(
                            "the primary no longer has the snapshot " + name)));
  }

  private CompletableFuture<List<ShardResult>> loadEntries(List<ScanEntry> entries) {
    List<Write.Put> puts =
        entries.stream()
            .map(entry -> new Write.Put(entry.key(), entry.value(), entry.ttlMs(), entry.kind()))
            .toList();
    return worker.shards.loadWrites(
        worker.standbyId, WriteList.copyOf(puts), StandbyWorker.REQUEST_TIMEOUT);
  }
}
