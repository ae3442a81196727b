package io.probekv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.EventLoopGroup;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.transport.ClientThreads;
import io.probekv.transport.Connection;
import io.probekv.transport.HostResolver;
import io.probekv.transport.NettyRuntime;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ProbeKvClientTest extends FakeClusterFixture {
  @Test
  void retryAfterDeadlockKeepsTheAgeAndUsesANewHandle() {
    scriptReplies(
        request -> new Reply.Failure(ErrorCode.DEADLOCK, "cycle", 77, null), SUCCEED, SUCCEED);
    assertThat(client.runTransaction(FakeClusterFixture::incrementCounter)).isEqualTo(1);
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
  void coordinatorPartitionedFromItsPeersIsAvoided() {
    leader.handler = request -> Reply.Failure.of(ErrorCode.UNAVAILABLE, "shard 1");
    client.write(WRITES);
    client.write(WRITES);
    assertThat(leader.requests).hasSize(1);
    assertThat(follower.requests).hasSize(2);
  }

  @Test
  void stoppingServerIsAvoidedWhenItIsThePresumedLeaderAgain() {
    scriptReplies(SUCCEED, failWith(ErrorCode.UNAVAILABLE), SUCCEED);
    leader.handler =
        request -> Reply.Failure.of(ErrorCode.UNAVAILABLE, "server 1 is shutting down");
    client.write(WRITES);
    leader.requests.clear();
    client.write(WRITES);
    assertThat(leader.requests).isEmpty();
  }

  @Test
  void stoppingServerIsAvoidedAfterAnotherServerRefuses() {
    ClientLoop loop = client.selectLoop();
    loop.execute(() -> List.of(leader.getAddress(), "other:1").forEach(loop::markStopping));
    client.write(WRITES);
    assertThat(follower.findRequests(TxnRequest.Commit.class)).hasSize(1);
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
    assertThat(client.runTransaction(FakeClusterFixture::incrementCounter)).isEqualTo(1);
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
  void callsWithBoundedConcurrencyRetryOverloadBeyondTheBudget() {
    AtomicInteger remainingRefusalCount = new AtomicInteger(1_000);
    leader.handler =
        request ->
            remainingRefusalCount.decrementAndGet() >= 0
                ? Reply.Failure.of(ErrorCode.OVERLOADED, "full")
                : SUCCEED.handleRequest(request);
    TransactionOptions options = TransactionOptions.DEFAULT.withBoundedConcurrency(true);
    List<CompletableFuture<Boolean>> results =
        Stream.generate(
                () ->
                    client.runTransactionAsync(
                        options,
                        transaction -> {
                          WRITES.forEach(transaction::write);
                          return CompletableFuture.completedFuture(true);
                        }))
            .limit(500)
            .toList();
    assertThat(results).allMatch(CompletableFuture::join);
    assertThat(leader.requests).hasSize(1_500);
  }

  @Test
  void transactionWithoutRetriesReadsOnlyCommittedValues() {
    try (Transaction transaction = client.beginTransaction()) {
      transaction.get("k");
    }
    client.runTransaction(
        TransactionOptions.DEFAULT.withMaxAttempts(1), FakeClusterFixture::incrementCounter);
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
  void abortedIsRetriedOnTheSameCoordinator() {
    scriptReplies(failWith(ErrorCode.ABORTED), SUCCEED);
    client.write(WRITES);
    assertThat(leader.requests).hasSize(2);
    assertThat(follower.requests).isEmpty();
  }

  @Test
  void badArgumentsReachNoConnection() {
    try (Transaction scan = client.beginTransaction(TransactionOptions.READ_ONLY)) {
      assertThatThrownBy(() -> scan.scanPage(Key.of("p"), null, 50))
          .hasMessageContaining("cursor is null");
      assertThatThrownBy(() -> scan.scanPage(Key.of("p"), new byte[Limits.MAX_FRAME_BYTES], 50))
          .hasMessageStartingWith("ERR cannot encode the request: frame length");
    }
    assertThatThrownBy(
            () -> client.write(List.of(new Write.Put(Key.of("k"), new byte[0], 0, null))))
        .hasMessageStartingWith("ERR cannot encode");
    assertThat(leader.requests).allMatch(TxnRequest.Rollback.class::isInstance);
  }

  @Test
  void requestThatCannotBeEncodedDoesNotDisturbItsBatch() {
    client.write(WRITES);
    List<Write> malformed = List.of(new Write.Put(Key.of("k"), new byte[0], 0, null));
    client
        .runTransactionAsync(
            transaction ->
                CompletableFuture.allOf(
                    client.writeAsync(WRITES),
                    client.writeAsync(malformed).exceptionally(failure -> null),
                    client.writeAsync(WRITES)))
        .join();
    assertThat(leader.findRequests(TxnRequest.Commit.class)).hasSize(3);
  }

  @Test
  void idleClientFollowsTheReplacementOfAllServers() throws IOException {
    try (FakeServer replacement = new FakeServer()) {
      replacement.map = createMap(1, 2, 3, replacement);
      leader.map = replacement.map;
      waitUntil(() -> client.getClusterMap().version() == 2);
      leader.close();
      follower.close();
      client.write(WRITES);
      assertThat(replacement.findRequests(TxnRequest.Commit.class)).hasSize(1);
    }
  }

  @Test
  void seedOfAnotherClusterIsOutvotedOrReported() throws IOException {
    try (FakeServer foreign = new FakeServer()) {
      foreign.map = createMap(0xab, 1, 1, foreign);
      String pair = foreign.getAddress() + "," + leader.getAddress();
      leader.paused = true;
      CompletableFuture<ProbeKvClient> connecting =
          CompletableFuture.supplyAsync(
              () ->
                  ProbeKvClient.connect(
                      pair + "," + follower.getAddress(),
                      ClientOptions.DEFAULT.withFailoverTimeout(Duration.ofMinutes(1))));
      LockSupport.parkNanos(200_000_000);
      leader.paused = false;
      try (ProbeKvClient outvoted = connecting.join()) {
        assertThat(outvoted.getClusterMap().clusterId()).isEqualTo(1);
      }
      assertThatThrownBy(() -> ProbeKvClient.connect(pair))
          .hasMessageStartingWith("ERR the listed servers disagree")
          .hasMessageContaining(foreign.getAddress() + " is in cluster ab");
      ClientOptions pinned = ClientOptions.DEFAULT.withClusterId("1");
      try (ProbeKvClient pinnedClient = ProbeKvClient.connect(pair, pinned)) {
        assertThat(pinnedClient.getClusterMap().clusterId()).isEqualTo(1);
      }
      assertThatThrownBy(() -> ProbeKvClient.connect(foreign.getAddress(), pinned))
          .hasMessageContaining("is in cluster ab");
    }
  }

  @Test
  void majorityIsThatOfAllSeeds() throws IOException {
    List<FakeServer> servers = new ArrayList<>();
    try {
      for (int i = 0; i < 7; i++) {
        servers.add(new FakeServer());
        servers.get(i).map = createMap(1 + i % 2, 1, 1, servers.get(i));
      }
      List<String> addresses = servers.stream().map(FakeServer::getAddress).toList();
      ClientOptions options = ClientOptions.DEFAULT.withFailoverTimeout(Duration.ofMinutes(1));
      for (int i = 0; i < 10; i++) {
        assertThatThrownBy(
                () -> ProbeKvClient.connect(String.join(",", addresses.subList(0, 6)), options))
            .hasMessageStartingWith("ERR the listed servers disagree");
        try (ProbeKvClient connected =
            ProbeKvClient.connect(String.join(",", addresses), options)) {
          assertThat(connected.getClusterMap().clusterId()).isEqualTo(1);
        }
      }
    } finally {
      for (FakeServer server : servers) {
        server.close();
      }
    }
  }

  @Test
  void slowNameLookupDelaysNoOtherServer() {
    CompletableFuture<Void> lookupStarted = new CompletableFuture<>();
    CompletableFuture<InetAddress> slowAnswer = new CompletableFuture<>();
    HostResolver resolver =
        new HostResolver(
            host -> {
              if (host.equals("localhost")) {
                return new InetAddress[] {InetAddress.getLoopbackAddress()};
              }
              lookupStarted.complete(null);
              return new InetAddress[] {slowAnswer.join()};
            });
    String slowAddress = leader.getAddress().replace("localhost", "slow");
    ClusterMap map =
        new ClusterMap(
            1,
            2,
            List.of(new ServerInfo(1, "a", slowAddress), leader.map.servers().get(1)),
            leader.map.shards(),
            List.of(1));
    EventLoopGroup loops = ClientThreads.createLoops(1);
    try (ProbeKvClient slowClient =
        new ProbeKvClient(
            List.of(new NettyRuntime(loops.next(), null, resolver)),
            () -> ClientThreads.stopLoops(loops),
            List.of(follower.getAddress()),
            map,
            ClientOptions.DEFAULT.withFailoverTimeout(Duration.ofMillis(300)))) {
      slowClient.write(WRITES);
      assertThat(lookupStarted).isDone();
      assertThat(follower.findRequests(TxnRequest.Commit.class)).hasSize(1);
    } finally {
      slowAnswer.complete(InetAddress.getLoopbackAddress());
    }
  }

  private static ClusterMap createMap(
      long clusterId, int version, int serverId, FakeServer server) {
    return new ClusterMap(
        clusterId,
        version,
        List.of(new ServerInfo(serverId, "a", server.getAddress())),
        List.of(new ShardInfo(1, 0, Key.SLOT_COUNT, List.of(serverId), serverId)),
        List.of(serverId));
  }
}
