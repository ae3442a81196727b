package io.probekv.sim.commit;

import static io.probekv.sim.cluster.SimTransaction.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Key;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Expiry with unsynchronized hybrid clocks, so that every wrong wall clock reaches timestamps. */
class ExpiryTest extends TwoShardFixture {
  private static final long HOUR_MS = 3_600_000;
  private static final long TTL_MS = 20_000;

  private long writtenAtMs;

  @Test
  void clockAheadAndThenALeaderChangeExpiresNothingEarly() {
    writeExpiringKey(firstKey, TTL_MS);
    getLeader(1).setClockSkewMs(HOUR_MS);
    assertThat(getValue(firstKey)).isEqualTo("100");
    replaceLeader(1);

    assertExpiresAfterTtl(100);
  }

  @Test
  void electionAfterAnUnappliedWriteDoesNotDelayExpiry() {
    writeExpiringKey(firstKey, TTL_MS);
    simulator.runForMs(500);
    SimServer leader = getLeader(1);
    commitWrite(leader, new Write.Put(cluster.findKey(1, "other"), new byte[1], HOUR_MS));
    network.isolateServer(leader.getId());
    simulator.runForMs(2000);
    network.healPartitions();

    assertExpiresAfterTtl(20);
  }

  @Test
  void followerThatGotAReadingLateDoesNotDelayExpiryAsLeader() {
    writeExpiringKey(firstKey, TTL_MS);
    SimServer leader = getLeader(1);
    SimServer follower = listFollowers(1).get(0);
    network.blockLink(leader.getId(), follower.getId());
    commitWrite(leader, new Write.Put(cluster.findKey(1, "other"), new byte[1], HOUR_MS));
    simulator.runForMs(800);
    network.healPartitions();
    simulator.runForMs(300);
    leader
        .getProcess()
        .getLoop(0)
        .submitTask(
            () -> leader.getNode(1).getReplicaHost().transferLeadership(1, follower.getId()));
    simulator.runUntil("the transfer", 2000, () -> cluster.getLeaderId(1) == follower.getId());

    assertExpiresAfterTtl(20);
  }

  @Test
  void restoredPrepareDelaysOnlyTheExpiryOfItsOwnKeys() {
    Key otherKey = cluster.findKey(1, "other");
    writeExpiringKey(firstKey, 3000);
    writeExpiringKey(otherKey, 3000);
    SimTransaction reader = beginTransaction(coordinator);
    awaitValues(reader.readKeys(firstKey));
    holdMessages(
        message ->
            message instanceof ShardMessage.Decide || message instanceof ShardMessage.QueryVote);
    assertThat(cluster.awaitReply(reader.commit(createAdd(secondKey, 1)))).isEqualTo(OK);
    replaceLeader(1);

    simulator.runForMs(writtenAtMs + 3200 - simulator.getNowMs());

    assertThat(getValue(otherKey)).isNull();
    assertThat(getValue(firstKey)).isEqualTo("100");
  }

  @Test
  void leadersClockBehindExpiresNothingEarly() {
    cluster.getServers().forEach(SimServer::kill);
    for (SimServer server : cluster.getServers()) {
      server.setClockSkewMs(-HOUR_MS);
      server.start();
    }
    cluster.waitUntilHealthy();
    writeExpiringKey(firstKey, TTL_MS);
    cluster.getServers().forEach(server -> server.setClockSkewMs(0));

    assertExpiresAfterTtl(20);
  }

  @Test
  void twoZonesAheadAndThenCorrectedNeitherAdvanceNorStopExpiry() {
    writeExpiringKey(firstKey, TTL_MS);
    cluster.getServers().stream()
        .filter(server -> !server.getZone().equals("c"))
        .forEach(server -> server.setClockSkewMs(HOUR_MS));
    assertThat(getValue(firstKey)).isEqualTo("100");
    cluster.getServers().forEach(server -> server.setClockSkewMs(0));

    assertExpiresAfterTtl(20);
  }

