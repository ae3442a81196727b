package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.sim.CpuModel;
import io.probekv.sim.NetworkConditions;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of 96 coordinators pays into a counter, so its least prepare limit is 22. */
class HotCounterCommitTest {
  private static final int MIN_PREPARE_LIMIT = 22;
  private static final int HOT_SHARD_ID = 1;
  private static final int COLD_SHARD_ID = 2;

  private static final Reply OK = new Reply.Ok();

  private final SimCluster cluster =
      SimCluster.startCluster(
          1, new SimCluster.Settings(12, 2, 8, NodeSettings.DEFAULT).withStaticPlacement());

  private final Simulator simulator = cluster.getSimulator();
  private final SimConnection connection =
      cluster.openConnection(cluster.getLeaderId(COLD_SHARD_ID));
  private final Key hotKey = cluster.findKey(HOT_SHARD_ID, "hot");
  private int paymentCount;

  @Test
  void addsBehindAnExclusiveHolderWaitAtTheShardAndAllCommit() {
    SimTransaction settlement = lockHotKey();
    List<CompletableFuture<Reply>> replies = startPayments(500);
    simulator.runForMs(6000);
    assertThat(getLockOwnerCount(HOT_SHARD_ID)).isEqualTo(1 + 500);
    assertThat(
            cluster.awaitReply(
                commitPayment(
                    connection.beginTransaction(), cluster.findKey(HOT_SHARD_ID, "other"))))
        .isEqualTo(OK);

    cluster.awaitReply(settlement.rollback());
    assertThat(replies).map(cluster::awaitReply).containsOnly(OK);
    assertThat(readHotKey()).isEqualTo(500);
  }

  @ParameterizedTest
  @ValueSource(ints = {2 * MIN_PREPARE_LIMIT, 500})
  void preparesThatWaitForAnotherKeyDoNotDelayAnAdd(int stalledCommitCount) {
    Key lockedKey = cluster.findKey(HOT_SHARD_ID, "locked");
    cluster.awaitReply(connection.beginTransaction().readForUpdate(lockedKey));
    for (int i = 0; i < stalledCommitCount; i++) {
      var unused =
          connection
              .beginTransaction()
              .commit(
                  SimTransaction.createPut(cluster.findKey(COLD_SHARD_ID, "stalled" + i), ""),
                  SimTransaction.createPut(lockedKey, ""),
                  new Write.Add(hotKey, 1, Write.NO_FLOOR));
    }
    CompletableFuture<Reply> payment = startPayments(1).get(0);
    simulator.runUntil("the payment", 100, payment::isDone);
    assertThat(payment.join()).isEqualTo(OK);
  }

  @Test
  void deadlockThroughALongQueueIsDetected() {
    Key customerKey = cluster.findKey(COLD_SHARD_ID, "customer");
    SimTransaction settlement = lockHotKey();
    startPayments(100);
    SimTransaction payment = connection.beginTransaction();
    cluster.awaitReply(payment.readForUpdate(customerKey));
    CompletableFuture<Reply> commit = commitPayment(payment, hotKey);
    simulator.runForMs(100);

    CompletableFuture<Reply> closingRead = settlement.readForUpdate(customerKey);
    simulator.runUntil("the end of the deadlock", 200, closingRead::isDone);
    assertThat(closingRead.join()).isInstanceOf(TxnReply.Values.class);
    assertThat(SimTransaction.getErrorCode(cluster.awaitReply(commit)))
        .isEqualTo(ErrorCode.DEADLOCK);
  }

