package io.probekv.sim.commit;

import static io.probekv.sim.cluster.SimTransaction.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import io.probekv.sim.disk.SimDisk;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Scripted faults at the steps where a one-round commit is known to go wrong. */
final class CommitRecoveryTest extends TwoShardFixture {
  @Test
  void prepareFailsAfterLeaderChangeLostItsLocks() {
    SimTransaction transaction = beginTransaction(coordinator);
    cluster.awaitReply(transaction.readForUpdate(firstKey));
    replaceLeader(1);
    commitWrite(observer, createPut(firstKey, "newer"));
    assertThat(
            awaitErrorCode(
                transaction.commit(createPut(firstKey, "stale"), createPut(secondKey, "stale"))))
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(readBothKeys()).containsExactly("newer", null);
  }

  @Test
  void newLeaderRestoresPreparedLocksBeforeItServes() {
    Runnable resumeVotes = holdMessages(CoordinatorMessage.Voted.class::isInstance);
    CompletableFuture<Reply> commit = startCommit();
    waitUntilPrepared(1, 2);
    replaceLeader(1);
    CompletableFuture<Reply> read = beginTransaction(getLeader(1)).readKeys(firstKey);
    simulator.runForMs(1500);
    assertThat(read).isNotDone();
    resumeVotes.run();
    assertThat(cluster.awaitReply(commit)).isEqualTo(OK);
    assertThat(awaitValues(read)).containsExactly("1");
  }

  @Test
  void newLeaderRestoresLocksOfParticipantThatWasOnlyRead() {
    holdMessages(CoordinatorMessage.Voted.class::isInstance);
    SimTransaction transaction = beginTransaction(coordinator);
    cluster.awaitReply(transaction.readKeys(firstKey));
    CompletableFuture<Reply> commit = transaction.commit(createAdd(secondKey, 1));
    waitUntilPrepared(1, 2);
    replaceLeader(1);
    CompletableFuture<Reply> writer = beginTransaction(getLeader(1)).readForUpdate(firstKey);
    simulator.runForMs(1500);
    assertThat(commit).isNotDone();
    assertThat(writer).isNotDone();
  }

  @Test
  void coordinatorThatCancelsAfterAllPreparesAreDurableReportsCommit() {
    // A coordinator sends no prepare until it has seen a shard's clock.
    commitWrite(coordinator, createAdd(firstKey, 0));
    Runnable resume =
        holdMessages(
            message ->
                message instanceof CoordinatorMessage
                    || message instanceof ShardMessage.Cancel
                    || message instanceof ShardMessage.QueryVote);
    CompletableFuture<Reply> commit = startCommit();
    simulator.runUntil(
        "a cancellation",
        5000,
        () ->
            heldMessages.stream().anyMatch(held -> held.message() instanceof ShardMessage.Cancel));
    resume.run();
    assertThat(cluster.awaitReply(commit)).isEqualTo(OK);
    assertThat(readBothKeys()).containsExactly("1", "1");
  }

  @Test
  void lostCancellationOfDeadlockVictimsQueuedPrepareIsResent() {
    SimTransaction older = beginTransaction(coordinator);
    SimTransaction victim = beginTransaction(coordinator);
    cluster.awaitReply(older.readForUpdate(firstKey));
    cluster.awaitReply(victim.readForUpdate(secondKey));
    Runnable resume = holdMessages(ShardMessage.Cancel.class::isInstance);
    long closedAtMs = simulator.getNowMs();
    CompletableFuture<Reply> read = older.readForUpdate(secondKey);
    CompletableFuture<Reply> commit = victim.commit(createPut(firstKey, "victim"));
    simulator.runUntil("a cancellation", 1000, () -> !heldMessages.isEmpty());
    resume.run();

    assertThat(awaitErrorCode(commit)).isEqualTo(ErrorCode.DEADLOCK);
    assertThat(awaitValues(read)).containsOnlyNulls();
    assertThat(simulator.getNowMs() - closedAtMs).isLessThan(2000);
  }

