package io.probekv.bench.driver;

import io.probekv.client.AsyncTransaction;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Write;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Runs transactions through the Java client, with its retry policy. The caller closes the client.
 */
public final class ProbeKvTarget implements Target {
  private static final TransactionOptions IDEMPOTENT =
      TransactionOptions.DEFAULT.withIdempotent(true);
  private final ProbeKvClient client;
  private final Accounts accounts;

  public ProbeKvTarget(ProbeKvClient client, Accounts accounts) {
    this.client = client;
    this.accounts = accounts;
  }

  @Override
  public <T> CompletableFuture<T> runTransaction(
      Options options, Function<TargetTransaction, CompletableFuture<T>> body) {
    TransactionOptions clientOptions =
        IDEMPOTENT.withLabel(options.label()).withAbortListener(options.abortListener());
    if (options.lockTimeoutMs() > 0) {
      clientOptions = clientOptions.withLockTimeout(Duration.ofMillis(options.lockTimeoutMs()));
    }
    return client.runTransactionAsync(
        clientOptions, transaction -> body.apply(new Attempt(transaction)));
  }

  @Override
  public CompletableFuture<Long> readBalance(int accountId) {
    return client
        .getAllAsync(List.of(accounts.getBalanceKey(accountId)))
        .thenApply(values -> Dataset.parseBalance(values.get(0)));
  }

  @Override
  public void close() {}

  private final class Attempt implements TargetTransaction {
    private final AsyncTransaction transaction;

    Attempt(AsyncTransaction transaction) {
      this.transaction = transaction;
    }

    @Override
    public CompletableFuture<FirstRead> lockBalanceAndRecord(int accountId, RecordId recordId) {
      return transaction
          .getAllForUpdate(
              List.of(accounts.getBalanceKey(accountId), accounts.getRecordKey(recordId)))
          .thenApply(values -> new FirstRead(Dataset.parseBalance(values.get(0)), values.get(1)));
    }

    @Override
    public CompletableFuture<FirstRead> lockRecord(RecordId recordId) {
      return transaction
          .getAllForUpdate(List.of(accounts.getRecordKey(recordId)))
          .thenApply(values -> new FirstRead(0, values.get(0)));
    }

    @Override
    public CompletableFuture<Long> lockBalance(int accountId) {
      return transaction
          .getAllForUpdate(List.of(accounts.getBalanceKey(accountId)))
          .thenApply(values -> Dataset.parseBalance(values.get(0)));
    }

    @Override
    public void putBalance(int accountId, long balance) {
      transaction.write(
          new Write.Put(accounts.getBalanceKey(accountId), Decimals.formatLong(balance), 0));
    }

    @Override
    public void addToBalance(int accountId, long delta, long floor) {
      transaction.write(new Write.Add(accounts.getBalanceKey(accountId), delta, floor));
    }

    @Override
    public void insertRecord(RecordId recordId, byte[] value) {
      transaction.write(new Write.Put(accounts.getRecordKey(recordId), value, 0));
    }
  }
}
