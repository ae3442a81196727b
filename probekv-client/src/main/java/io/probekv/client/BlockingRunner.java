package io.probekv.client;

import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a function on the caller's thread until it commits. The thread count bounds such retries, so
 * they use no {@link RetryBudget}.
 */
final class BlockingRunner {
  private BlockingRunner() {}

  static <T extends @Nullable Object> T run(
      ClientLoop loop, TransactionOptions options, Function<Transaction, T> function) {
    ClientThreads.requireBlockingAllowed();
    RetryState retries = new RetryState(loop.getRuntime(), options, null);
    while (true) {
      try (AsyncTransaction transaction =
          new AsyncTransaction(loop, retries.getAttemptOptions(), options.idempotent())) {
        return runAttempt(transaction, retries, function);
      } catch (ProbeKvException e) {
        long delayMicros = retries.recordFailure(e);
        if (delayMicros == RetryState.NO_RETRY || !sleepUnlessInterrupted(delayMicros)) {
          throw retries.getFinalFailure(e);
        }
      }
    }
  }

  private static <T extends @Nullable Object> T runAttempt(
      AsyncTransaction transaction, RetryState retries, Function<Transaction, T> function) {
    try {
      T result = function.apply(new Transaction(transaction));
      ClientThreads.awaitResult(transaction::commit);
      return result;
    } catch (RuntimeException e) {
      ProbeKvException replacement = retries.replaceUnconfirmedFailure(transaction, e);
      if (replacement != null) {
        throw replacement;
      }
      if (retries.isOutcomeUnknown() && !(e instanceof ProbeKvException)) {
        ClientThreads.awaitResult(transaction::validateReads);
      }
      throw e;
    }
  }

  private static boolean sleepUnlessInterrupted(long delayMicros) {
    try {
      TimeUnit.MICROSECONDS.sleep(delayMicros);
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