  @Test
  void participantsCommitWhenCoordinatorDiesAfterAllPrepares() {
    holdMessages(CoordinatorMessage.Voted.class::isInstance);
    CompletableFuture<Reply> commit = startCommit();
    waitUntilPrepared(1, 2);
    coordinator.cutPower();
    assertThat(awaitErrorCode(commit)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(readBothKeys()).containsExactly("1", "1");
  }

  @Test
  void delayedPrepareOfTheOnlyParticipantCommitsAfterItsUnknownOutcome() {
    holdMessages(ShardMessage.Prepare.class::isInstance);
    CompletableFuture<Reply> commit = beginTransaction(coordinator).commit(createAdd(firstKey, 1));
    simulator.runUntil("a prepare", 1000, () -> !heldMessages.isEmpty());
    coordinator.cutPower();
    assertThat(awaitErrorCode(commit)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(readBothKeys()).containsOnlyNulls();

    network.deliverMessage(heldMessages.get(0));

    assertThat(readBothKeys()).containsExactly("1", null);
  }

  @Test
  void fenceSurvivesLeaderChangeAndRefusesDelayedPrepare() {
    abortWithDelayedPrepare();
    replaceLeader(1);
    simulator.runForMs(200);
    assertDelayedPrepareIsRefused();
  }

  @Test
  void delayedPrepareIsRefusedAfterItsFenceWasCollected() {
    abortWithDelayedPrepare();
    simulator.runForMs(FORGET_MS);
    assertThat(getStats(1).retainedOutcomeCount()).isZero();
    assertDelayedPrepareIsRefused();
  }

  @Test
  void fenceFromCoordinatorWithFastClockIsCollected() {
    coordinator.setClockSkewMs(3_600_000);
    assertThat(awaitErrorCode(beginTransaction(coordinator).commit(new Write.Add(firstKey, -1, 0))))
        .isEqualTo(ErrorCode.CONDITION_FAILED);
    assertThat(getStats(1).retainedOutcomeCount()).isEqualTo(1);
    simulator.runForMs(FORGET_MS);

    assertThat(getStats(1).retainedOutcomeCount()).isZero();
  }

  @Test
  void fenceIsCollectedIfThePrepareFromAFastClockNeverArrived() {
    coordinator.setClockSkewMs(3_600_000);
    // No read follows, because it would advance the clock of shard 1.
    crashCoordinatorWithDelayedPrepare();
    waitUntilLeaderRetains(1);
    simulator.runForMs(FORGET_MS);

    assertThat(getStats(1).retainedOutcomeCount()).isZero();
  }

  @Test
  void followerForgetsOutcomesThatItGroupedAcrossTwoCollectionRounds() {
    // Without checkpoints, the follower keeps in one chunk what its leader keeps in two.
    SimServer follower = listFollowers(1).get(0);
    follower.getDisk().setStoreStalled(true);
    commitWrite(coordinator, createAdd(firstKey, 1));
    waitUntilLeaderRetains(0);

    // The next round covers only the first commit, and the round after it does not ask shard 2.
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    simulator.runForMs(14_000);
    commitWrite(coordinator, createAdd(firstKey, 1));
    waitUntilLeaderRetains(1);
    follower.getDisk().setStoreStalled(false);
    simulator.runForMs(1000);
    assertThat(follower.findShard(1).getStats().retainedOutcomeCount()).isEqualTo(2);

    waitUntilLeaderRetains(0);
    simulator.runForMs(1000);
    assertThat(follower.findShard(1).getStats().retainedOutcomeCount()).isZero();
  }

  @Test
  void outcomeIsKeptWhileAnotherParticipantReportsItInDoubt() {
    assertOutcomeIsKeptWithout(ShardMessage.QueryVote.class);
  }

  @Test
  void outcomeIsKeptWhileAnotherParticipantIsUnreachable() {
    assertOutcomeIsKeptWithout(ShardMessage.Query.class);
  }

  @Test
  void pausedCoordinatorDoesNotReadForgottenCommitAsRefusal() {
    Runnable resumeVotes = holdMessages(CoordinatorMessage.Voted.class::isInstance);
    CompletableFuture<Reply> commit = startCommit();
    waitUntilPrepared(1, 2);
    coordinator.getProcess().pause();
    simulator.runForMs(FORGET_MS);
    assertThat(getStats(1).retainedOutcomeCount()).isZero();
    resumeVotes.run();
    coordinator.getProcess().resume();
    assertThat(awaitErrorCode(commit)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(readBothKeys()).containsExactly("1", "1");
  }

  @Test
  void shardWithoutQuorumSpreadsNoInDoubtLocksToHealthyShard() {
    listFollowers(1).forEach(SimServer::cutPower);
    simulator.runForMs(3000);
    assertThat(awaitErrorCode(beginTransaction(coordinator).readKeys(firstKey)))
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(awaitErrorCode(startCommit())).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(getStats(2).preparedCount()).isZero();
    commitWrite(coordinator, createPut(secondKey, "available"));
  }

  @Test
  void recoveredOutcomeDoesNotOverwriteTheCommitThatDependsOnIt() {
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    commitWrite(coordinator, createPut(firstKey, "7"));
    replaceLeader(1);
    assertThat(readBothKeys()).containsExactly("7", "1");
  }

  @Test
  void unreplicatedPrepareNeverReachesTheLeadersStore() {
    SimServer leader = getLeader(1);
    commitWrite(leader, createPut(firstKey, "replicated"));
    network.isolateServer(leader.getId());
    assertThat(awaitErrorCode(beginTransaction(leader).commit(createPut(firstKey, "unreplicated"))))
        .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    leader.kill();
    network.healPartitions();
    leader.start();
    cluster.waitUntilHealthy();
    simulator.runForMs(1000);
    assertThat(leader.getShard(1).readAppliedValue(firstKey))
        .asString(StandardCharsets.UTF_8)
        .isEqualTo("replicated");
  }

  @Test
  void unpreparedLocksOfPausedCoordinatorAreReleasedWithinTwoSeconds() {
    SimTransaction transaction = beginTransaction(coordinator);
    cluster.awaitReply(transaction.readForUpdate(firstKey));
    coordinator.getProcess().pause();
    long pauseMs = simulator.getNowMs();
    commitWrite(observer, createPut(firstKey, "newer"));
    assertThat(simulator.getNowMs() - pauseMs).isLessThan(2000);
    coordinator.getProcess().resume();
    assertThat(awaitErrorCode(transaction.commit(createPut(firstKey, "stale"))))
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void coordinatorWithRevertedDiskDoesNotPassNewAttemptAsOldOne() {
    SimDisk.Image image = coordinator.getDisk().copyImage();
    Set<TxnId> txnIds = new HashSet<>();
    network.addFilter(
        envelope -> {
          if (envelope.message() instanceof ShardMessage.Prepare prepare) {
            txnIds.add(prepare.txnId());
          }
          return true;
        });
    for (int attempt = 0; attempt < 2; attempt++) {
      coordinator.cutPower();
      coordinator.getDisk().restoreImage(image);
      coordinator.start();
      cluster.waitUntilHealthy();
      assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    }
    assertThat(txnIds).hasSize(2);
    assertThat(readBothKeys()).containsExactly("2", "2");
  }

  @Test
  void everyMessageReplayedAfterTheCommitIsHarmless() {
    List<Envelope> sent = new ArrayList<>();
    Runnable stopRecording = network.addFilter(sent::add);
    SimTransaction transaction = beginTransaction(coordinator);
    cluster.awaitReply(transaction.readForUpdate(firstKey));
    assertThat(
            cluster.awaitReply(transaction.commit(createAdd(firstKey, 1), createAdd(secondKey, 1))))
        .isEqualTo(OK);
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    stopRecording.run();
    for (long delayMs : List.of(100L, FORGET_MS)) {
      simulator.runForMs(delayMs);
      sent.forEach(network::deliverMessage);
      simulator.runForMs(50);
      assertThat(readBothKeys()).containsExactly("2", "2");
    }
  }

  private void waitUntilLeaderRetains(int outcomeCount) {
    simulator.runUntil(
        outcomeCount + " retained outcomes",
        FORGET_MS,
        () -> getStats(1).retainedOutcomeCount() == outcomeCount);
  }

  private void abortWithDelayedPrepare() {
    crashCoordinatorWithDelayedPrepare();
    assertThat(readBothKeys()).containsOnlyNulls();
  }

  private void crashCoordinatorWithDelayedPrepare() {
    Runnable resumePrepares =
        holdMessages(
            message -> message instanceof ShardMessage.Prepare prepare && prepare.shardId() == 1);
    CompletableFuture<Reply> commit = startCommit();
    waitUntilPrepared(2);
    coordinator.cutPower();
    resumePrepares.run();
    assertThat(awaitErrorCode(commit)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  private void assertDelayedPrepareIsRefused() {
    network.deliverMessage(
        new Envelope(coordinator.getId(), cluster.getLeaderId(1), heldMessages.get(0).message()));
    assertThat(simulator.tryRunUntil(100, () -> getStats(1).preparedCount() > 0)).isFalse();
    assertThat(readBothKeys()).containsOnlyNulls();
  }

  private void assertOutcomeIsKeptWithout(Class<? extends ShardMessage.Query> queryType) {
    Runnable resume =
        holdMessages(
            message ->
                (message instanceof ShardMessage.Decide decide && decide.shardId() == 2)
                    || (queryType.isInstance(message)
                        && queryType.cast(message).senderShardId()
                            != queryType.cast(message).shardId()));
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    simulator.runForMs(FORGET_MS);
    assertThat(getStats(2).inDoubtCount()).isEqualTo(1);
    resume.run();
    assertThat(readBothKeys()).containsExactly("1", "1");
  }
}
