package io.probekv.cli.backup;

import io.probekv.client.AsyncTransaction;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.Limits;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.Write;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Writes a backup's entries in a bounded number of concurrent single-shard transactions. */
final class BackupLoader {
  private static final int MAX_BATCH_KEYS = 1000;
  private static final int TARGET_BATCH_BYTES = 256 << 10;
  private static final int MAX_PENDING_BATCHES = 16;

  /** Repeating a batch is harmless, so an unknown outcome may be retried. */
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT
          .withLabel("restore")
          .withIdempotent(true)
          .withRetryTimeout(Duration.ofMinutes(2));

  private record PendingBatch(
      List<ScanEntry> entries, CompletableFuture<Integer> writtenKeyCount) {}

  private final ArrayDeque<PendingBatch> pendingBatches = new ArrayDeque<>();
  private final ProbeKvClient client;
  private final ProgressReporter progress;
  private long writtenKeyCount;

  BackupLoader(ProbeKvClient client, ProgressReporter progress) {
    this.client = client;
    this.progress = progress;
  }

  /** Starts to write {@code entries}, which are in slot order. */
  void loadEntries(List<ScanEntry> entries) {
    for (int end = 0; end < entries.size(); ) {
      int start = end;
      int endSlot = client.getClusterMap().findShard(entries.get(start).key().getSlot()).endSlot();
      for (int sizeBytes = 0;
          end < Math.min(entries.size(), start + MAX_BATCH_KEYS)
              && sizeBytes < TARGET_BATCH_BYTES
              && entries.get(end).key().getSlot() < endSlot;
          end++) {
        sizeBytes += entries.get(end).key().getBytes().length + entries.get(end).value().length;
      }
      awaitBatches(MAX_PENDING_BATCHES - 1);
      List<ScanEntry> batch = entries.subList(start, end);
      pendingBatches.add(
          new PendingBatch(
              batch,
              client.runTransactionAsync(
                  OPTIONS,
                  transaction ->
                      CompletableFuture.completedFuture(
                          writeUnexpiredEntries(transaction, batch)))));
    }
  }

  /** Waits until at most {@code maxPendingCount} batches are uncommitted. */
  void awaitBatches(int maxPendingCount) {
    while (pendingBatches.size() > maxPendingCount) {
      PendingBatch batch = pendingBatches.remove();
      try {
        writtenKeyCount += batch.writtenKeyCount.join();
      } catch (CompletionException e) {
        throw new IllegalStateException(
            "the restore is incomplete; run it again with --overwrite: "
                + Objects.requireNonNullElse(e.getCause(), e).getMessage(),
            e);
      }
      progress.recordEntries(batch.entries);
    }
  }

  long getWrittenKeyCount() {
    return writtenKeyCount;
  }

  private static int writeUnexpiredEntries(AsyncTransaction transaction, List<ScanEntry> entries) {
    long nowMs = System.currentTimeMillis();
    int keyCount = 0;
    for (ScanEntry entry : entries) {
      long ttlMs =
          entry.expiresAtMicros() == 0
              ? 0
              : Math.min(Limits.MAX_TTL_MS, entry.expiresAtMicros() / 1000 + 1 - nowMs);
      if (entry.expiresAtMicros() == 0 || ttlMs > 0) {
        transaction.write(new Write.Put(entry.key(), entry.value(), ttlMs));
        keyCount++;
      }
    }
    return keyCount;
  }
}
