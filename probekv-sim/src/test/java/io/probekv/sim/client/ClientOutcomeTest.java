package io.probekv.sim.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.client.AsyncTransaction;
import io.probekv.client.Operations;
import io.probekv.client.ProbeKvException;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Outcome;
import io.probekv.protocol.Write;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.SimProcess;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An idempotent call applies at most once, and its result is true of every copy of its request. */
class ClientOutcomeTest extends SimClientFixture {
  private static final String BALANCE = "{customer}:balance";
  private static final String PAYMENT_ID = "{customer}:payment";
  private static final String UNKNOWN = "OUTCOME_UNKNOWN";

  enum Method {
    EXECUTE,
    EXECUTE_AT_FLOOR,
    RUN_IDEMPOTENT
  }

  ClientOutcomeTest() {
    super(3, 1);
    readDebitCount();
  }

  @ParameterizedTest
  @CsvSource({
    "EXECUTE,1",
    "EXECUTE,5000",
    "EXECUTE_AT_FLOOR,2000",
    "RUN_IDEMPOTENT,1",
    "RUN_IDEMPOTENT,900"
  })
  void retryAfterALostVoteDoesNotOutliveTheRecord(Method method, long ttlMs) {
    List<Envelope> lost = new ArrayList<>();
    Runnable endLoss =
        cluster
            .getNetwork()
            .withholdMessages(
                lost,
                envelope ->
                    envelope.message() instanceof CoordinatorMessage.Voted
                        || (!lost.isEmpty() && envelope.message() instanceof CoordinatorMessage));
    CompletableFuture<?> call = startDebit(method, withTtl(ttlMs));
    simulator.runForMs(7_000);
    endLoss.run();

    assertThat(awaitOutcome(call)).isIn("OK", UNKNOWN);
    assertThat(readDebitCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"1,1800", "1,9000", "2000,4000", "5000,2400", "5000,9000", "86400000,9000"})
  void requestInTheSocketOfAPausedServerDoesNotApplyAgain(long ttlMs, long pauseMs) {
    SimProcess leader = cluster.getLeader(1).getProcess();
    leader.pause();
    CompletableFuture<?> call = startDebit(Method.EXECUTE, withTtl(ttlMs));
    simulator.runForMs(pauseMs);
    leader.resume();
    simulator.runForMs(5_000);

    assertThat(awaitOutcome(call)).isIn(ttlMs < 5_000 ? List.of("OK", UNKNOWN) : List.of("OK"));
    assertThat(readDebitCount()).isBetween(call.isCompletedExceptionally() ? 0L : 1L, 1L);
  }

  @ParameterizedTest
  @EnumSource
  void repeatHasTheOutcomeUntilTheExpiryAndNoneAfterIt(Method method) {
    long nowMicros = cluster.getLeader(1).getProcess().getLoop(0).getWallClockMicros();
    TransactionOptions options =
        TransactionOptions.DEFAULT.withRecordExpiry(Instant.ofEpochMilli(nowMicros / 1000 + 5_000));
    assertThat(awaitOutcome(startDebit(method, options))).isEqualTo("OK");
    simulator.runForMs(4_900);
    assertThat(awaitOutcome(startDebit(method, options))).isEqualTo("OK");
    simulator.runForMs(800);
    assertThat(awaitResult(client.getOutcomeAsync(PAYMENT_ID))).isNull();
    long startMs = simulator.getNowMs();

    assertThat(awaitOutcome(startDebit(method, options))).isEqualTo(UNKNOWN);
    assertThat(simulator.getNowMs() - startMs).isLessThan(50);
    assertThat(readDebitCount()).isEqualTo(1);
  }

  enum DeclineCause {
    FLOOR,
    FUNCTION,
    BUFFERED_WRITE
  }

  @ParameterizedTest
  @EnumSource
  void declineOfRunIdempotentIsFinalAfterItsCauseIsGone(DeclineCause cause) {
    TransactionOptions options = withTtl(60_000).withMaxAttempts(1);
    AtomicInteger runCount = new AtomicInteger();
    CompletableFuture<?> first = startDecline(cause, options, runCount);
    assertThat(awaitOutcome(first)).isEqualTo("CONDITION_FAILED");
    assertThat(awaitResult(client.getOutcomeAsync(PAYMENT_ID))).isEqualTo(Outcome.DECLINED);

    CompletableFuture<?> repeat = startDebit(Method.RUN_IDEMPOTENT, options);

    assertThat(awaitOutcome(repeat)).isEqualTo("CONDITION_FAILED");
    assertThat(repeat.handle((result, error) -> error.getMessage()).join())
        .isEqualTo(first.handle((result, error) -> error.getMessage()).join());
    assertThat(runCount).hasValue(1);
    assertThat(readDebitCount()).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void declineThatCannotBeStoredIsNotReported(DeclineCause cause) {
    cluster
        .getNetwork()
        .addFilter(
            envelope ->
                !(envelope.message() instanceof ShardMessage.Prepare prepare
                    && prepare.writes().size() == 1));
    TransactionOptions options = TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(2));

    assertThat(awaitOutcome(startDecline(cause, options, new AtomicInteger()))).isEqualTo(UNKNOWN);
  }

