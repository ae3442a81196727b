package io.probekv.bench.driver;

import io.probekv.client.AsyncTransaction;
import io.probekv.client.Operations;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.Key;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs transactions through the Java client, with its retry policy. The caller closes the client.
 */
public final class ProbeKvTarget implements Target {
  private static final TransactionOptions IDEMPOTENT =
      TransactionOptions.DEFAULT.withIdempotent(true);
  private static final TransactionOptions IDEMPOTENT_WITH_TTL =
      IDEMPOTENT.withRecordTtl(RecordId.IDEMPOTENT_TTL);

  private final ProbeKvClient client;
  private final Accounts accounts;

  public ProbeKvTarget(ProbeKvClient client, Accounts accounts) {
    this.client = client;
    this.accounts = accounts;
  }

  @Override
  public <T> CompletableFuture<T> runTransaction(
      Options options, Function<TargetTransaction, CompletableFuture<T>> body) {
    return client.runTransactionAsync(
        convertOptions(IDEMPOTENT, options),
        transaction -> body.apply(new Attempt(accounts, transaction)));
  }

  @Override
  public CompletableFuture<?> executeWrites(
      Options options, RecordId recordId, byte[] recordValue, Consumer<TargetWriter> body) {
    Operations operations = new Operations();
    body.accept(
        new KeyWriter(accounts, write -> JavaOperations.appendOperation(operations, write)));
    return client.executeAsync(
        accounts.formatRecordKey(recordId),
        convertOptions(IDEMPOTENT, options)
            .withRequestDigest(RecordId.encodeDigest(recordId.number())),
        operations,
        recordValue);
  }

  @Override
  public CompletableFuture<byte[]> runIdempotent(
      Options options,
      RecordId recordId,
      boolean locksPayer,
      Function<TargetTransaction, CompletableFuture<byte[]>> body) {
    TransactionOptions converted =
        convertOptions(IDEMPOTENT_WITH_TTL, options)
            .withRequestDigest(RecordId.encodeDigest(recordId.number()));
    return client.runIdempotentAsync(
        accounts.formatRecordKey(recordId),
        locksPayer
            ? converted.withInitialLocks(accounts.getBalanceKey(recordId.payerId()))
            : converted,
        transaction -> body.apply(new Attempt(accounts, transaction)));
  }

  @Override
  public CompletableFuture<Long> readBalance(int accountId) {
    return client
        .getAllAsync(List.of(accounts.getBalanceKey(accountId)))
        .thenApply(values -> Dataset.parseBalance(values.get(0)));
  }

  /** A transaction without operations passes the client's call queue, and sends nothing. */
  @Override
  public void runAfterQueuedCalls(Runnable task) {
    var unused =
        client
            .runTransactionAsync(transaction -> CompletableFuture.completedFuture(true))
            .thenRun(task);
  }

  @Override
  public void close() {}

  private static TransactionOptions convertOptions(TransactionOptions base, Options options) {
    TransactionOptions converted =
        base.withLabel(options.label()).withAbortListener(options.abortListener());
    return options.lockTimeoutMs() > 0
        ? converted.withLockTimeout(Duration.ofMillis(options.lockTimeoutMs()))
        : converted;
  }

  private static final class Attempt extends KeyAttempt {
    private final AsyncTransaction transaction;

    Attempt(Accounts accounts, AsyncTransaction transaction) {
      super(accounts, transaction::write);
      this.transaction = transaction;
    }

    @Override
    protected CompletableFuture<List<byte @Nullable []>> lockKeys(List<Key> keys) {
      return transaction.getAllForUpdate(keys);
    }
  }
}
