package io.probekv.bench.scenario;

import io.probekv.bench.driver.AccountKind;
import io.probekv.bench.driver.Accounts;
import io.probekv.bench.driver.TargetErrors;
import io.probekv.bench.measure.Metrics;
import io.probekv.bench.measure.RunRecorder;
import io.probekv.bench.payments.PaymentFactory;
import io.probekv.bench.payments.PaymentWorkload;
import io.probekv.client.ProbeKvException;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.transport.RequestFailedException;
import io.probekv.transport.ServerConnection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The other users of the top merchant's balance while checkouts add to it. */
public final class HotCounterScenarios {
  private static final double READ_RATE = 1_000;
  private static final double FLOOR_DEBIT_RATE = 20;
  private static final double SWEEP_RATE = 2;
  private static final double STALL_RATE = 5;
  private static final double DISCONNECT_RATE = 1;
  private static final int STALL_MS = 2_000;

  /** About ten credits, so that pending adds decide whether a debit crosses the floor. */
  private static final int FLOOR_MARGIN = 5_000;

  private final PaymentWorkload workload;
  private final Accounts accounts;
  private final Supplier<ServerConnection> connectionFactory;
  private final int merchantId;

  public HotCounterScenarios(
      PaymentWorkload workload, Accounts accounts, Supplier<ServerConnection> connectionFactory) {
    this.workload = workload;
    this.accounts = accounts;
    this.connectionFactory = connectionFactory;
    merchantId = accounts.getId(AccountKind.MERCHANT, 0);
  }

  public List<Scenario> createScenarios() {
    PaymentFactory factory = workload.getFactory();
    return List.of(
        Scenario.createOpenLoop(
            READ_RATE,
            (random, arrivalNanos, recorder) ->
                readCounter(arrivalNanos, recorder, CompletableFuture::completedFuture)),
        Scenario.createOpenLoop(FLOOR_DEBIT_RATE, this::debitNearFloor),
        Scenario.createOpenLoop(
            SWEEP_RATE,
            (random, arrivalNanos, recorder) ->
                workload.runScenarioPayment(factory.createSweep(), arrivalNanos, recorder)),
        Scenario.createOpenLoop(
            STALL_RATE,
            (random, arrivalNanos, recorder) ->
                workload.runScenarioPayment(
                    factory.createStalledCheckout(STALL_MS, random), arrivalNanos, recorder)),
        Scenario.createOpenLoop(DISCONNECT_RATE, this::disconnectWithLock));
  }

  private CompletableFuture<?> readCounter(
      long arrivalNanos, RunRecorder recorder, Function<Long, CompletableFuture<?>> continuation) {
    return TargetErrors.handleFailure(
        workload
            .readBalance(merchantId)
            .thenCompose(
                balance -> {
                  recorder.recordLatency("hot_read", arrivalNanos);
                  return continuation.apply(balance);
                }),
        code -> recorder.countEvent("hot_read." + Metrics.FAILED, arrivalNanos));
  }

  private CompletableFuture<?> debitNearFloor(
      RandomGenerator random, long arrivalNanos, RunRecorder recorder) {
    int margin = random.nextInt(-FLOOR_MARGIN, FLOOR_MARGIN);
    return readCounter(
        arrivalNanos,
        recorder,
        balance ->
            workload.runScenarioPayment(
                workload.getFactory().createFloorDebit(Math.max(1, balance + margin)),
                arrivalNanos,
                recorder));
  }

  /** Closes a connection whose transaction holds a customer or, half of the time, the hot key. */
  private CompletableFuture<?> disconnectWithLock(
      RandomGenerator random, long arrivalNanos, RunRecorder recorder) {
    Key key =
        accounts.getBalanceKey(
            random.nextBoolean()
                ? merchantId
                : workload.getFactory().chooseAccount(AccountKind.CUSTOMER, random));
    return TargetErrors.handleFailure(
        CompletableFuture.runAsync(
            () -> {
              try (ServerConnection connection = connectionFactory.get()) {
                connection.call(
                    new TxnRequest.Read(1, TxnOptions.DEFAULT, true, List.of(key)),
                    TxnReply.Values.class);
              } catch (RequestFailedException e) {
                throw new ProbeKvException(e.getCode(), e.getFailure().message());
              }
              recorder.countEvent("disconnects.holding_lock", arrivalNanos);
            }),
        code -> recorder.countEvent("disconnects.before_lock", arrivalNanos));
  }
}
