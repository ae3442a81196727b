package io.probekv.core.placement.planner;

import static io.probekv.core.placement.planner.PlannerFixture.NORMAL_BUSY_PERCENT;
import static io.probekv.core.placement.planner.PlannerFixture.NORMAL_LATENCY_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.protocol.peer.PlacementMessage.ResourceWaits;
import java.util.Arrays;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowServerPlanningTest {
  private static PlannerFixture startFixture(int serverCount) {
    PlannerFixture fixture = new PlannerFixture(serverCount);
    fixture.runForSeconds(15);
    fixture.directives.clear();
    return fixture;
  }

  @Test
  void fiveDelayedServersOf399AreEvacuatedAndTheirPeersAreNotBlamed() {
    PlannerFixture fixture = startFixture(399);
    Set<Integer> serverIds = Set.of(2, 40, 44, 210, 399);
    fixture.delayServers(serverIds, 40);
    fixture.runForSeconds(4);
    assertThat(fixture.listSlowServerIds()).containsExactlyInAnyOrderElementsOf(serverIds);
    assertThat(serverIds).flatMap(fixture::listLedShards).isEmpty();
  }

  @Test
  void twoSlowDisksOfOneShardLeaveItsThirdServerAsLeader() {
    PlannerFixture fixture = startFixture(18);
    fixture.latencyMsByLink = (leaderId, followerId) -> followerId <= 2 ? 200 : NORMAL_LATENCY_MS;
    fixture.runForSeconds(60);
    assertThat(fixture.listSlowServerIds()).containsExactly(1, 2);
    assertThat(fixture.listLedShards(1)).isEmpty();
    assertThat(fixture.listLedShards(2)).isEmpty();
  }

  @Test
  void twoServersThatAreSlowOnlyUnderTheirLeadershipsKeepTheirReplicas() {
    PlannerFixture fixture = startFixture(18);
    fixture.latencyMsByLink =
        (leaderId, followerId) ->
            followerId <= 2 && !fixture.listLedShards(followerId).isEmpty()
                ? 200
                : NORMAL_LATENCY_MS;
    fixture.busyPercentByLoop = (serverId, loopIndex) -> serverId <= 2 ? 80 : NORMAL_BUSY_PERCENT;
    fixture.runForSeconds(6);
    assertThat(fixture.listSlowServerIds()).containsExactly(1, 2);
    assertThat(fixture.directives)
        .hasSize(8)
        .hasOnlyElementsOfType(PlacementMessage.TransferLeader.class);
  }

  /** The limit is 12.5 ms. At 14 ms a verdict takes 12.5 s of evidence, and at 17 ms 4.2 s. */
  @ParameterizedTest
  @CsvSource({"14, 12, 1", "17, 8, 0", "50, 3, 0"})
  void serverThatShedLeadershipsIsJudgedByItsLatencyWithoutThem(
      int remainingLatencyMs, int elapsedSeconds, int expectedLeadershipCount) {
    PlannerFixture fixture = new PlannerFixture(18);
    fixture.busyPercentByLoop = (serverId, loopIndex) -> 20;
    fixture.runForSeconds(15);
    BooleanSupplier isSaturated = () -> fixture.listLedShards(2).size() > 1;
    fixture.busyPercentByLoop =
        (serverId, loopIndex) -> serverId != 2 ? 20 : isSaturated.getAsBoolean() ? 100 : 70;
    fixture.latencyMsByLink =
        (leaderId, followerId) ->
            followerId != 2
                ? NORMAL_LATENCY_MS
                : isSaturated.getAsBoolean() ? 50 : remainingLatencyMs;
    fixture.runForSeconds(elapsedSeconds);
    assertThat(fixture.listLedShards(2)).hasSize(expectedLeadershipCount);
    assertThat(fixture.listSlowServerIds()).hasSize(1 - expectedLeadershipCount);
  }

  /** 12 ms is below the limit of 12.5 ms, and above the recovery limit of 8.75 ms. */
  @ParameterizedTest
  @CsvSource({"85, 12, 0", "70, 12, 1", "85, 8, 1"})
  void serverNearSaturationAfterSheddingMustMeetTheRecoveryLimit(
      int remainingBusyPercent, int latencyMs, int expectedLeadershipCount) {
    PlannerFixture fixture = new PlannerFixture(18);
    fixture.busyPercentByLoop = (serverId, loopIndex) -> 30;
    fixture.runForSeconds(15);
    fixture.busyPercentByLoop =
        (serverId, loopIndex) ->
            serverId != 2 ? 30 : fixture.listLedShards(2).size() > 1 ? 100 : remainingBusyPercent;
    fixture.latencyMsByLink =
        (leaderId, followerId) -> followerId == 2 ? latencyMs : NORMAL_LATENCY_MS;
    fixture.runForSeconds(10);
    assertThat(fixture.listSlowServerIds()).hasSize(1 - expectedLeadershipCount);
    assertThat(fixture.listLedShards(2)).hasSize(expectedLeadershipCount);
  }

  @Test
  void shedLeadershipsSpreadOverReceiversWhoseLoadsAreWithinTheMargin() {
    PlannerFixture fixture = new PlannerFixture(3);
    fixture.listLedShards(3).forEach(shard -> fixture.ratesByShard.put(shard.id(), 80L));
    fixture.busyPercentByLoop = (serverId, loopIndex) -> serverId == 2 ? 100 : 20;
    fixture.runForSeconds(2);
    assertThat(fixture.listLedShards(1)).hasSize(6);
    assertThat(fixture.listLedShards(3)).hasSize(5);
  }

  @Test
  void uniformOverloadEvacuatesNoServer() {
    PlannerFixture fixture = startFixture(18);
    // The queues of saturated servers differ widely.
    fixture.latencyMsByLink = (leaderId, followerId) -> followerId % 5 == 0 ? 150 : 15;
    fixture.busyPercentByLoop = (serverId, loopIndex) -> 100;
    fixture.runForSeconds(300);
    assertThat(fixture.listSlowServerIds()).isEmpty();
    assertThat(fixture.directives).isEmpty();
  }

  @Test
  void sharedHostsThatDifferSeveralfoldStayButADelayedServerIsEvacuated() {
    PlannerFixture fixture = startFixture(48);
    SplittableRandom random = new SplittableRandom(1);
    int[] latenciesMs = new int[49];
    fixture.latencyMsByLink = (leaderId, followerId) -> latenciesMs[followerId];
    for (int period = 0; period < 60; period++) {
      // A tenth of the servers are 3 to 5 times slower than the lower quartile, for 10 s.
      Arrays.setAll(latenciesMs, id -> (int) (4 + 16 * Math.pow(random.nextDouble(), 5)));
      fixture.runForSeconds(10);
    }
    assertThat(fixture.directives).isEmpty();
    latenciesMs[2] += 60;
    fixture.runForSeconds(8);
    assertThat(fixture.listSlowServerIds()).containsExactly(2);
  }

  @Test
  void fiveDelayedServersOf399AreFoundWhileQueuesMakeATypicalAppendTake24Ms() {
    PlannerFixture fixture = new PlannerFixture(399);
    fixture.latencyMsByLink = (leaderId, followerId) -> 20 + followerId % 10;
    fixture.runForSeconds(5);
    Set<Integer> serverIds = Set.of(2, 40, 44, 210, 399);
    fixture.delayServers(serverIds, 40);
    fixture.runForSeconds(5);
    assertThat(fixture.listSlowServerIds()).containsExactlyInAnyOrderElementsOf(serverIds);
  }

  @Test
  void standingQueuesDuringASpikeEvacuateNoServer() {
    PlannerFixture fixture = startFixture(48);
    fixture.runForSeconds(60);
    fixture.latencyMsByLink = (leaderId, followerId) -> 20 + followerId % 10;
    fixture.delayServers(Set.of(2, 40), 40);
    fixture.runForSeconds(15);
    assertThat(fixture.listSlowServerIds()).isEmpty();
    assertThat(fixture.directives).isEmpty();
  }

  @Test
  void stealMissesAndWriteStallsThatAThirdOfTheServersShareEvacuateNone() {
    PlannerFixture fixture = startFixture(48);
    fixture.waitsByServer =
        serverId ->
            serverId % 3 == 0
                ? new ResourceWaits(400_000, 80_000, 9_000_000)
                : new ResourceWaits(30_000, 500, 0);
    fixture.runForSeconds(60);
    assertThat(fixture.listSlowServerIds()).isEmpty();
    assertThat(fixture.directives).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"350000, 2000", "30000, 40000"})
  void serverWithUnusualStealOrCacheMissesIsEvacuatedAlthoughItsAppendsAreNormal(
      long stealMicrosPerSecond, long cacheMissMicros) {
    PlannerFixture fixture = startFixture(18);
    fixture.waitsByServer =
        serverId ->
            serverId == 2
                ? new ResourceWaits(stealMicrosPerSecond, cacheMissMicros, 0)
                : new ResourceWaits(30_000, 2_000, 0);
    fixture.runForSeconds(4);
    assertThat(fixture.listSlowServerIds()).containsExactly(2);
    assertThat(fixture.listLedShards(2)).isEmpty();
  }

  @Test
  void distantZoneIsNotSlow() {
    PlannerFixture fixture = startFixture(18);
    fixture.delayServers(Set.of(3, 6, 9, 12, 15, 18), 50);
    fixture.runForSeconds(300);
    assertThat(fixture.listSlowServerIds()).isEmpty();
    assertThat(fixture.directives).isEmpty();
  }

  @Test
  void delayOfTwoSecondsMovesNothing() {
    PlannerFixture fixture = startFixture(18);
    fixture.delayServers(Set.of(2), 500);
    fixture.runForSeconds(2);
    fixture.delayServers(Set.of(), 0);
    fixture.runForSeconds(30);
    assertThat(fixture.directives).isEmpty();
  }

  @Test
  void serverThatIsSlowOnlyAsLeaderIsTriedEverMoreRarely() {
    PlannerFixture fixture = startFixture(6);
    fixture.latencyMsByLink =
        (leaderId, followerId) ->
            (leaderId == 2 || followerId == 2) && !fixture.listLedShards(2).isEmpty()
                ? 100
                : NORMAL_LATENCY_MS;
    fixture.runForSeconds(900);
    fixture.directives.clear();
    fixture.runForSeconds(600);
    assertThat(fixture.directives).hasSizeBetween(2, 4);
  }

  @Test
  void busySecondLoopLosesLeaderships() {
    PlannerFixture fixture = new PlannerFixture(6);
    fixture.loopCount = 2;
    fixture.busyPercentByLoop =
        (serverId, loopIndex) -> serverId == 2 && loopIndex == 1 ? 100 : NORMAL_BUSY_PERCENT;
    fixture.runForSeconds(60);
    assertThat(fixture.listLedShards(2)).isNotEmpty().allMatch(shard -> shard.id() % 2 == 0);
  }
}
