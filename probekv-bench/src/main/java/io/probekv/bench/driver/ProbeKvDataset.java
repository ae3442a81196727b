package io.probekv.bench.driver;

import io.probekv.client.ProbeKvClient;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ShardInfo;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Loads and reads accounts in parallel batches, each of which touches one shard. */
public final class ProbeKvDataset implements Dataset {
  private static final int BATCH_KEYS = 2_000;
  private final ProbeKvClient client;
  private final Accounts accounts;
  private final int machineCount;

  /** {@code machineCount} bench processes load or audit at the same time. */
  public ProbeKvDataset(ProbeKvClient client, Accounts accounts, int machineCount) {
    this.machineCount = machineCount;
    this.client = client;
    this.accounts = accounts;
  }

  @Override
  public void loadAccounts(int firstId, int endId, LongConsumer progress) {
    forEachBatch(
        IntStream.range(firstId, endId),
        accounts::getBalanceKey,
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
        IntStream.range(firstId, endId),
        accounts::getBalanceKey,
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
        IntStream.range(firstId, endId),
        accounts::getBalanceKey,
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
    AtomicInteger count = new AtomicInteger();
    forEachBatch(
        IntStream.range(0, recordIds.size()),
        index -> accounts.getRecordKey(recordIds.get(index)),
        BATCH_KEYS,
        indexes ->
            readBatch(
                    indexes
                        .intStream()
                        .mapToObj(recordIds::get)
                        .map(accounts::getRecordKey)
                        .toList())
                .thenAccept(
                    values ->
                        count.addAndGet((int) values.stream().filter(Objects::nonNull).count())));
    return count.get();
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

  /** Groups {@code ids} by the shard of their keys, and runs {@code action} for each batch. */
  private void forEachBatch(
      IntStream ids,
      IntFunction<Key> keyOfId,
      int batchSize,
      Function<IntList, CompletableFuture<?>> action) {
    ClusterMap map = client.getClusterMap();
    Int2ObjectOpenHashMap<IntArrayList> idsBySlot = new Int2ObjectOpenHashMap<>();
    ids.forEach(
        id ->
            idsBySlot
                .computeIfAbsent(
                    map.findShard(keyOfId.apply(id).getSlot()).firstSlot(),
                    unused -> new IntArrayList())
                .add(id));
    BatchScheduler scheduler = new BatchScheduler(machineCount);
    for (ShardInfo shard : map.shards()) {
      IntList shardIds = idsBySlot.getOrDefault(shard.firstSlot(), new IntArrayList());
      for (int start = 0; start < shardIds.size(); start += batchSize) {
        IntList batch = shardIds.subList(start, Math.min(shardIds.size(), start + batchSize));
        scheduler.addBatch(shard.leaderHint(), () -> action.apply(batch));
      }
    }
    scheduler.runBatches();
  }
}