  @Test
  void declineThatLosesARaceWithAnotherCopyReturnsItsResult() {
    CompletableFuture<Boolean> decision = new CompletableFuture<>();
    CompletableFuture<Boolean> first =
        client.runIdempotentAsync(PAYMENT_ID, transaction -> decision);
    simulator.runForMs(50);
    CompletableFuture<?> second = startDebit(Method.RUN_IDEMPOTENT, TransactionOptions.DEFAULT);
    simulator.runForMs(50);

    decision.completeExceptionally(new ProbeKvException(ErrorCode.CONDITION_FAILED, "no funds"));

    assertThat(awaitOutcome(second)).isEqualTo("OK");
    assertThat(awaitResult(first)).isTrue();
    assertThat(readDebitCount()).isEqualTo(1);
  }

  private CompletableFuture<?> startDecline(
      DeclineCause cause, TransactionOptions options, AtomicInteger runCount) {
    return client.runIdempotentAsync(
        PAYMENT_ID,
        options,
        transaction -> {
          runCount.incrementAndGet();
          if (cause == DeclineCause.BUFFERED_WRITE) {
            transaction.putLong(BALANCE, 0);
          }
          transaction.add(BALANCE, -1, cause == DeclineCause.FUNCTION ? -1 : 0);
          if (cause == DeclineCause.FUNCTION) {
            transaction.decline("the account is frozen");
          }
          return CompletableFuture.completedFuture(true);
        });
  }

  @Test
  void executesCommitAfterJumpsOfTheClustersTime() {
    int leaderId = cluster.getLeaderId(1);
    long timeMicros = cluster.getLeader(1).getProcess().getLoop(0).getWallClockMicros();
    Operations debit = new Operations().add(BALANCE, -1);
    // A retry can choose a new connection, whose estimate is current.
    for (int index = 1; index <= 5; index++) {
      var reading =
          new PlacementMessage.ClockReading(timeMicros + index * 60_000_000L, true, false);
      cluster.getNetwork().deliverMessage(new Envelope(leaderId % 3 + 1, leaderId, reading));
      simulator.runForMs(100);

      assertThat(awaitOutcome(client.executeAsync(PAYMENT_ID + index, withTtl(5_000), debit)))
          .isEqualTo("OK");
    }
    assertThat(readDebitCount()).isEqualTo(5);
  }

  @Test
  void prepareThatArrivesAfterTheExpiryOfARepeatsRecordIsRefused() {
    List<Envelope> prepares = new ArrayList<>();
    Runnable endDelay =
        cluster
            .getNetwork()
            .withholdMessages(
                prepares,
                envelope ->
                    envelope.message() instanceof ShardMessage.Prepare
                        || envelope.message() instanceof ShardMessage.Cancel);
    TransactionOptions options = withTtl(5_000).withTimeout(Duration.ofMillis(500));
    assertThat(awaitOutcome(startDebit(Method.EXECUTE, options))).isEqualTo(UNKNOWN);
    simulator.runForMs(200);
    endDelay.run();
    assertThat(awaitOutcome(startDebit(Method.EXECUTE, options))).isEqualTo("OK");

    simulator.runForMs(6_000);
    cluster.getNetwork().deliverMessage(prepares.get(0));
    simulator.runForMs(1_000);

    assertThat(readDebitCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 300, 5_000})
  void recordExpiresOnTimeWithoutAFaultAlsoAfterALongIdlePeriod(long ttlMs) {
    simulator.runForMs(120_000);
    assertThat(awaitOutcome(startDebit(Method.EXECUTE, withTtl(ttlMs).withMaxAttempts(1))))
        .isEqualTo("OK");
    simulator.runForMs(ttlMs + 125);

    assertThat(awaitResult(client.getOutcomeAsync(PAYMENT_ID))).isNull();
  }

  @ParameterizedTest
  @EnumSource
  void blockedRepeatOfACommittedPaymentIsNotReportedAsNotCommitted(Method method) {
    TransactionOptions defaults = TransactionOptions.DEFAULT;
    awaitResult(startDebit(method, defaults));
    AsyncTransaction holder = client.beginAsyncTransaction();
    awaitResult(holder.getAllForUpdate(List.of(Key.of(BALANCE), Key.of(PAYMENT_ID))));

    assertThat(
            List.of(
                defaults.withTimeout(Duration.ofSeconds(1)),
                defaults.withRetryTimeout(Duration.ofSeconds(1))))
        .map(options -> awaitOutcome(startDebit(method, options)))
        // After its lock wait has failed, an execute reads the record without a lock.
        .containsExactly(UNKNOWN, method == Method.RUN_IDEMPOTENT ? UNKNOWN : "OK");
  }

  @ParameterizedTest
  @EnumSource
  void blockedPaymentWithoutARecordHasNoOutcomeAtItsRetryTimeout(Method method) {
    AsyncTransaction holder = client.beginAsyncTransaction();
    awaitResult(holder.getAllForUpdate(List.of(Key.of(BALANCE), Key.of(PAYMENT_ID))));
    TransactionOptions options = TransactionOptions.DEFAULT.withRetryTimeout(Duration.ofSeconds(1));

    assertThat(awaitOutcome(startDebit(method, options))).isEqualTo(UNKNOWN);
  }

