package io.probekv.backup;

import io.probekv.client.ProbeKvClient;
import io.probekv.client.internal.ShardControl;
import io.probekv.protocol.WriteList;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/** Writes the keys of a restore point to a cluster whose write mode the restore owns. */
final class RangeLoader {
  private static final int TARGET_BATCH_BYTES = 256 << 10;
  private static final int MAX_BATCH_KEYS = 4096;
  private static final int MAX_PENDING_BATCHES = 3;
  private static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(10);

  private final ShardControl shards;
  private final RestorePoint point;
  private final long ownerId;
  private final IntConsumer onKeysLoaded;

  RangeLoader(ProbeKvClient client, RestorePoint point, long ownerId, IntConsumer onKeysLoaded) {
    shards = ShardControl.of(client);
    this.point = point;
    this.ownerId = ownerId;
    this.onKeysLoaded = onKeysLoaded;
  }

  /** Returns the range's number of keys, once all are committed. Thread-safe. */
  long loadRange(int rangeIndex) throws IOException {
    RangeReader reader = point.openRange(rangeIndex);
    ArrayDeque<CompletableFuture<?>> pendingBatches = new ArrayDeque<>();
    long keyCount = 0;
    for (BackupEntry entry = reader.readEntry(); entry != null; ) {
      WriteList.Builder builder = new WriteList.Builder();
      int sizeBytes = 0;
      for (int i = 0; entry != null && i < MAX_BATCH_KEYS && sizeBytes < TARGET_BATCH_BYTES; i++) {
        builder.append(entry.toWrite());
        sizeBytes += entry.key().getKeyLength() + entry.value().length;
        entry = reader.readEntry();
      }
      WriteList batch = builder.build();
      keyCount += batch.size();
      awaitBatches(pendingBatches, MAX_PENDING_BATCHES - 1);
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
