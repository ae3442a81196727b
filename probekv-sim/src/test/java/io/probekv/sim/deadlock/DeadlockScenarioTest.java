package io.probekv.sim.deadlock;

import static io.probekv.protocol.ErrorCode.DEADLOCK;
import static io.probekv.sim.deadlock.DeadlockFixture.FAST_LINK_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.lock.LockTable;
import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.SimNetwork;
import io.probekv.sim.cluster.SimTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * Small scripted wait-for graphs, most of them adapted from failures that other stores have
 * shipped.
 */
@SuppressWarnings("FutureReturnValueIgnored") // ScriptedTransaction records every reply.
class DeadlockScenarioTest {
  private final DeadlockFixture fixture = new DeadlockFixture(1, FAST_LINK_MS);
  private final SimNetwork network = fixture.cluster.getNetwork();
  private final Key keyA = fixture.cluster.findKey(1, "a");
  private final Key keyB = fixture.cluster.findKey(2, "b");
  private final Key keyC = fixture.cluster.findKey(3, "c");
  private final ScriptedTransaction holderA = fixture.beginHolder(keyA);
  private final ScriptedTransaction holderB = fixture.beginHolder(keyB);

  @Test
  void youngestWaiterOutsideTheCycleIsNotTheVictim() {
    ScriptedTransaction holderC = fixture.beginHolder(keyC);
    ScriptedTransaction outsider = fixture.beginHolder(Key.of("d"));
    fixture.beginTransaction().lockAndCommit(Key.of("d"));
    outsider.lockAndCommit(keyA);
    fixture.simulator.runForMs(20);
    holderA.lockAndCommit(keyB);
    holderB.lockAndCommit(keyC);
    holderC.lockAndCommit(keyA);
    assertThat(awaitErrorCodes(holderA, holderB, holderC, outsider))
        .containsExactly(null, null, DEADLOCK, null);
    assertThat(holderC.getFailure().cycle().members())
        .extracting(DeadlockCycle.Member::label)
        .containsExactly("age 3", "age 1", "age 2");
  }

  @Test
  void chainBehindAHolderThatIsBusyForFiveSecondsIsNotAborted() {
    ScriptedTransaction last = fixture.beginTransaction();
    last.lockAndCommit(keyB);
    holderB.lockAndCommit(keyA);
    fixture.simulator.runForMs(5000);
    holderA.commitWrites();
    assertThat(awaitErrorCodes(holderA, holderB, last)).containsOnlyNulls();
  }

  @Test
  void lateValidationDoesNotAbortTheVictimsNextTransaction() {
    Runnable deliverResults = delayMessages(DetectorMessage.CheckResult.class);
    ScriptedTransaction victim = fixture.beginTransaction(1, 100);
    fixture.awaitGrant(victim.lockExclusive(keyC));
    holderA.lockExclusive(keyC);
    victim.lockExclusive(keyA);
    fixture.simulator.runForMs(50);
    victim.rollBack();
    ScriptedTransaction retry = fixture.beginTransaction(1, 100);
    fixture.awaitGrant(retry.lockExclusive(Key.of("d")));
    retry.lockAndCommit(keyA);
    deliverResults.run();
    holderA.commitWrites();
    assertThat(awaitErrorCodes(holderA, retry)).containsOnlyNulls();
  }

  @Test
  void validationThatCompletesAfterTheVictimsWaitHasEndedIsDropped() {
    ScriptedTransaction holderC = fixture.beginHolder(keyC);
    Runnable deliverResults = delayMessages(DetectorMessage.CheckResult.class);
    holderA.lockExclusive(keyB);
    holderB.lockExclusive(keyA);
    holderB.lockAndCommit(keyC);
    fixture.simulator.runForMs(50);
    holderA.rollBack();
    deliverResults.run();
    holderC.commitWrites();
    assertThat(awaitErrorCodes(holderB)).containsOnlyNulls();
  }

  @Test
  void cycleThatARollbackBreaksBeforeItsNominationArrivesHasNoVictim() {
    ScriptedTransaction holderC = fixture.beginHolder(keyC);
    Runnable deliverNominations = delayMessages(DetectorMessage.Nomination.class);
    holderA.lockExclusive(keyB);
    holderB.lockExclusive(keyC);
    holderC.lockAndCommit(keyA);
    fixture.simulator.runForMs(50);
    holderB.rollBack();
    deliverNominations.run();
    holderA.commitWrites();
    assertThat(awaitErrorCodes(holderA, holderC)).containsOnlyNulls();
  }

  @Test
  void victimThatWaitsOnTwoShardsGetsTheSameFailureForBothCalls() {
    fixture.beginHolder(keyC);
    CompletableFuture<Reply> outsideCycle = holderB.lockExclusive(keyC);
    CompletableFuture<Reply> insideCycle = holderB.lockExclusive(keyA);
    holderA.lockAndCommit(keyB);
    assertThat(awaitErrorCodes(holderA, holderB)).containsExactly(null, DEADLOCK);
    assertThat(outsideCycle).isCompletedWithValue(insideCycle.getNow(null));
  }

