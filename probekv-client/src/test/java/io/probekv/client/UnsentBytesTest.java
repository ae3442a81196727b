package io.probekv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.TxnRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A server that stops reading makes requests wait unencoded, where their failure is definite. */
class UnsentBytesTest extends FakeClusterFixture {
  private static final byte[] VALUE = new byte[1 << 20];
  private static final int WRITE_COUNT = 100;

  /** The client's 4 MiB, the kernel's buffers of both sockets, and a margin. */
  private static final int MAX_WRITTEN_COUNT = 48;

  private static final TransactionOptions ONE_ATTEMPT =
      TransactionOptions.DEFAULT.withMaxAttempts(1);

  @Test
  void commitsBeyondTheLimitFailDefinitelyAndNeverReachTheServer() {
    pauseLeader();
    List<CompletableFuture<ErrorCode>> results = startWrites(ONE_ATTEMPT);
    assertThat(results.get(WRITE_COUNT - 1).join()).isEqualTo(ErrorCode.UNAVAILABLE);

    leader.paused = false;

    List<Key> committedKeys =
        IntStream.range(0, WRITE_COUNT)
            .filter(index -> results.get(index).join() == null)
            .mapToObj(UnsentBytesTest::createKey)
            .toList();
    assertThat(committedKeys).hasSizeBetween(1, MAX_WRITTEN_COUNT);
    assertThat(listSentWrites()).extracting(Write::key).isEqualTo(committedKeys);
    assertThat(results)
        .extracting(CompletableFuture::join)
        .containsOnly(null, ErrorCode.UNAVAILABLE);
    assertThat(leader.findRequests(TxnRequest.Rollback.class)).isEmpty();
  }

  @Test
  void commitsBeyondTheLimitAreRetriedOnAnotherServerExactlyOnce() {
    pauseLeader();
    List<CompletableFuture<ErrorCode>> results = startWrites(TransactionOptions.DEFAULT);
    assertThat(results.get(WRITE_COUNT - 1).join()).isNull();

    leader.paused = false;

    assertThat(results).extracting(CompletableFuture::join).containsOnlyNulls();
    assertThat(listSentWrites())
        .extracting(Write::key)
        .hasSize(WRITE_COUNT)
        .doesNotHaveDuplicates();
  }

  @Test
  void waitingCommitsArriveInOrderOnceTheServerReads() {
    reconnectWithoutFailover();
    pauseLeader();
    List<CompletableFuture<ErrorCode>> results = startWrites(ONE_ATTEMPT);
    // Calls start in order, so this one's timeout shows that all others were submitted.
    assertThat(startWrite(WRITE_COUNT, ONE_ATTEMPT.withTimeout(Duration.ofMillis(200))).join())
        .isEqualTo(ErrorCode.TXN_TIMEOUT);

    leader.paused = false;

    assertThat(results).extracting(CompletableFuture::join).containsOnlyNulls();
    client.write(WRITES);
    assertThat(listSentWrites().subList(0, WRITE_COUNT))
        .extracting(Write::key)
        .isEqualTo(IntStream.range(0, WRITE_COUNT).mapToObj(UnsentBytesTest::createKey).toList());
    assertThat(listSentWrites()).hasSize(WRITE_COUNT + 1);
  }

  @Test
  void readThatTimesOutUnwrittenLeavesNothingQueued() {
    reconnectWithoutFailover();
    pauseLeader();
    startWrites(ONE_ATTEMPT);

    TransactionOptions options = ONE_ATTEMPT.withTimeout(Duration.ofMillis(200));
    assertThatThrownBy(client.runTransactionAsync(options, txn -> txn.getForUpdate("k"))::join)
        .hasMessageContaining("TXN_TIMEOUT");
    leader.paused = false;
    client.write(WRITES);

    assertThat(leader.requests).hasOnlyElementsOfType(TxnRequest.Commit.class);
  }

  @Test
  void unwrittenCommitOfALockHolderBecomesARollback() {
    AsyncTransaction holder = client.beginAsyncTransaction();
    holder.getForUpdate("k").join();
    long handle = leader.findRequests(TxnRequest.Read.class).get(0).handle();
    pauseLeader();
    startWrites(ONE_ATTEMPT);
    startWrite(WRITE_COUNT, ONE_ATTEMPT.withTimeout(Duration.ofMillis(50))).join();

    holder.write(WRITES.get(0));
    assertThatThrownBy(holder.commit()::join).hasMessageContaining("UNAVAILABLE");
    // This takes another failover timeout, after which the rollback has been abandoned too.
    follower.paused = true;
    assertThat(startWrite(0, ONE_ATTEMPT).join()).isEqualTo(ErrorCode.UNAVAILABLE);
    leader.paused = false;

    waitUntil(() -> !leader.findRequests(TxnRequest.Rollback.class).isEmpty());
    assertThat(leader.findRequests(TxnRequest.Rollback.class))
        .extracting(TxnRequest.Rollback::handle)
        .containsExactly(handle);
    assertThat(listSentWrites()).doesNotContainAnyElementsOf(WRITES);
  }

  private void reconnectWithoutFailover() {
    client.close();
    client =
        ProbeKvClient.connect(
            leader.getAddress(),
            ClientOptions.DEFAULT
                .withThreadCount(1)
                .withFailoverTimeout(Duration.ofMinutes(5))
                .withConnectionTimeout(Duration.ofMinutes(5)));
  }

  private void pauseLeader() {
    client.write(WRITES);
    leader.requests.clear();
    leader.paused = true;
  }

  private List<CompletableFuture<ErrorCode>> startWrites(TransactionOptions options) {
    return IntStream.range(0, WRITE_COUNT).mapToObj(index -> startWrite(index, options)).toList();
  }

  /** The result is null after a commit. */
  private CompletableFuture<ErrorCode> startWrite(int index, TransactionOptions options) {
    return client
        .runTransactionAsync(
            options,
            transaction -> {
              transaction.write(new Write.Put(createKey(index), VALUE, 0));
              return CompletableFuture.completedFuture(true);
            })
        .handle((value, error) -> error == null ? null : ((ProbeKvException) error).getCode());
  }

  private static Key createKey(int index) {
    return Key.of("key:" + index);
  }
}
