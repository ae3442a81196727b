package io.probekv.bench.driver;

import io.probekv.client.ProbeKvClient;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs single operations through the Java client, where a pipeline is a set of concurrent calls.
 */
public final class ProbeKvKeyValueTarget implements KeyValueTarget {
  private final ProbeKvClient client;

  public ProbeKvKeyValueTarget(ProbeKvClient client) {
    this.client = client;
  }

  @Override
  public CompletableFuture<?> writeAtomically(List<Write.Put> puts) {
    return client.writeAsync(puts);
  }

  @Override
  public CompletableFuture<List<byte @Nullable []>> readAtomically(List<Key> keys) {
    return client.getAllAsync(keys);
  }

  @Override
  public CompletableFuture<List<byte @Nullable []>> lockAndRead(List<Key> keys) {
    return client.runTransactionAsync(transaction -> transaction.getAll(keys));
  }

  @Override
  public CompletableFuture<?> writePipelined(List<Write.Put> puts) {
    return combineFutures(puts.stream().map(put -> client.writeAsync(List.of(put))).toList());
  }

  @Override
  public CompletableFuture<List<byte @Nullable []>> readPipelined(List<Key> keys) {
    var reads = keys.stream().map(key -> client.getAllAsync(List.of(key))).toList();
    return combineFutures(reads)
        .thenApply(
            unused -> {
              List<byte @Nullable []> values = new ArrayList<>();
              reads.forEach(read -> values.addAll(read.join()));
              return values;
            });
  }

  @Override
  public CompletableFuture<?> incrementPipelined(List<Key> keys) {
    return combineFutures(keys.stream().map(this::incrementCounter).toList());
  }

  private CompletableFuture<?> incrementCounter(Key key) {
    return client.runTransactionAsync(
        transaction ->
            transaction
                .getLongForUpdate(key)
                .thenAccept(value -> transaction.putLong(key, value + 1)));
  }

  private static CompletableFuture<?> combineFutures(List<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }
}
