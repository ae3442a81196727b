package io.probekv.sim.deadlock;

import static io.probekv.sim.deadlock.DeadlockFixture.FAST_LINK_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Long queues and heavy contention, in simulated time. */
class ContentionTest {
  private final DeadlockFixture fixture = new DeadlockFixture(1, FAST_LINK_MS);

  @Test
  void plainWaitersSendNoDetectorMessagesAtHandovers() {
    assertThat(new HotKeyQueue(fixture, 500, HotKeyQueue.WaiterKind.PLAIN).drainQueue())
        .isLessThan(0.05);
  }

  @Test
  void messagesPerHandoverDoNotGrowWithAQueueOfBlockersOnTwoShards() {
    HotKeyQueue.WaiterKind kind = HotKeyQueue.WaiterKind.BLOCKER_ON_TWO_SHARDS;
    DeadlockFixture fixedLeaders = DeadlockFixture.createWithFixedLeaders(1);
    double shortQueueRatio = new HotKeyQueue(fixedLeaders, 100, kind).drainQueue();
    assertThat(new HotKeyQueue(fixedLeaders, 1000, kind).drainQueue())
        .isLessThanOrEqualTo(shortQueueRatio)
        .isLessThan(20);
    fixedLeaders.assertNoLeaks();
  }

  @Test
  void cycleThroughAKeyWith500BlockingWaitersBreaksWithOneVictim() {
    assertThat(
            new HotKeyQueue(fixture, 500, HotKeyQueue.WaiterKind.BLOCKER)
                .resolveCycleThroughLastWaiter())
        .isLessThan(25);
  }

  @Test
  void cycleThatEachOf500WaitersCouldFormAgainCostsOneVictim() {
    Key keyA = Key.of("a");
    Key keyB = Key.of("b");
    ScriptedTransaction oldest = fixture.beginHolder(keyA);
    ScriptedTransaction holder = fixture.beginHolder(keyB);
    List<ScriptedTransaction> transactions = new ArrayList<>(List.of(oldest, holder));
    for (int i = 0; i < 500; i++) {
      ScriptedTransaction waiter = fixture.beginTransaction();
      transactions.add(waiter);
      ScriptedTransaction.runOnGrant(
          waiter.lockExclusive(keyB),
          () -> {
            var unused = waiter.lockAndCommit(keyA);
          });
    }
    fixture.simulator.runForMs(10);
    fixture.awaitFirstGrant(List.of(oldest.lockAndCommit(keyB), holder.lockAndCommit(keyA)));
    assertThat(fixture.awaitErrorCodes(transactions))
        .filteredOn(Objects::nonNull)
        .containsExactly(ErrorCode.DEADLOCK);
  }

  /**
   * The load stays on the key's first leader, so a leader transfer would add a hop to each lock.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 7, 13})
  void overloadedKeyRefusesEarlyAndKeepsItsGoodput(int seed) {
    assertEarlyRefusalsAndStableGoodput(DeadlockFixture.createWithFixedLeaders(seed));
  }

  @Test
  void overloadedKeyKeepsItsGoodputWithBalancingEnabled() {
    assertEarlyRefusalsAndStableGoodput(fixture);
  }

  private static void assertEarlyRefusalsAndStableGoodput(DeadlockFixture fixture) {
    LockingLoad load = new LockingLoad(fixture, () -> List.<Key[]>of(new Key[] {Key.of("hot")}));
    long startMs = fixture.simulator.getNowMs();
    load.scheduleArrivals(450, 25_000);
    fixture.simulator.runForMs(25_000);
    assertThat(load.abortCounts).containsOnlyKeys(ErrorCode.OVERLOADED);
    assertThat(load.countCommits(startMs + 20_000, startMs + 25_000))
        .isGreaterThan(load.countCommits(startMs, startMs + 5000) * 95 / 100);
  }

  @Test
  void overloadedKeyAdmitsATransactionThatIsOlderThanItsWaiters() {
    Key hotKey = Key.of("hot");
    ScriptedTransaction oldest = fixture.beginTransaction();
    LockingLoad load = new LockingLoad(fixture, () -> List.<Key[]>of(new Key[] {hotKey}));
    load.scheduleArrivals(2000, 3000);
    fixture.simulator.runForMs(3000);
    assertThat(load.abortCounts).containsOnlyKeys(ErrorCode.OVERLOADED);

    var unused = oldest.lockAndCommit(hotKey);

    assertThat(fixture.awaitErrorCodes(List.of(oldest))).containsOnlyNulls();
  }

  @Test
  void throughputReturnsWithinTwoSecondsAfterAStalledHolderReleases() {
    assertThat(LockingLoad.createGroupTransfers(fixture, 400).measureRecoveryMs(1200))
        .isLessThanOrEqualTo(2000);
  }

  @Test
  void overloadWithTwoWalletsAShardCommitsAsManyAsAGlobalConcurrencyCap() {
    ContentionCommand simulation = new ContentionCommand();
    simulation.serverCount = 12;
    simulation.shardCount = 120;
    simulation.walletCount = 240;
    simulation.rate = 400;
    simulation.durationSeconds = 12;
    long commitRate = simulation.measureLoad().commitRate();
    simulation.concurrencyCap = 36;
    assertThat(commitRate).isGreaterThan(simulation.measureLoad().commitRate() * 4 / 5);
  }

  @Test
  void overloadOfAKeyThatIsLockedLastIsRefusedAtTheStartAndKeepsItsGoodput() {
    ContentionCommand simulation = new ContentionCommand();
    simulation.serverCount = 3;
    simulation.shardCount = 6;
    simulation.runsCheckouts = true;
    simulation.feeAccountCount = 1;
    simulation.rate = 250;
    simulation.durationSeconds = 30;
    ContentionCommand.Result result = simulation.measureLoad();
    assertThat(result.commitRate()).isGreaterThan(1000 / (2 * simulation.hopMs));
    assertThat(result.abortCounts().get(ErrorCode.OVERLOADED))
        .isGreaterThan(5 * result.abortCounts().getOrDefault(ErrorCode.LOCK_TIMEOUT, 0));
  }

  @Test
  void lastingOverloadOfWalletsKeepsNoLongBacklog() {
    ContentionCommand simulation = new ContentionCommand();
    simulation.serverCount = 3;
    simulation.shardCount = 6;
    simulation.walletCount = 100;
    simulation.hopMs = 2;
    simulation.rate = 1000;
    simulation.durationSeconds = 18;
    assertThat(simulation.measureLoad().p90Ms()).isBetween(1L, 250L);
  }

  @Test
  void throughputHoldsWhenLoadPushesWaitsPastTheRefreshInterval() {
    long peakRate = LockingLoad.createGroupTransfers(fixture, 400).measureCommitRate(32);
    assertThat(LockingLoad.createGroupTransfers(fixture, 400).measureCommitRate(512))
        .isGreaterThan(peakRate * 3 / 4);
  }
}
