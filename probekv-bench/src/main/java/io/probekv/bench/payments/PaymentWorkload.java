package io.probekv.bench.payments;

import io.probekv.bench.driver.AccountKind;
import io.probekv.bench.driver.RecordId;
import io.probekv.bench.driver.Target;
import io.probekv.bench.driver.TargetErrors;
import io.probekv.bench.generator.ArrivalHandler;
import io.probekv.bench.measure.Metrics;
import io.probekv.bench.measure.RunRecorder;
import io.probekv.protocol.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Runs payments on a target, and records each outcome in the run's measurements and in the ledger.
 */
public final class PaymentWorkload implements ArrivalHandler {
  private final Target target;
  private final PaymentFactory factory;
  private final Ledger ledger;
  private final boolean forbidsDeadlocks;

  /** With {@code forbidsDeadlocks}, any {@code DEADLOCK} fails the audit. */
  public PaymentWorkload(
      Target target, PaymentFactory factory, Ledger ledger, boolean forbidsDeadlocks) {
    this.target = target;
    this.factory = factory;
    this.ledger = ledger;
    this.forbidsDeadlocks = forbidsDeadlocks;
  }

  public PaymentFactory getFactory() {
    return factory;
  }

  @Override
  public CompletableFuture<?> handleArrival(
      RandomGenerator random, long arrivalNanos, RunRecorder recorder) {
    recorder.countEvent(Metrics.OFFERED, arrivalNanos);
    PaymentType type = factory.chooseType(random);
    CompletableFuture<?> completion;
    if (type == PaymentType.BALANCE_READ) {
      completion =
          readBalance(factory.chooseAccount(AccountKind.CUSTOMER, random))
              .thenRun(
                  () -> {
                    recorder.countEvent(Metrics.READS, arrivalNanos);
                    recorder.recordLatency(type.getLabel(), arrivalNanos);
                  });
    } else {
      completion =
          executePayment(
                  factory.createPayment(type, random),
                  Metrics.ABORTS_PREFIX,
                  arrivalNanos,
                  recorder)
              .thenAccept(
                  outcome -> recorder.recordPayment(type.getLabel(), outcome, arrivalNanos));
    }
    return TargetErrors.handleFailure(
        completion, code -> recorder.recordFailure(type.getLabel(), code.name(), arrivalNanos));
  }

  /**
   * Runs a scenario's payment. It is audited, but recorded only under its label and not toward the
   * SLO.
   */
  public CompletableFuture<?> runScenarioPayment(
      Payment payment, long arrivalNanos, RunRecorder recorder) {
    String prefix = payment.label + ".";
    return TargetErrors.handleFailure(
        executePayment(payment, prefix + Metrics.ABORTS_PREFIX, arrivalNanos, recorder)
            .thenAccept(
                outcome -> {
                  recorder.countEvent(prefix + outcome, arrivalNanos);
                  recorder.recordLatency(payment.label, arrivalNanos);
                }),
        code -> recorder.countEvent(prefix + Metrics.FAILED, arrivalNanos));
  }

  /** Reads a balance without locks and checks it against the floor. */
  public CompletableFuture<Long> readBalance(int accountId) {
    return target
        .readBalance(accountId)
        .thenApply(
            balance -> {
              if (balance < 0) {
                ledger.recordViolation(
                    "a read of account id "
                        + accountId
                        + " returned "
                        + balance
                        + ", below the floor of 0");
              }
              return balance;
            });
  }

  /** Returns the counter name of the payment's outcome, or fails with its last error. */
  private CompletableFuture<String> executePayment(
      Payment payment, String abortPrefix, long arrivalNanos, RunRecorder recorder) {
    Target.Options options =
        new Target.Options(
            payment.label,
            payment.lockTimeoutMs,
            payment.mayShareConnection(),
            payment.recordId.payerId(),
            failure -> {
              recorder.countEvent(abortPrefix + failure.getCode(), arrivalNanos);
              payment.attemptResult = null;
              payment.hadUnknownOutcome |= failure.getCode() == ErrorCode.OUTCOME_UNKNOWN;
              if (failure.getCode() == ErrorCode.DEADLOCK && forbidsDeadlocks) {
                ledger.recordViolation(
                    "DEADLOCK among transactions that lock in one order: " + failure.getMessage());
              }
            });
    CompletableFuture<PaymentAttempt.Result> completion =
        switch (payment.api) {
          case TRANSACTION ->
              target.runTransaction(
                  options,
                  transaction -> new PaymentAttempt(payment, transaction, recorder).runAttempt());
          case ONE_SHOT ->
              payment
                  .executeOneShot(target, options)
                  .thenApply(unused -> new PaymentAttempt.Result(payment.amount, 0, false));
          case IDEMPOTENT -> runIdempotent(payment, options, recorder);
        };
    return completion.handle(
        (result, error) ->
            error == null ? recordResult(payment, result) : recordError(payment, error));
  }

  /** A decline for insufficient funds is stored as a record with the amount {@code DECLINED}. */
  private CompletableFuture<PaymentAttempt.Result> runIdempotent(
      Payment payment, Target.Options options, RunRecorder recorder) {
    ledger.recordIdempotentStart(payment);
    return target
        .runIdempotent(
            options,
            payment.recordId,
            payment.lockedCount > 0 && payment.getAccountId(0) == payment.recordId.payerId(),
            transaction ->
                new PaymentAttempt(payment, transaction, recorder)
                    .runAttempt()
                    .thenApply(
                        result -> {
                          payment.attemptResult = result;
                          return payment.recordId.encodeValue(result.amount());
                        }))
        .thenApply(
            value -> {
              PaymentAttempt.Result own = payment.attemptResult;
              return new PaymentAttempt.Result(
                  RecordId.decodeAmount(value), own == null ? 0 : own.minBalance(), own == null);
            });
  }

  private String recordResult(Payment payment, PaymentAttempt.Result result) {
    ledger.recordKnownOutcome(payment);
    if (result.minBalance() < 0) {
      ledger.recordViolation(
          payment.recordId
              + " read a balance of "
              + result.minBalance()
              + ", below the floor of 0");
    }
    if (result.duplicate() && !payment.hadUnknownOutcome) {
      ledger.recordViolation(
          payment.recordId + " was written by an attempt that was reported as aborted");
    }
    if (result.amount() == PaymentAttempt.DECLINED) {
      return Metrics.DECLINED;
    }
    ledger.recordCommit(payment, result.amount());
    return Metrics.COMMITTED;
  }

  private String recordError(Payment payment, Throwable error) {
    ErrorCode code = TargetErrors.findCode(error);
    if (code == ErrorCode.DUPLICATE) {
      return recordResult(payment, new PaymentAttempt.Result(payment.amount, 0, true));
    }
    if (code == ErrorCode.IDEMPOTENCY_MISMATCH) {
      ledger.recordViolation(
          payment.recordId + " got IDEMPOTENCY_MISMATCH for a key that no other request used");
    }
    if (code == ErrorCode.OUTCOME_UNKNOWN || payment.hadUnknownOutcome) {
      ledger.recordUnknownOutcome(payment);
    } else {
      ledger.recordKnownOutcome(payment);
    }
    if (code == ErrorCode.CONDITION_FAILED) {
      return Metrics.DECLINED;
    }
    if (TargetErrors.unwrapError(error) instanceof PaymentAttempt.RollbackException) {
      return Metrics.ROLLED_BACK;
    }
    throw TargetErrors.wrapError(error);
  }
}
