package io.probekv.sim.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.client.Operations;
import io.probekv.client.TransactionOptions;
import io.probekv.client.feed.FeedCursor;
import io.probekv.client.feed.FeedOptions;
import io.probekv.client.feed.Subscription;
import io.probekv.client.internal.ShardControl;
import io.probekv.client.internal.StandbyAdmin;
import io.probekv.client.internal.StandbyAdmin.PromotionMode;
import io.probekv.client.internal.StandbyStatus;
import io.probekv.core.auth.KeyPatterns;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.control.WriteMode;
import io.probekv.protocol.feed.FeedRequest;
import io.probekv.sim.client.SimStandby;
import io.probekv.sim.cluster.SimServer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How a standby starts and follows. */
final class StandbyTest extends StandbyFixture {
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
    assertThat(clients.awaitResult(admin.promote(PromotionMode.LOSSLESS)).lossless()).isTrue();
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
    assertThat(clients.awaitResult(admin.promote(PromotionMode.LOSSLESS)).lossless()).isTrue();
  }

  @Test
  void promotionWaitsForTheEndOfThePrimarysRestore() {
    startStandby();
    setPrimaryMode(WriteMode.Kind.RESTORING);
    CompletableFuture<StandbyStatus> promotion = admin.promote(PromotionMode.LOSSLESS);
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

    assertThat(clients.awaitResult(admin.promote(PromotionMode.ALLOW_LOSS)).lossless()).isFalse();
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
    assertThatThrownBy(() -> clients.awaitResult(admin.promote(PromotionMode.NO_FENCE)))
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

    assertThat(clients.awaitResult(admin.promote(PromotionMode.LOSSLESS)).lossless()).isTrue();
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

    long timestamp = clients.awaitResult(admin.promote(PromotionMode.LOSSLESS)).timestamp();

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

    assertThat(clients.awaitResult(admin.promote(PromotionMode.LOSSLESS)).lossless()).isTrue();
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

    assertThat(clients.awaitResult(admin.promote(PromotionMode.LOSSLESS)).lossless()).isTrue();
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
    assertThatThrownBy(() -> clients.awaitResult(admin.promote(PromotionMode.LOSSLESS)))
        .hasMessageContaining("has dropped commits");
    assertThat(clients.awaitResult(admin.promote(PromotionMode.NO_FENCE)).lossless()).isFalse();
    simulator.runForMs(10_000);
    commitWrite(primaryClient, new Write.Delete(COUNTER));
    commitWrite(standbyClient, new Write.Delete(COUNTER));
  }

  @Test
  void promotionLeavesNoLeaseOrSnapshotAndTheFenceCanBeLifted() {
    startStandby();
    clients.awaitResult(standbyClient.getFeedAdmin().setRetentionAsync(Duration.ofHours(1), false));
    clients.awaitResult(admin.promote(PromotionMode.LOSSLESS));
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void standbyWaitsWhileItsUserHasKeyPatterns(boolean isCopying) {
    Key hiddenKey = Key.of("hidden");
    List<Write> payment =
        List.of(
            new Write.Add(COUNTER, 1, Write.NO_FLOOR), new Write.Add(hiddenKey, 1, Write.NO_FLOOR));
    if (isCopying) {
      clients.awaitResult(primaryClient.writeAsync(payment));
      clients.awaitResult(admin.start("primary:7400", 1));
      link.setKeyPatterns(KeyPatterns.parseList("count*"));
    } else {
      startStandby();
      link.setKeyPatterns(KeyPatterns.parseList("count*"));
      simulator.runForMs(2000);
      clients.awaitResult(primaryClient.writeAsync(payment));
    }
    simulator.runForMs(20_000);
    assertThat(fetchStatus().problems()).anyMatch(problem -> problem.contains("key patterns"));

    link.setKeyPatterns(KeyPatterns.ALL);
    clients.awaitResult(admin.awaitCatchUp());

    assertThat(readText(standbyClient, COUNTER)).isEqualTo("1");
    assertThat(readText(standbyClient, hiddenKey)).isEqualTo("1");
  }

  @Test
  void connectingStandbyRefusesReads() {
    link.interruptLink(5000);
    var unused = admin.start("primary:7400", 1);
    simulator.runForMs(500);

    assertThat(fetchStatus().state()).isEqualTo(StandbyStatus.State.CONNECTING);
    for (int shardId = 1; shardId <= 2; shardId++) {
      TxnRequest get = new TxnRequest.Get(List.of(standby.findKey(shardId, "key")));
      assertThat(standby.awaitReply(standby.openConnection(1).sendRequest(get)).toString())
          .contains("has not copied its primary yet");
    }
  }

  @Test
  void restartedStandbyFindsThePrimaryWithoutTheServerInItsSource() {
    SimServer seed = primary.getServer(1);
    clients.awaitResult(admin.start(seed.getAddress(), 1));
    clients.awaitResult(admin.awaitCatchUp());
    seed.kill();
    standby.getServers().forEach(SimServer::kill);
    standby.getServers().forEach(SimServer::start);
    simulator.runForMs(5000);
    commitWrite(primaryClient, new Write.Add(COUNTER, 1, Write.NO_FLOOR));
    simulator.runForMs(15_000);

    assertThat(readText(standbyClient, COUNTER)).isEqualTo("1");
  }

  @Test
  void namedSnapshotHasAllOfARoundThatWasOpenWhileItsKeyExpired() {
    startStandby();
    String tag = "{" + standby.findKey(2, "tag") + "}";
    Key plainKey = Key.of(tag + "plain");
    Key ttlKey = Key.of(tag + "ttl");
    Instant time = FeedCursor.toInstant(fetchStatus().timestamp()).plusSeconds(8);
    var unused = standbyClient.getSnapshotAdmin().createAsync("cut-off", time, Duration.ofHours(1));
    simulator.runForMs(3000);
    Runnable writePair =
        () -> {
          byte[] value = Long.toString(simulator.getNowMs()).getBytes(StandardCharsets.UTF_8);
          var unusedResult =
              primaryClient.writeAsync(
                  List.of(new Write.Put(plainKey, value, 0), new Write.Put(ttlKey, value, 12_000)));
        };
    for (int i = 0; i < 100; i++) {
      simulator.scheduleMs(20L * i, writePair);
    }
    simulator.runForMs(1000);
    simulator.runUntil(
        "a vote of shard 2",
        5000,
        () -> standby.getLeader(2).getShard(2).findStandby().rounds().isOpen());
    SimServer driver = standby.getLeader(1);
    simulator.runUntil(
        "the decision of shard 1", 5000, () -> !driver.getShard(1).findStandby().rounds().isOpen());
    List<SimServer> firstReplicas =
        standby.getServers().stream().filter(server -> server.findStatus(1) != null).toList();
    firstReplicas.forEach(SimServer::kill);
    simulator.runForMs(60_000);
    assertThat(standby.getLeader(2).getShard(2).findStandby().rounds().isOpen()).isTrue();
    firstReplicas.forEach(SimServer::start);
    standby.waitUntilHealthy();
    simulator.runForMs(10_000);

    List<byte[]> values =
        clients.awaitResult(
            standbyClient.runTransactionAsync(
                TransactionOptions.READ_ONLY.withSnapshot("cut-off"),
                transaction -> transaction.getAll(List.of(plainKey, ttlKey))));

    assertThat(values.get(1)).isNotNull().isEqualTo(values.get(0));
  }
}
