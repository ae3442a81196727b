package io.probekv.backup;

import io.probekv.client.ProbeKvClient;
import io.probekv.client.internal.ShardControl;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteList;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/** Writes the keys of a restore point to a cluster whose write mode the restore owns. */
final class RangeLoader {
  /** Its encoding fits the buffers that a connection and a shard's log reuse. */
  private static final int TARGET_BATCH_BYTES = 96 << 10;

  private static final int MAX_BATCH_KEYS = 4096;
  private static final int TARGET_PENDING_BYTES = 768 << 10;
  private static final int MIN_PENDING_BATCHES = 2;
  private static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(10);

  private final ProbeKvClient client;
  private final ShardControl shards;
  private final RestorePoint point;
  private final long ownerId;
  private final IntConsumer onKeysLoaded;

  RangeLoader(ProbeKvClient client, RestorePoint point, long ownerId, IntConsumer onKeysLoaded) {
    this.client = client;
    shards = ShardControl.of(client);
    this.point = point;
    this.ownerId = ownerId;
    this.onKeysLoaded = onKeysLoaded;
  }

  /** Like {@link #loadRange}, and throws unless the cluster's range then equals the backup's. */
  long loadAndCompareRange(int rangeIndex, long startTimestamp, ProgressReporter progress)
      throws IOException {
    long keyCount = loadRange(rangeIndex);
    RangeComparer.compareRange(client, point, rangeIndex, startTimestamp, progress);
    return keyCount;
  }

  /** Returns the range's number of keys, once all are committed. Thread-safe. */
  long loadRange(int rangeIndex) throws IOException {
    RangeReader reader = point.openRange(rangeIndex);
    ArrayDeque<CompletableFuture<?>> pendingBatches = new ArrayDeque<>();
    long keyCount = 0;
    for (BackupEntry entry = reader.readEntry(); entry != null; ) {
      List<Write> writes = new ArrayList<>();
      int sizeBytes = 0;
      while (entry != null && writes.size() < MAX_BATCH_KEYS && sizeBytes < TARGET_BATCH_BYTES) {
        writes.add(entry.toWrite());
        sizeBytes += entry.key().getKeyLength() + entry.value().length;
        entry = reader.readEntry();
      }
      WriteList batch = WriteList.copyOf(writes);
      keyCount += batch.size();
      awaitBatches(
          pendingBatches,
          Math.max(
                  MIN_PENDING_BATCHES,
                  TARGET_PENDING_BYTES / Math.max(sizeBytes, TARGET_BATCH_BYTES))
              - 1);
      pendingBatches.add(
          shards
              .loadWrites(ownerId, batch, OUTAGE_TIMEOUT)
              .thenRun(() -> onKeysLoaded.accept(batch.size())));
    }
    awaitBatches(pendingBatches, 0);
    return keyCount;
  }

  private static void awaitBatches(
      ArrayDeque<CompletableFuture<?>> pendingBatches, int maxPendingCount) throws IOException {
    while (pendingBatches.size() > maxPendingCount) {
      SlotRanges.awaitValue(pendingBatches.remove());
    }
  }
}
