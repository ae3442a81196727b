package io.probekv.bench.interference;

import io.probekv.bench.driver.Namespace;
import io.probekv.bench.driver.Retries;
import io.probekv.bench.driver.TargetErrors;
import io.probekv.bench.generator.ArrivalHandler;
import io.probekv.bench.payments.Ledger;
import io.probekv.bench.scenario.Scenario;
import io.probekv.client.ProbeKvClient;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * An account that gets twice as many debits of 1 as credits of 1, so it stays near its floor of 0.
 */
final class FloorAccount {
  private final ProbeKvClient client;
  private final Ledger ledger;
  private final Key key = Namespace.BENCH.createKey("floor:" + UUID.randomUUID());

  /** The bounds that the acknowledged and the unknown adds put on the balance. */
  private final AtomicLong minBalance = new AtomicLong();

  private final AtomicLong maxBalance = new AtomicLong();

  FloorAccount(ProbeKvClient client, Ledger ledger) {
    this.client = client;
    this.ledger = ledger;
  }

  Scenario createScenario(double rate) {
    String name = Interference.FLOOR_ACCOUNT.getLabel();
    ArrivalHandler debits =
        new MeasuredLoad(name + "_debit").createHandler(random -> addToBalance(-1, 0));
    ArrivalHandler credits =
        new MeasuredLoad(name + "_credit").createHandler(random -> addToBalance(1, Write.NO_FLOOR));
    return Scenario.createOpenLoop(
            rate,
            (random, arrivalNanos, recorder) ->
                (random.nextInt(3) == 0 ? credits : debits)
                    .handleArrival(random, arrivalNanos, recorder))
        .withTeardown(this::checkBalance);
  }

  /** A declined debit is a result, so it does not fail the future. */
  private CompletableFuture<?> addToBalance(long delta, long floor) {
    return client
        .writeAsync(List.of(new Write.Add(key, delta, floor)))
        .handle(
            (result, error) -> {
              ErrorCode code = error == null ? null : TargetErrors.findCode(error);
              if (error == null) {
                minBalance.addAndGet(delta);
                maxBalance.addAndGet(delta);
              } else if (code == ErrorCode.OUTCOME_UNKNOWN) {
                (delta < 0 ? minBalance : maxBalance).addAndGet(delta);
              }
              if (error != null && (code != ErrorCode.CONDITION_FAILED || delta > 0)) {
                throw TargetErrors.wrapError(error);
              }
              return true;
            });
  }

  private void checkBalance() {
    long balance =
        Retries.retryIdempotent(
                () -> client.runTransactionAsync(transaction -> transaction.getLongForUpdate(key)))
            .join();
    long lowest = Math.max(0, minBalance.get());
    if (balance < lowest || balance > maxBalance.get()) {
      ledger.recordViolation(key + " is " + balance + ", expected " + lowest + " to " + maxBalance);
    }
  }
}
