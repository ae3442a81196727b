package io.probekv.sim.stripe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.client.AsyncTransaction;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.ProbeKvException;
import io.probekv.client.ScanPage;
import io.probekv.client.TransactionOptions;
import io.probekv.core.node.NodeSettings;
import io.probekv.core.shard.Shard;
import io.probekv.core.shard.data.RetainedSnapshots;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.ScanBounds;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.SlotCursor;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.client.SimClusterClients;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A long scan keeps its snapshot through failures, while every key changes. */
final class ScanRestartTest extends StripeFixture {
  private static final int KEY_COUNT = 700;
  private static final int PAGE_KEYS = 50;
  private static final String TAG = "{merchant}:";

  private final SimClusterClients clients = new SimClusterClients(cluster);
  private ProbeKvClient client = clients.createClient(cluster.getMap());
  private final List<Key> keys = new ArrayList<>();

  private final class Scan {
    final AsyncTransaction transaction = client.beginAsyncTransaction(TransactionOptions.READ_ONLY);
    final List<String> entries = new ArrayList<>();
    final Key prefix;
    final ScanBounds bounds;
    byte[] cursor = {};

    Scan(String prefix, boolean isReverse) {
      this.prefix = Key.of(prefix);
      bounds = new ScanBounds(null, null, isReverse);
      readPage();
      readPage();
    }

    void readPage() {
      ScanPage page = clients.awaitResult(transaction.scanPage(prefix, bounds, cursor, PAGE_KEYS));
      page.entries().forEach(entry -> entries.add(formatEntry(entry)));
      cursor = page.nextCursor();
    }

    List<String> readAllPages() {
      while (cursor != null) {
        readPage();
      }
      clients.awaitResult(transaction.commit());
      return entries;
    }
  }

  ScanRestartTest() {
    super(3, 4, NodeSettings.DEFAULT.withStripes(MANUAL));
    for (int i = 0; i < KEY_COUNT; i++) {
      keys.add(Key.of("key:" + i));
      keys.add(Key.of(TAG + i));
    }
    assertThat(commit(createAdd(1))).isEqualTo(OK);
    restripe(3);
    sendHint(3);
    assertThat(commit(createPayment(1, 5))).isEqualTo(OK);
    rewriteKeys(0);
    assertThat(commit(new Write.Put(Key.of(TAG + "5-expiring"), new byte[1], 1500))).isEqualTo(OK);
  }

  @ParameterizedTest
  @CsvSource({"'', false", "key:, false", "{merchant}:, false", "{merchant}:, true"})
  void survivesARollingRestartThenSplitsThenAPowerLoss(String prefix, boolean isReverse) {
    List<String> expected = new Scan(prefix, isReverse).readAllPages();
    Scan scan = new Scan(prefix, isReverse);
    for (SimServer server : cluster.getServers()) {
      server.kill();
      rewriteKeys(server.getId());
      scan.readPage();
      server.start();
      cluster.waitUntilHealthy();
      simulator.runForMs(5000);
      scan.readPage();
    }
    for (int slot : new int[] {counter.getSlot(), Key.SLOT_COUNT - 5000}) {
      assertThat(
              cluster.awaitReply(
                  cluster.openConnection(1).sendRequest(new ClusterRequest.Split(slot))))
          .isEqualTo(OK);
      rewriteKeys(slot);
    }
    cluster.getServers().forEach(SimServer::cutPower);
    cluster.getServers().forEach(SimServer::start);

    assertThat(scan.readAllPages()).isEqualTo(expected).hasSizeGreaterThan(KEY_COUNT / 2);
    simulator.runUntil("the release of the snapshot", 5000, () -> countRetainedSnapshots() == 0);
  }