  @Test
  void deadlockBetweenTwoCommitsThatBothWaitForTheCounterHasOneVictim() {
    SimTransaction settlement = lockHotKey();
    startPayments(100);
    List<Key> keys =
        List.of(cluster.findKey(COLD_SHARD_ID, "first"), cluster.findKey(COLD_SHARD_ID, "second"));
    List<SimTransaction> members =
        List.of(connection.beginTransaction(), connection.beginTransaction());
    List<CompletableFuture<Reply>> commits = new ArrayList<>();
    for (int i = 0; i < 2; i++) {
      cluster.awaitReply(members.get(i).readForUpdate(keys.get(i)));
    }
    for (int i = 0; i < 2; i++) {
      commits.add(
          members
              .get(i)
              .commit(
                  SimTransaction.createPut(keys.get(1 - i), ""),
                  new Write.Add(hotKey, 1, Write.NO_FLOOR)));
    }
    assertOneVictimAndOneCommit(commits, settlement);
  }

  @Test
  void waitForTheCounterEndsAtTheLockTimeout() {
    SimTransaction settlement = lockHotKey();
    List<CompletableFuture<Reply>> replies = startPayments(100);
    CompletableFuture<Reply> commit =
        commitPayment(connection.beginTransaction(new TxnOptions(false, 0, 300, "")), hotKey);
    simulator.runUntil("the timeout", 400, commit::isDone);
    assertThat(SimTransaction.getErrorCode(commit.join())).isEqualTo(ErrorCode.LOCK_TIMEOUT);

    cluster.awaitReply(settlement.rollback());
    replies.forEach(cluster::awaitReply);
    assertThat(readHotKey()).isEqualTo(100);
  }

  @Test
  void overloadedShardRefusesOnlyItsExcessAtOnceAndRecovers() {
    setHotShardDelayMs(50);
    setHotShardDiskLatencyMs(150);
    List<CompletableFuture<Reply>> hotReplies = new ArrayList<>(startPayments(1));
    cluster.awaitReply(hotReplies.get(0));
    List<CompletableFuture<Reply>> otherReplies = new ArrayList<>();
    for (int step = 0; step < 80; step++) {
      hotReplies.addAll(startPayments(30));
      for (int i = 0; i < 30; i++) {
        otherReplies.add(
            commitPayment(connection.beginTransaction(), cluster.findKey(COLD_SHARD_ID, "other")));
      }
      simulator.runForMs(10);
      assertThat(hotReplies)
          .filteredOn(reply -> !reply.isDone())
          .hasSizeLessThan(2 * MIN_PREPARE_LIMIT);
      simulator.runForMs(90);
      assertThat(getLockOwnerCount(HOT_SHARD_ID)).isLessThan(2 * MIN_PREPARE_LIMIT);
    }
    assertThat(otherReplies).map(cluster::awaitReply).containsOnly(OK);
    assertThat(hotReplies)
        .map(cluster::awaitReply)
        .map(SimTransaction::getErrorCode)
        .containsOnly(null, ErrorCode.OVERLOADED);

    setHotShardDelayMs(0);
    setHotShardDiskLatencyMs(0);
    simulator.runForMs(1000);
    assertThat(startPayments(2000)).map(cluster::awaitReply).containsOnly(OK);
    assertThat(readHotKey())
        .isEqualTo(2000 + hotReplies.stream().filter(reply -> reply.join().equals(OK)).count());
  }

  @Test
  void overloadedNewLeaderRefusesWithUnavailableSoThatClientsKeepRetrying() {
    cluster.awaitReply(startPayments(1).get(0));
    cluster.getLeader(HOT_SHARD_ID).cutPower();
    assertThat(cluster.awaitReply(startPayments(1).get(0))).isEqualTo(OK);
    setHotShardDelayMs(50);
    for (ErrorCode expected : List.of(ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED)) {
      cluster.awaitReply(startPayments(1).get(0));
      assertThat(startPayments(100))
          .map(cluster::awaitReply)
          .map(SimTransaction::getErrorCode)
          .containsOnly(null, expected);
      simulator.runForMs(4000);
    }
  }

