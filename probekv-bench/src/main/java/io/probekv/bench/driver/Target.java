package io.probekv.bench.driver;

import io.probekv.client.ProbeKvException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** A system that runs the transactions of the payment workloads. Thread-safe; no method blocks. */
public interface Target extends AutoCloseable {
  /**
   * The settings of one transaction.
   *
   * @param lockTimeoutMs the limit of one lock wait, or 0 for the target's default
   * @param mayShareConnection it reads at most once and no contended key, so a reply that is
   *     delayed behind another transaction's is unlikely to block anyone
   * @param firstAccountId the account whose shard has its first key, or {@link #NO_ACCOUNT}
   * @param abortListener called once for each failed attempt
   */
  record Options(
      String label,
      int lockTimeoutMs,
      boolean mayShareConnection,
      int firstAccountId,
      Consumer<ProbeKvException> abortListener) {
    public static final int NO_ACCOUNT = -1;
  }

  /**
   * Runs {@code body} and commits, with retries after retryable aborts and unknown outcomes. If the
   * body's future fails, the attempt rolls back. {@link TargetErrors#findCode} classifies the
   * returned future's failure.
   */
  <T> CompletableFuture<T> runTransaction(
      Options options, Function<TargetTransaction, CompletableFuture<T>> body);

  /**
   * Commits the writes of {@code body} in one request, at most once per {@code recordId}, with the
   * same retries. The stored result, {@code recordValue}, is the record. A repeated call gets the
   * first outcome. This is an optional operation.
   */
  default CompletableFuture<?> executeWrites(
      Options options, RecordId recordId, byte[] recordValue, Consumer<TargetWriter> body) {
    throw new UnsupportedOperationException(
        getClass().getSimpleName() + " has no one-request transactions");
  }

  /**
   * Runs {@code body} at most once per {@code recordId}, with the same retries, and stores its
   * result as the record for {@link RecordId#IDEMPOTENT_TTL}. If {@code locksPayer}, the body
   * starts by locking the balance of the record's payer. This is an optional operation.
   */
  default CompletableFuture<byte[]> runIdempotent(
      Options options,
      RecordId recordId,
      boolean locksPayer,
      Function<TargetTransaction, CompletableFuture<byte[]>> body) {
    throw new UnsupportedOperationException(getClass().getSimpleName() + " has no runIdempotent");
  }

  /** Reads one committed balance without locks. */
  CompletableFuture<Long> readBalance(int accountId);

  /** Runs {@code task} when a transaction that is submitted now would start in the client. */
  default void runAfterQueuedCalls(Runnable task) {
    task.run();
  }

  @Override
  void close();
}
