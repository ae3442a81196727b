package io.probekv.sim.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.StripeMessage;
import io.probekv.sim.SimLoop;
import io.probekv.sim.cluster.SimTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A cycle through each place where a lock holder waits outside a lock queue. Every case also runs
 * on slow links while the leader of the permit pool's shard is paused.
 */
@SuppressWarnings("FutureReturnValueIgnored") // ScriptedTransaction records every reply.
class UnqueuedWaitTest {
  enum Environment {
    FAST_LINKS,
    SLOW_LINKS,
    SLOW_LINKS_AND_PAUSED_SERVER
  }

  private static final int POOL_SHARD_ID = 1;
  private static final long MAX_RESOLUTION_MS = 1600;

  private Environment environment;
  private DeadlockFixture fixture;
  private Key customer;
  private Key merchant;
  private Key fee;

  @ParameterizedTest
  @EnumSource
  void withdrawnCommitThatWaitsForAnAdd(Environment environment) {
    startCluster(environment);
    checkWithdrawnCommit(createAdd(fee));
  }

  @ParameterizedTest
  @EnumSource
  void withdrawnCommitThatWaitsForAPut(Environment environment) {
    startCluster(environment);
    checkWithdrawnCommit(SimTransaction.createPut(fee, "1"));
  }

  @ParameterizedTest
  @EnumSource
  void twoWithdrawnCommits(Environment environment) {
    startCluster(environment);
    Key otherFee = fixture.cluster.findKey(2, "fee");
    beginHolder(fee, otherFee);
    ScriptedTransaction refund = beginHolder(merchant);
    ScriptedTransaction payment = beginHolder(customer);
    pauseServer();
    payment.commitWrites(createAdd(merchant), createAdd(fee));
    refund.commitWrites(createAdd(customer), createAdd(otherFee));
    assertOnlyVictim(payment, refund);
  }

  @ParameterizedTest
  @EnumSource
  void twoWithdrawnUpgradesOfOneLock(Environment environment) {
    startCluster(environment);
    beginHolder(fee);
    List<ScriptedTransaction> members = List.of(beginTransaction(), beginTransaction());
    members.forEach(member -> fixture.awaitGrant(member.lockShared(merchant)));
    pauseServer();
    members.forEach(member -> member.commitWrites(createAdd(merchant), createAdd(fee)));
    assertOnlyVictim(members.get(1), members.get(0));
  }

  @ParameterizedTest
  @EnumSource
  void withdrawnCommitInAChainIsNoVictim(Environment environment) {
    startCluster(environment);
    ScriptedTransaction unrelated = beginHolder(fee, merchant);
    ScriptedTransaction refund = beginHolder(fixture.cluster.findKey(4, "order"));
    ScriptedTransaction payment = beginTransaction();
    fixture.awaitGrant(payment.lockShared(customer));
    pauseServer();
    payment.commitWrites(createAdd(merchant), createAdd(fee));
    refund.lockAndCommit(customer);
    fixture.simulator.runForMs(4000);
    unrelated.rollBack();
    assertThat(fixture.awaitErrorCodes(List.of(payment, refund))).containsOnlyNulls();
  }

  @ParameterizedTest
  @EnumSource
  void laterRoundOfALockingRead(Environment environment) {
    startCluster(environment);
    beginHolder(fee);
    ScriptedTransaction refund = beginHolder(merchant);
    ScriptedTransaction batch = beginHolder(customer);
    List<Key> keys = listKeys("batch", 5000);
    keys.add(0, fee);
    keys.add(merchant);
    pauseServer();
    batch.lockExclusive(keys.toArray(Key[]::new));
    refund.lockExclusive(customer);
    assertOnlyVictim(batch, refund);
  }

  @ParameterizedTest
  @EnumSource
  void requestInTheBulkQueue(Environment environment) {
    startCluster(environment);
    beginHolder(fee);
    ScriptedTransaction refund = beginHolder(merchant);
    ScriptedTransaction batch = beginHolder(customer);
    List<ScriptedTransaction> others =
        listKeys("other", 5).stream().map(this::beginHolder).toList();
    pauseServer();
    for (ScriptedTransaction other : others) {
      List<Key> keys = listKeys("bulk", 3300);
      keys.add(0, fee);
      other.lockShared(keys.toArray(Key[]::new));
    }
    List<Key> keys = listKeys("batch", 300);
    keys.add(merchant);
    batch.lockExclusive(keys.toArray(Key[]::new));
    refund.lockExclusive(customer);
    assertOnlyVictim(batch, refund);
  }

  @ParameterizedTest
  @EnumSource
  void stripeOfALockingRead(Environment environment) {
    startCluster(environment);
    Key counter = createStripedCounter();
    beginHolder(fee);
    ScriptedTransaction payment = beginHolder(merchant);
    ScriptedTransaction settlement = beginHolder(findKeyBesideStripe(counter));
    // The payment blocks a lock holder, so it keeps its add while it waits.
    beginHolder(customer).lockExclusive(merchant);
    fixture.simulator.runForMs(1000);
    commitToStripe(payment, counter, SimTransaction.createPut(merchant, "1"));
    fixture.simulator.runForMs(300);
    pauseServer();
    settlement.lockExclusive(counter, fee);
    assertOnlyVictim(settlement, payment);
  }

