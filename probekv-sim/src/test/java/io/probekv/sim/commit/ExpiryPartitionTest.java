package io.probekv.sim.commit;

import static io.probekv.sim.cluster.SimTransaction.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimServer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Expiry partitions through moves, splits and old snapshots. */
class ExpiryPartitionTest extends LostDiskFixture {
  private static final byte[] VALUE = {'1'};

  @Test
  void movedReplicaGetsThePartitionsAndDropsThem() {
    commitWrite(observer, new Write.Put(firstKey, VALUE, 60_000));
    simulator.runForMs(3000);
    SimServer source = listFollowers(1).get(0);

    SimServer target = moveReplica(1, source);
    simulator.runForMs(5000);

    assertThat(listStoredKeys(source)).isEmpty();
    assertThat(listStoredKeys(target))
        .singleElement()
        .matches(key -> key[0] > StoreKeys.DATA_PREFIX);
    assertThat(target.getShard(1).readAppliedValue(firstKey)).isEqualTo(VALUE);
    simulator.runForMs(70_000);
    assertStoresAreEmpty();
  }

  @Test
  void bothHalvesOfASplitDropTheirPartitions() {
    Key otherKey = cluster.findKey(1, "other");
    commitWrite(observer, new Write.Put(firstKey, VALUE, 20_000));
    simulator.runForMs(3000);
    commitWrite(observer, new Write.Put(otherKey, VALUE, 40_000));

    splitAt(Math.max(firstKey.getSlot(), otherKey.getSlot()));
    restartServers();

    assertThat(awaitValues(beginTransaction(observer).readForUpdate(firstKey, otherKey)))
        .containsExactly("1", "1");
    simulator.runForMs(60_000);
    assertStoresAreEmpty();
  }

  @Test
  void oldSnapshotNeverReadsADroppedKeyAsMissing() {
    commitWrite(observer, new Write.Put(firstKey, VALUE, 3000));
    Key persistentKey = cluster.findKey(1, "persistent");
    commitWrite(observer, createPut(persistentKey, "2"));
    simulator.runForMs(1500);
    SimConnection connection = observer.openConnection(0);
    assertThat(awaitValues(readKey(connection, TxnOptions.READ_ONLY, secondKey))).containsNull();
    simulator.runForMs(20_000);
    assertThat(listStoredKeys(getLeader(1))).hasSize(1);

    assertThat(awaitValues(readKey(connection, null, persistentKey))).containsExactly("2");
    // The replica cannot tell this key from one that it has dropped.
    assertThat(awaitErrorCode(readKey(connection, null, cluster.findKey(1, "missing"))))
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void longTransactionThatReadsAShardDelaysItsDrops() {
    commitWrite(observer, new Write.Put(firstKey, VALUE, 3000));
    SimConnection connection = observer.openConnection(0);
    Key missingKey = cluster.findKey(1, "missing");
    assertThat(awaitValues(readKey(connection, TxnOptions.READ_ONLY, missingKey))).containsNull();

    for (int intervalMs : List.of(5000, 25_000, 25_000)) {
      simulator.runForMs(intervalMs);
      assertThat(awaitValues(readKey(connection, null, missingKey))).containsNull();
    }

    assertThat(awaitValues(readKey(connection, null, firstKey))).containsExactly("1");
    connection.close();
    simulator.runForMs(65_000);
    assertStoresAreEmpty();
  }

  @Test
  void scanKeepsKeysThatExpireAfterItsSnapshotThroughALeaderChange() {
    String tag = "{" + firstKey + "}";
    for (int index = 0; index < 3; index++) {
      commitWrite(observer, new Write.Put(Key.of(tag + index), VALUE, 3000));
    }
    TxnReply.Page firstPage = scanPage(tag, new byte[0], 1, 0);
    simulator.runForMs(20_000);
    replaceLeader(1);

    TxnReply.Page rest = scanPage(tag, firstPage.nextCursor(), 10, firstPage.snapshotTimestamp());

    assertThat(rest.entries()).hasSize(2);
  }

  private TxnReply.Page scanPage(String prefix, byte[] cursor, int limit, long resumedTimestamp) {
    var scan = new TxnRequest.Scan(1, TxnOptions.READ_ONLY, Key.of(prefix), cursor, limit);
    var request = new TxnRequest.LongScan(scan, resumedTimestamp);
    return (TxnReply.Page) cluster.awaitReply(observer.openConnection(0).sendRequest(request));
  }

  private static CompletableFuture<Reply> readKey(
      SimConnection connection, TxnOptions begin, Key key) {
    return connection.sendRequest(new TxnRequest.Read(1, begin, false, List.of(key)));
  }

  private void assertStoresAreEmpty() {
    for (SimServer server : cluster.getServers()) {
      assertThat(listStoredKeys(server)).as("keys of server %d", server.getId()).isEmpty();
    }
  }

  private static List<byte[]> listStoredKeys(SimServer server) {
    List<byte[]> keys = new ArrayList<>();
    try (StoreView view = server.getDisk().getStore(0).openView()) {
      StoreKeys.listStoredRanges(List.of(StoreKeys.getDataRange(0, Key.SLOT_COUNT)))
          .forEach(range -> view.scan(range, (key, value) -> keys.add(key)));
    }
    return keys;
  }
}
