package io.probekv.bench.driver;

import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Maps the accounts and records of an attempt to probekv's keys, for both client protocols. */
public abstract class KeyAttempt extends KeyWriter implements TargetTransaction {
  protected KeyAttempt(Accounts accounts, Consumer<Write> output) {
    super(accounts, output);
  }

  /** Locks {@code keys} exclusively and returns their values. */
  protected abstract CompletableFuture<List<byte @Nullable []>> lockKeys(List<Key> keys);

  @Override
  public final CompletableFuture<FirstRead> lockBalanceAndRecord(int accountId, RecordId recordId) {
    return lockKeys(List.of(accounts.getBalanceKey(accountId), accounts.getRecordKey(recordId)))
        .thenApply(values -> new FirstRead(Dataset.parseBalance(values.get(0)), values.get(1)));
  }

  @Override
  public final CompletableFuture<FirstRead> lockRecord(RecordId recordId) {
    return lockKeys(List.of(accounts.getRecordKey(recordId)))
        .thenApply(values -> new FirstRead(0, values.get(0)));
  }

  @Override
  public final CompletableFuture<Long> lockBalance(int accountId) {
    return lockKeys(List.of(accounts.getBalanceKey(accountId)))
        .thenApply(values -> Dataset.parseBalance(values.get(0)));
  }
}
