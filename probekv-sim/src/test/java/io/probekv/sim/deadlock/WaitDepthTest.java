package io.probekv.sim.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holder {@code i} has the congested key {@code i}, and their pool has a backlog. */
@SuppressWarnings("FutureReturnValueIgnored") // ScriptedTransaction records every reply.
class WaitDepthTest extends FullPoolFixture {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void waiterThatBlocksALockHolderIsAborted(boolean waitsFirst) {
    lengthenBacklog();
    if (waitsFirst) {
      queueHolder(1, 0);
    }
    CompletableFuture<Reply> blockedRead = queueHolder(2, 1);
    if (!waitsFirst) {
      queueHolder(1, 0);
    }

    assertThat(holders.get(1).getErrorCode()).isEqualTo(ErrorCode.ABORTED);
    fixture.awaitGrant(blockedRead);
    assertThat(holders.get(0).hasEnded()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void retryingAttemptIsAbortedOnlyUnderABacklog(boolean hasBacklog) {
    if (!hasBacklog) {
      endBacklog();
    }
    TxnOptions options = new TxnOptions(false, fixture.allocateAge(), 0, "", true, true);
    ScriptedTransaction waiter =
        new ScriptedTransaction(fixture.cluster.openConnection(1).beginTransaction(options));
    fixture.awaitGrant(waiter.lockExclusive(plainKey));
    exemptHolder(plainKey);
    fixture.awaitGrant(waiter.lockExclusive(keys.get(5)));
    waiter.lockExclusive(keys.get(0));
    queueHolder(1, 5);
    fixture.simulator.runForMs(500);

    assertThat(waiter.getErrorCode()).isEqualTo(hasBacklog ? ErrorCode.ABORTED : null);
  }

  @Test
  void singleAttemptIsKeptUnderAShortBacklog() {
    queueHolder(1, 0);
    queueHolder(2, 1);
    fixture.simulator.runForMs(1000);

    assertThat(holders.subList(0, 3)).noneMatch(ScriptedTransaction::hasEnded);
  }

  @Test
  void waiterThatBlocksOnlyAFirstRequestIsKept() {
    lengthenBacklog();
    queueHolder(1, 0);
    beginTransaction().lockShared(keys.get(1));
    fixture.simulator.runForMs(500);

    assertThat(holders).noneMatch(ScriptedTransaction::hasEnded);
  }

  @Test
  void waiterThatIsMuchOlderThanTheHolderIsKept() {
    lengthenBacklog();
    ScriptedTransaction young = fixture.beginTransaction(1, 2_000_000);
    fixture.awaitGrant(young.lockExclusive(plainKey));
    exemptHolder(plainKey);
    fixture.awaitGrant(young.lockExclusive(keys.get(5)));
    queueHolder(1, 5);
    queueHolder(2, 1);
    fixture.simulator.runForMs(500);

    assertThat(holders).noneMatch(ScriptedTransaction::hasEnded);
  }

  @Test
  void refusingPoolEndsTheLongWaitOfAReadButNotThatOfAnAdd() {
    lengthenBacklog();
    ScriptedTransaction reader = beginExemptHolder();
    reader.lockExclusive(keys.get(0));
    SimTransaction payment = fixture.cluster.openConnection(1).beginTransaction();
    fixture.cluster.awaitReply(payment.readForUpdate(fixture.cluster.findKey(3, "payer")));
    CompletableFuture<Reply> commit =
        payment.commit(
            new Write.Add(keys.get(0), 1, Write.NO_FLOOR),
            new Write.Add(fixture.cluster.findKey(1, "fee"), 1, Write.NO_FLOOR));
    fixture.simulator.runForMs(3000);
    assertThat(reader.getErrorCode()).isEqualTo(ErrorCode.ABORTED);

    holders.get(0).rollBack();

    assertThat(fixture.cluster.awaitReply(commit)).isEqualTo(new Reply.Ok());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void victimOfACycleGetsDeadlock(int length) {
    lengthenBacklog();
    for (int i = 0; i < length; i++) {
      holders.get(i).lockAndCommit(keys.get((i + 1) % length));
    }
    List<ScriptedTransaction> members = holders.subList(0, length);
    fixture.simulator.runUntil(
        "a victim", 100, () -> members.stream().anyMatch(ScriptedTransaction::hasEnded));

    assertThat(members)
        .filteredOn(ScriptedTransaction::hasEnded)
        .containsExactly(members.get(length - 1));
    assertThat(members.get(length - 1).getErrorCode()).isEqualTo(ErrorCode.DEADLOCK);
  }

  private CompletableFuture<Reply> queueHolder(int holderIndex, int keyIndex) {
    CompletableFuture<Reply> read = holders.get(holderIndex).lockExclusive(keys.get(keyIndex));
    fixture.simulator.runForMs(20);
    return read;
  }
}
