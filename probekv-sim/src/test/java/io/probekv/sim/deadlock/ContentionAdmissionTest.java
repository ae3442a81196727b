package io.probekv.sim.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.cluster.SimServer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("FutureReturnValueIgnored") // ScriptedTransaction records every reply.
class ContentionAdmissionTest extends FullPoolFixture {
  @Test
  void endOfATransactionAdmitsTheNext() {
    holders.get(0).rollBack();
    assertGrantWithin(20);
  }

  @Test
  void requestOfAHolderOfACongestedKeyIsNotDeferred() {
    Key otherKey = fixture.cluster.findKey(4, "wallet");
    ScriptedTransaction deep = fixture.beginHolder(Key.of("first"));
    fixture.awaitGrant(deep.lockExclusive(Key.of("second")));
    fixture.awaitGrant(deep.lockExclusive(otherKey));
    deep.rollBack();
    fixture
        .cluster
        .getNetwork()
        .addFilter(envelope -> !(envelope.message() instanceof ShardMessage.PermitMessage));

    assertThat(
            fixture.awaitFirstGrant(List.of(holders.get(0).lockExclusive(otherKey, keys.get(5)))))
        .isLessThan(10);
  }

  @Test
  void requestOfAHolderThatHasBlockedAnotherIsNotDeferred() {
    assertThat(fixture.awaitFirstGrant(List.of(beginExemptHolder().lockExclusive(keys.get(5)))))
        .isLessThan(10);
  }

  @Test
  void privateLockGivesNoExemption() {
    deferred.rollBack();
    CompletableFuture<Reply> read = fixture.beginHolder(plainKey).lockExclusive(keys.get(5));
    fixture.simulator.runForMs(100);
    assertThat(read).isNotDone();

    holders.get(0).rollBack();

    assertThat(fixture.awaitFirstGrant(List.of(read))).isLessThan(20);
  }

  @Test
  void deferredTransactionThatBlocksAPermitHolderIsAdmitted() {
    fixture.awaitGrant(deferred.lockExclusive(plainKey));
    holders.get(0).lockExclusive(plainKey);
    assertGrantWithin(20);
  }

  @Test
  void keyThatOnlyShortTransactionsWaitedForIsNotDeferred() {
    Key merchant = fixture.cluster.findKey(2, "merchant");
    ScriptedTransaction holder = fixture.beginHolder(merchant);
    CompletableFuture<Reply> settlement = beginTransaction().lockAndCommit(merchant);
    fixture.simulator.runForMs(10);
    holder.rollBack();
    fixture.awaitGrant(settlement);
    assertThat(fixture.awaitFirstGrant(List.of(beginTransaction().lockExclusive(merchant))))
        .isLessThan(20);
  }

  @Test
  void retryWithAShortLockTimeoutIsNotDeferred() {
    fixture.lockTimeoutMs = 100;
    deferred.rollBack();
    assertThat(fixture.awaitFirstGrant(List.of(beginTransaction().lockExclusive(keys.get(4)))))
        .isLessThan(10);
  }

  @Test
  void stalledKeyWaitsForThePoolOnlyAfterItHasBeenHeldFor200Ms() {
    Key customer = fixture.cluster.findKey(2, "customer");
    ScriptedTransaction holder = fixture.beginHolder(customer);
    ScriptedTransaction early = beginTransaction();
    CompletableFuture<Reply> earlyRead = early.lockExclusive(customer);
    fixture.simulator.runForMs(250);
    CompletableFuture<Reply> lateRead = beginTransaction().lockExclusive(customer);
    fixture.simulator.runForMs(10);
    holder.rollBack();
    assertThat(fixture.awaitFirstGrant(List.of(earlyRead))).isLessThan(20);
    early.rollBack();
    fixture.simulator.runForMs(100);
    assertThat(lateRead).isNotDone();
    holders.forEach(ScriptedTransaction::rollBack);
    assertThat(fixture.awaitFirstGrant(List.of(lateRead))).isLessThan(20);
  }

  @Test
  void holderIsAbortedAfterTwoSecondsOnlyWhileThePoolRefusesRequests() {
    ScriptedTransaction blocked = beginExemptHolder();
    CompletableFuture<Reply> read = blocked.lockExclusive(keys.get(0));
    fixture.simulator.runForMs(2400);
    assertThat(read).isNotDone();
    for (int i = 0; i < 200; i++) {
      beginTransaction().lockExclusive(keys.get(5));
    }
    fixture.simulator.runUntil("the abort", 1000, read::isDone);
    assertThat(blocked.getFailure().code()).isEqualTo(ErrorCode.ABORTED);
  }

  @Test
  void waiterWithOnlyPrivateLocksIsKeptWhileThePoolRefusesRequests() {
    deferred.rollBack();
    holders.get(3).rollBack();
    ScriptedTransaction starting = fixture.beginHolder(fixture.cluster.findKey(3, "private"));
    starting.lockExclusive(keys.get(0));
    fixture.simulator.runForMs(10);
    ScriptedTransaction blocked = beginExemptHolder();
    CompletableFuture<Reply> read = blocked.lockExclusive(keys.get(0));
    lengthenBacklog();

    fixture.simulator.runUntil("the abort", 3000, read::isDone);
    fixture.simulator.runForMs(400);

    assertThat(blocked.getFailure().code()).isEqualTo(ErrorCode.ABORTED);
    assertThat(starting.hasEnded()).isFalse();
  }

  @Test
  void stalledTransactionsLoseTheirPermits() {
    assertGrantWithin(5000);
  }