  @ParameterizedTest
  @EnumSource(names = {"FAST_LINKS", "SLOW_LINKS"})
  void commitThatIsHeldBackForASuspectedShard(Environment environment) {
    startCluster(environment);
    ScriptedTransaction refund = beginHolder(merchant);
    ScriptedTransaction payment = beginHolder(customer);
    Key silentKey = fixture.cluster.findKey(POOL_SHARD_ID, "silent");
    fixture
        .cluster
        .getNetwork()
        .addFilter(
            envelope ->
                !(envelope.message() instanceof ShardMessage message
                    && message.shardId() == POOL_SHARD_ID));
    beginTransaction().lockExclusive(silentKey);
    fixture.simulator.runForMs(400);
    payment.commitWrites(
        SimTransaction.createPut(merchant, "1"), SimTransaction.createPut(silentKey, "1"));
    refund.lockExclusive(customer);
    assertOnlyVictim(payment, refund);
  }

  @ParameterizedTest
  @EnumSource
  void twoPermitWaits(Environment environment) {
    startCluster(environment);
    ScriptedTransaction deep = beginTransaction();
    List<Key> congestedKeys = listKeys("wallet", 6);
    congestedKeys.forEach(key -> fixture.awaitGrant(deep.lockExclusive(key)));
    deep.rollBack();
    ScriptedTransaction earlierHolder = beginHolder(merchant);
    congestedKeys.subList(2, 6).forEach(this::beginHolder);
    fixture.simulator.runForMs(300);
    pauseServer();
    ScriptedTransaction first = beginTransaction();
    first.lockExclusive(customer, merchant);
    fixture.simulator.runForMs(10);
    earlierHolder.rollBack();
    fixture.simulator.runForMs(290);
    ScriptedTransaction second = beginTransaction();
    second.lockExclusive(customer, merchant);
    assertOnlyVictim(second, first);
  }

  @ParameterizedTest
  @EnumSource
  void withdrawnUpgradesThatArriveYoungestFirst(Environment environment) {
    startCluster(environment);
    beginHolder(fee);
    List<ScriptedTransaction> members = Stream.generate(this::beginTransaction).limit(200).toList();
    members.stream()
        .map(member -> member.lockShared(merchant))
        .toList()
        .forEach(fixture::awaitGrant);
    pauseServer();
    for (int i = members.size() - 1; i >= 0; i--) {
      members.get(i).commitWrites(createAdd(merchant), createAdd(fee));
      fixture.simulator.runForMs(1);
    }
    fixture.simulator.runForMs(MAX_RESOLUTION_MS);
    assertThat(members.subList(1, members.size()))
        .extracting(ScriptedTransaction::getErrorCode)
        .containsOnly(ErrorCode.DEADLOCK);
    assertThat(members.get(0).hasEnded()).isFalse();
  }

  @ParameterizedTest
  @EnumSource
  void lastAttemptThatAddsToAMissingStripe(Environment environment) {
    startCluster(environment);
    Key counter = findStripableKey();
    beginHolder(findKeyBesideStripe(counter));
    ScriptedTransaction payment = beginHolder(customer);
    ScriptedTransaction refund = beginHolder(counter);
    refund.lockExclusive(customer);
    fixture.simulator.runForMs(1000);
    pauseServer();
    commitToStripe(payment, counter, SimTransaction.createPut(fee, "1"));
    assertOnlyVictim(refund, payment);
  }

  @ParameterizedTest
  @EnumSource
  void withdrawnCommitWhoseStripeIsMerged(Environment environment) {
    startCluster(environment);
    Key counter = createStripedCounter();
    beginHolder(fee);
    ScriptedTransaction payment = beginHolder(customer);
    commitToStripe(payment, counter, createAdd(fee));
    fixture.simulator.runForMs(1000);
    sendToCoordinator(new StripeMessage.Restripe(0, counter, 1, 0));
    fixture.simulator.runForMs(1000);
    ScriptedTransaction refund = beginHolder(counter);
    pauseServer();
    refund.lockExclusive(customer);
    assertOnlyVictim(refund, payment);
  }