  @Test
  void restartOfAllServersDelaysExpiryByTheDowntimeAndAtMostFiveSeconds() {
    writeExpiringKey(firstKey, TTL_MS);
    simulator.runForMs(12_000);
    long stoppedAtMs = simulator.getNowMs();
    cluster.getServers().forEach(SimServer::cutPower);
    simulator.runForMs(1000);
    for (SimServer server : cluster.getServers()) {
      server.setClockSkewMs(HOUR_MS);
      server.start();
    }
    cluster.waitUntilHealthy();

    assertExpiresAfterTtl(simulator.getNowMs() - stoppedAtMs + 5100);
  }

  @Test
  void keyOfARestartedLeaderWhoseShardTimeIsBehindOutlivesThatLeader() {
    writeExpiringKey(cluster.findKey(1, "other"), HOUR_MS);
    SimServer restarted = getLeader(1);
    simulator.runForMs(3000);
    restarted.kill();
    restarted.start();
    cluster.waitUntilHealthy();
    SimServer leader = getLeader(1);
    leader
        .getProcess()
        .getLoop(0)
        .submitTask(
            () -> leader.getNode(1).getReplicaHost().transferLeadership(1, restarted.getId()));
    simulator.runUntil("the transfer", 2000, () -> cluster.getLeaderId(1) == restarted.getId());
    writeExpiringKey(firstKey, TTL_MS);
    simulator.runForMs(200);
    replaceLeader(1);

    assertExpiresAfterTtl(200);
  }

