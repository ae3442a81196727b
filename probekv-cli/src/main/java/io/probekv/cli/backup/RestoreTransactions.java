package io.probekv.cli.backup;

import io.probekv.client.AsyncTransaction;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.ProbeKvException;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/**
 * Runs a restore's transactions. Repeating one is harmless, so it is retried after an unknown
 * outcome, and after the idle timeout that follows a pause of this process.
 */
public final class RestoreTransactions {
  private static final int MAX_TIMEOUT_RETRIES = 3;

  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT
          .withLabel("restore")
          .withIdempotent(true)
          .withBoundedConcurrency(true)
          .withRetryTimeout(Duration.ofMinutes(2));

  private RestoreTransactions() {}

  public static <T> CompletableFuture<T> runTransaction(
      ProbeKvClient client, Function<AsyncTransaction, CompletableFuture<T>> function) {
    return runTransaction(client, function, MAX_TIMEOUT_RETRIES);
  }

  private static <T> CompletableFuture<T> runTransaction(
      ProbeKvClient client,
      Function<AsyncTransaction, CompletableFuture<T>> function,
      int remainingRetries) {
    return client
        .runTransactionAsync(OPTIONS, function)
        .exceptionallyCompose(
            error ->
                remainingRetries > 0
                        && getCause(error) instanceof ProbeKvException failure
                        && failure.getOwnCode() == ErrorCode.TXN_TIMEOUT
                    ? runTransaction(client, function, remainingRetries - 1)
                    : CompletableFuture.failedFuture(error));
  }

  /** Returns {@code error} without the wrapper that a dependent future adds. */
  static Throwable getCause(Throwable error) {
    return error instanceof CompletionException && error.getCause() != null
        ? error.getCause()
        : error;
  }
}
