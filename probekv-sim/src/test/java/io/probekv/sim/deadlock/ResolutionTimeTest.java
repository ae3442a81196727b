package io.probekv.sim.deadlock;

import static io.probekv.sim.deadlock.DeadlockFixture.FAST_LINK_MS;
import static io.probekv.sim.deadlock.DeadlockFixture.SERVER_COUNT;
import static io.probekv.sim.deadlock.DeadlockFixture.SLOW_LINK_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.sim.NetworkConditions;
import org.junit.jupiter.api.Test;

/** Bounds, in simulated time, from the request that closes a cycle to the first grant. */
class ResolutionTimeTest {
  @Test
  void ringsOfTwoToFiveBreakWithin25Ms() {
    DeadlockFixture fixture = new DeadlockFixture(1, FAST_LINK_MS);
    for (int i = 0; i < 200; i++) {
      assertThat(new Ring(fixture, 2 + i % 4, SERVER_COUNT).measureResolutionMs(i % 25))
          .isLessThan(25);
    }
  }

  @Test
  void ringOfFiveOnSlowLinksBreaksWithinOneSecondWhileAnotherServerIsPaused() {
    for (int seed = 0; seed < 10; seed++) {
      DeadlockFixture fixture = new DeadlockFixture(seed, SLOW_LINK_MS);
      Ring ring = new Ring(fixture, 5, 5);
      fixture.cluster.getServer(6).getProcess().pause();
      assertThat(ring.measureResolutionMs(seed * 100L)).isLessThan(1000);
    }
  }

  @Test
  void ringOf200OnSlowLinksBreaksWithinTwoSeconds() {
    for (int seed = 0; seed < 4; seed++) {
      DeadlockFixture fixture = new DeadlockFixture(seed, SLOW_LINK_MS);
      assertThat(new Ring(fixture, 200, SERVER_COUNT).measureResolutionMs(seed % 2 * 1500L))
          .isLessThan(2000);
      fixture.assertNoLeaks();
    }
  }

  @Test
  void ringLosesOneMemberWhenMessagesAreLostDuplicatedAndReordered() {
    DeadlockFixture fixture = new DeadlockFixture(1, FAST_LINK_MS);
    fixture.cluster.getNetwork().setConditions(new NetworkConditions(1000, 200, 0, 0.1, 0.2, 30));
    fixture
        .cluster
        .getNetwork()
        .addFilter(
            envelope ->
                !(envelope.message() instanceof DetectorMessage
                    && fixture.simulator.drawBoolean(0.05)));
    for (int i = 0; i < 140; i++) {
      assertThat(new Ring(fixture, 2 + i % 7, SERVER_COUNT).measureResolutionMs(i % 10))
          .isLessThan(2000);
    }
    fixture.assertNoLeaks();
  }

  @Test
  void othersProceedWithinTwoSecondsWhenAMembersCoordinatorAndShardLeaderIsPaused() {
    for (int seed = 0; seed < 20; seed++) {
      DeadlockFixture fixture =
          new DeadlockFixture(seed, seed % 2 == 0 ? FAST_LINK_MS : SLOW_LINK_MS);
      Ring ring = new Ring(fixture, 5, 5);
      ring.startChain();
      fixture.simulator.runForMs(200);
      fixture.cluster.getServer(1).getProcess().pause();
      assertThat(ring.closeCycle()).as("seed %d", seed).isLessThan(2000);
      assertThat(fixture.awaitErrorCodes(ring.members.subList(1, 5)))
          .containsNull()
          .isSubsetOf(null, ErrorCode.UNAVAILABLE);
    }
  }

  @Test
  void everyCycleBreaksWithinTwoSecondsWhen128ClientsLockFourOf512KeysInParallel() {
    DeadlockFixture fixture = new DeadlockFixture(1, SLOW_LINK_MS);
    assertCyclesBreakInTime(fixture, LockingLoad.createParallelLocking(fixture, 512), 128, 5000);
  }

  @Test
  void everyCycleBreaksWithinTwoSecondsWhen100TransactionsShare40Keys() {
    DeadlockFixture fixture = new DeadlockFixture(1, SLOW_LINK_MS);
    assertCyclesBreakInTime(fixture, LockingLoad.createGroupTransfers(fixture, 40), 100, 1);
  }

  private static void assertCyclesBreakInTime(
      DeadlockFixture fixture, LockingLoad load, int clientCount, long durationMs) {
    assertThat(CycleAgeSampler.measureLongestCycleMs(fixture, load, clientCount, durationMs))
        .isBetween(1L, 2000L);
    assertThat(load.abortCounts).containsOnlyKeys(ErrorCode.DEADLOCK);
    fixture.assertNoLeaks();
  }
}
