package io.probekv.bench.payments;

import io.probekv.bench.driver.RecordId;
import io.probekv.bench.driver.TargetTransaction;
import io.probekv.bench.measure.RunRecorder;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The body of one attempt of a {@link Payment}. */
final class PaymentAttempt {
  static final long DECLINED = -1;
  private final Payment payment;
  private final TargetTransaction transaction;
  private final RunRecorder recorder;
  private final long[] balances;

  /** Makes the target roll back an attempt whose plan asks for that, or whose run was cancelled. */
  static final class RollbackException extends RuntimeException {
    private static final long serialVersionUID = 1;

    RollbackException() {
      super("the workload requested a rollback", null, false, false);
    }
  }

  /**
   * The amount moved or {@link #DECLINED}, the lowest balance read, and whether the record already
   * existed.
   */
  record Result(long amount, long minBalance, boolean duplicate) {}

  PaymentAttempt(Payment payment, TargetTransaction transaction, RunRecorder recorder) {
    this.payment = payment;
    this.transaction = transaction;
    this.recorder = recorder;
    balances = new long[payment.lockedCount];
  }

  CompletableFuture<Result> runAttempt() {
    if (recorder.isCancelled()) {
      return CompletableFuture.failedFuture(new RollbackException());
    }
    return payment
        .lockFirstKeys(transaction)
        .thenCompose(
            read -> {
              byte[] recordValue = read.recordValue();
              if (recordValue != null) {
                // An earlier attempt, whose outcome was unknown, has committed.
                return CompletableFuture.completedFuture(
                    new Result(RecordId.decodeAmount(recordValue), read.balance(), true));
              }
              return balances.length == 0 ? writeEntries() : continueAfterLock(0, read.balance());
            });
  }

  private CompletableFuture<Result> continueAfterLock(int entryIndex, long balance) {
    balances[entryIndex] = balance;
    int nextIndex = entryIndex + 1;
    if (nextIndex == payment.rollbackAfterLocks || recorder.isCancelled()) {
      return CompletableFuture.failedFuture(new RollbackException());
    }
    return nextIndex == balances.length
        ? writeEntries()
        : transaction
            .lockBalance(payment.getAccountId(nextIndex))
            .thenCompose(next -> continueAfterLock(nextIndex, next));
  }

  private CompletableFuture<Result> writeEntries() {
    long minBalance = 0;
    for (long balance : balances) {
      minBalance = Math.min(minBalance, balance);
    }
    long amount =
        payment.balanceDivisor > 0 ? balances[0] / payment.balanceDivisor : payment.amount;
    if (minBalance < 0 || (balances.length > 0 && balances[0] + payment.getDelta(0, amount) < 0)) {
      return CompletableFuture.completedFuture(new Result(DECLINED, minBalance, false));
    }
    payment.writeEntries(transaction, balances, amount);
    Result result = new Result(amount, minBalance, false);
    return payment.stallMs == 0
        ? CompletableFuture.completedFuture(result)
        : new CompletableFuture<Result>()
            .completeOnTimeout(result, payment.stallMs, TimeUnit.MILLISECONDS);
  }
}
