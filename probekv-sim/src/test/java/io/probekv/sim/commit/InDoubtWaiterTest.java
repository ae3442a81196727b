package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class InDoubtWaiterTest extends TwoShardFixture {
  @Test
  void onlyAWaiterThatBlocksAnotherIsAbortedBehindALongHeldInDoubtLock() {
    Key heldKey = cluster.findKey(2, "held");
    Runnable stopHolding =
        holdMessages(
            message ->
                message instanceof CoordinatorMessage.Voted
                    || message instanceof ShardMessage.QueryVote);
    var unused = startCommit();
    waitUntilPrepared(1, 2);
    coordinator.cutPower();

    SimTransaction blocker = beginTransaction(observer);
    cluster.awaitReply(blocker.readForUpdate(heldKey));
    CompletableFuture<Reply> blockingRead = blocker.readForUpdate(secondKey);
    CompletableFuture<Reply> plainRead = beginTransaction(observer).readForUpdate(secondKey);
    CompletableFuture<Reply> unrelatedRead = beginTransaction(observer).readForUpdate(heldKey);
    simulator.runForMs(1500);
    assertThat(blockingRead).isNotDone();

    simulator.runUntil("the lock that is not in doubt", 2000, unrelatedRead::isDone);
    assertThat(awaitValues(unrelatedRead)).containsOnlyNulls();
    assertThat(awaitErrorCode(blockingRead)).isEqualTo(ErrorCode.ABORTED);
    assertThat(plainRead).isNotDone();
    stopHolding.run();
    assertThat(awaitValues(plainRead)).containsExactly("1");
  }

  @Test
  void prepareRemovesTheWaiterOfAnObsoleteCallFromTheLockQueue() {
    Key heldKey = cluster.findKey(2, "held");
    Runnable stopHolding =
        holdMessages(
            message ->
                message instanceof ShardMessage.Decide
                    || message instanceof ShardMessage.QueryVote);
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);

    Key contendedKey = cluster.findKey(2, "contended");
    SimTransaction holder = beginTransaction(observer);
    awaitValues(holder.readForUpdate(contendedKey));

    List<Envelope> reads =
        network.recordMessages(envelope -> envelope.message() instanceof ShardMessage.Acquire);
    SimTransaction payment = beginTransaction(observer);
    awaitValues(payment.readForUpdate(heldKey));
    ShardMessage.Acquire read = (ShardMessage.Acquire) reads.get(0).message();
    // Like a late copy of a reservation, this call is queued although no coordinator awaits it.
    network.deliverMessage(
        new Envelope(
            observer.getId(),
            getLeader(2).getId(),
            new ShardMessage.Acquire(
                2,
                read.txnId(),
                read.waitId() + 100,
                read.options(),
                read.mode(),
                false,
                List.of(secondKey),
                false,
                null)));
    CompletableFuture<Reply> blockedRead = beginTransaction(observer).readForUpdate(heldKey);
    simulator.runForMs(20);
    CompletableFuture<Reply> commit =
        payment.commit(
            SimTransaction.createPut(heldKey, "paid"),
            SimTransaction.createPut(cluster.findKey(1, "receipt"), "paid"),
            SimTransaction.createPut(contendedKey, "paid"));
    // The shard learns that the payment blocks another transaction only while its prepare waits.
    simulator.runForMs(300);
    cluster.awaitReply(holder.rollback());
    assertThat(cluster.awaitReply(commit)).isEqualTo(OK);

    simulator.runForMs(4000);
    stopHolding.run();

    assertThat(awaitValues(blockedRead)).containsExactly("paid");
    assertThat(readBothKeys()).containsExactly("1", "1");
  }
}
