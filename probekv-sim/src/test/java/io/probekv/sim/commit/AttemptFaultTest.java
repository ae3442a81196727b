package io.probekv.sim.commit;

import static io.probekv.sim.cluster.SimTransaction.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A settlement locks the second key, so the first attempt of a commit is withdrawn. */
final class AttemptFaultTest extends TwoShardFixture {
  private static final long WITHDRAWAL_MS = 100;

  private final SimTransaction settlement = beginTransaction(observer);
  private final List<Envelope> firstShardPrepares =
      network.recordMessages(
          envelope ->
              envelope.message() instanceof ShardMessage.Prepare prepare && prepare.shardId() == 1);

  @BeforeEach
  void lockSecondKey() {
    awaitValues(settlement.readForUpdate(secondKey));
  }

  @Test
  void lateRefusalOfTheFirstAttemptDoesNotAbortTheSecond() {
    CompletableFuture<Reply> commit = startCommit();
    simulator.runForMs(WITHDRAWAL_MS);
    Runnable resume =
        holdMessages(
            message -> message instanceof ShardMessage.Decide decide && decide.shardId() == 1);
    commitAfterSettlement(commit);

    ShardMessage.Prepare first = (ShardMessage.Prepare) firstShardPrepares.get(0).message();
    network.deliverMessage(
        new Envelope(
            getLeader(1).getId(),
            getLeader(2).getId(),
            new ShardMessage.QueryVote(2, 1, first.txnId(), first.startTimestamp())));
    simulator.runForMs(20);
    resume.run();

    assertThat(readBothKeys()).containsExactly("1", "1");
  }

  @Test
  void deposedLeaderDoesNotCommitTheFirstAttemptAtTheDecisionOfTheSecond() {
    SimServer oldLeader = getLeader(1);

    CompletableFuture<Reply> commit = startCommit();
    waitUntilPrepared(1);
    network.isolateServer(oldLeader.getId());
    oldLeader.getProcess().pause();
    simulator.runForMs(WITHDRAWAL_MS);
    List<Envelope> decisions =
        network.recordMessages(
            envelope ->
                envelope.message() instanceof ShardMessage.Decide decide && decide.shardId() == 1);
    commitAfterSettlement(commit);

    network.deliverMessage(
        new Envelope(coordinator.getId(), oldLeader.getId(), decisions.get(0).message()));
    oldLeader.getProcess().resume();
    simulator.runForMs(1);

    assertThat(oldLeader.getShard(1).isLeader()).isTrue();
    assertThat(oldLeader.getShard(1).readAppliedValue(firstKey)).isNull();
    network.healPartitions();
    cluster.waitUntilHealthy();
    assertThat(readBothKeys()).containsExactly("1", "1");
  }

  @Test
  void withdrawalKeepsTheLocksOfEveryRead() {
    List<Key> keys = List.of(cluster.findKey(1, "payer"), cluster.findKey(1, "limit"));
    SimTransaction payment = beginTransaction(coordinator);
    keys.forEach(key -> awaitValues(payment.readKeys(key)));
    CompletableFuture<Reply> commit =
        payment.commit(createAdd(firstKey, 1), createAdd(secondKey, 1));
    simulator.runForMs(WITHDRAWAL_MS);

    List<CompletableFuture<Reply>> writes =
        keys.stream().map(key -> beginTransaction(observer).commit(createPut(key, "0"))).toList();
    simulator.runForMs(WITHDRAWAL_MS);

    assertThat(writes).noneMatch(CompletableFuture::isDone);
    commitAfterSettlement(commit);
    assertThat(writes).map(cluster::awaitReply).containsOnly(OK);
  }

  @Test
  void commitFailsIfALeaderChangeBetweenItsAttemptsLosesAReadLock() {
    SimTransaction payment = beginTransaction(coordinator);
    Key payerKey = cluster.findKey(1, "payer");
    awaitValues(payment.readForUpdate(payerKey));
    CompletableFuture<Reply> commit =
        payment.commit(
            createPut(payerKey, "paid"), createAdd(firstKey, 1), createAdd(secondKey, 1));
    simulator.runForMs(WITHDRAWAL_MS);
    replaceLeader(1);
    commitWrite(getLeader(1), createPut(payerKey, "other"));

    cluster.awaitReply(settlement.rollback());

    assertThat(awaitErrorCode(commit)).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(readBothKeys()).containsOnlyNulls();
  }

  @Test
  void prepareOfACancelledSecondAttemptIsRefused() {
    SimTransaction payment = beginTransaction(coordinator);
    CompletableFuture<Reply> commit =
        payment.commit(createAdd(firstKey, 1), createAdd(secondKey, 1));
    simulator.runForMs(WITHDRAWAL_MS);
    Runnable resumePrepares =
        holdMessages(
            message -> message instanceof ShardMessage.Prepare prepare && prepare.shardId() == 1);
    cluster.awaitReply(settlement.rollback());
    waitUntilPrepared(2);
    // Shard 2 must learn the outcome from the vote of shard 1.
    network.addFilter(envelope -> !(envelope.message() instanceof ShardMessage.Decide));
    cluster.awaitReply(payment.rollback());
    assertThat(awaitErrorCode(commit)).isEqualTo(ErrorCode.ERR);

    resumePrepares.run();
    heldMessages.forEach(network::deliverMessage);

    assertThat(readBothKeys()).containsOnlyNulls();
  }

  private void commitAfterSettlement(CompletableFuture<Reply> commit) {
    cluster.awaitReply(settlement.rollback());
    assertThat(cluster.awaitReply(commit)).isEqualTo(OK);
  }
}
