package io.probekv.sim.commit;

import static io.probekv.sim.cluster.SimTransaction.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.flow.Costs;
import io.probekv.core.flow.MemoryBudget;
import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.feed.FeedRequest;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a shard keeps beyond a request is small, or charged to the memory budget. */
class RetainedMemoryTest extends TwoShardFixture {
  private static final String LONG_NAME = "k".repeat(4000);

  RetainedMemoryTest() {
    super(NodeSettings.DEFAULT.withCacheBytes(64 << 20));
  }

  @Test
  void fenceOmitsTheKeyThatItsRefusalNames() {
    Key key = createKey(LONG_NAME);
    for (int i = 0; i < 200; i++) {
      SimTransaction holder = beginTransaction(observer);
      var unused =
          holder
              .readForUpdate(key)
              .thenRun(
                  () ->
                      simulator.scheduleMs(
                          20,
                          () -> {
                            var unusedReply = holder.rollback();
                          }));
    }
    simulator.runForMs(2000);
    List<Envelope> appends = recordAppends();

    Reply.Failure refusal =
        (Reply.Failure)
            cluster.awaitReply(
                coordinator
                    .openConnection(0)
                    .beginTransaction(new TxnOptions(false, 0, 0, "", false, false, 250))
                    .commit(createPut(key, "1")));

    assertThat(refusal.code()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(refusal.message()).contains("k".repeat(50));
    assertThat(sumEntryBytes(appends)).isBetween(1L, 200L);
  }

  @Test
  void readsOfDueKeysDoNotEachLogAllLockedKeys() {
    Key[] lockedKeys =
        IntStream.range(0, 64).mapToObj(i -> createKey(LONG_NAME + i)).toArray(Key[]::new);
    List.of(lockedKeys)
        .forEach(key -> commitWrite(observer, new Write.Put(key, new byte[1], 2000)));
    awaitValues(beginTransaction(observer).readKeys(lockedKeys));
    Write[] puts =
        IntStream.range(0, 200)
            .mapToObj(i -> new Write.Put(createKey("due" + i), new byte[1], 3000 + i))
            .toArray(Write[]::new);
    cluster.awaitReply(beginTransaction(observer).commit(puts));
    simulator.runForMs(3000);
    List<Envelope> appends = recordAppends();

    for (Write put : puts) {
      var unused = beginTransaction(coordinator).readKeys(put.key());
      simulator.runForMs(1);
    }

    assertThat(sumEntryBytes(appends)).isLessThan(4 << 20);
  }

  @Test
  void pinsBeyondTheMemoryBudgetAreRefusedUntilOthersEnd() {
    overwriteValues();
    List<SimConnection> connections =
        Stream.generate(() -> observer.openConnection(0)).limit(20).toList();
    for (SimConnection connection : connections) {
      awaitValues(
          connection.sendRequest(
              new TxnRequest.Read(1, TxnOptions.READ_ONLY, false, List.of(firstKey))));
    }
    overwriteValues();

    assertThat(connections.stream().skip(1).map(this::scanHashTag))
        .startsWith(null, null)
        .endsWith(ErrorCode.OVERLOADED);
    commitWrite(observer, new Write.Put(firstKey, new byte[Limits.MAX_VALUE_BYTES], 0));

    connections.stream().skip(1).forEach(SimConnection::close);
    simulator.runForMs(100);
    assertThat(scanHashTag(connections.get(0))).isNull();
  }

  @Test
  void fencesAreChargedOnFollowersAndStayWithinTheBudget() {
    MemoryBudget memory = listFollowers(1).get(0).getProcess().getLoop(0).getMemory();
    ShardMessage.Prepare sample = capturePrepare();
    long maxUsedBytes = 0;
    for (int i = 0; i < 400_000; i++) {
      sendToLeader(
          new ShardMessage.Cancel(1, createTxnId(sample, i), 1, sample.startTimestamp() + 20L * i));
      if (i % 500 == 0) {
        simulator.runForMs(10);
        maxUsedBytes = Math.max(maxUsedBytes, memory.getUsedBytes());
      }
    }
    assertThat(getStats(1).retainedOutcomeCount()).isLessThan(300_000);
    assertThat(maxUsedBytes).isBetween(10L << 20, memory.getLimitBytes() / 2);
  }

  @Test
  void readsThatWaitForAWriterStayWithinTheBudget() {
    ShardMessage.Prepare sample = capturePrepare();
    holdMessages(message -> message instanceof ShardMessage.Decide);
    var unused = startCommit();
    waitUntilPrepared(1);
    List<Envelope> rejections =
        network.recordMessages(
            sent ->
                sent.message() instanceof CoordinatorMessage.Rejected rejected
                    && rejected.code() == ErrorCode.OVERLOADED);
    List<Key> keys =
        Stream.concat(Stream.of(firstKey), Collections.nCopies(1000, createKey(LONG_NAME)).stream())
            .toList();
    for (int i = 0; i < 100; i++) {
      sendToLeader(
          new ShardMessage.ReadSnapshot(
              1, createTxnId(sample, i), 1, ShardMessage.SnapshotMode.READ_LATEST, 0, keys));
      simulator.runForMs(2);
    }
    MemoryBudget memory = getLeader(1).getProcess().getLoop(0).getMemory();
    assertThat((100 - rejections.size()) * Costs.estimateKeys(keys))
        .isLessThan(memory.getLimitBytes());
    simulator.runForMs(5000);
    assertThat(memory.getUsedBytes()).isLessThan(1 << 20);
  }

  @Test
  void resentCopiesOfAWaitingReadNeitherAddToItsChargeNorReleaseIt() {
    ShardMessage.Prepare sample = capturePrepare();
    holdMessages(message -> message instanceof ShardMessage.Decide);
    var unused = startCommit();
    waitUntilPrepared(1);
    List<Key> keys = Collections.nCopies(20_000, firstKey);
    MemoryBudget memory = getLeader(1).getProcess().getLoop(0).getMemory();

    for (int i = 0; i < 30; i++) {
      sendToLeader(
          new ShardMessage.ReadSnapshot(
              1, createTxnId(sample, 0), 1, ShardMessage.SnapshotMode.READ_LATEST, 0, keys));
      simulator.runForMs(2);
      assertThat(memory.getUsedBytes() / Costs.estimateKeys(keys)).isEqualTo(1);
    }
  }

  @Test
  void followerWithAStalledStoreKeepsFewFeedEntries() {
    getLeader(1)
        .getNode(1)
        .getShardHost()
        .handleFeedRequest(1, new FeedRequest.SetRetention(60_000, false), reply -> {});
    SimServer follower = listFollowers(1).get(0);
    follower.getDisk().setStoreStalled(true);
    Write put = new Write.Put(firstKey, new byte[400_000], 0);
    for (int i = 0; i < 80; i++) {
      assertThat(cluster.awaitReply(beginTransaction(observer).commit(put))).isEqualTo(OK);
      simulator.runForMs(50);
    }
    assertThat(follower.getShard(1).getStats().commitCount()).isLessThan(70);
    follower.getDisk().setStoreStalled(false);
    simulator.runForMs(3000);
    assertThat(follower.getShard(1).getStats().commitCount()).isEqualTo(80);
  }

  private ShardMessage.Prepare capturePrepare() {
    List<Envelope> prepares =
        network.recordMessages(sent -> sent.message() instanceof ShardMessage.Prepare);
    commitWrite(observer, createPut(firstKey, "1"));
    return (ShardMessage.Prepare) prepares.get(0).message();
  }

  private static TxnId createTxnId(ShardMessage.Prepare sample, int index) {
    return new TxnId(
        sample.txnId().serverId(),
        0,
        sample.txnId().incarnation(),
        sample.txnId().sequence() + 1000 + index);
  }

  private void sendToLeader(ShardMessage message) {
    network.deliverMessage(new Envelope(observer.getId(), getLeader(1).getId(), message));
  }

  private ErrorCode scanHashTag(SimConnection connection) {
    return awaitErrorCode(
        connection.sendRequest(new TxnRequest.Scan(1, null, createKey("absent"), new byte[0], 1)));
  }

  private void overwriteValues() {
    for (int i = 0; i < 20; i++) {
      commitWrite(observer, new Write.Put(createKey("value" + i), new byte[500_000], 0));
      simulator.runForMs(100);
    }
  }

  private Key createKey(String name) {
    return Key.of("{" + firstKey + "}" + name);
  }

  private List<Envelope> recordAppends() {
    int followerId = listFollowers(1).get(0).getId();
    return network.recordMessages(
        envelope ->
            envelope.to() == followerId
                && envelope.message() instanceof RaftMessage.Append append
                && append.groupId() == 1);
  }

  private static long sumEntryBytes(List<Envelope> appends) {
    return appends.stream()
        .flatMap(envelope -> ((RaftMessage.Append) envelope.message()).entries().stream())
        .mapToLong(entry -> entry.payload().length)
        .sum();
  }
}
