package io.probekv.sim.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.client.Operations;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.TransactionOptions;
import io.probekv.client.feed.FeedOptions;
import io.probekv.client.feed.Subscription;
import io.probekv.client.internal.ShardControl;
import io.probekv.client.internal.StandbyAdmin;
import io.probekv.client.internal.StandbyStatus;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.control.ShardRequest;
import io.probekv.protocol.control.WriteMode;
import io.probekv.protocol.feed.FeedRequest;
import io.probekv.sim.Simulator;
import io.probekv.sim.client.SimClusterClients;
import io.probekv.sim.client.SimStandby;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A standby of six servers and two shards, 50 ms from a primary of three and five. */
final class StandbyTest {
  private static final Key COUNTER = Key.of("counter");
  private static final long RESTORE_OWNER_ID = 9;

  private final SimCluster primary =
      SimCluster.startCluster(1, new SimCluster.Settings(3, 5).withStaticPlacement());
  private final Simulator simulator = primary.getSimulator();
  private final SimCluster standby =
      new SimCluster(simulator, new SimCluster.Settings(6, 2).withStaticPlacement());
  private final SimStandby link = new SimStandby(primary, standby);
  private final SimClusterClients clients = new SimClusterClients(primary);
  private final ProbeKvClient primaryClient = clients.createClient(primary.getMap());
  private final ProbeKvClient standbyClient =
      new SimClusterClients(standby).createClient(standby.getMap());
  private final StandbyAdmin admin = new StandbyAdmin(standbyClient, status -> {});

  @BeforeEach
  void awaitStandbyCluster() {
    standby.waitUntilHealthy();
  }

  @Test
  void commitIsReadableWithinHalfASecondAndWritesAreRefused() {
    startStandby();

    for (int i = 1; i <= 20; i++) {
      commitWrite(primaryClient, new Write.Add(COUNTER, 1, Write.NO_FLOOR));
      simulator.runForMs(500);
      assertThat(readText(standbyClient, COUNTER)).isEqualTo(Integer.toString(i));
      assertThat(fetchStatus().lagMs()).isBetween(25L, 500L);
    }
    assertThatThrownBy(() -> commitWrite(standbyClient, new Write.Delete(COUNTER)))
        .hasMessageContaining("the cluster is a standby");
    assertThatThrownBy(
            () -> clients.awaitResult(standbyClient.getFeedAdmin().setLeaseAsync(7, true)))
        .hasMessageContaining("no change feed until it is promoted");
  }

  @Test
  void clusterWithAKeyIsRefusedAndStaysWritable() {
    commitWrite(standbyClient, new Write.Add(COUNTER, 1, Write.NO_FLOOR));

    assertThatThrownBy(this::startStandby).hasMessageContaining("must start empty");

    commitWrite(standbyClient, new Write.Delete(COUNTER));
    startStandby();
  }

  @Test
  void unusableSourceLeavesAnOrdinaryClusterThatCanStartAgain() {
    setPrimaryMode(WriteMode.Kind.RESTORING);

    assertThatThrownBy(this::startStandby).hasMessageContaining("a restore is incomplete");

    assertThat(fetchStatus().state()).isEqualTo(StandbyStatus.State.PRIMARY);
    commitWrite(standbyClient, new Write.Delete(COUNTER));
    setPrimaryMode(WriteMode.Kind.READ_WRITE);
    startStandby();
  }

  @Test
  void onlyWorkingAddressesReplaceThoseOfARunningStandby() {
    startStandby();

    assertThat(clients.awaitResult(admin.start("other:7400", 1)).source()).isEqualTo("other:7400");
    assertThatThrownBy(() -> clients.awaitResult(admin.start(SimStandby.UNREACHABLE_ADDRESS, 1)))
        .hasMessageContaining("keeps the source other:7400");
    assertThat(clients.awaitResult(admin.promote(true)).lossless()).isTrue();
  }

  @Test
  void wrongAddressesOfAnUnfinishedCommandAreNeverUsed() {
    startStandby();
    var unused = admin.start(SimStandby.UNREACHABLE_ADDRESS, 1);
    simulator.runForMs(2000);
    commitWrite(primaryClient, new Write.Add(COUNTER, 1, Write.NO_FLOOR));
    simulator.runForMs(1000);

    assertThat(readText(standbyClient, COUNTER)).isEqualTo("1");
    assertThat(fetchStatus().problems()).containsExactly("connection refused");
    assertThat(clients.awaitResult(admin.promote(true)).lossless()).isTrue();
  }

  @Test
  void promotionWaitsForTheEndOfThePrimarysRestore() {
    startStandby();
    setPrimaryMode(WriteMode.Kind.RESTORING);
    CompletableFuture<StandbyStatus> promotion = admin.promote(true);
    simulator.runForMs(20_000);
    assertThat(promotion).isNotDone();
    assertThat(fetchStatus().problems()).singleElement().asString().contains("incomplete restore");

    WriteList writes = WriteList.copyOf(List.of(new Write.Put(COUNTER, new byte[] {'5'}, 0)));
    clients.awaitResult(
        ShardControl.of(primaryClient)
            .loadWrites(RESTORE_OWNER_ID, writes, Duration.ofSeconds(10)));
    setPrimaryMode(WriteMode.Kind.READ_WRITE);

    assertThat(clients.awaitResult(promotion).lossless()).isTrue();
    assertThat(readText(standbyClient, COUNTER)).isEqualTo("5");
  }

