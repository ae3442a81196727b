package io.probekv.bench.interference;

import io.probekv.bench.driver.BoundedTasks;
import io.probekv.bench.driver.Namespace;
import io.probekv.bench.driver.ProbeKvDataset;
import io.probekv.bench.driver.Scans;
import io.probekv.bench.payments.Ledger;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A hash tag whose first {@code deletedCount} keys were deleted, and whose last ten remain. */
final class DeletedRange {
  private static final int REMAINING_KEY_COUNT = 10;
  private static final int BATCH_KEYS = 5_000;
  private static final int MAX_CONCURRENT_BATCHES = 4;

  private final ProbeKvClient client;
  private final Ledger ledger;
  private final int deletedCount;
  private final String tag = "{deleted:" + Long.toHexString(new SecureRandom().nextLong()) + "}";
  private boolean isDeleted;

  DeletedRange(ProbeKvClient client, Ledger ledger, int deletedCount) {
    this.client = client;
    this.ledger = ledger;
    this.deletedCount = deletedCount;
  }

  String getTag() {
    return tag;
  }

  /** The first call writes the keys and deletes them. It blocks. */
  void deleteKeys() {
    if (!isDeleted) {
      isDeleted = true;
      writeKeys(deletedCount + REMAINING_KEY_COUNT, key -> new Write.Put(key, new byte[1], 0));
      writeKeys(deletedCount, Write.Delete::new);
    }
  }

  CompletableFuture<?> scanRemainingKeys() {
    return client
        .runTransactionAsync(
            TransactionOptions.READ_ONLY,
            transaction ->
                Scans.findFirstEntries(
                    transaction, Namespace.BENCH.createKey(tag + "k"), REMAINING_KEY_COUNT))
        .thenAccept(
            entries -> {
              if (entries.isEmpty() || !entries.get(0).key().equals(getKey(deletedCount))) {
                ledger.recordViolation(
                    "a scan of " + tag + " did not start at " + getKey(deletedCount));
              }
            });
  }

  private Key getKey(int index) {
    // The offset gives all numbers the same length, so that keys sort by index.
    return Namespace.BENCH.createKey(tag + "k" + (1_000_000_000L + index));
  }

  private void writeKeys(int keyCount, Function<Key, Write> writeFactory) {
    BoundedTasks tasks = new BoundedTasks(MAX_CONCURRENT_BATCHES);
    for (int start = 0; start < keyCount; start += BATCH_KEYS) {
      List<Write> writes =
          IntStream.range(start, Math.min(keyCount, start + BATCH_KEYS))
              .mapToObj(this::getKey)
              .map(writeFactory)
              .toList();
      tasks.submitTask(() -> ProbeKvDataset.writeFenced(client, writes));
    }
    tasks.awaitTasks();
  }
}