  @Test
  void hotCounterOnASlowDiskFailsNoCommitToAnotherKeyOfItsShard() {
    setHotShardDiskLatencyMs(150);
    List<CompletableFuture<Reply>> hotReplies = new ArrayList<>();
    List<CompletableFuture<Reply>> otherReplies = new ArrayList<>();
    for (int step = 0; step < 80; step++) {
      hotReplies.addAll(startPayments(30));
      otherReplies.add(
          commitPayment(connection.beginTransaction(), cluster.findKey(HOT_SHARD_ID, "other")));
      simulator.runForMs(100);
    }
    assertThat(hotReplies).filteredOn(reply -> !reply.isDone()).hasSizeLessThan(200);
    assertThat(otherReplies).map(cluster::awaitReply).containsOnly(OK);
    assertThat(hotReplies)
        .map(cluster::awaitReply)
        .map(SimTransaction::getErrorCode)
        .isSubsetOf(null, ErrorCode.OVERLOADED);
    assertThat(readHotKey())
        .isEqualTo(hotReplies.stream().filter(reply -> reply.join().equals(OK)).count());
  }

  @Test
  void slowLinksCauseNoRefusal() {
    cluster.getNetwork().setConditions(NetworkConditions.createReliable(30_000));
    SimConnection remote = cluster.openConnection(12);
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    for (int i = 0; i < 8000; i++) {
      replies.add(commitPayment(remote.beginTransaction(), hotKey));
      simulator.runForMs(1);
    }
    assertThat(replies).filteredOn(reply -> !reply.isDone()).hasSizeLessThan(200);
    assertThat(replies).map(cluster::awaitReply).containsOnly(OK);
  }

  @Test
  void queuedCommitsContinueOnTheNextLeader() {
    cluster.awaitReply(startPayments(1).get(0));
    cluster.getLeader(HOT_SHARD_ID).cutPower();
    assertThat(startPayments(500)).map(cluster::awaitReply).containsOnly(OK);
    assertThat(readHotKey()).isEqualTo(501);
  }

  @Test
  void queuedCommitsOfAClosedConnectionAreDropped() {
    SimTransaction settlement = lockHotKey();
    SimConnection closing = cluster.openConnection(cluster.getLeaderId(COLD_SHARD_ID));
    for (int i = 0; i < 100; i++) {
      var unused = commitPayment(closing.beginTransaction(), hotKey);
    }
    simulator.runForMs(100);
    List<CompletableFuture<Reply>> replies = startPayments(100);
    simulator.runForMs(100);
    assertThat(getLockOwnerCount(HOT_SHARD_ID)).isEqualTo(1 + 200);
    closing.close();
    simulator.runForMs(1000);
    assertThat(getLockOwnerCount(HOT_SHARD_ID)).isEqualTo(1 + 100);

    cluster.awaitReply(settlement.rollback());
    assertThat(replies).map(cluster::awaitReply).containsOnly(OK);
    assertThat(readHotKey()).isEqualTo(100);
  }

  @Test
  void holderPassesItsOwnWaitersAlthoughNoticesAreLost() {
    cluster
        .getNetwork()
        .withholdMessages(
            new ArrayList<>(),
            envelope -> envelope.message() instanceof DetectorMessage.BlockingNotice);
    SimTransaction settlement = lockHotKey();
    List<CompletableFuture<Reply>> replies = startPayments(100);
    CompletableFuture<Reply> commit = commitPayment(settlement, hotKey);
    simulator.runUntil("the holder's commit", 2000, commit::isDone);
    assertThat(replies).map(cluster::awaitReply).containsOnly(OK);
    assertThat(readHotKey()).isEqualTo(101);
  }

  @Test
  void splitOfTheCountersShardAppliesOnlyAcknowledgedAdds() {
    lockHotKey();
    List<CompletableFuture<Reply>> replies = startPayments(500);
    simulator.runForMs(100);
    assertThat(
            cluster.awaitReply(connection.sendRequest(new ClusterRequest.Split(hotKey.getSlot()))))
        .isEqualTo(OK);
    long commitCount = replies.stream().map(cluster::awaitReply).filter(OK::equals).count();
    simulator.runForMs(2000);
    assertThat(startPayments(100)).map(cluster::awaitReply).containsOnly(OK);
    assertThat(readHotKey()).isEqualTo(commitCount + 100);
  }

