package io.probekv.cli.backup;

import io.probekv.client.AsyncTransaction;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.TransactionOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Writes a range's entries in a bounded number of concurrent transactions. Each writes only absent
 * keys, of one shard, and adds their count to the restore's marker.
 */
final class BackupLoader {
  private static final int MAX_BATCH_KEYS = 1000;
  private static final int TARGET_BATCH_BYTES = 256 << 10;
  private static final int MAX_PENDING_BATCHES = 3;

  /** Repeating a transaction of a restore is harmless, so an unknown outcome may be retried. */
  static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT
          .withLabel("restore")
          .withIdempotent(true)
          .withBoundedConcurrency(true)
          .withRetryTimeout(Duration.ofMinutes(2));

  private record PendingBatch(List<BackupEntry> entries, CompletableFuture<Long> commit) {}

  private final ArrayDeque<PendingBatch> pendingBatches = new ArrayDeque<>();
  private final ProbeKvClient client;
  private final ProgressReporter progress;
  private final RestoreMarker marker;

  BackupLoader(ProbeKvClient client, RestoreMarker marker, ProgressReporter progress) {
    this.marker = marker;
    this.client = client;
    this.progress = progress;
  }

  /** Writes every key of a range, and waits for the commits. */
  void loadRange(RangeReader reader) throws IOException {
    for (BackupEntry entry = reader.readEntry(); entry != null; ) {
      int endSlot = client.getClusterMap().findShard(entry.key().getSlot()).endSlot();
      List<BackupEntry> batch = new ArrayList<>();
      for (int sizeBytes = 0;
          entry != null
              && batch.size() < MAX_BATCH_KEYS
              && sizeBytes < TARGET_BATCH_BYTES
              && entry.key().getSlot() < endSlot;
          entry = reader.readEntry()) {
        sizeBytes += entry.key().getBytes().length + entry.value().length;
        batch.add(entry);
      }
      awaitBatches(MAX_PENDING_BATCHES - 1);
      pendingBatches.add(
          new PendingBatch(
              batch,
              client.runTransactionAsync(
                  OPTIONS, transaction -> writeAbsentEntries(transaction, batch))));
    }
    awaitBatches(0);
    progress.recordFinishedRange();
  }

  /** Waits until at most {@code maxPendingCount} batches are uncommitted. */
  private void awaitBatches(int maxPendingCount) {
    while (pendingBatches.size() > maxPendingCount) {
      PendingBatch batch = pendingBatches.remove();
      try {
        batch.commit.join();
      } catch (CompletionException e) {
        throw new IllegalStateException(
            "the restore is incomplete; run it again with --resume: "
                + Objects.requireNonNullElse(e.getCause(), e).getMessage(),
            e);
      }
      progress.recordKeys(batch.entries.size());
    }
  }

  private CompletableFuture<Long> writeAbsentEntries(
      AsyncTransaction transaction, List<BackupEntry> entries) {
    return transaction
        .getAllForUpdate(entries.stream().map(BackupEntry::key).toList())
        .thenApply(values -> bufferWrites(transaction, entries, values));
  }

  /** Returns the number of keys written. */
  private long bufferWrites(
      AsyncTransaction transaction, List<BackupEntry> entries, List<byte @Nullable []> values) {
    long[] keyCounts = new long[RestoreMarker.TTL_CLASS_COUNT];
    for (int i = 0; i < entries.size(); i++) {
      if (values.get(i) == null) {
        transaction.write(entries.get(i).toWrite());
        keyCounts[RestoreMarker.getTtlClass(entries.get(i).ttlMs())]++;
      }
    }
    for (int ttlClass = 0; ttlClass < keyCounts.length; ttlClass++) {
      if (keyCounts[ttlClass] > 0) {
        transaction.add(marker.getCounterKey(ttlClass), keyCounts[ttlClass]);
      }
    }
    return Arrays.stream(keyCounts).sum();
  }
}
