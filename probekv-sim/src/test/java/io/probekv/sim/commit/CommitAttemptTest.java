package io.probekv.sim.commit;

import static io.probekv.sim.cluster.SimTransaction.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.Vote;
import io.probekv.sim.Envelope;
import io.probekv.sim.cluster.SimTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit that waits for a lock gives up its adds, keeps its read locks, and is repeated. */
final class CommitAttemptTest extends TwoShardFixture {
  private static final long WITHDRAWAL_MS = 100;

  @Test
  void addThatHoldsAContendedCounterLeavesTheLongQueueOfAnother() {
    SimTransaction gate = lockKey(firstKey);
    CompletableFuture<Reply> firstSettlement = beginTransaction(observer).readForUpdate(firstKey);
    simulator.runForMs(100);
    List<CompletableFuture<Reply>> plainAdds =
        Stream.generate(() -> beginTransaction(coordinator).commit(createAdd(firstKey, 1)))
            .limit(40)
            .toList();
    CompletableFuture<Reply> addToBoth = startCommit();
    simulator.runForMs(3000);
    assertThat(addToBoth).isNotDone();

    CompletableFuture<Reply> secondSettlement = beginTransaction(observer).readForUpdate(secondKey);
    simulator.runUntil("the second settlement", 20, secondSettlement::isDone);
    assertThat(awaitValues(secondSettlement)).containsOnlyNulls();
    assertThat(firstSettlement).isNotDone();
    assertThat(plainAdds).noneMatch(CompletableFuture::isDone);
    assertThat(cluster.awaitReply(gate.commit())).isEqualTo(OK);
  }

  @Test
  void repeatedCommitKeepsItsReadLocksAndAppliesOnce() {
    Key payerKey = cluster.findKey(1, "payer");
    SimTransaction settlement = lockKey(secondKey);
    SimTransaction payment = beginTransaction(coordinator);
    awaitValues(payment.readForUpdate(payerKey));
    CompletableFuture<Reply> commit =
        payment.commit(
            createPut(payerKey, "paid"), createAdd(firstKey, 1), createAdd(secondKey, 1));
    simulator.runForMs(WITHDRAWAL_MS);

    assertThat(cluster.awaitReply(lockKey(firstKey).commit(createPut(firstKey, "10"))))
        .isEqualTo(OK);
    SimTransaction reader = beginTransaction(observer);
    CompletableFuture<Reply> read = reader.readForUpdate(payerKey);
    simulator.runForMs(1000);
    assertThat(read).isNotDone();
    assertThat(cluster.awaitReply(settlement.commit(createPut(secondKey, "20")))).isEqualTo(OK);

    assertThat(cluster.awaitReply(commit)).isEqualTo(OK);
    assertThat(awaitValues(read)).containsExactly("paid");
    assertThat(readBothKeys()).containsExactly("11", "21");
  }

  @Test
  void attemptThatTwoShardsWithdrawIsRepeatedWithoutAResend() {
    SimTransaction settlement = lockKey(firstKey);
    awaitValues(settlement.readForUpdate(secondKey));
    List<?> withdrawals =
        network.recordMessages(envelope -> envelope.message() instanceof ShardMessage.Withdraw);
    // The Withdraw reaches shard 2 while the fence of its own withdrawal is not yet applied.
    Runnable resumeReplication =
        holdMessages(message -> message instanceof RaftMessage raft && raft.getRoutingKey() == 2);
    CompletableFuture<Reply> commit = startCommit();
    simulator.runForMs(WITHDRAWAL_MS);
    assertThat(withdrawals).hasSize(1);
    resumeReplication.run();
    heldMessages.forEach(network::deliverMessage);

    assertThat(cluster.awaitReply(settlement.commit())).isEqualTo(OK);

    simulator.runUntil("the repeated commit", WITHDRAWAL_MS, commit::isDone);
    assertThat(cluster.awaitReply(commit)).isEqualTo(OK);
    assertThat(withdrawals).hasSize(1);
    assertThat(readBothKeys()).containsExactly("1", "1");
  }

  @Test
  void declineThatAWithdrawalOvertakesIsReportedByTheNextAttempt() {
    SimTransaction settlement = lockKey(secondKey);
    SimTransaction payment = lockKey(firstKey);
    Runnable resumeDeclines =
        holdMessages(
            message ->
                message instanceof CoordinatorMessage.Voted voted
                    && voted.vote() instanceof Vote.Declined);
    CompletableFuture<Reply> commit =
        payment.commit(new Write.Add(firstKey, -1, 0), createAdd(secondKey, 1));
    simulator.runForMs(WITHDRAWAL_MS);
    assertThat(heldMessages).isNotEmpty();
    resumeDeclines.run();

    cluster.awaitReply(settlement.rollback());

    assertThat(awaitErrorCode(commit)).isEqualTo(ErrorCode.CONDITION_FAILED);
    assertThat(readBothKeys()).containsOnlyNulls();
  }

  @Test
  void commitIsNotWithdrawnIfAChainPassesThroughItsReadLock() {
    Key payerKey = cluster.findKey(1, "payer");
    SimTransaction settlement = lockKey(secondKey);
    SimTransaction payment = lockKey(payerKey);
    var unused = lockKey(cluster.findKey(1, "other")).readForUpdate(payerKey);
    simulator.runForMs(400);
    List<?> withdrawals =
        network.recordMessages(envelope -> envelope.message() instanceof ShardMessage.Withdraw);

    CompletableFuture<Reply> commit =
        payment.commit(createAdd(firstKey, 1), createAdd(secondKey, 1));
    simulator.runForMs(WITHDRAWAL_MS);
    cluster.awaitReply(settlement.rollback());

    assertThat(cluster.awaitReply(commit)).isEqualTo(OK);
    assertThat(withdrawals).isEmpty();
  }

