package io.probekv.client;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** A client of two scriptable servers. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class FakeClusterFixture {
  static final FakeServer.Handler SUCCEED = FakeServer::createSuccess;
  static final FakeServer.Handler DISCONNECT =
      request -> {
        throw new IOException("scripted disconnect");
      };
  static final List<Write> WRITES = List.of(new Write.Delete(Key.of("k")));

  FakeServer leader;
  FakeServer follower;
  ProbeKvClient client;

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

  static FakeServer.Handler failWith(ErrorCode code) {
    return request -> Reply.Failure.of(code, "scripted failure");
  }

  static FakeServer.Handler returnValue(byte[] value, ValueKind kind) {
    return request -> new TxnReply.Values(List.of(value), 0, false, new byte[] {kind.toByte()});
  }

  static void waitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      LockSupport.parkNanos(1_000_000);
    }
  }

  /** Returns the writes of every commit that either server has received. */
  List<Write> listSentWrites() {
    return Stream.of(leader, follower)
        .flatMap(server -> server.findRequests(TxnRequest.Commit.class).stream())
        .flatMap(commit -> commit.writes().stream())
        .toList();
  }

  static long incrementCounter(Transaction transaction) {
    long value = transaction.getLongForUpdate("k") + 1;
    transaction.putLong("k", value);
    return value;
  }

  /**
   * Answers the next requests to either server, rollbacks excepted, with {@code handlers} in order.
   */
  AtomicInteger scriptReplies(FakeServer.Handler... handlers) {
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
