package io.probekv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnRequest;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Deadlines, interrupts and cancellation, against servers that never answer. */
class DeadlineTest extends FakeClusterFixture {
  private static final FakeServer.Handler SILENT = request -> null;
  private static final TransactionOptions SHORT =
      TransactionOptions.DEFAULT.withTimeout(Duration.ofMillis(300));

  @BeforeEach
  void establishConnection() {
    client.runTransaction(transaction -> transaction.get("k"));
    leader.requests.clear();
  }

  @Test
  void deadlineEndsALockWaitAndRollsBack() {
    scriptReplies(SILENT, SILENT);
    assertThatThrownBy(() -> client.runTransaction(SHORT, FakeClusterFixture::incrementCounter))
        .hasMessage("TXN_TIMEOUT the timeout of 300 ms has passed");
    assertThatThrownBy(() -> client.beginTransaction(SHORT).get("k"))
        .hasMessageStartingWith("TXN_TIMEOUT");
    waitUntil(() -> leader.findRequests(TxnRequest.Rollback.class).size() == 2);
    assertThat(leader.findRequests(TxnRequest.Read.class))
        .allSatisfy(read -> assertThat(read.begin().timeoutMs()).isBetween(1, 300));
  }

  @Test
  void explicitRetryTimeoutShortensOnlyALongerLockTimeout() {
    for (int retryTimeoutMs : new int[] {0, 120_000, 5000}) {
      client.runTransaction(
          TransactionOptions.DEFAULT.withRetryTimeout(Duration.ofMillis(retryTimeoutMs)),
          transaction -> transaction.get("k"));
    }
    assertThat(leader.findRequests(TxnRequest.Read.class))
        .allMatch(read -> read.begin().timeoutMs() == 0)
        .extracting(read -> read.begin().lockTimeoutMs())
        .satisfiesExactly(
            timeoutMs -> assertThat(timeoutMs).isZero(),
            timeoutMs -> assertThat(timeoutMs).isZero(),
            timeoutMs -> assertThat(timeoutMs).isBetween(1, 5000));
  }

  @Test
  void deadlineEndsTheRetries() {
    leader.handler = failWith(ErrorCode.OVERLOADED);
    assertThatThrownBy(() -> client.runTransaction(SHORT, FakeClusterFixture::incrementCounter))
        .hasMessageStartingWith("TXN_TIMEOUT");
    assertThat(leader.findRequests(TxnRequest.Read.class))
        .extracting(read -> read.begin().timeoutMs())
        .isSortedAccordingTo(Comparator.reverseOrder());
  }

  @Test
  void functionThatOutlastsTheDeadlineDoesNotCommit() {
    CompletableFuture<String> slowResult = new CompletableFuture<>();
    CompletableFuture<String> call =
        client.runTransactionAsync(
            SHORT,
            transaction -> {
              transaction.add("late", 1);
              return slowResult;
            });
    assertThatThrownBy(call::join).hasMessageContaining("TXN_TIMEOUT");
    slowResult.complete("late");
    client.write(WRITES);
    assertThat(listSentWrites()).isEqualTo(WRITES);
  }

  @Test
  void deadlineDuringACommitReportsOnlyWhatTheCoordinatorConfirms() {
    Operations payment = new Operations().add("k", 1);
    scriptReplies(SILENT, failWith(ErrorCode.TXN_TIMEOUT));
    assertThatThrownBy(() -> client.execute("id", SHORT, payment))
        .hasMessageStartingWith("OUTCOME_UNKNOWN the commit was sent");
    assertThatThrownBy(() -> client.execute("id", SHORT, payment))
        .hasMessageStartingWith("OUTCOME_UNKNOWN")
        .hasMessageContaining("this one failed with TXN_TIMEOUT");
  }

  @Test
  void commitThatWasNeverWrittenTimesOutAndIsNeverSent() {
    try (ProbeKvClient fresh =
        ProbeKvClient.connect(follower.getAddress(), ClientOptions.DEFAULT.withThreadCount(1))) {
      leader.paused = true;
      assertThatThrownBy(() -> fresh.execute("id", SHORT, new Operations().add("k", 1)))
          .hasMessageStartingWith("OUTCOME_UNKNOWN")
          .hasMessageContaining("this one failed with TXN_TIMEOUT");
      leader.paused = false;
      fresh.write(WRITES);
    }
    assertThat(leader.findRequests(TxnRequest.Execute.class)).isEmpty();
  }

  @Test
  void cancelledOrTimedOutFutureRollsBackAndFreesItsSlot() {
    leader.handler = request -> request instanceof TxnRequest.Read ? null : new Reply.Ok();
    try (ProbeKvClient limited =
        ProbeKvClient.connect(
            leader.getAddress(),
            ClientOptions.DEFAULT.withThreadCount(1).withMaxPendingTransactions(1))) {
      for (boolean cancels : List.of(true, false)) {
        leader.requests.clear();
        CompletableFuture<byte[]> call =
            limited.runTransactionAsync(transaction -> transaction.getForUpdate("k"));
        waitUntil(() -> !leader.requests.isEmpty());
        if (cancels) {
          call.cancel(false);
        } else {
          assertThatThrownBy(call.orTimeout(1, TimeUnit.MILLISECONDS)::join)
              .hasCauseInstanceOf(TimeoutException.class);
        }
        waitUntil(() -> !leader.findRequests(TxnRequest.Rollback.class).isEmpty());
        limited.writeAsync(WRITES).join();
      }
    }
  }

  @Test
  void interruptEndsALockWait() {
    Thread caller = Thread.currentThread();
    leader.handler =
        request -> {
          if (!(request instanceof TxnRequest.Rollback)) {
            caller.interrupt();
          }
          return null;
        };
    List<ThrowingCallable> calls =
        List.of(
            () -> client.runTransaction(FakeClusterFixture::incrementCounter),
            () -> client.beginTransaction().get("k"),
            () -> client.get("k"));
    for (ThrowingCallable call : calls) {
      assertThatThrownBy(call).hasMessage("ERR the calling thread was interrupted");
      assertThat(Thread.interrupted()).isTrue();
    }
    assertThat(leader.findRequests(TxnRequest.Rollback.class)).hasSize(2);
  }

  @Test
  void interruptBeforeTheCommitPreventsIt() {
    assertThatThrownBy(
            () ->
                client.runTransactionWithoutResult(
                    transaction -> {
                      transaction.add("interrupted", 1);
                      Thread.currentThread().interrupt();
                    }))
        .hasMessageContaining("interrupted");
    assertThat(Thread.interrupted()).isTrue();
    client.write(WRITES);
    assertThat(listSentWrites()).isEqualTo(WRITES);
  }

  @Test
  void interruptDuringTheCommitKeepsItsOutcome() {
    Thread caller = Thread.currentThread();
    scriptReplies(
        request -> {
          caller.interrupt();
          LockSupport.parkNanos(100_000_000);
          return new Reply.Ok();
        });
    client.write(WRITES);
    assertThat(Thread.interrupted()).isTrue();
  }
}