  @Test
  void cycleThroughAnAddHasNoVictim() {
    SimTransaction settlement = lockKey(secondKey);
    CompletableFuture<Reply> commit = startCommit();
    waitUntilPrepared(1);
    assertThat(awaitValues(settlement.readForUpdate(firstKey))).containsOnlyNulls();
    assertThat(cluster.awaitReply(settlement.commit())).isEqualTo(OK);
    assertThat(cluster.awaitReply(commit)).isEqualTo(OK);
    assertThat(readBothKeys()).containsExactly("1", "1");
  }

  @Test
  void cycleThroughAReadLockOfARepeatedCommitIsADeadlock() {
    Key payerKey = cluster.findKey(1, "payer");
    SimTransaction settlement = lockKey(secondKey);
    simulator.runForMs(10);
    SimTransaction payment = lockKey(payerKey);
    CompletableFuture<Reply> commit =
        payment.commit(createAdd(firstKey, 1), createAdd(secondKey, 1));
    CompletableFuture<Reply> closingRead = settlement.readForUpdate(payerKey);
    simulator.runUntil("a victim", WITHDRAWAL_MS, commit::isDone);
    assertThat(awaitErrorCode(commit)).isEqualTo(ErrorCode.DEADLOCK);
    awaitValues(closingRead);
    assertThat(cluster.awaitReply(settlement.commit())).isEqualTo(OK);
    assertThat(readBothKeys()).containsOnlyNulls();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 25, 50, 75, 500})
  void rollbackAtAnyPointBetweenAttemptsLeavesNothing(int delayMs) {
    SimTransaction settlement = lockKey(secondKey);
    SimTransaction payment = lockKey(cluster.findKey(1, "payer"));
    CompletableFuture<Reply> commit =
        payment.commit(createAdd(firstKey, 1), createAdd(secondKey, 1));
    simulator.runForMs(delayMs);
    cluster.awaitReply(payment.rollback());
    assertThat(awaitErrorCode(commit)).isEqualTo(ErrorCode.ERR);
    cluster.awaitReply(settlement.rollback());
    simulator.runForMs(20);
    assertThat(getStats(1).lockOwnerCount() + getStats(2).lockOwnerCount()).isZero();
    assertThat(readBothKeys()).containsOnlyNulls();
  }

  @Test
  void recoveryNeverCombinesThePreparesOfTwoAttempts() {
    SimTransaction settlement = lockKey(secondKey);
    var unused = startCommit();
    waitUntilPrepared(1);
    // Shard 1 acknowledges the withdrawal, but loses its leader before it logs that.
    Runnable resumeRaft =
        network.addFilter(
            envelope ->
                !(envelope.message() instanceof RaftMessage raft && raft.getRoutingKey() == 1));
    Runnable resumePrepares =
        holdMessages(
            message -> message instanceof ShardMessage.Prepare prepare && prepare.shardId() == 1);
    simulator.runForMs(WITHDRAWAL_MS);
    cluster.awaitReply(settlement.rollback());
    waitUntilPrepared(2);
    coordinator.kill();
    getLeader(1).cutPower();
    resumeRaft.run();
    simulator.runUntil("a new leader", 5000, () -> cluster.getLeaderId(1) != 0);
    waitUntilPrepared(1);
    resumePrepares.run();
    assertThat(readBothKeys()).containsOnlyNulls();
  }

  @Test
  void lateCopiesOfAWithdrawnAttemptChangeNothing() {
    List<Envelope> calls =
        network.recordMessages(envelope -> envelope.message() instanceof ShardMessage.Call);
    SimTransaction settlement = lockKey(secondKey);
    calls.clear();
    CompletableFuture<Reply> commit = startCommit();
    simulator.runForMs(WITHDRAWAL_MS);
    List<Envelope> copies = List.copyOf(calls);
    assertThat(copies).anyMatch(envelope -> envelope.message() instanceof ShardMessage.Withdraw);
    Runnable resume = holdMessages(message -> message instanceof ShardMessage.Decide);
    copies.forEach(network::deliverMessage);
    cluster.awaitReply(settlement.rollback());
    assertThat(cluster.awaitReply(commit)).isEqualTo(OK);
    copies.forEach(network::deliverMessage);
    resume.run();
    assertThat(readBothKeys()).containsExactly("1", "1");
    copies.forEach(network::deliverMessage);
    assertThat(readBothKeys()).containsExactly("1", "1");
  }

  @Test
  void commitToManyCountersThatAreAlwaysLockedDoesNotStarve() {
    List<Key> keys =
        IntStream.range(0, 20).mapToObj(i -> cluster.findKey(1 + i % 2, "counter" + i)).toList();
    List<SimTransaction> holders = new ArrayList<>(keys.stream().map(this::lockKey).toList());
    CompletableFuture<Reply> payroll =
        beginTransaction(coordinator)
            .commit(keys.stream().map(key -> createAdd(key, 1)).toArray(Write[]::new));
    // Each counter is released and requested again every 2 s, in turn.
    for (int step = 0; step < 100 && !payroll.isDone(); step++) {
      simulator.runForMs(100);
      int index = step % keys.size();
      var unusedRollback = holders.get(index).rollback();
      holders.set(index, beginTransaction(observer));
      var unusedRead = holders.get(index).readForUpdate(keys.get(index));
    }
    assertThat(payroll).isCompletedWithValue(OK);
  }

  private SimTransaction lockKey(Key key) {
    SimTransaction transaction = beginTransaction(observer);
    awaitValues(transaction.readForUpdate(key));
    return transaction;
  }
}