  @Test
  void restoringPrimaryIsFencedWhenItReturnsAfterThePromotion() {
    startStandby();
    setPrimaryMode(WriteMode.Kind.RESTORING);
    link.interruptLink(15_000);

    assertThat(clients.awaitResult(admin.promote(true)).lossless()).isFalse();
    simulator.runForMs(30_000);

    assertThatThrownBy(() -> commitWrite(primaryClient, new Write.Delete(COUNTER)))
        .hasMessageContaining("fenced");
  }

  @Test
  void incompleteCopyIsNeitherReadNorPromoted() {
    clients.awaitResult(admin.start("primary:7400", 1));
    link.interruptLink(5000);
    simulator.runForMs(500);

    Reply reply =
        standby.awaitReply(
            standby.openConnection(1).sendRequest(new TxnRequest.Get(List.of(COUNTER))));

    assertThat(reply.toString()).contains("has not copied its primary yet");
    assertThatThrownBy(() -> clients.awaitResult(admin.promote(false)))
        .hasMessageContaining("first copy is incomplete");
  }

  @Test
  void deletedSnapshotBreaksTheFirstCopy() {
    clients.awaitResult(admin.start("primary:7400", 1));
    link.interruptLink(2000);
    clients.awaitResult(primaryClient.getSnapshotAdmin().deleteAsync("standby-0000000000000001"));

    assertThatThrownBy(() -> clients.awaitResult(admin.awaitCatchUp()))
        .hasMessageContaining("no longer has the snapshot");
  }

  @Test
  void recordsAndTtlsCarryOverFromTheCopyAndFromTheFeed() {
    TransactionOptions options = TransactionOptions.DEFAULT.withRecordTtl(Duration.ofSeconds(60));
    Operations payment = new Operations().add("counter", 1);
    clients.awaitResult(primaryClient.executeAsync("copied", options, payment));
    startStandby();
    clients.awaitResult(primaryClient.executeAsync("streamed", options, payment));
    long paidMs = simulator.getNowMs();

    assertThat(clients.awaitResult(admin.promote(true)).lossless()).isTrue();
    simulator.runForMs(20_000);
    clients.awaitResult(standbyClient.executeAsync("copied", options, payment));
    clients.awaitResult(standbyClient.executeAsync("streamed", options, payment));

    assertThat(readText(standbyClient, COUNTER)).isEqualTo("2");
    simulator.runForMs(paidMs + 59_500 - simulator.getNowMs());
    assertThat(readText(standbyClient, Key.of("streamed"))).isNotNull();
    simulator.runForMs(2000);
    assertThat(readText(standbyClient, Key.of("streamed"))).isNull();
    assertThat(readText(standbyClient, Key.of("copied"))).isNull();
  }

  @Test
  void addToAKeyThatExpiredOnlyOnThePrimaryCountsFromZero() {
    startStandby();
    link.interruptLink(5000);
    commitWrite(primaryClient, new Write.Put(COUNTER, new byte[] {'5'}, 2000));
    simulator.runForMs(3000);
    commitWrite(primaryClient, new Write.Add(COUNTER, 1, Write.NO_FLOOR));

    simulator.runForMs(10_000);

    assertThat(readText(standbyClient, COUNTER)).isEqualTo("1");
  }

  @Test
  void promotedClusterHasThePrimarysLaterTime() {
    primary.getServers().forEach(SimServer::kill);
    primary.getServers().forEach(server -> server.setClockSkewMs(7_200_000));
    primary.getServers().forEach(SimServer::start);
    primary.waitUntilHealthy();
    simulator.runForMs(2000);
    startStandby();
    simulator.runForMs(2000);
    assertThat(fetchStatus().lagMs()).isLessThan(500);

    long timestamp = clients.awaitResult(admin.promote(true)).timestamp();

    AtomicLong commitTimestamp = new AtomicLong();
    clients.awaitResult(
        standbyClient.executeAsync(
            "id",
            TransactionOptions.DEFAULT.withCommitListener(commitTimestamp::set),
            new Operations().add("counter", 1)));
    assertThat(commitTimestamp).hasValueGreaterThan(timestamp);
  }

  @Test
  void backlogBeyondTheWindowIsAppliedAfterTheWholeStandbyWasDownForOverAnHour() {
    startStandby();
    standby.getServers().forEach(SimServer::cutPower);
    for (int i = 0; i < 100; i++) {
      clients.awaitResult(
          primaryClient.writeAsync(
              List.of(
                  new Write.Put(Key.of("large" + i % 7), new byte[700_000], 0),
                  new Write.Add(COUNTER, 1, Write.NO_FLOOR))));
    }
    simulator.runForMs(FeedRequest.LEASE_DURATION_MS + 300_000);

    standby.getServers().forEach(SimServer::start);
    standby.waitUntilHealthy();

    assertThat(clients.awaitResult(admin.promote(true)).lossless()).isTrue();
    assertThat(readText(standbyClient, COUNTER)).isEqualTo("100");
  }

