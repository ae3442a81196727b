package io.probekv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.protocol.Decimals;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ProbeKvClientTest {
  private static final FakeServer.Handler SUCCEED = FakeServer::createSuccess;
  private static final FakeServer.Handler DISCONNECT =
      request -> {
        throw new IOException("scripted disconnect");
      };
  private static final List<Write> WRITES = List.of(new Write.Delete(Key.of("k")));

  private FakeServer leader;
  private FakeServer follower;
  private ProbeKvClient client;

  @BeforeEach
  void startServers() throws IOException {
    leader = new FakeServer();
    follower = new FakeServer();
    leader.map =
        new ClusterMap(
            1,
            1,
            List.of(
                new ServerInfo(1, "a", leader.getAddress()),
                new ServerInfo(2, "b", follower.getAddress())),
            List.of(new ShardInfo(1, 0, Key.SLOT_COUNT, List.of(1, 2), 1)),
            List.of(1));
    follower.map = leader.map;
    // No failover may depend on the connection timeout, so it exceeds the test timeout.
    client =
        ProbeKvClient.connect(
            leader.getAddress(),
            ClientOptions.DEFAULT.withThreadCount(1).withConnectionTimeout(Duration.ofMinutes(5)));
  }

  @AfterEach
  void stopServers() throws IOException {
    client.close();
    leader.close();
    follower.close();
  }

  @Test
  void retryAfterDeadlockKeepsTheAgeAndUsesANewHandle() {
    scriptReplies(
        request -> new Reply.Failure(ErrorCode.DEADLOCK, "cycle", 77, null), SUCCEED, SUCCEED);
    assertThat(client.runTransaction(ProbeKvClientTest::incrementCounter)).isEqualTo(1);
    List<TxnRequest.Read> reads = leader.findRequests(TxnRequest.Read.class);
    assertThat(reads).extracting(read -> read.begin().age()).containsExactly(0L, 77L);
    assertThat(reads).extracting(TxnRequest.Read::handle).doesNotHaveDuplicates();
  }

  @Test
  void disconnectDuringCommitIsOutcomeUnknownAndIsNotRetried() {
    AtomicInteger requestCount = scriptReplies(DISCONNECT, SUCCEED);
    assertThatThrownBy(() -> client.write(WRITES)).hasMessageStartingWith("OUTCOME_UNKNOWN");
    assertThat(requestCount).hasValue(1);
  }

  @Test
  void disconnectDuringIdempotentCommitReturnsTheStoredResult() {
    AtomicInteger runCount = new AtomicInteger();
    scriptReplies(
        SUCCEED,
        DISCONNECT,
        request -> {
          Write.Put stored =
              (Write.Put) leader.findRequests(TxnRequest.Commit.class).get(0).writes().get(0);
          return new TxnReply.Values(List.of(stored.value()), 0);
        },
        SUCCEED);
    String result = client.runIdempotent("id", transaction -> "run " + runCount.incrementAndGet());
    assertThat(result).isEqualTo("run 1");
    assertThat(runCount).hasValue(1);
  }

  @Test
  void definiteFailureAfterUnknownOutcomeIsStillOutcomeUnknown() {
    scriptReplies(
        SUCCEED, DISCONNECT, request -> Reply.Failure.of(ErrorCode.UNAVAILABLE, "shard 1"));
    assertThatThrownBy(
            () ->
                client.runIdempotent(
                    "id", TransactionOptions.DEFAULT.withMaxAttempts(2), transaction -> 1L))
        .hasMessageStartingWith("OUTCOME_UNKNOWN");
  }

  @Test
  void staleReadAfterUnknownOutcomeCannotReportADecline() {
    FakeServer.Handler findRecord =
        request -> new TxnReply.Values(List.of(IdempotencyRecord.encodeResult("paid")), 0);
    for (boolean async : List.of(false, true)) {
      scriptReplies(
          SUCCEED,
          request -> Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, "timeout"),
          SUCCEED,
          request -> Reply.Failure.of(ErrorCode.UNAVAILABLE, "locks lost"),
          findRecord,
          SUCCEED);
      AtomicInteger runCount = new AtomicInteger();
      Supplier<String> payment =
          () -> {
            if (runCount.incrementAndGet() > 1) {
              throw new IllegalStateException("declined");
            }
            return "paid";
          };
      String result =
          async
              ? client
                  .runIdempotentAsync(
                      "id", transaction -> CompletableFuture.completedFuture(payment.get()))
                  .join()
              : client.runIdempotent("id", transaction -> payment.get());
      assertThat(result).isEqualTo("paid");
      assertThat(runCount).hasValue(2);
    }
  }

  @Test
  void coordinatorPartitionedFromItsPeersIsAvoided() {
    leader.handler = request -> Reply.Failure.of(ErrorCode.UNAVAILABLE, "shard 1");
    client.write(WRITES);
    client.write(WRITES);
    assertThat(leader.requests).hasSize(1);
    assertThat(follower.requests).hasSize(2);
  }

  @Test
  void killedServerIsAvoided() throws IOException {
    leader.close();
    client.write(WRITES);
    assertThat(follower.findRequests(TxnRequest.Commit.class)).hasSize(1);
  }

  @Test
  void serverPausedBeforeTheConnectionNeverReceivesTheCommit() {
    leader.paused = true;
    client.write(WRITES);
    leader.paused = false;
    while (leader.findRequests(TxnRequest.Read.class).isEmpty()) {
      client.runTransaction(transaction -> transaction.get("k"));
    }
    assertThat(leader.findRequests(TxnRequest.Commit.class))
        .allMatch(commit -> commit.writes().isEmpty());
  }

  @Test
  void serverPausedDuringAReadIsAvoided() {
    client.write(WRITES);
    leader.paused = true;
    assertThat(client.runTransaction(ProbeKvClientTest::incrementCounter)).isEqualTo(1);
    assertThat(follower.findRequests(TxnRequest.Commit.class)).hasSize(1);
  }

  @Test
  void commitOutlastsAPauseLongerThanTheFailoverTimeout() throws InterruptedException {
    client.write(WRITES);
    leader.paused = true;
    CompletableFuture<Void> commit = client.writeAsync(WRITES);
    Thread.sleep(1_500);
    leader.paused = false;
    commit.join();
    assertThat(follower.requests).isEmpty();
  }

  @Test
  void longLockWaitIsNotAFailureAndEndsWhenTheClientCloses() throws InterruptedException {
    scriptReplies(request -> null);
    CompletableFuture<byte[]> read =
        client.runTransactionAsync(transaction -> transaction.getForUpdate("k"));
    Thread.sleep(1_500);
    assertThat(read).isNotDone();
    assertThat(leader.requests).hasSize(1);
    client.close();
    assertThatThrownBy(read::join).hasMessageContaining("the client is closed");
    assertThatThrownBy(() -> client.get("k")).hasMessageContaining("the client is closed");
  }

  @Test
  void repliesRedirectLaterTransactionsToTheNewLeader() {
    scriptReplies(request -> new TxnReply.Values(Collections.singletonList(null), 2), SUCCEED);
    client.get("k");
    client.write(WRITES);
    assertThat(follower.findRequests(TxnRequest.Commit.class)).hasSize(1);
  }

  @Test
  void overloadRetriesStayWithinTheBudget() {
    leader.handler = request -> Reply.Failure.of(ErrorCode.OVERLOADED, "full");
    long startNanos = System.nanoTime();
    List<CompletableFuture<Void>> results =
        Stream.generate(() -> client.writeAsync(WRITES)).limit(3_000).toList();
    results.forEach(result -> assertThatThrownBy(result::join).hasMessageContaining("OVERLOADED"));
    int refillCount =
        (int) (TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) + Connection.TICK_MS)
            / 20;
    assertThat(leader.requests.size()).isBetween(3_200, 3_200 + refillCount);
  }

  @Test
  void exceptionFromTheFunctionRollsBackAndPropagates() {
    RuntimeException declined = new IllegalStateException("declined");
    assertThatThrownBy(
            () ->
                client.runTransaction(
                    transaction -> {
                      incrementCounter(transaction);
                      throw declined;
                    }))
        .isSameAs(declined);
    client.write(WRITES);
    assertThat(leader.requests)
        .extracting(request -> request.getClass().getSimpleName())
        .containsExactly("Read", "Rollback", "Commit");
  }

  @Test
  void exceptionAfterUncommittedReadIsRetriedOnCommittedValues() {
    scriptUncommittedRead();
    long value =
        client.runTransaction(
            transaction -> {
              if (transaction.getLongForUpdate("k") < 0) {
                throw new IllegalStateException("declined");
              }
              return 7L;
            });
    assertThat(value).isEqualTo(7);
    assertThat(leader.findRequests(TxnRequest.Read.class))
        .extracting(read -> read.begin().readsUncommitted())
        .containsExactly(true, false);
  }

  @Test
  void floorThatFailsOnUncommittedValueIsRetriedOnCommittedValues() {
    scriptUncommittedRead();
    CompletableFuture<Long> result =
        client.runTransactionAsync(
            transaction -> {
              transaction.write(new Write.Add(Key.of("k"), 1, 0));
              return transaction.getLongForUpdate("k");
            });
    assertThat(result.join()).isEqualTo(1);
  }

  @Test
  void transactionWithoutRetriesReadsOnlyCommittedValues() {
    try (Transaction transaction = client.beginTransaction()) {
      transaction.get("k");
    }
    client.runTransaction(
        TransactionOptions.DEFAULT.withMaxAttempts(1), ProbeKvClientTest::incrementCounter);
    assertThat(leader.findRequests(TxnRequest.Read.class))
        .extracting(read -> read.begin().readsUncommitted())
        .containsExactly(false, false);
  }

  @Test
  void ignoredFailureStillPreventsTheCommit() {
    scriptReplies(request -> Reply.Failure.of(ErrorCode.LOCK_TIMEOUT, "k"));
    Transaction failedRead = client.beginTransaction();
    failedRead.putLong("a", 1);
    assertThatThrownBy(() -> failedRead.get("k")).hasMessageStartingWith("LOCK_TIMEOUT");
    assertThatThrownBy(failedRead::commit).hasMessageStartingWith("LOCK_TIMEOUT");
    Transaction failedWrite = client.beginTransaction();
    failedWrite.putLong("a", 1);
    assertThatThrownBy(() -> failedWrite.put("b", new byte[2 << 20]))
        .hasMessageStartingWith("ERR value length");
    assertThatThrownBy(failedWrite::commit).hasMessageStartingWith("ERR value length");
    assertThat(leader.findRequests(TxnRequest.Commit.class)).isEmpty();
  }

  @Test
  void blockingCallOnTheEventLoopFails() {
    assertThatThrownBy(
            () ->
                client
                    .runTransactionAsync(
                        transaction -> CompletableFuture.completedFuture(client.get("k")))
                    .join())
        .hasMessageContaining("blocking call");
  }

  @Test
  void connectNamesAnInvalidOrUnreachableAddress() throws IOException {
    leader.close();
    assertThatThrownBy(() -> ProbeKvClient.connect("localhost"))
        .hasMessageContaining("'localhost' is not HOST:PORT");
    assertThatThrownBy(() -> ProbeKvClient.connect(leader.getAddress()))
        .hasMessageStartingWith("UNAVAILABLE")
        .hasMessageContaining(leader.getAddress());
    ProbeKvClient.connect(leader.getAddress() + ", " + follower.getAddress()).close();
  }

  @Test
  void idempotencyRecordPreservesEachResultType() {
    for (Object result : Arrays.asList(null, "", "text", 5L, 5, true, new byte[] {-1, 0})) {
      assertThat(
              (Object)
                  IdempotencyRecord.decodeResult(
                      Key.of("id"), IdempotencyRecord.encodeResult(result)))
          .isEqualTo(result);
    }
    assertThatThrownBy(() -> IdempotencyRecord.decodeResult(Key.of("id"), Decimals.formatLong(500)))
        .hasMessageContaining("not an idempotency record");
  }

  private void scriptUncommittedRead() {
    leader.handler =
        request ->
            request instanceof TxnRequest.Read read && read.begin().readsUncommitted()
                ? new TxnReply.Values(List.of(Decimals.formatLong(-5)), 1, true)
                : SUCCEED.handleRequest(request);
  }

  private static long incrementCounter(Transaction transaction) {
    long value = transaction.getLongForUpdate("k") + 1;
    transaction.putLong("k", value);
    return value;
  }

  /**
   * Answers the next requests to either server, rollbacks excepted, with {@code handlers} in order.
   */
  private AtomicInteger scriptReplies(FakeServer.Handler... handlers) {
    AtomicInteger requestCount = new AtomicInteger();
    leader.handler =
        request ->
            request instanceof TxnRequest.Rollback
                ? new Reply.Ok()
                : handlers[requestCount.getAndIncrement()].handleRequest(request);
    follower.handler = leader.handler;
    return requestCount;
  }
}
