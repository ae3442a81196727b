package io.probekv.bench.driver;

import io.probekv.bench.generator.BoundedTasks;
import io.probekv.client.ProbeKvClient;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.cluster.ClusterMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Loads and reads accounts in parallel batches, each of which touches one shard. */
public final class ProbeKvDataset implements Dataset {
  private static final int BATCH_KEYS = 2_000;
  private static final int MAX_CONCURRENT_BATCHES = 48;
  private final ProbeKvClient client;
  private final Accounts accounts;

  public ProbeKvDataset(ProbeKvClient client, Accounts accounts) {
    this.client = client;
    this.accounts = accounts;
  }

  @Override
  public void loadAccounts(int firstId, int endId, LongConsumer progress) {
    forEachBatch(
        firstId,
        endId,
        BATCH_KEYS,
        accountIds ->
            writeBatch(
                accountIds
                    .intStream()
                    .<Write>mapToObj(
                        id ->
                            new Write.Put(
                                accounts.getBalanceKey(id),
                                Decimals.formatLong(accounts.getKind(id).getInitialBalance()),
                                0))
                    .toList(),
                progress));
  }

  @Override
  public void loadOldRecords(
      int firstId, int endId, int recordsPerCustomer, LongConsumer progress) {
    forEachBatch(
        firstId,
        endId,
        Math.max(1, BATCH_KEYS / recordsPerCustomer),
        customerIds -> {
          List<Write> writes = new ArrayList<>(BATCH_KEYS);
          customerIds
              .intStream()
              .forEach(
                  customerId -> {
                    for (int i = 0; i < recordsPerCustomer; i++) {
                      RecordId recordId =
                          new RecordId(customerId, (long) customerId * recordsPerCustomer + i);
                      writes.add(
                          new Write.Put(
                              accounts.getRecordKey(recordId), recordId.encodeValue(0), 0));
                    }
                  });
          return writeBatch(writes, progress);
        });
  }

  @Override
  public long[] readBalances(int firstId, int endId) {
    long[] balances = new long[endId - firstId];
    forEachBatch(
        firstId,
        endId,
        BATCH_KEYS,
        accountIds ->
            readBatch(accountIds.intStream().mapToObj(accounts::getBalanceKey).toList())
                .thenAccept(
                    values -> {
                      for (int i = 0; i < accountIds.size(); i++) {
                        balances[accountIds.getInt(i) - firstId] =
                            Dataset.parseBalance(values.get(i));
                      }
                    }));
    return balances;
  }

  @Override
  public int countRecords(List<RecordId> recordIds) {
    // Sorted by slot, so that a batch touches few shards.
    List<Key> keys = recordIds.stream().map(accounts::getRecordKey).sorted().toList();
    int count = 0;
    for (int start = 0; start < keys.size(); start += BATCH_KEYS) {
      count +=
          (int)
              readBatch(keys.subList(start, Math.min(keys.size(), start + BATCH_KEYS)))
                  .join()
                  .stream()
                  .filter(Objects::nonNull)
                  .count();
    }
    return count;
  }

  private CompletableFuture<List<byte @Nullable []>> readBatch(List<Key> keys) {
    return Retries.retryIdempotent(() -> client.getAllAsync(keys));
  }

  private CompletableFuture<?> writeBatch(List<Write> writes, LongConsumer progress) {
    return writeFenced(client, writes).thenRun(() -> progress.accept(writes.size()));
  }

  /**
   * Commits {@code writes} with retries. The lock on the first key fences an attempt with an
   * unknown outcome, which could otherwise commit after its retry and overwrite later writes.
   */
  public static CompletableFuture<?> writeFenced(ProbeKvClient client, List<Write> writes) {
    return Retries.retryIdempotent(
        () ->
            client.runTransactionAsync(
                transaction ->
                    transaction
                        .getAllForUpdate(List.of(writes.get(0).key()))
                        .thenRun(() -> writes.forEach(transaction::write))));
  }

  private void forEachBatch(
      int firstId, int endId, int batchSize, Function<IntArrayList, CompletableFuture<?>> action) {
    ClusterMap map = client.getClusterMap();
    BoundedTasks tasks =
        new BoundedTasks(Math.min(MAX_CONCURRENT_BATCHES, 2 * map.shards().size()));
    AtomicLong finishedCount = new AtomicLong();
    Consumer<IntArrayList> submitBatch =
        batch ->
            tasks.submitTask(
                () -> Retries.retryWhileProgressing(() -> action.apply(batch), finishedCount));
    Int2ObjectOpenHashMap<IntArrayList> batchesByShard = new Int2ObjectOpenHashMap<>();
    for (int accountId = firstId; accountId < endId; accountId++) {
      int shardId = map.findShard(accounts.getBalanceKey(accountId).getSlot()).id();
      IntArrayList batch = batchesByShard.computeIfAbsent(shardId, unused -> new IntArrayList());
      batch.add(accountId);
      if (batch.size() == batchSize) {
        batchesByShard.remove(shardId);
        submitBatch.accept(batch);
      }
    }
    batchesByShard.values().forEach(submitBatch);
    tasks.awaitTasks();
  }
}
