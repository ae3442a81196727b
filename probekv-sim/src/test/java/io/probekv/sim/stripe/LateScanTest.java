package io.probekv.sim.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimTransaction;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A second scan finds a striped counter of 110 after the caches have dropped its snapshot. */
final class LateScanTest extends StripeFixture {
  private static final int CACHE_BYTES = 64 << 10;

  private final SimConnection connection = cluster.openConnection(1);

  LateScanTest() {
    super(12, 4, NodeSettings.DEFAULT.withStripes(MANUAL).withCacheBytes(CACHE_BYTES));
    assertThat(commit(createAdd(10))).isEqualTo(OK);
    restripe(3);
    sendHint(3);
    assertThat(commit(createPayment(1, 100))).isEqualTo(OK);
  }

  @ParameterizedTest
  @CsvSource({"other, {merch", "other, {merchant}:b", "{merchant}:order, {merchant}:b"})
  void secondScanSumsTheStripesOfItsSnapshot(String firstPrefix, String secondPrefix) {
    SimTransaction unpinned = cluster.openConnection(2).beginTransaction(TxnOptions.READ_ONLY);
    cluster.awaitReply(unpinned.readKeys(counter));
    assertThat(scanValues(firstPrefix)).isEmpty();

    assertThat(commit(createPayment(2, 5))).isEqualTo(OK);
    overwriteCaches();

    assertThat(SimTransaction.getErrorCode(cluster.awaitReply(unpinned.readKeys(counter))))
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(scanValues(secondPrefix)).containsExactly("110");
    assertThat(readCounter()).isEqualTo("115");
  }

  @Test
  void scanOfOneHashTagOutlivesTheShardOfAStripeThatItSkips() {
    cluster
        .getMap()
        .findShard(counter.getStripe(1).getSlot())
        .replicas()
        .forEach(serverId -> cluster.getServer(serverId).kill());
    SimConnection survivor = getLeader(counter).openConnection(0);

    for (int i = 0; i < 4; i++) {
      assertThat(scanValues(survivor, "{merchant}:order")).isEmpty();
      simulator.runForMs(1000);
    }
  }

  @Test
  void secondScanNeedsNoCacheAfterTheFirstPage() {
    assertThat(scanValues("{merchant}:order")).isEmpty();

    dropCacheReads();

    assertThat(scanValues("{merchant}:b")).containsExactly("110");
  }

  @Test
  void secondScanSumsStripesThatWereUnavailableDuringTheFirst() {
    Runnable removeFilter = dropCacheReads();
    assertThat(scanValues("{merchant}:order")).isEmpty();
    simulator.runForMs(12_000);
    removeFilter.run();
    simulator.runForMs(3000);

    assertThat(commit(createPayment(2, 5))).isEqualTo(OK);
    overwriteCaches();

    assertThat(scanValues("{merchant}:b")).containsExactly("110");
  }

  @Test
  void aSnapshotIsRetainedAlthoughTheCacheDroppedItAfterThePin() {
    Key first = Key.of("{merchant}:order:1");
    Key second = Key.of("{merchant}:order:2");
    assertThat(
            commit(SimTransaction.createPut(first, "old"), SimTransaction.createPut(second, "old")))
        .isEqualTo(OK);
    Runnable removeFilter =
        cluster
            .getNetwork()
            .withholdMessages(
                new ArrayList<>(), sent -> sent.message() instanceof ShardMessage.RetainSnapshot);
    TxnRequest.Scan scan =
        new TxnRequest.Scan(1, TxnOptions.READ_ONLY, Key.of("{merchant}:order"), new byte[0], 1);
    CompletableFuture<Reply> reply = connection.sendRequest(new TxnRequest.LongScan(scan, 0, 7));
    simulator.runForMs(200);
    assertThat(commit(SimTransaction.createPut(second, "new"))).isEqualTo(OK);
    overwriteCaches();
    removeFilter.run();
    TxnReply.Page page = (TxnReply.Page) cluster.awaitReply(reply);

    TxnRequest.Scan rest =
        new TxnRequest.Scan(1, TxnOptions.READ_ONLY, scan.prefix(), page.nextCursor(), 1);
    Reply resumed =
        cluster.awaitReply(
            cluster
                .openConnection(2)
                .sendRequest(new TxnRequest.LongScan(rest, page.snapshotTimestamp(), 7)));
    assertThat(((TxnReply.Page) resumed).entries().get(0).value()).asString().isEqualTo("old");
  }

  private Runnable dropCacheReads() {
    return cluster
        .getNetwork()
        .withholdMessages(
            new ArrayList<>(),
            sent ->
                sent.message() instanceof ShardMessage.ReadSnapshot read
                    && read.mode() == ShardMessage.SnapshotMode.READ_AT);
  }

  private void overwriteCaches() {
    for (int i = 0; i < 24; i++) {
      for (int stripe = 0; stripe < 4; stripe++) {
        Key key = cluster.findKey(getShardId(counter.getStripe(stripe)), "filler" + i);
        assertThat(commit(new Write.Put(key, new byte[CACHE_BYTES / 4], 0))).isEqualTo(OK);
      }
      simulator.runForMs(100);
    }
  }

  private List<String> scanValues(String prefix) {
    return scanValues(connection, prefix);
  }

  private List<String> scanValues(SimConnection scanner, String prefix) {
    List<String> values = new ArrayList<>();
    for (byte[] cursor = {}; cursor != null; ) {
      Reply reply =
          cluster.awaitReply(
              scanner.sendRequest(
                  new TxnRequest.Scan(1, TxnOptions.READ_ONLY, Key.of(prefix), cursor, 100)));
      assertThat(reply).isInstanceOf(TxnReply.Page.class);
      TxnReply.Page page = (TxnReply.Page) reply;
      page.entries()
          .forEach(entry -> values.add(new String(entry.value(), StandardCharsets.UTF_8)));
      cursor = page.nextCursor();
    }
    return values;
  }
}
