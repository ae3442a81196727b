package io.probekv.cli.backup;

import io.probekv.client.AsyncTransaction;
import io.probekv.client.ProbeKvClient;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes ranges' entries in a bounded number of concurrent transactions. Each writes only absent
 * keys, of one shard, and records them in the restore's marker. No key with a TTL is written twice.
 */
final class BackupLoader {
  private static final int MAX_BATCH_KEYS = 1000;
  private static final int TARGET_BATCH_BYTES = 256 << 10;
  private static final int MAX_PENDING_BATCHES = 3;

  /** Less than a transaction's idle timeout. */
  private static final long DELETE_CHECK_TIMEOUT_SECONDS = 10;

  /** Blocks until a batch may be written to the shard that ends at {@code endSlot}. */
  interface BatchPacer {
    void awaitCapacity(int endSlot, int sizeBytes) throws IOException;
  }

  private record PendingBatch(List<BackupEntry> entries, CompletableFuture<Long> commit) {}

  private final ArrayDeque<PendingBatch> pendingBatches = new ArrayDeque<>();
  private final ProbeKvClient client;
  private final ProgressReporter progress;
  private final RestoreMarker marker;
  private final BatchPacer pacer;
  private final Supplier<CompletableFuture<Boolean>> deleteCheck;

  BackupLoader(
      ProbeKvClient client,
      RestoreMarker marker,
      ProgressReporter progress,
      BatchPacer pacer,
      Supplier<CompletableFuture<Boolean>> deleteCheck) {
    this.deleteCheck = deleteCheck;
    this.pacer = pacer;
    this.marker = marker;
    this.client = client;
    this.progress = progress;
  }

  /** Writes every key of a range. The last commits may remain for {@link #awaitBatches}. */
  void loadRange(int rangeIndex, RangeReader reader) throws IOException {
    Key progressKey = marker.getProgressKey(rangeIndex);
    long expiringKeyCount = 0;
    for (BackupEntry entry = reader.readEntry(); entry != null; ) {
      int endSlot = client.getClusterMap().findShard(entry.key().getSlot()).endSlot();
      List<BackupEntry> batch = new ArrayList<>();
      int sizeBytes = 0;
      for (;
          entry != null
              && batch.size() < MAX_BATCH_KEYS
              && sizeBytes < TARGET_BATCH_BYTES
              && entry.key().getSlot() < endSlot;
          entry = reader.readEntry()) {
        sizeBytes += entry.key().getBytes().length + entry.value().length;
        batch.add(entry);
      }
      long batchExpiringCount = batch.stream().filter(each -> !each.isPersistent()).count();
      expiringKeyCount += batchExpiringCount;
      long endProgress = batchExpiringCount == 0 ? 0 : expiringKeyCount;
      awaitBatches(endProgress > batchExpiringCount ? 0 : MAX_PENDING_BATCHES - 1);
      pacer.awaitCapacity(endSlot, sizeBytes);
      pendingBatches.add(new PendingBatch(batch, commitBatch(batch, progressKey, endProgress)));
    }
    // Otherwise the thread would take its next range, and then wait for a batch of this one.
    awaitBatches(MAX_PENDING_BATCHES - 1);
    progress.recordFinishedRange();
  }

  /** While the change feed is stalled, it waits without the batch's locks. */
  private CompletableFuture<Long> commitBatch(
      List<BackupEntry> batch, Key progressKey, long endProgress) {
    return RestoreTransactions.runTransaction(
            client, transaction -> writeAbsentEntries(transaction, batch, progressKey, endProgress))
        .exceptionallyCompose(
            error ->
                RestoreTransactions.getCause(error) instanceof TimeoutException
                    ? deleteCheck
                        .get()
                        .thenCompose(unused -> commitBatch(batch, progressKey, endProgress))
                    : CompletableFuture.failedFuture(error));
  }

  /** Waits until at most {@code maxPendingCount} batches are uncommitted. */
  void awaitBatches(int maxPendingCount) {
    while (pendingBatches.size() > maxPendingCount) {
      PendingBatch batch = pendingBatches.remove();
      try {
        batch.commit.join();
      } catch (CompletionException e) {
        if (e.getCause() instanceof IllegalStateException conflict) {
          throw conflict;
        }
        throw new IllegalStateException(
            "the restore is incomplete; run it again with --resume: "
                + Objects.requireNonNullElse(e.getCause(), e).getMessage(),
            e);
      }
      progress.recordKeys(batch.entries.size());
    }
  }

  /** {@code endProgress} is the range's progress after this batch, or 0 if no entry has a TTL. */
  private CompletableFuture<Long> writeAbsentEntries(
      AsyncTransaction transaction, List<BackupEntry> entries, Key progressKey, long endProgress) {
    List<Key> keys = new ArrayList<>(entries.stream().map(BackupEntry::key).toList());
    if (endProgress != 0) {
      keys.add(progressKey);
    }
    return transaction
        .getAllForUpdate(keys)
        // An application may have deleted an absent key, or let it expire, before these locks.
        .thenCompose(
            values ->
                deleteCheck
                    .get()
                    .orTimeout(DELETE_CHECK_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .thenApply(unused -> values))
        .thenCompose(
            values ->
                transaction
                    .get(marker.getRunKey())
                    .thenAccept(marker::requireOwnRun)
                    .thenApply(
                        unused ->
                            bufferWrites(transaction, entries, values, progressKey, endProgress)));
  }

  /** Returns the number of persistent keys written. */
  private long bufferWrites(
      AsyncTransaction transaction,
      List<BackupEntry> entries,
      List<byte @Nullable []> values,
      Key progressKey,
      long endProgress) {
    long persistentKeyCount = 0;
    long hashSum = 0;
    // The batches of a resumed restore can have other bounds, so only a suffix may be new.
    long unloadedCount =
        endProgress != 0
            ? endProgress - Decimals.parseLong(values.get(entries.size())).orElse(0)
            : 0;
    if (unloadedCount > 0) {
      transaction.write(new Write.Put(progressKey, Decimals.formatLong(endProgress), 0));
    }
    for (int i = entries.size() - 1; i >= 0; i--) {
      BackupEntry entry = entries.get(i);
      if (entry.isPersistent() && values.get(i) == null) {
        transaction.write(entry.toWrite());
        persistentKeyCount++;
        hashSum += RestoreMarker.hashKey(entry.key());
      } else if (!entry.isPersistent() && unloadedCount-- > 0) {
        if (values.get(i) != null) {
          throw RestoreAudit.createConflict("key " + entry.key() + " was written");
        }
        transaction.write(entry.toWrite());
      }
    }
    if (persistentKeyCount > 0) {
      transaction.add(marker.getCounterKey(), persistentKeyCount);
      transaction.add(marker.getHashSumKey(), hashSum);
    }
    return persistentKeyCount;
  }
}