  @Test
  void deadlockThatWaitsForTwoCountersHasOneVictim() {
    Key secondCounter = cluster.findKey(HOT_SHARD_ID, "second");
    SimTransaction settlement = lockHotKey();
    cluster.awaitReply(settlement.readForUpdate(secondCounter));
    startPayments(100);
    for (int i = 0; i < 100; i++) {
      var unused = commitPayment(connection.beginTransaction(), secondCounter);
    }
    List<CompletableFuture<Reply>> commits = new ArrayList<>();
    List<SimTransaction> members =
        List.of(connection.beginTransaction(), connection.beginTransaction());
    for (int i = 0; i < 2; i++) {
      cluster.awaitReply(
          members.get(i).readForUpdate(cluster.findKey(COLD_SHARD_ID, "member" + i)));
    }
    for (int i = 0; i < 2; i++) {
      commits.add(
          members
              .get(i)
              .commit(
                  SimTransaction.createPut(cluster.findKey(COLD_SHARD_ID, "member" + (1 - i)), ""),
                  new Write.Add(hotKey, 1, Write.NO_FLOOR),
                  new Write.Add(secondCounter, 1, Write.NO_FLOOR)));
    }
    assertOneVictimAndOneCommit(commits, settlement);
  }

  private void assertOneVictimAndOneCommit(
      List<CompletableFuture<Reply>> commits, SimTransaction settlement) {
    simulator.runUntil("a victim", 500, () -> commits.stream().anyMatch(CompletableFuture::isDone));
    cluster.awaitReply(settlement.rollback());
    assertThat(commits)
        .map(cluster::awaitReply)
        .map(SimTransaction::getErrorCode)
        .containsExactlyInAnyOrder(null, ErrorCode.DEADLOCK);
  }

  /** Makes the loop of the hot shard's leader report a queueing delay. */
  private void setHotShardDelayMs(int delayMs) {
    cluster
        .getLeader(HOT_SHARD_ID)
        .getProcess()
        .getLoop(HOT_SHARD_ID)
        .setCpuModel(
            new CpuModel() {
              @Override
              public int getQueueingDelayMicros() {
                return delayMs * 1000;
              }
            });
  }

  private SimTransaction lockHotKey() {
    SimTransaction transaction = connection.beginTransaction();
    cluster.awaitReply(transaction.readForUpdate(hotKey));
    return transaction;
  }

  private List<CompletableFuture<Reply>> startPayments(int count) {
    return Stream.generate(() -> commitPayment(connection.beginTransaction(), hotKey))
        .limit(count)
        .toList();
  }

  private CompletableFuture<Reply> commitPayment(SimTransaction transaction, Key counterKey) {
    return transaction.commit(
        SimTransaction.createPut(cluster.findKey(COLD_SHARD_ID, "record" + paymentCount++), "paid"),
        new Write.Add(counterKey, 1, Write.NO_FLOOR));
  }

  private void setHotShardDiskLatencyMs(long latencyMs) {
    cluster
        .findLeaderStatus(HOT_SHARD_ID)
        .membership()
        .voters()
        .forEach(
            serverId ->
                cluster.getServer(serverId).getDisk().setExtraLatencyMicros(latencyMs * 1000));
  }

  private int getLockOwnerCount(int shardId) {
    return cluster.getLeader(shardId).getShard(shardId).getStats().lockOwnerCount();
  }

  private long readHotKey() {
    return Long.parseLong(
        SimTransaction.decodeValues(
                cluster.awaitReply(connection.sendRequest(new TxnRequest.Get(List.of(hotKey)))))
            .get(0));
  }
}
