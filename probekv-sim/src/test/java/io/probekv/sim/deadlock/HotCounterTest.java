package io.probekv.sim.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Cycles and detector traffic on keys with many add holders. */
@SuppressWarnings("FutureReturnValueIgnored") // ScriptedTransaction records every reply.
class HotCounterTest {
  @Test
  void stalledCounterWith500HoldersAnd10000WaitersSendsFewMessages() {
    assertThat(new StalledCounter().measureSettlement(0).messagesPerSecond()).isBetween(1L, 400L);
    assertThat(new StalledCounter().measureSettlement(0.1).messagesPerSecond())
        .isBetween(1L, 2000L);
  }

  @Test
  void stalledHoldersThatWaitForNoLockAddNoMessages() {
    assertThat(new StalledCounter(30_000, 100).measureSettlement(0).messagesPerSecond())
        .isBetween(1L, 2000L);
  }

  @org.junit.jupiter.params.ParameterizedTest
  @org.junit.jupiter.params.provider.EnumSource
  void cycleThroughOneOf20000HoldersWithLostVotesBreaksWithin2Seconds(HotCounterCycle.Shape shape) {
    assertResolution(
        new HotCounterCycle(
            1, DeadlockFixture.SLOW_LINK_MS, HotCounterCycle.Stall.LOST_VOTES, 20_000),
        shape);
  }

  @org.junit.jupiter.params.ParameterizedTest
  @org.junit.jupiter.params.provider.EnumSource
  void cycleThroughOneOf12000HoldersInLockQueuesBreaksWithin2Seconds(HotCounterCycle.Shape shape) {
    assertResolution(
        new HotCounterCycle(
            1, DeadlockFixture.SLOW_LINK_MS, HotCounterCycle.Stall.LOCK_WAIT, 12_000),
        shape);
  }

  @Test
  void cycleThroughTheLastOf300StalledAddHoldersBreaksWithOneVictim() {
    DeadlockFixture fixture =
        DeadlockFixture.createWithoutWithdrawals(1, DeadlockFixture.FAST_LINK_MS);
    Key counter = fixture.cluster.findKey(1, "counter");
    Key stalledKey = fixture.cluster.findKey(2, "stalled");
    Key writerKey = fixture.cluster.findKey(3, "writer");
    ScriptedTransaction stalled = fixture.beginHolder(stalledKey);
    ScriptedTransaction writer = fixture.beginHolder(writerKey);
    List<ScriptedTransaction> survivors = startAdds(fixture, 300, counter, stalledKey);
    ScriptedTransaction victim = startAdds(fixture, 1, counter, writerKey).get(0);
    writer.lockAndCommit(counter);
    fixture.simulator.runForMs(25);
    assertThat(victim.getErrorCode()).isEqualTo(ErrorCode.DEADLOCK);
    stalled.rollBack();
    survivors.add(writer);
    assertThat(fixture.awaitErrorCodes(survivors)).containsOnlyNulls();
  }

  @Test
  void addThatAllHoldersWaitForPassesASettlementAfterTheConvoyRuleHasEnded() {
    DeadlockFixture fixture =
        DeadlockFixture.createWithoutWithdrawals(1, DeadlockFixture.FAST_LINK_MS);
    Key counter = fixture.cluster.findKey(1, "counter");
    Key firstKey = fixture.cluster.findKey(2, "first");
    Key secondKey = fixture.cluster.findKey(3, "second");
    ScriptedTransaction firstBlocker = fixture.beginHolder(firstKey);
    ScriptedTransaction secondBlocker = fixture.beginHolder(secondKey);
    List<ScriptedTransaction> transactions = startAdds(fixture, 1, counter, firstKey);
    ScriptedTransaction settlement = fixture.beginTransaction();
    CompletableFuture<Reply> read = settlement.lockAndCommit(counter);
    fixture.simulator.runForMs(60);
    transactions.addAll(startAdds(fixture, 100, counter, secondKey));
    firstBlocker.rollBack();
    fixture.simulator.runForMs(60);
    secondBlocker.commitWrites(new Write.Add(counter, 1, Write.NO_FLOOR));
    assertThat(fixture.awaitFirstGrant(List.of(read))).isLessThan(2000);
    transactions.addAll(List.of(secondBlocker, settlement));
    assertThat(fixture.awaitErrorCodes(transactions)).containsOnlyNulls();
  }

  private static void assertResolution(HotCounterCycle cycle, HotCounterCycle.Shape shape) {
    assertThat(cycle.measureResolutionMs(shape)).isBetween(1L, 2000L);
    boolean isHard =
        shape == HotCounterCycle.Shape.HARD || shape == HotCounterCycle.Shape.LONG_HARD;
    assertThat(cycle.members)
        .filteredOn(ScriptedTransaction::hasEnded)
        .extracting(ScriptedTransaction::getErrorCode)
        .containsOnly(isHard ? ErrorCode.DEADLOCK : null);
    assertThat(cycle.stalledHolders.stream().filter(ScriptedTransaction::hasEnded).count())
        .isZero();
  }

  private static List<ScriptedTransaction> startAdds(
      DeadlockFixture fixture, int count, Key counter, Key otherKey) {
    List<ScriptedTransaction> transactions = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      transactions.add(fixture.beginTransaction());
      transactions
          .get(i)
          .commitWrites(
              new Write.Add(counter, 1, Write.NO_FLOOR),
              new Write.Add(otherKey, 1, Write.NO_FLOOR));
    }
    fixture.simulator.runForMs(60);
    return transactions;
  }
}