  @Test
  void ownRecordInALaterReadIsNotTrustedAfterItsDeadline() {
    AsyncTransaction holder = client.beginAsyncTransaction();
    awaitResult(startDebitWithOwnRecord());
    awaitResult(holder.getForUpdate("merchant"));
    CompletableFuture<?> repeat = startDebitWithOwnRecord();
    simulator.runForMs(7_000);
    holder.close();

    assertThat(awaitOutcome(repeat)).isEqualTo(UNKNOWN);
    assertThat(readDebitCount()).isEqualTo(1);
  }

  private CompletableFuture<?> startDebitWithOwnRecord() {
    return client.runTransactionAsync(
        withTtl(6_000).withIdempotent(true),
        transaction ->
            transaction
                .getForUpdate(BALANCE)
                .thenCompose(balance -> transaction.getForUpdate("merchant"))
                .thenCompose(merchant -> transaction.getForUpdate(PAYMENT_ID))
                .thenAccept(
                    record -> {
                      if (record == null) {
                        transaction.write(new Write.Put(Key.of(PAYMENT_ID), new byte[0], 6_000));
                        transaction.add(BALANCE, -1);
                      }
                    }));
  }

  @Test
  void executeComparesRequestDigestsIfBothCopiesHaveOne() {
    TransactionOptions first = TransactionOptions.DEFAULT.withRequestDigest(new byte[] {1});

    assertThat(
            List.of(
                first, first, TransactionOptions.DEFAULT, first.withRequestDigest(new byte[] {2})))
        .map(options -> awaitOutcome(startDebit(Method.EXECUTE, options)))
        .containsExactly("OK", "OK", "OK", "IDEMPOTENCY_MISMATCH");
    assertThat(readDebitCount()).isEqualTo(1);
  }

  @Test
  void rebuiltExecuteGetsTheFirstResultOrDecline() {
    TransactionOptions options = TransactionOptions.DEFAULT.withRequestDigest(new byte[] {1});
    byte[] expected = {-1, 1};

    for (byte copy = 1; copy <= 2; copy++) {
      Operations debit = new Operations().putLong("time", copy).add(BALANCE, -1);
      assertThat(
              awaitResult(client.executeAsync(PAYMENT_ID, options, debit, new byte[] {-1, copy})))
          .isEqualTo(expected);
      Operations overdraft = new Operations().putLong("time", copy).add(BALANCE, -1, -copy);
      assertThatThrownBy(() -> awaitResult(client.executeAsync("declined", options, overdraft)))
          .isInstanceOfSatisfying(
              ProbeKvException.class,
              decline -> assertThat(decline.getOperationIndex()).isEqualTo(1));
    }
    byte[] stored =
        awaitResult(
            client.runIdempotentAsync(
                PAYMENT_ID,
                options,
                transaction -> CompletableFuture.completedFuture(new byte[0])));
    assertThat(stored).isEqualTo(expected);
    assertThat(
            awaitResult(
                client.executeAsync(PAYMENT_ID, options, new Operations().add(BALANCE, -1))))
        .isNull();
    assertThat(readDebitCount()).isEqualTo(1);
  }

  @Test
  void commitWhoseFutureIsCancelledBehindAPendingReadIsNotSent() {
    AsyncTransaction holder = client.beginAsyncTransaction();
    awaitResult(holder.getForUpdate(PAYMENT_ID));
    AsyncTransaction waiter = client.beginAsyncTransaction();
    CompletableFuture<?> read = waiter.getForUpdate(PAYMENT_ID);
    waiter.add(BALANCE, -1);

    waiter.commit().cancel(false);
    holder.close();
    simulator.runForMs(1_000);

    assertThat(readDebitCount()).isZero();
    assertThat(awaitOutcome(read)).isEqualTo("ERR");
  }

  private static TransactionOptions withTtl(long ttlMs) {
    return TransactionOptions.DEFAULT.withRecordTtl(Duration.ofMillis(ttlMs));
  }

  private CompletableFuture<?> startDebit(Method method, TransactionOptions options) {
    if (method == Method.RUN_IDEMPOTENT) {
      return client.runIdempotentAsync(
          PAYMENT_ID,
          options,
          transaction -> {
            transaction.add(BALANCE, -1);
            return CompletableFuture.completedFuture(true);
          });
    }
    long floor = method == Method.EXECUTE_AT_FLOOR ? -1 : -100;
    return client.executeAsync(PAYMENT_ID, options, new Operations().add(BALANCE, -1, floor));
  }

  private String awaitOutcome(CompletableFuture<?> call) {
    try {
      awaitResult(call);
      return "OK";
    } catch (ProbeKvException e) {
      return e.getCode().name();
    }
  }

  private long readDebitCount() {
    return -Decimals.parseLong(awaitResult(client.getAllAsync(List.of(Key.of(BALANCE)))).get(0))
        .orElseThrow();
  }
}