  @Test
  void childOfASplitAppliesTheChangesThatItsParentStaged() {
    startStandby();
    List<Key> keys = IntStream.range(0, 64).mapToObj(index -> Key.of("key" + index)).toList();
    List<Write> adds =
        keys.stream().<Write>map(key -> new Write.Add(key, 1, Write.NO_FLOOR)).toList();
    for (int i = 0; i < 200; i++) {
      clients.awaitResult(primaryClient.writeAsync(adds));
      if (i % 25 == 12) {
        var unused =
            standby
                .openConnection(1)
                .sendRequest(new ClusterRequest.Split(keys.get(i / 25).getSlot()));
      }
      simulator.runForMs(20);
    }

    assertThat(clients.awaitResult(admin.promote(true)).lossless()).isTrue();
    assertThat(standby.getMap().shards()).hasSizeGreaterThan(5);
    assertThat(keys).allSatisfy(key -> assertThat(readText(standbyClient, key)).isEqualTo("200"));
  }

  @Test
  void shardWithoutAQuorumDoesNotStopTheReadsOfOthers() {
    Key key = standby.findKey(1, "key");
    commitWrite(primaryClient, new Write.Add(key, 1, Write.NO_FLOOR));
    startStandby();
    simulator.runUntil(
        "an open round",
        5000,
        () -> standby.getLeader(1).getShard(1).findStandby().rounds().isOpen());
    standby.getServers().stream()
        .filter(server -> server.findStatus(2) != null)
        .forEach(SimServer::cutPower);
    long startMs = simulator.getNowMs();

    assertThat(readText(standbyClient, key)).isEqualTo("1");
    assertThat(simulator.getNowMs() - startMs).isLessThan(1000);
  }

  @Test
  void standbyThatLacksCommitsIsPromotedOnlyWithoutTheFence() {
    startStandby();
    clients.awaitResult(primaryClient.getFeedAdmin().setRetentionAsync(Duration.ZERO, true));
    commitWrite(primaryClient, new Write.Add(COUNTER, 1, Write.NO_FLOOR));
    simulator.runForMs(3000);

    assertThat(fetchStatus().state()).isEqualTo(StandbyStatus.State.BROKEN);
    assertThatThrownBy(() -> clients.awaitResult(admin.promote(true)))
        .hasMessageContaining("has dropped commits");
    assertThat(clients.awaitResult(admin.promote(false)).lossless()).isFalse();
    simulator.runForMs(10_000);
    commitWrite(primaryClient, new Write.Delete(COUNTER));
    commitWrite(standbyClient, new Write.Delete(COUNTER));
  }

  @Test
  void promotionLeavesNoLeaseOrSnapshotAndTheFenceCanBeLifted() {
    startStandby();
    clients.awaitResult(standbyClient.getFeedAdmin().setRetentionAsync(Duration.ofHours(1), false));
    clients.awaitResult(admin.promote(true));
    Subscription feed = clients.awaitResult(standbyClient.subscribeAsync(FeedOptions.DEFAULT));
    commitWrite(standbyClient, new Write.Delete(COUNTER));
    simulator.runForMs(3000);

    assertThat(clients.awaitResult(feed.pollAsync(Duration.ofSeconds(1))).listCommits()).hasSize(1);
    assertThat(clients.awaitResult(primaryClient.getFeedAdmin().fetchSummaryAsync()).leaseCount())
        .isZero();
    assertThat(clients.awaitResult(primaryClient.getSnapshotAdmin().listAsync())).isEmpty();
    assertThat(clients.awaitResult(new StandbyAdmin(primaryClient, status -> {}).unfence()))
        .isTrue();
    simulator.runForMs(3000);
    commitWrite(primaryClient, new Write.Delete(COUNTER));
  }

  private void startStandby() {
    clients.awaitResult(admin.start("primary:7400", simulator.getRandom().nextLong() | 1));
    assertThat(clients.awaitResult(admin.awaitCatchUp()).state())
        .isEqualTo(StandbyStatus.State.FOLLOWING);
  }

  private void setPrimaryMode(WriteMode.Kind kind) {
    ShardRequest request = new ShardRequest.SetWriteMode(WriteMode.of(kind, RESTORE_OWNER_ID), 0);
    clients.awaitResult(ShardControl.of(primaryClient).sendToAll(request, Duration.ofSeconds(10)));
  }

  private StandbyStatus fetchStatus() {
    return clients.awaitResult(admin.fetchStatus());
  }

  private void commitWrite(ProbeKvClient client, Write write) {
    clients.awaitResult(client.writeAsync(List.of(write)));
  }

  private @Nullable String readText(ProbeKvClient client, Key key) {
    byte[] value = clients.awaitResult(client.getAllAsync(List.of(key))).get(0);
    return value == null ? null : new String(value, StandardCharsets.UTF_8);
  }
}
