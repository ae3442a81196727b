package io.probekv.sim.commit;

import static io.probekv.sim.cluster.SimTransaction.createPut;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.ScanBounds;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.AttemptIdentity;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Keys that are only on the disk, where a simulated read takes about 1 ms. */
class UncachedKeysTest extends TwoShardFixture {
  private static final long CACHE_BYTES = 4 << 20;
  private static final int BULK_KEY_COUNT = 10_000;
  private static final int FILLER_BYTES = 200_000;

  UncachedKeysTest() {
    super(NodeSettings.DEFAULT.withCacheBytes(CACHE_BYTES));
  }

  @AfterEach
  void assertNoLoopReadTheDisk() {
    assertThat(cluster.sumCounters("probekv.cache.loads")).isPositive();
    assertThat(cluster.sumCounters("probekv.cache.blocking.reads")).isZero();
  }

  @Test
  void smallCommitOvertakesABulkRead() {
    List<Key> keys = writeUncachedKeys(BULK_KEY_COUNT);
    CompletableFuture<Reply> bulkRead = sendGet(keys.subList(1, keys.size()));
    simulator.runUntil(
        "the first loads", 1000, () -> cluster.sumCounters("probekv.cache.loads") > 0);

    commitWrite(observer, createAdd(keys.get(0), 1));

    assertThat(bulkRead).isNotDone();
    assertThat(awaitValues(bulkRead)).hasSize(keys.size() - 1).containsOnly("5");
  }

  @Test
  void followersApplyAddsAsFastAsTheyCommit() {
    List<Key> keys = writeUncachedKeys(2000);
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    for (int i = 0; i < keys.size(); i++) {
      replies.add(beginTransaction(coordinator).commit(createAdd(keys.get(i), 1)));
      if (i % 5 == 0) {
        simulator.runForMs(1);
      }
    }
    replies.forEach(reply -> assertThat(cluster.awaitReply(reply)).isEqualTo(OK));
    simulator.runForMs(150);

    for (SimServer follower : listFollowers(1)) {
      assertThat(keys)
          .allMatch(
              key -> new String(follower.getShard(1).readAppliedValue(key), UTF_8).equals("6"));
    }
  }

  @Test
  void keyThatIsEvictedWhileItsCallWaitsForALockIsLoadedAgain() {
    List<Key> fillers = writeLargeValues(200, FILLER_BYTES);
    List<Key> keys = writeUncachedKeys(2);
    SimTransaction holder = beginTransaction(coordinator);
    awaitValues(holder.readForUpdate(keys.get(0)));
    CompletableFuture<Reply> read = beginTransaction(observer).readKeys(keys.get(0), keys.get(1));
    evictOtherKeys(fillers);
    long loadCount = cluster.sumCounters("probekv.cache.loads");
    var unused = holder.rollback();

    assertThat(awaitValues(read)).containsExactly("5", "5");
    assertThat(cluster.sumCounters("probekv.cache.loads")).isGreaterThan(loadCount);
  }

  @Test
  void resentReadThatTimesOutInItsLoadDoesNotReleaseThePreparedTransaction() {
    List<Key> fillers = writeLargeValues(200, FILLER_BYTES);
    Key readKey = writeUncachedKeys(1).get(0);
    List<Envelope> reads =
        network.recordMessages(envelope -> envelope.message() instanceof ShardMessage.Acquire);
    int lockTimeoutMs = 100;
    SimTransaction transaction =
        coordinator.openConnection(0).beginTransaction(new TxnOptions(false, 0, lockTimeoutMs, ""));
    awaitValues(transaction.readKeys(readKey));
    evictOtherKeys(fillers);
    getLeader(1).getDisk().setExtraLatencyMicros(2_000L * lockTimeoutMs);

    network.deliverMessage(reads.get(reads.size() - 1));
    simulator.runForMs(5);
    Runnable resumeDecisions = holdMessages(ShardMessage.Decide.class::isInstance);
    CompletableFuture<Reply> commit =
        transaction.commit(createPut(firstKey, "1"), createPut(secondKey, "1"));
    simulator.runForMs(2L * lockTimeoutMs);
    resumeDecisions.run();

    assertThat(cluster.awaitReply(commit)).isEqualTo(OK);
    assertThat(readBothKeys()).containsExactly("1", "1");
  }