  @Test
  void cycleThroughAQueuedRequestThatHoldsNothingIsBrokenWithoutAVictim() {
    fixture.awaitGrant(holderA.lockShared(keyC));
    ScriptedTransaction writer = fixture.beginTransaction();
    writer.lockAndCommit(keyC);
    holderA.lockAndCommit(keyB);
    fixture.simulator.runForMs(3);
    assertThat(fixture.awaitFirstGrant(List.of(holderB.lockShared(keyC))))
        .isLessThan((double) LockTable.CONVOY_DELAY_MS - 3);
    holderB.commitWrites();
    assertThat(awaitErrorCodes(holderA, holderB, writer)).containsOnlyNulls();
  }

  @Test
  void queueOrderCycleBehindAStalledHolderIsBrokenWithoutAVictim() {
    ScriptedTransaction earlier = fixture.beginTransaction();
    earlier.lockAndCommit(keyA, keyB);
    fixture.simulator.runForMs(10);
    holderB.lockAndCommit(keyA);
    fixture.simulator.runForMs(1000);
    holderA.commitWrites();
    assertThat(awaitErrorCodes(holderA, holderB, earlier)).containsOnlyNulls();
  }

  @Test
  void twoUpgradesOfOneKeyLoseTheYounger() {
    fixture.awaitGrant(holderA.lockShared(keyC));
    fixture.awaitGrant(holderB.lockShared(keyC));
    assertThat(
            fixture.awaitFirstGrant(
                List.of(holderB.lockAndCommit(keyC), holderA.lockAndCommit(keyC))))
        .isLessThan(25);
    assertThat(awaitErrorCodes(holderA, holderB)).containsExactly(null, DEADLOCK);
  }

  @Test
  void cycleOfTwoQueuedPreparesLosesTheYounger() {
    holderA.commitWrites(new Write.Add(keyB, 1, Write.NO_FLOOR));
    holderB.commitWrites(SimTransaction.createPut(keyA, "1"));
    assertThat(awaitErrorCodes(holderA, holderB)).containsExactly(null, DEADLOCK);
  }

  @Test
  void cycleIsBrokenAfterEveryDetectorMessageWasLostForThreeSeconds() {
    Runnable removeFilter =
        network.addFilter(envelope -> !(envelope.message() instanceof DetectorMessage));
    CompletableFuture<Reply> read = holderA.lockAndCommit(keyB);
    holderB.lockAndCommit(keyA);
    fixture.simulator.runForMs(3000);
    removeFilter.run();
    assertThat(fixture.awaitFirstGrant(List.of(read))).isLessThan(500);
    assertThat(awaitErrorCodes(holderA, holderB)).containsExactly(null, DEADLOCK);
    fixture.assertNoLeaks();
  }

  @Test
  void cycleThroughTheLocksOfADeposedLeaderEndsInUnavailable() {
    int deposedId = fixture.cluster.getLeaderId(1);
    Runnable deliverNominations = delayMessages(DetectorMessage.Nomination.class);
    holderA.lockAndCommit(keyB);
    holderB.lockAndCommit(keyA);
    fixture.simulator.runForMs(20);
    // The old leader receives validation checks, but nothing that reveals the election.
    network.addFilter(
        envelope ->
            !(envelope.message() instanceof RaftMessage raft
                && raft.groupId() == 1
                && (envelope.from() == deposedId || envelope.to() == deposedId)));
    fixture.simulator.runUntil(
        "an election", 2000, () -> fixture.cluster.getLeaderId(1) != deposedId);
    assertThat(fixture.cluster.getServer(deposedId).getShard(1).isLeader()).isTrue();
    deliverNominations.run();
    assertThat(awaitErrorCodes(holderA, holderB))
        .contains(ErrorCode.UNAVAILABLE)
        .doesNotContain(DEADLOCK);
  }

  private List<ErrorCode> awaitErrorCodes(ScriptedTransaction... transactions) {
    return fixture.awaitErrorCodes(List.of(transactions));
  }

  /**
   * Retains messages of {@code type}. The returned task delivers them, with 50 ms before and after.
   */
  private Runnable delayMessages(Class<? extends DetectorMessage> type) {
    List<Envelope> delayed = new ArrayList<>();
    Runnable removeFilter =
        network.addFilter(
            envelope -> !(type.isInstance(envelope.message()) && delayed.add(envelope)));
    return () -> {
      fixture.simulator.runForMs(50);
      removeFilter.run();
      assertThat(delayed).isNotEmpty();
      delayed.forEach(network::deliverMessage);
      fixture.simulator.runForMs(50);
    };
  }
}