  @ParameterizedTest
  @CsvSource({"FAST_LINKS, -60", "SLOW_LINKS_AND_PAUSED_SERVER, -60", "FAST_LINKS, -40"})
  void withdrawnDebitWaitsForAPendingDebitOnlyNearItsFloor(Environment environment, long delta) {
    startCluster(environment);
    ScriptedTransaction writer = beginTransaction();
    Key balance = fixture.cluster.findKey(4, "balance");
    writer.commitWrites(SimTransaction.createPut(balance, "100"));
    fixture.awaitErrorCodes(List.of(writer));
    beginHolder(fee);
    ScriptedTransaction payout = beginHolder(merchant);
    ScriptedTransaction refund = beginHolder(customer);
    // The payout blocks a lock holder, so it keeps its add while it waits.
    beginHolder(fixture.cluster.findKey(2, "order")).lockExclusive(merchant);
    refund.commitWrites(new Write.Add(balance, delta, 0), createAdd(fee));
    fixture.simulator.runForMs(1000);
    pauseServer();
    payout.commitWrites(new Write.Add(balance, -60, 0), createAdd(customer));
    if (delta < -40) {
      assertOnlyVictim(refund, payout);
    } else {
      fixture.simulator.runForMs(3000);
      assertThat(List.of(refund, payout)).noneMatch(ScriptedTransaction::hasEnded);
    }
  }

  private Key findStripableKey() {
    return IntStream.range(0, 1000)
        .mapToObj(index -> fixture.cluster.findKey(4 + index % 2, "counter" + index))
        .filter(key -> getShardId(key.getStripe(1)) != POOL_SHARD_ID)
        .findFirst()
        .orElseThrow();
  }

  private Key createStripedCounter() {
    Key counter = findStripableKey();
    ScriptedTransaction writer = beginTransaction();
    writer.commitWrites(createAdd(counter));
    fixture.awaitErrorCodes(List.of(writer));
    sendToCoordinator(new StripeMessage.Restripe(0, counter, 0, 1));
    fixture.simulator.runForMs(1000);
    return counter;
  }

  private Key findKeyBesideStripe(Key counter) {
    return fixture.cluster.findKey(getShardId(counter.getStripe(1)), "payer");
  }

  private void commitToStripe(ScriptedTransaction payment, Key counter, Write otherWrite) {
    sendToCoordinator(
        new StripeMessage.StripeHint(0, counter, 1, StripeMessage.StripeHint.Cause.NOTICE));
    fixture.simulator.runForMs(1);
    payment.commitWrites(
        SimTransaction.createPut(findKeyBesideStripe(counter), "1"),
        createAdd(counter),
        otherWrite);
  }

  private void checkWithdrawnCommit(Write feeWrite) {
    fixture.awaitGrant(beginTransaction().lockShared(fee));
    ScriptedTransaction payment = beginHolder(customer);
    ScriptedTransaction refund = beginHolder(merchant);
    pauseServer();
    // The shard reports the last of the blocked keys.
    payment.commitWrites(SimTransaction.createPut(customer, "0"), createAdd(merchant), feeWrite);
    refund.lockExclusive(customer);
    assertOnlyVictim(refund, payment);
    assertThat(refund.getFailure().cycle().members())
        .extracting(DeadlockCycle.Member::key)
        .containsExactly(customer, merchant);
  }

  private void startCluster(Environment newEnvironment) {
    environment = newEnvironment;
    fixture =
        DeadlockFixture.createWithFixedLeaders(
            1,
            environment == Environment.FAST_LINKS
                ? DeadlockFixture.FAST_LINK_MS
                : DeadlockFixture.SLOW_LINK_MS);
    customer = fixture.cluster.findKey(2, "customer");
    merchant = fixture.cluster.findKey(3, "merchant");
    fee = fixture.cluster.findKey(3, "fee");
  }

  private void pauseServer() {
    if (environment == Environment.SLOW_LINKS_AND_PAUSED_SERVER) {
      fixture.cluster.getLeader(POOL_SHARD_ID).getProcess().pause();
    }
  }

  private ScriptedTransaction beginTransaction() {
    return fixture.beginTransaction(fixture.getInitialLeaderId(customer), fixture.allocateAge());
  }

  private ScriptedTransaction beginHolder(Key... keys) {
    ScriptedTransaction holder = beginTransaction();
    fixture.awaitGrant(holder.lockExclusive(keys));
    return holder;
  }

  private void sendToCoordinator(CoordinatorMessage message) {
    SimLoop loop =
        fixture.cluster.getServer(fixture.getInitialLeaderId(customer)).getProcess().getLoop(0);
    loop.submitTask(() -> loop.send(loop.getServerId(), message));
  }

  private int getShardId(Key key) {
    return fixture.cluster.getMap().findShard(key.getSlot()).id();
  }

  private List<Key> listKeys(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> fixture.cluster.findKey(4, prefix + index + ":"))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private static Write createAdd(Key key) {
    return new Write.Add(key, 1, Write.NO_FLOOR);
  }

  private void assertOnlyVictim(ScriptedTransaction victim, ScriptedTransaction survivor) {
    fixture.simulator.runUntil("the victim's abort", MAX_RESOLUTION_MS, victim::hasEnded);
    assertThat(victim.getErrorCode()).isEqualTo(ErrorCode.DEADLOCK);
    fixture.simulator.runForMs(2000);
    assertThat(survivor.getFailure()).isNull();
  }
}