  @Test
  void directLockThatWaitsForALoadIsRefusedWhenTheLeadershipEnds() {
    List<Key> keys = writeUncachedKeys(2);
    AttemptIdentity attempt =
        ((TxnReply.Values) cluster.awaitReply(beginTransaction(coordinator).readKeys(keys.get(0))))
            .attempt();
    SimServer leader = getLeader(1);
    leader.getDisk().setExtraLatencyMicros(60_000_000);
    CompletableFuture<Reply> lock =
        leader
            .openConnection(0)
            .sendRequest(new TxnRequest.TryLock(1, attempt, "", 2, true, keys.subList(1, 2)));
    simulator.runForMs(10);

    // A replica that closes next would never report the end of the load.
    network.isolateServer(leader.getId());

    simulator.runUntil("the refusal", 5000, lock::isDone);
    assertThat(awaitErrorCode(lock)).isEqualTo(ErrorCode.ABORTED);
  }

  @Test
  void readBeyondTheReplyLimitStopsLoading() {
    List<Key> keys = writeLargeValues(64, 1 << 20);
    restartServers();

    assertThat(awaitErrorCode(sendGet(keys))).isEqualTo(ErrorCode.ERR);
    assertThat(cluster.sumCounters("probekv.cache.loads")).isLessThan(40);
  }

  @Test
  void bulkReadsBeyondTheQueueAreRefusedWhileSmallOnesComplete() {
    List<Key> keys = writeUncachedKeys(BULK_KEY_COUNT);
    getLeader(1).getDisk().setExtraLatencyMicros(2000);
    List<CompletableFuture<Reply>> reads =
        cluster.getServers().stream()
            .map(
                server ->
                    server
                        .openConnection(0)
                        .sendRequest(new TxnRequest.Get(keys.subList(1, keys.size()))))
            .toList();

    assertThat(awaitValues(sendGet(keys.subList(0, 1)))).containsExactly("5");
    assertThat(reads.stream().map(this::awaitErrorCode)).containsOnly(null, ErrorCode.OVERLOADED);
  }

  @Test
  void boundedScanInReversePagesThroughTheStore() {
    writeUncachedKeys(1);
    awaitValues(sendGet(createKeys(1)));
    IntStream.range(0, 10).forEach(i -> commitWrite(observer, createPut(Key.of("{a}" + i), "")));
    ScanBounds bounds = new ScanBounds(Key.of("{a}2"), Key.of("{a}7"), true);
    SimConnection connection = observer.openConnection(0);
    List<String> keys = new ArrayList<>();
    for (byte[] cursor = {}; cursor != null; ) {
      TxnOptions begin = cursor.length == 0 ? TxnOptions.READ_ONLY : null;
      TxnReply.Page page =
          (TxnReply.Page)
              cluster.awaitReply(
                  connection.sendRequest(
                      new TxnRequest.Scan(1, begin, Key.of("{a}"), cursor, 2, bounds)));
      page.entries().forEach(entry -> keys.add(entry.key().toString()));
      cursor = page.nextCursor();
    }

    assertThat(keys).containsExactly("{a}6", "{a}5", "{a}4", "{a}3", "{a}2");
    assertThat(
            awaitErrorCode(
                connection.sendRequest(
                    new TxnRequest.Scan(
                        2, TxnOptions.READ_ONLY, Key.of("a"), new byte[0], 2, bounds))))
        .isEqualTo(ErrorCode.ERR);
  }

  private void evictOtherKeys(List<Key> fillers) {
    for (int i = 0; i < 7 * CACHE_BYTES / FILLER_BYTES; i++) {
      awaitValues(sendGet(List.of(fillers.get(i % fillers.size()))));
    }
  }

  private List<Key> createKeys(int keyCount) {
    return IntStream.range(0, keyCount).mapToObj(i -> Key.of("{" + firstKey + "}" + i)).toList();
  }

  /**
   * Waits for a checkpoint after each value, because the small cache would refuse faster writes.
   */
  private List<Key> writeLargeValues(int keyCount, int valueBytes) {
    List<Key> keys =
        IntStream.range(0, keyCount).mapToObj(i -> cluster.findKey(1, i + "-")).toList();
    for (Key key : keys) {
      commitWrite(observer, new Write.Put(key, new byte[valueBytes], 0));
      simulator.runForMs(valueBytes / 900);
    }
    return keys;
  }

  private List<Key> writeUncachedKeys(int keyCount) {
    List<Key> keys = createKeys(keyCount);
    Write[] writes = keys.stream().map(key -> createPut(key, "5")).toArray(Write[]::new);
    assertThat(cluster.awaitReply(beginTransaction(observer).commit(writes))).isEqualTo(OK);
    restartServers();
    return keys;
  }

  private CompletableFuture<Reply> sendGet(List<Key> keys) {
    return observer.openConnection(0).sendRequest(new TxnRequest.Get(keys));
  }
}