  @Test
  void permitWhoseReleaseIsLostExpires() {
    fixture
        .cluster
        .getNetwork()
        .addFilter(
            envelope -> !(envelope.message() instanceof ShardMessage.PermitMessage.ReleasePermit));
    holders.get(0).rollBack();
    assertGrantWithin(1100);
  }

  @Test
  void shardUsesItsOwnPoolWhileTheSharedOneIsUnreachable() {
    fixture
        .cluster
        .getNetwork()
        .addFilter(
            envelope ->
                !(envelope.message() instanceof ShardMessage.PermitMessage message
                    && message.shardId() == 1));
    assertGrantWithin(2200);
  }

  @Test
  void leaderReachesItsOwnPoolWhileItsRouterPresumesAnotherLeader() {
    holders.forEach(ScriptedTransaction::rollBack);
    Key poolShardKey = fixture.cluster.findKey(1, "wallet");
    ScriptedTransaction deep = fixture.beginHolder(Key.of("first"));
    fixture.awaitGrant(deep.lockExclusive(Key.of("second")));
    fixture.awaitGrant(deep.lockExclusive(poolShardKey));
    deep.rollBack();
    SimServer leader = fixture.cluster.getLeader(1);
    int staleLeaderId =
        fixture.cluster.getServers().stream()
            .filter(server -> server.findShard(1) == null)
            .findFirst()
            .orElseThrow()
            .getId();
    leader
        .getProcess()
        .getLoop(0)
        .submitTask(() -> leader.getNode(1).getRouter().recordLeader(1, staleLeaderId));
    fixture.simulator.runForMs(100);

    ScriptedTransaction holder = fixture.beginTransaction(staleLeaderId, fixture.allocateAge());
    assertThat(fixture.awaitFirstGrant(List.of(holder.lockExclusive(poolShardKey)))).isLessThan(20);

    // That request presumed a free permit. One for a stalled key awaits the pool's reply.
    fixture.simulator.runForMs(1000);
    CompletableFuture<Reply> read =
        fixture.beginTransaction(staleLeaderId, fixture.allocateAge()).lockExclusive(poolShardKey);
    fixture.simulator.runForMs(10);
    holder.rollBack();
    assertThat(fixture.awaitFirstGrant(List.of(read))).isLessThan(20);
  }

  @Test
  void firstLockDoesNotAwaitItsPermitUntilThePoolIsFull() {
    endBacklog();
    assertThat(fixture.awaitFirstGrant(List.of(beginTransaction().lockExclusive(keys.get(4)))))
        .isLessThan(2.5);
    fixture.simulator.runForMs(10);
    CompletableFuture<Reply> excessRead = beginTransaction().lockExclusive(keys.get(5));
    fixture.simulator.runForMs(500);
    assertThat(excessRead).isNotDone();
  }

  @Test
  void retryPassesTheBacklog() {
    CompletableFuture<Reply> retryRead =
        fixture.beginTransaction(fixture.cluster.getLeaderId(2), 1).lockExclusive(keys.get(5));
    fixture.simulator.runForMs(10);
    holders.get(0).rollBack();
    assertThat(fixture.awaitFirstGrant(List.of(retryRead))).isLessThan(20);
    assertThat(deferredRead).isNotDone();
  }

  @Test
  void readerOfACongestedKeyIsNotDeferred() {
    assertThat(fixture.awaitFirstGrant(List.of(beginTransaction().lockShared(keys.get(5)))))
        .isLessThan(10);
  }

  @Test
  void firstRequestOnSeveralShardsAwaitsOnePermitOnAllOfThem() {
    Key otherKey = fixture.cluster.findKey(4, "wallet");
    ScriptedTransaction deep = fixture.beginHolder(Key.of("first"));
    fixture.awaitGrant(deep.lockExclusive(Key.of("second")));
    fixture.awaitGrant(deep.lockExclusive(otherKey));
    deep.rollBack();
    deferred.rollBack();
    // Shard 4 learns from its first request that the pool is full.
    ScriptedTransaction presumed = fixture.beginHolder(otherKey);
    fixture.simulator.runForMs(600);
    presumed.rollBack();
    fixture.simulator.runForMs(10);

    CompletableFuture<Reply> read = beginTransaction().lockExclusive(keys.get(4), otherKey);
    fixture.simulator.runForMs(100);

    for (Key key : List.of(keys.get(4), otherKey)) {
      int shardId = fixture.cluster.getMap().findShard(key.getSlot()).id();
      SimServer leader = fixture.cluster.getLeader(shardId);
      assertThat(leader.getShard(shardId).getLockTable().findLock(key)).isNull();
    }
    holders.get(0).rollBack();
    assertThat(fixture.awaitFirstGrant(List.of(read))).isLessThan(20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cycleThroughADeferredCallOfARequestOnSeveralShardsIsBroken(boolean isFirstCall) {
    Key heldKey = fixture.cluster.findKey(isFirstCall ? 3 : 1, "plain");
    ScriptedTransaction victim = beginTransaction();
    victim.lockExclusive(
        isFirstCall ? new Key[] {keys.get(0), heldKey} : new Key[] {heldKey, keys.get(0)});
    fixture.simulator.runForMs(100);

    assertThat(fixture.awaitFirstGrant(List.of(holders.get(0).lockExclusive(heldKey))))
        .isLessThan(50);
    assertThat(fixture.awaitErrorCodes(List.of(victim))).containsExactly(ErrorCode.DEADLOCK);
  }

  private void assertGrantWithin(double limitMs) {
    assertThat(fixture.awaitFirstGrant(List.of(deferredRead))).isLessThan(limitMs);
  }
}
