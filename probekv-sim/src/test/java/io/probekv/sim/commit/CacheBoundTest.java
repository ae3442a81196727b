package io.probekv.sim.commit;

import static io.probekv.sim.commit.TwoShardFixture.OK;
import static io.probekv.sim.commit.TwoShardFixture.beginTransaction;
import static io.probekv.sim.commit.TwoShardFixture.createAdd;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The value table stays near its capacity, whichever replica has unwritten versions. */
class CacheBoundTest {
  private static final int CACHE_BYTES = 1 << 20;
  private static final long MAX_ALLOCATED_BYTES = CACHE_BYTES * 3 / 2;
  private static final int VALUE_BYTES = 30_000;

  private final SimCluster cluster =
      SimCluster.startCluster(
          1,
          new SimCluster.Settings(3, 2, 1, NodeSettings.DEFAULT.withCacheBytes(CACHE_BYTES))
              .withStaticPlacement());
  private final Simulator simulator = cluster.getSimulator();
  private final SimServer server = cluster.getLeader(1);
  private final Key counter = cluster.findKey(1, "counter");

  @Test
  void sweepOfAShardWithoutAQuorumDoesNotBlockEviction() {
    commitWrite(new Write.Put(cluster.findKey(2, "swept"), new byte[1], 100));
    commitWrite(new Write.Put(cluster.findKey(2, "kept"), new byte[1], 3_600_000));
    simulator.runForMs(7000);
    cluster
        .getNetwork()
        .addFilter(
            envelope -> !(envelope.message() instanceof RaftMessage raft && raft.groupId() == 2));
    simulator.runForMs(10_000);
    assertThat(cluster.getLeaderId(2)).isZero();

    writeValues();

    assertCacheIsBounded();
  }

  @Test
  void uncachedReadsBesideSmallWritesAreEvicted() {
    List<Key> keys = writeValues();
    for (int i = 0; i < 3 * keys.size(); i += 8) {
      commitWrite(createAdd(counter, 1));
      int start = i % keys.size();

      assertThat(cluster.awaitReply(sendGet(keys.subList(start, start + 8))))
          .isInstanceOf(TxnReply.Values.class);
      assertCacheIsBounded();
    }
  }

  @Test
  void readsOfAbsentKeysWaitWhileAStalledStoreBlocksEviction() {
    server.getDisk().setStoreStalled(true);
    commitWrite(createAdd(counter, 1));
    CompletableFuture<Reply> read;
    int readCount = 0;
    do {
      read = sendGet(createKeys("k".repeat(4000) + readCount++ + ":", 16));
      simulator.runForMs(20);
      assertCacheIsBounded();
    } while (read.isDone() && readCount < 100);

    server.getDisk().setStoreStalled(false);

    assertThat(cluster.awaitReply(read)).isInstanceOf(TxnReply.Values.class);
  }

  private void assertCacheIsBounded() {
    assertThat(server.getNode(1).getShardHost().getCacheBytes()).isLessThan(MAX_ALLOCATED_BYTES);
  }

  private List<Key> writeValues() {
    List<Key> keys = createKeys("value", 160);
    for (Key key : keys) {
      commitWrite(new Write.Put(key, new byte[VALUE_BYTES], 0));
      simulator.runForMs(20);
    }
    return keys;
  }

  private List<Key> createKeys(String name, int keyCount) {
    return IntStream.range(0, keyCount)
        .mapToObj(i -> Key.of("{" + counter + "}" + name + i))
        .toList();
  }

  private void commitWrite(Write write) {
    assertThat(cluster.awaitReply(beginTransaction(server).commit(write))).isEqualTo(OK);
  }

  private CompletableFuture<Reply> sendGet(List<Key> keys) {
    return server.openConnection(0).sendRequest(new TxnRequest.Get(keys));
  }
}