  @Test
  void parallelRangesSurviveARollingRestart() {
    AsyncTransaction transaction = client.beginAsyncTransaction(TransactionOptions.READ_ONLY);
    int expectedCount = new Scan("key:", false).readAllPages().size();
    int rangeSlots = Key.SLOT_COUNT / 4;
    ArrayDeque<byte[]> cursors = new ArrayDeque<>();
    for (int slot = 0; slot < Key.SLOT_COUNT; slot += rangeSlots) {
      cursors.add(SlotCursor.ofRange(slot, slot + rangeSlots));
    }
    int keyCount = 0;
    for (int pageCount = 0; !cursors.isEmpty(); pageCount++) {
      if (pageCount == 8 || pageCount == 16 || pageCount == 24) {
        cluster.getServer(pageCount / 8).kill();
        cluster.getServer(pageCount / 8).start();
        cluster.waitUntilHealthy();
      }
      ScanPage page =
          clients.awaitResult(transaction.scanPage(Key.of("key:"), cursors.remove(), 10));
      keyCount += page.entries().size();
      if (page.nextCursor() != null) {
        cursors.add(page.nextCursor());
      }
    }

    assertThat(keyCount).isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"1", "128"})
  void rangesOfOneTransactionCountAsOneSnapshot(int concurrentPageCount) {
    List<String> expected = new Scan("key:", false).readAllPages();
    AsyncTransaction transaction = client.beginAsyncTransaction(TransactionOptions.READ_ONLY);
    int rangeSlots = Key.SLOT_COUNT / 128;
    List<CompletableFuture<ScanPage>> firstPages = new ArrayList<>();
    for (int slot = 0; slot < Key.SLOT_COUNT; slot += rangeSlots) {
      firstPages.add(
          transaction.scanPage(Key.of("key:"), SlotCursor.ofRange(slot, slot + rangeSlots), 1));
      if (firstPages.size() % concurrentPageCount == 0) {
        firstPages.forEach(clients::awaitResult);
      }
    }
    Scan laterScan = new Scan("key:", false);

    rewriteKeys(1);
    restartServers();

    List<ScanEntry> entries = new ArrayList<>();
    for (CompletableFuture<ScanPage> firstPage : firstPages) {
      ScanPage page = clients.awaitResult(firstPage);
      entries.addAll(page.entries());
      if (page.nextCursor() != null) {
        entries.addAll(
            clients
                .awaitResult(transaction.scanPage(Key.of("key:"), page.nextCursor(), KEY_COUNT))
                .entries());
      }
    }
    assertThat(entries).map(ScanRestartTest::formatEntry).isEqualTo(expected);
    assertThat(laterScan.readAllPages()).isEqualTo(expected);
  }

  @Test
  void newScanDoesNotReplaceAnInheritedOneWithManyRanges() {
    int rangeSlots = Key.SLOT_COUNT / 4 / RetainedSnapshots.MAX_RANGE_COUNT;
    List<Supplier<CompletableFuture<ScanPage>>> nextPages = new ArrayList<>();
    for (int i = 0; i < RetainedSnapshots.MAX_COUNT; i++) {
      AsyncTransaction transaction = client.beginAsyncTransaction(TransactionOptions.READ_ONLY);
      for (int slot = 0; slot < Key.SLOT_COUNT / 4; slot += rangeSlots) {
        byte[] range = SlotCursor.ofRange(slot, slot + rangeSlots);
        byte[] cursor =
            clients.awaitResult(transaction.scanPage(Key.of("key:"), range, 1)).nextCursor();
        nextPages.add(() -> transaction.scanPage(Key.of("key:"), cursor, 1));
      }
    }
    restartServers();
    cluster.waitUntilHealthy();
    client = clients.createClient(cluster.getMap());

    Scan newScan = new Scan("key:", false);

    for (Supplier<CompletableFuture<ScanPage>> nextPage : nextPages) {
      assertThat(clients.awaitResult(nextPage.get()).entries()).hasSize(1);
    }
    restartServers();
    assertThat(newScan.readAllPages()).hasSizeGreaterThan(KEY_COUNT / 2);
  }

  @Test
  void snapshotsOfTimedOutScansYieldToANewOne() {
    for (int i = 0; i < RetainedSnapshots.MAX_COUNT; i++) {
      var unused = new Scan("key:", false);
    }
    simulator.runForMs(33_000);
    Scan scan = new Scan("key:", false);

    restartServers();

    assertThat(scan.readAllPages()).hasSizeGreaterThan(KEY_COUNT / 2);
  }

  @ParameterizedTest
  @CsvSource({"restart", "split"})
  void inheritedSnapshotsOfTimedOutScansYieldToANewOne(String event) {
    for (int i = 0; i < RetainedSnapshots.MAX_COUNT; i++) {
      var unused = new Scan("key:", false);
    }
    simulator.runForMs(33_000);
    if (event.equals("restart")) {
      restartServers();
    } else {
      cluster.awaitReply(
          cluster.openConnection(1).sendRequest(new ClusterRequest.Split(Key.SLOT_COUNT - 5000)));
    }
    cluster.waitUntilHealthy();
    simulator.runForMs(2000);
    // The first client's connections may have been reset.
    client = clients.createClient(cluster.getMap());
    Scan scan = new Scan("key:", false);

    restartServers();

    assertThat(scan.readAllPages()).hasSizeGreaterThan(KEY_COUNT / 2);
  }

  @Test
  void newScanDoesNotReplaceOneThatIsBeingResumed() {
    List<Envelope> retentions =
        cluster
            .getNetwork()
            .recordMessages(envelope -> envelope.message() instanceof ShardMessage.RetainSnapshot);
    Scan scan = new Scan("key:", false);
    List<Envelope> ownRetentions = List.copyOf(retentions);
    for (int i = 1; i < RetainedSnapshots.MAX_COUNT; i++) {
      var unused = new Scan("key:", false);
    }
    // A coordinator suspends the lease when the client leaves it for another.
    for (Envelope envelope : ownRetentions) {
      var call = (ShardMessage.RetainSnapshot) envelope.message();
      var suspension =
          new ShardMessage.SetSnapshotLease(
              call.shardId(), call.timestamp(), true, call.leaseId(), true);
      cluster.getNetwork().deliverMessage(new Envelope(envelope.from(), envelope.to(), suspension));
    }
    Scan newScan = new Scan("key:", false);

    restartServers();

    assertThat(scan.readAllPages()).hasSizeGreaterThan(KEY_COUNT / 2);
    assertThat(newScan.readAllPages()).hasSizeGreaterThan(KEY_COUNT / 2);
  }

  @Test
  void scanThatEndsDuringAFailoverReleasesItsSnapshot() {
    SimServer leader = getLeader(counter);
    SimConnection connection = cluster.openConnection(leader.getId() % 3 + 1);
    TxnRequest.Scan scan = new TxnRequest.Scan(1, TxnOptions.READ_ONLY, Key.of(""), new byte[0], 1);
    cluster.awaitReply(connection.sendRequest(new TxnRequest.LongScan(scan, 0)));
    simulator.runForMs(500);
    assertThat(countRetainedSnapshots()).isEqualTo(12);

    leader.kill();
    cluster.awaitReply(connection.sendRequest(new TxnRequest.Rollback(1)));
    simulator.runForMs(5000);

    assertThat(countRetainedSnapshots()).isZero();
  }

  @Test
  void resumedScanSumsStripesInTheSlotsThatItHasPassed() {
    assertThat(List.of(1, 2, 3))
        .anyMatch(index -> counter.getStripe(index).getSlot() < counter.getSlot());
    List<String> expected = new Scan("", false).readAllPages();
    Scan scan = new Scan("", false);
    assertThat(scan.entries).noneMatch(entry -> entry.startsWith(counter + "="));

    for (int round = 1; scan.cursor != null; round++) {
      rewriteKeys(round);
      cluster.getServers().forEach(SimServer::kill);
      cluster.getServers().forEach(SimServer::start);
      scan.readPage();
    }

    assertThat(scan.entries).isEqualTo(expected);
  }

  @Test
  void commitSucceedsWithoutTheCoordinator() {
    Scan scan = new Scan("", false);
    cluster.getServers().forEach(SimServer::kill);

    assertThat(clients.awaitResult(scan.transaction.commit())).isNull();
  }

  @Test
  void leaseLastsWhileTheScanRuns() {
    Scan scan = new Scan("", false);
    for (int i = 0; i < 16; i++) {
      simulator.runForMs(9000);
      scan.readPage();
    }

    assertThat(countRetainedSnapshots()).isEqualTo(12);
  }

  @Test
  void abandonedSnapshotIsDroppedAndItsScanFailsAtOnce() {
    Scan scan = new Scan("", false);
    cluster.getServers().forEach(SimServer::kill);
    cluster.getServers().forEach(SimServer::start);
    simulator.runForMs(ShardMessage.SetSnapshotLease.DURATION_MS + 5000);
    assertThat(countRetainedSnapshots()).isZero();
    long startMs = simulator.getNowMs();

    assertThatThrownBy(scan::readPage)
        .hasMessageContaining("has not retained")
        .isInstanceOfSatisfying(
            ProbeKvException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
    assertThat(simulator.getNowMs() - startMs).isLessThan(2000);
  }

  @Test
  void pageWithoutACounterReadsNoStripe() {
    List<Envelope> reads =
        cluster
            .getNetwork()
            .recordMessages(
                envelope ->
                    envelope.message() instanceof ShardMessage.ReadSnapshot read
                        && !read.keys().isEmpty());

    Reply page =
        cluster.awaitReply(
            cluster
                .openConnection(1)
                .sendRequest(
                    new TxnRequest.Scan(1, TxnOptions.READ_ONLY, Key.of(""), new byte[0], 1)));

    assertThat(((TxnReply.Page) page).entries()).hasSize(1);
    assertThat(reads).isEmpty();
  }

  @Test
  void failoverDoesNotExtendAnAbandonedLease() {
    new Scan("", false);
    cluster.getServers().forEach(SimServer::kill);
    cluster.getServers().forEach(SimServer::start);
    simulator.runForMs(ShardMessage.SetSnapshotLease.DURATION_MS - 20_000);

    getLeader(counter).kill();

    simulator.runForMs(19_000);
    assertThat(countRetainedSnapshots()).isEqualTo(8);
    simulator.runForMs(6000);
    assertThat(countRetainedSnapshots()).isZero();
  }

  @Test
  void leaseDoesNotExpireWithoutALeader() {
    new Scan("", false);
    Runnable removeFilter = cluster.getNetwork().addFilter(sent -> sent.from() == sent.to());
    simulator.runForMs(ShardMessage.SetSnapshotLease.DURATION_MS + 5000);

    removeFilter.run();
    cluster.waitUntilHealthy();
    simulator.runForMs(5000);

    assertThat(countRetainedSnapshots()).isEqualTo(12);
  }

  @Test
  void scanOfOnePageRetainsNothing() {
    AsyncTransaction transaction = client.beginAsyncTransaction(TransactionOptions.READ_ONLY);
    for (int limit : new int[] {PAGE_KEYS, Limits.MAX_SCAN_PAGE_KEYS}) {
      clients.awaitResult(transaction.scanPage(Key.of(TAG), new byte[0], limit));
    }

    assertThat(countRetainedSnapshots()).isZero();
  }

  @Test
  void futureResumedTimestampIsRefusedAndMovesNoClock() {
    long timestamp = Long.MAX_VALUE / 2;
    TxnRequest.Scan scan = new TxnRequest.Scan(1, TxnOptions.READ_ONLY, Key.of(""), new byte[0], 1);

    Reply refusal =
        cluster.awaitReply(
            cluster.openConnection(1).sendRequest(new TxnRequest.LongScan(scan, timestamp)));
    Reply page = cluster.awaitReply(cluster.openConnection(1).sendRequest(scan));

    assertThat(SimTransaction.getErrorCode(refusal)).isEqualTo(ErrorCode.ABORTED);
    assertThat(((TxnReply.Page) page).snapshotTimestamp()).isLessThan(timestamp);
  }

  /** Deletes a third of the keys, and writes the others and the striped counter. */
  private void rewriteKeys(int round) {
    List<Write> writes = new ArrayList<>(List.of(createAdd(1)));
    for (int i = 0; i < keys.size(); i++) {
      writes.add(
          (i + round) % 3 == 0
              ? new Write.Delete(keys.get(i))
              : SimTransaction.createPut(keys.get(i), i + "/" + round));
    }
    clients.awaitResult(
        client.runTransactionAsync(
            TransactionOptions.DEFAULT.withIdempotent(true),
            transaction -> {
              writes.forEach(transaction::write);
              return CompletableFuture.completedFuture(true);
            }));
  }

  private static String formatEntry(ScanEntry entry) {
    return entry.key() + "=" + new String(entry.value(), StandardCharsets.UTF_8);
  }

  private void restartServers() {
    cluster.getServers().forEach(SimServer::kill);
    cluster.getServers().forEach(SimServer::start);
  }

  private int countRetainedSnapshots() {
    return cluster.getServers().stream()
        .filter(SimServer::isRunning)
        .flatMap(server -> server.getNodes().stream())
        .flatMap(node -> node.getShardHost().getShards().stream())
        .mapToInt(Shard::countRetainedSnapshots)
        .sum();
  }
}
