package io.probekv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.protocol.Condition;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.transport.ClientThreads;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** No exception or false condition is reported before its reads are validated. */
class DeclineTest extends FakeClusterFixture {
  private static final FakeServer.Handler LOCKS_LOST = failWith(ErrorCode.UNAVAILABLE);
  private static final FakeServer.Handler STALE_BALANCE =
      returnValue(Decimals.formatLong(0), ValueKind.PLAIN);
  private static final FakeServer.Handler BALANCE =
      returnValue(Decimals.formatLong(100), ValueKind.PLAIN);
  private static final List<Throwable> DECLINES =
      List.of(
          new IllegalStateException("declined"),
          new AssertionError("declined"),
          new IOException("declined"),
          new CompletionException(new IOException("declined")),
          new ProbeKvException(ErrorCode.CONDITION_FAILED, "declined"));

  @Test
  void exceptionPropagatesAfterValidationAndWritesNothing() {
    for (Throwable decline : DECLINES) {
      AtomicInteger requestCount = scriptReplies(STALE_BALANCE, SUCCEED);
      assertThatThrownBy(() -> client.runTransaction(transaction -> pay(transaction, decline)))
          .isSameAs(decline);
      assertThat(requestCount).hasValue(2);
    }
    assertThat(listSentWrites()).isEmpty();
  }

  @Test
  void exceptionAfterAStaleReadRunsTheFunctionAgain() {
    for (Throwable decline : DECLINES) {
      scriptReplies(STALE_BALANCE, LOCKS_LOST, BALANCE, SUCCEED);
      assertThat(client.<Long>runTransaction(transaction -> pay(transaction, decline)))
          .isEqualTo(100);
    }
  }

  @Test
  void rollbackBeforeTheExceptionAlsoValidates() {
    scriptReplies(STALE_BALANCE, LOCKS_LOST, BALANCE, SUCCEED);
    client.runTransactionWithoutResult(
        transaction -> {
          if (transaction.getLong("k") == 0) {
            transaction.rollback();
            throw new IllegalStateException("declined");
          }
        });
    assertThat(follower.findRequests(TxnRequest.Commit.class)).hasSize(1);
  }

  @Test
  void declineThatCannotBeValidatedIsNotReported() {
    scriptReplies(STALE_BALANCE, LOCKS_LOST);
    assertThatThrownBy(
            () ->
                client.runTransaction(
                    TransactionOptions.DEFAULT.withMaxAttempts(1),
                    transaction -> pay(transaction, DECLINES.get(0))))
        .hasMessageStartingWith("UNAVAILABLE")
        .hasNoCause()
        .hasSuppressedException(DECLINES.get(0));
  }

  @Test
  void floorThatFailsLocallyIsValidatedInEveryKindOfTransaction() {
    List<Consumer<Transaction>> debits =
        List.of(
            transaction -> {
              transaction.add("k", -60, 0);
              transaction.getLong("k");
            },
            transaction -> {
              transaction.putLong("k", transaction.getLongForUpdate("k"));
              transaction.add("k", -60, 0);
            });
    for (Consumer<Transaction> debit : debits) {
      AtomicInteger requestCount = scriptReplies(STALE_BALANCE, LOCKS_LOST, BALANCE, SUCCEED);
      client.runTransactionWithoutResult(debit);
      assertThat(requestCount).hasValue(4);
      scriptReplies(STALE_BALANCE, LOCKS_LOST);
      assertThatThrownBy(() -> runExplicitly(debit)).hasMessageStartingWith("UNAVAILABLE");
      scriptReplies(STALE_BALANCE, SUCCEED);
      assertThatThrownBy(() -> runExplicitly(debit)).hasMessageStartingWith("CONDITION_FAILED");
    }
    assertThat(listSentWrites()).hasSize(debits.size());
  }

  @Test
  void pendingReadThatDeclinesKeepsTheCommitFromWriting() {
    scriptReplies(returnValue(new byte[] {'x'}, ValueKind.PLAIN), SUCCEED);
    AsyncTransaction transaction = client.beginAsyncTransaction();
    transaction.putLong("a", 1);
    CompletableFuture<Long> read = transaction.getLong("k");
    assertThatThrownBy(transaction.commit()::join).hasMessageContaining("not a decimal int64");
    assertThatThrownBy(read::join).hasMessageContaining("CONDITION_FAILED");
    assertThat(listSentWrites()).isEmpty();
  }

  @Test
  @SuppressWarnings("FutureReturnValueIgnored") // The nested future is the mistake under test.
  void functionThatReturnsBeforeItsLastWriteCommitsNothing() {
    CompletableFuture<?> call =
        client.runTransactionAsync(
            transaction -> {
              transaction.add("merchant", 60);
              return CompletableFuture.completedFuture(
                  transaction
                      .getLongForUpdate("k")
                      .thenAccept(balance -> transaction.putLong("k", balance - 60)));
            });
    assertThatThrownBy(call::join).hasMessageContaining("used after its commit began");
    assertThat(listSentWrites()).isEmpty();
  }

  @Test
  void explicitTransactionValidatesWithoutItsWrites() {
    scriptReplies(STALE_BALANCE, LOCKS_LOST);
    Transaction transaction = client.beginTransaction();
    incrementCounter(transaction);
    assertThatThrownBy(transaction::validateReads).hasMessageStartingWith("UNAVAILABLE");
    assertThat(listSentWrites()).isEmpty();
  }

  @Test
  void abortAfterAnUncommittedReadIsRetriedOnCommittedValues() {
    scriptReplies(
        request -> new TxnReply.Values(List.of(Decimals.formatLong(0)), 1, true),
        failWith(ErrorCode.ABORTED),
        BALANCE,
        SUCCEED);
    assertThat(client.<Long>runTransaction(transaction -> pay(transaction, DECLINES.get(1))))
        .isEqualTo(100);
    assertThat(leader.findRequests(TxnRequest.Read.class))
        .extracting(read -> read.begin().readsUncommitted())
        .containsExactly(true, false);
  }

  @Test
  void overwrittenAddBecomesACondition() {
    Write.Add debit = new Write.Add(Key.of("k"), -5, 0);
    client.write(List.of(debit, WRITES.get(0)));
    TxnRequest.Commit commit = (TxnRequest.Commit) leader.requests.get(0);
    assertThat(commit.writes()).isEqualTo(WRITES);
    assertThat(commit.conditions()).containsExactly(new Condition.Addable(debit));
  }

  private void runExplicitly(Consumer<Transaction> function) {
    try (Transaction transaction = client.beginTransaction()) {
      function.accept(transaction);
      transaction.commit();
    }
  }

  private static long pay(Transaction transaction, Throwable decline) {
    transaction.add("merchant", 60);
    long balance = transaction.getLongForUpdate("k");
    if (balance < 60) {
      throw ClientThreads.throwUnchecked(decline);
    }
    return balance;
  }
}