  @Test
  void splitKeepsTheLifetimeAndTheKind() {
    writeExpiringKey(firstKey, TTL_MS);
    simulator.runForMs(3000);
    assertThat(
            cluster.awaitReply(
                observer
                    .openConnection(0)
                    .sendRequest(new ClusterRequest.Split(firstKey.getSlot()))))
        .isEqualTo(OK);
    simulator.runForMs(2000);

    assertThat(scanEntries(firstKey))
        .singleElement()
        .satisfies(
            entry -> {
              assertThat(entry.kind()).isEqualTo(ValueKind.RECORD);
              assertThat(entry.ttlMs() - (writtenAtMs + TTL_MS - simulator.getNowMs()))
                  .isBetween(0L, 300L);
            });
    assertExpiresAfterTtl(300);
    assertThat(scanEntries(firstKey)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lockedKeyExpiresOnlyAfterItsTransaction(boolean isExclusive) {
    Key otherKey = cluster.findKey(1, "other");
    writeExpiringKey(firstKey, 500);
    writeExpiringKey(otherKey, 600);
    SimTransaction holder = beginTransaction(coordinator);
    assertThat(
            awaitValues(isExclusive ? holder.readForUpdate(firstKey) : holder.readKeys(firstKey)))
        .containsExactly("100");
    simulator.runForMs(2000);

    assertThat(getValue(firstKey)).isEqualTo("100");
    assertThat(getValue(otherKey)).isNull();
    assertThat(awaitValues(holder.readKeys(firstKey))).containsExactly("100");
    assertThat(cluster.awaitReply(holder.commit(new Write.Add(firstKey, -60, 0)))).isEqualTo(OK);
    assertThat(getValue(firstKey)).isNull();
  }

  @Test
  void keyWhoseTtlWasShortenedByALateDecisionDoesNotReturn() {
    writeExpiringKey(firstKey, 500);
    SimTransaction writer = beginTransaction(coordinator);
    awaitValues(writer.readForUpdate(firstKey));
    Runnable resume =
        holdMessages(
            message ->
                message instanceof ShardMessage.Decide
                    || message instanceof ShardMessage.QueryVote);
    assertThat(
            cluster.awaitReply(
                writer.commit(new Write.Put(firstKey, new byte[1], 50), createPut(secondKey, "1"))))
        .isEqualTo(OK);
    List<SimTransaction> snapshots = new ArrayList<>();
    // The first is before the expiry time of the value that the writer read, and the second after.
    for (int delayMs : List.of(250, 450)) {
      simulator.runForMs(delayMs);
      SimTransaction snapshot = observer.openConnection(0).beginTransaction(TxnOptions.READ_ONLY);
      awaitValues(snapshot.readKeys(cluster.findKey(1, "other")));
      snapshots.add(snapshot);
    }
    resume.run();
    heldMessages.forEach(network::deliverMessage);

    for (SimTransaction snapshot : snapshots) {
      assertThat(awaitValues(snapshot.readKeys(firstKey))).containsOnlyNulls();
    }
  }

  @Test
  void moreLockedKeysThanOneCutoffListsAllSurvive() {
    Key[] keys =
        IntStream.range(0, 100).mapToObj(i -> cluster.findKey(1, i + "-")).toArray(Key[]::new);
    List.of(keys).forEach(key -> writeExpiringKey(key, 2000));
    SimTransaction holder = beginTransaction(coordinator);
    assertThat(awaitValues(holder.readKeys(keys))).containsOnly("100");
    simulator.runForMs(3000);

    assertThat(awaitValues(holder.readKeys(keys))).containsOnly("100");
    assertThat(cluster.awaitReply(holder.commit())).isEqualTo(OK);
    assertThat(awaitValues(beginTransaction(observer).readKeys(keys))).containsOnlyNulls();
  }

  @Test
  void keyReadByAnInDoubtTransactionSurvivesALeaderChange() {
    writeExpiringKey(firstKey, 300);
    SimTransaction holder = beginTransaction(coordinator);
    assertThat(awaitValues(holder.readKeys(firstKey))).containsExactly("100");
    Runnable resumeOutcomes =
        holdMessages(
            message ->
                message instanceof ShardMessage.Decide
                    || message instanceof ShardMessage.QueryVote);
    var unused =
        holder.commit(createPut(secondKey, "1"), createPut(cluster.findKey(1, "other"), "1"));
    waitUntilPrepared(1);
    replaceLeader(1);
    simulator.runForMs(500);

    assertThat(getValue(firstKey)).isEqualTo("100");
    resumeOutcomes.run();
    simulator.runForMs(5000);
    assertThat(getValue(firstKey)).isNull();
  }

  @Test
  void overlappingReadersDoNotKeepAKeyForever() {
    writeExpiringKey(firstKey, 500);
    SimTransaction previous = beginTransaction(coordinator);
    List<String> values = awaitValues(previous.readKeys(firstKey));
    while (values.get(0) != null) {
      assertThat(simulator.getNowMs() - writtenAtMs).isLessThan(1800);
      SimTransaction next = beginTransaction(coordinator);
      CompletableFuture<Reply> read = next.readKeys(firstKey);
      simulator.runForMs(100);
      assertThat(cluster.awaitReply(previous.commit())).isEqualTo(OK);
      values = awaitValues(read);
      previous = next;
    }
  }

  @Test
  void snapshotReadRepeatsAfterExpiryAndALeaderChange() {
    writeExpiringKey(firstKey, 500);
    SimTransaction snapshot = observer.openConnection(0).beginTransaction(TxnOptions.READ_ONLY);
    assertThat(awaitValues(snapshot.readKeys(firstKey))).containsExactly("100");
    simulator.runForMs(1000);
    assertThat(getValue(firstKey)).isNull();

    assertThat(awaitValues(snapshot.readKeys(firstKey))).containsExactly("100");
    replaceLeader(1);
    assertThat(awaitValues(snapshot.readKeys(firstKey))).containsExactly("100");
  }

  @Test
  void lockingAndSnapshotReadsReturnTheRemainingLifetime() {
    commitWrite(observer, createPut(firstKey, "lasting"));
    writeExpiringKey(secondKey, TTL_MS);
    simulator.runForMs(7000);

    for (TxnOptions options : List.of(TxnOptions.DEFAULT, TxnOptions.READ_ONLY)) {
      SimTransaction reader = observer.openConnection(0).beginTransaction(options);
      TxnReply.Values values =
          (TxnReply.Values) cluster.awaitReply(reader.readKeys(firstKey, secondKey));
      assertThat(values.getTtlMs(0)).isZero();
      assertThat(values.getTtlMs(1)).isBetween(TTL_MS - 7050, TTL_MS - 7000);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readingThatWaitedForPausedFollowersDoesNotDelayExpiry(boolean isOfAWrite) {
    writeExpiringKey(firstKey, TTL_MS);
    simulator.runForMs(500);
    SimServer leader = getLeader(1);
    List<SimServer> followers = listFollowers(1);
    followers.forEach(follower -> follower.getProcess().pause());
    if (isOfAWrite) {
      var unused =
          beginTransaction(leader)
              .commit(new Write.Put(cluster.findKey(1, "other"), new byte[1], HOUR_MS));
    }
    simulator.runForMs(10_000);
    leader.kill();
    followers.forEach(follower -> follower.getProcess().resume());

    assertExpiresAfterTtl(125);
  }

  @Test
  void cutoffThatLockedKeysHeldBackDoesNotDelayExpiryAfterALeaderChange() {
    writeExpiringKey(cluster.findKey(1, "earliest"), 3000);
    Key[] keys =
        IntStream.range(0, 100).mapToObj(i -> cluster.findKey(1, i + "-")).toArray(Key[]::new);
    List.of(keys).forEach(key -> writeExpiringKey(key, 3000));
    SimTransaction earliestHolder = beginTransaction(coordinator);
    awaitValues(earliestHolder.readKeys(cluster.findKey(1, "earliest")));
    awaitValues(beginTransaction(coordinator).readKeys(keys));
    writeExpiringKey(firstKey, TTL_MS);
    simulator.runForMs(12_000);
    cluster.awaitReply(earliestHolder.rollback());
    simulator.runForMs(500);

    replaceLeader(1);

    assertExpiresAfterTtl(125);
  }

  @Test
  void restoredPrepareOfManyUncachedBytesDoesNotStopExpiry() {
    List<Write> deletes = new ArrayList<>(List.of(new Write.Delete(secondKey)));
    for (int i = 0; i < 60; i++) {
      Key key = cluster.findKey(1, i + "-");
      commitWrite(observer, new Write.Put(key, new byte[400_000], 0));
      deletes.add(new Write.Delete(key));
      simulator.runForMs(50);
    }
    writeExpiringKey(cluster.findKey(1, "other"), HOUR_MS);
    restartServers();
    holdMessages(
        message ->
            message instanceof ShardMessage.Decide || message instanceof ShardMessage.QueryVote);
    assertThat(
            cluster.awaitReply(beginTransaction(coordinator).commit(deletes.toArray(Write[]::new))))
        .isEqualTo(OK);
    replaceLeader(1);

    writeExpiringKey(firstKey, 1000);
    simulator.runForMs(1200);

    assertThat(getValue(firstKey)).isNull();
  }

  private void writeExpiringKey(Key key, long ttlMs) {
    writtenAtMs = simulator.getNowMs();
    commitWrite(
        observer,
        new Write.Put(key, "100".getBytes(StandardCharsets.UTF_8), ttlMs, ValueKind.RECORD));
  }

  private String getValue(Key key) {
    return awaitValues(observer.openConnection(0).sendRequest(new TxnRequest.Get(List.of(key))))
        .get(0);
  }

  private List<ScanEntry> scanEntries(Key prefix) {
    List<ScanEntry> entries = new ArrayList<>();
    var connection = observer.openConnection(0);
    for (byte[] cursor = {}; cursor != null; ) {
      TxnOptions begin = cursor.length == 0 ? TxnOptions.READ_ONLY : null;
      TxnReply.Page page =
          (TxnReply.Page)
              cluster.awaitReply(
                  connection.sendRequest(new TxnRequest.Scan(1, begin, prefix, cursor, 10)));
      entries.addAll(page.entries());
      cursor = page.nextCursor();
    }
    return entries;
  }

  private void assertExpiresAfterTtl(long maxDelayMs) {
    simulator.runForMs(writtenAtMs + TTL_MS - 10 - simulator.getNowMs());
    assertThat(readBothKeys()).containsExactly("100", null);
    simulator.runForMs(10 + maxDelayMs);
    assertThat(getValue(firstKey)).isNull();
  }
}
