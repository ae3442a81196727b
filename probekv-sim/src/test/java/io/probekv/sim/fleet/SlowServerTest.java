package io.probekv.sim.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Timer;
import io.probekv.bench.driver.Accounts;
import io.probekv.core.runtime.LatencyTimers;
import io.probekv.protocol.cluster.SlowServer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Placement's reaction to slow machines, under payments. */
class SlowServerTest {
  private static final Accounts UNIFORM_ACCOUNTS = new Accounts(100_000, 10_000, 1_000, 2_000);
  private static final Accounts ONE_FEE_ACCOUNT = new Accounts(100_000, 10_000, 1, 2_000);

  @ParameterizedTest
  @EnumSource(names = {"DELAY", "LOSS", "SLOW_DISK", "QUARTER_CPU"})
  void slowServerOfThreeIsNamedAndEvacuatedAndLaterRegainsItsLeaderships(FleetFault fault) {
    SimFleet fleet = startFleet(3, UNIFORM_ACCOUNTS, 1000);
    fleet.runForMs(1_000);
    List<FleetServer> targets = List.of(fleet.getServer(2));
    fault.applyTo(fleet, targets);
    fleet.runForMs(10_000);
    assertThat(listSlowServerIds(fleet)).containsExactly(2);
    assertThat(fleet.countLeaderships()).containsExactly(6, 0, 6);
    FleetFault.RECOVER.applyTo(fleet, targets);
    fleet.setPaymentRate(100);
    fleet.runForMs(20_000);
    assertThat(listSlowServerIds(fleet)).isEmpty();
    // The shards' rates differ, so an even load need not be four each.
    assertThat(fleet.countLeaderships()[1]).isBetween(3, 5);
    FleetAudit.stopAndAudit(fleet);
  }

  @Test
  void tailLatencyRecoversTenSecondsAfterAServerIsDelayed() {
    FleetOptions options = new FleetOptions(6);
    options.maxSlowdown = 1;
    // Two long pauses of the machines in a window set its p99, so they must not depend on traffic.
    options.hasFixedPauses = true;
    SimFleet fleet = new SimFleet(options, UNIFORM_ACCOUNTS, Map.of());
    double recoveredMs = assertTailLatencyRecovers(fleet, List.of(fleet.getServer(2)));
    FleetAudit.stopAndAudit(fleet);

    // Pauses in the first window raise that limit. The control has those of the measured window.
    SimFleet control = new SimFleet(options, UNIFORM_ACCOUNTS, Map.of());
    control.setPaymentRate(1200);
    control.runForMs(15_000);
    assertThat(recoveredMs).isLessThan(1.25 * measureP99Ms(control));
  }

  @Test
  void machineTenTimesSlowerLosesEveryLeadershipAndRegainsNone() {
    SimFleet fleet = startFleet(6, UNIFORM_ACCOUNTS, 1200);
    fleet.runForMs(3_000);
    FleetServer slowServer = fleet.getServer(2);
    slowServer.machine.slowdown = 10;
    fleet.runForMs(10_000);
    for (int second = 0; second < 20; second++) {
      assertThat(slowServer.countLeaderships()).as("second %d", second).isZero();
      fleet.runForMs(1_000);
    }
    FleetAudit.stopAndAudit(fleet);
  }

  @Test
  void delayedServerAmongJitteryLinksLeadsAndCoordinatesNothingAfterTenSeconds() {
    FleetOptions options = new FleetOptions(6);
    options.delayMs = 1;
    options.jitterMs = 16;
    SimFleet fleet = new SimFleet(options, UNIFORM_ACCOUNTS, Map.of());
    FleetServer slowServer = fleet.getServer(2);
    assertTailLatencyRecovers(fleet, List.of(slowServer));
    assertThat(slowServer.countLeaderships()).isZero();
    Timer transactions = LatencyTimers.getTransactionTimer(slowServer.getLoop().getMeters());
    long coordinatedCount = transactions.count();
    fleet.runForMs(2_000);
    assertThat(transactions.count()).isPositive().isEqualTo(coordinatedCount);
    FleetAudit.stopAndAudit(fleet);
  }

  @Test
  void shardsWithTwoDelayedServersReplaceOneOfThem() {
    SimFleet fleet = new SimFleet(1, 24, 1, UNIFORM_ACCOUNTS);
    assertTailLatencyRecovers(fleet, List.of(fleet.getServer(1), fleet.getServer(2)));
    assertThat(listSlowServerIds(fleet)).containsExactly(1, 2);
    assertThat(fleet.getMap().shards())
        .noneMatch(shard -> shard.hasMember(1) && shard.hasMember(2));
    FleetAudit.stopAndAudit(fleet);
  }

  @ParameterizedTest
  @CsvSource({"STEAL, 0, 1024", "WRITE_STALL, 0, 1024", "SLOW_READS, 15000, 512"})
  void serverThatWaitsForItsOwnMachineIsEvacuated(
      FleetFault fault, int faultStartMs, int cacheKib) {
    FleetOptions options = new FleetOptions(3);
    options.maxSlowdown = 1;
    options.cacheBytes = (long) cacheKib << 10;
    SimFleet fleet = new SimFleet(options, UNIFORM_ACCOUNTS, Map.of());
    fleet.setPaymentRate(300);
    // An account can miss the cache only after it was written and evicted.
    fleet.runForMs(faultStartMs);
    Timer misses = LatencyTimers.getCacheMissTimer(fleet.getServer(2).getLoop().getMeters());
    assertThat(misses.count() > 0).as("whether the cache has missed").isEqualTo(faultStartMs > 0);
    List<FleetServer> targets = List.of(fleet.getServer(2));
    fault.applyTo(fleet, targets);
    fleet.runForMs(10_000);
    assertThat(listSlowServerIds(fleet)).containsExactly(2);
    assertThat(fleet.countLeaderships()).containsExactly(6, 0, 6);
    FleetFault.RECOVER.applyTo(fleet, targets);
    FleetAudit.stopAndAudit(fleet);
  }

  @Test
  void hotLeadershipLeavesASlowMachineAndNeverReturns() {
    SimFleet fleet = startFleet(6, ONE_FEE_ACCOUNT, 1200);
    fleet.runForMs(3_000);
    FleetServer slowServer = fleet.findHottestLeader();
    slowServer.machine.slowdown = 6;
    fleet.runForMs(10_000);
    FleetServer successor = fleet.findHottestLeader();
    for (int second = 0; second < 30; second++) {
      assertThat(slowServer.countLeaderships()).as("second %d", second).isZero();
      assertThat(fleet.findHottestLeader()).isSameAs(successor);
      fleet.runForMs(1_000);
    }
    FleetAudit.stopAndAudit(fleet);
  }

  @ParameterizedTest
  @CsvSource({"1, 10, 95", "7, 1, 90"})
  void threeSaturatedServersKeepTheirLeaderships(
      int machineSlowdown, int loopSlowdown, int minBusyPercent) {
    SimFleet fleet = startFleet(3, UNIFORM_ACCOUNTS, 1000);
    for (FleetServer server : fleet.servers) {
      server.machine.slowdown = machineSlowdown;
      server.machine.loopSlowdown = loopSlowdown;
    }
    long termSum = fleet.sumTerms();
    fleet.runForMs(3_000);
    long startBusyMs = fleet.getServer(1).machine.getBusyMs();
    for (int second = 0; second < 12; second++) {
      fleet.runForMs(1_000);
      assertThat(listSlowServerIds(fleet)).isEmpty();
    }
    assertThat(fleet.sumTerms()).isEqualTo(termSum);
    assertThat((fleet.getServer(1).machine.getBusyMs() - startBusyMs) / 120)
        .isGreaterThanOrEqualTo(minBusyPercent);
    FleetAudit.stopAndAudit(fleet);
  }

  /** Returns the p99 from 10 to 15 s after the start of the delay. */
  private static double assertTailLatencyRecovers(
      SimFleet fleet, List<FleetServer> delayedServers) {
    fleet.setPaymentRate(1200);
    double normalMs = measureP99Ms(fleet);
    FleetFault.DELAY.applyTo(fleet, delayedServers);
    fleet.runForMs(10_000);
    double recoveredMs = measureP99Ms(fleet);
    assertThat(recoveredMs).isLessThan(1.25 * normalMs);
    return recoveredMs;
  }

  private static double measureP99Ms(SimFleet fleet) {
    return fleet.runForMs(5_000).getPercentileMs(ClientResults.PAYMENT, 99);
  }

  private static SimFleet startFleet(int serverCount, Accounts accounts, int paymentsPerSecond) {
    SimFleet fleet = new SimFleet(1, serverCount, 1, accounts);
    fleet.setPaymentRate(paymentsPerSecond);
    return fleet;
  }

  private static List<Integer> listSlowServerIds(SimFleet fleet) {
    return fleet.getServer(1).server.getNode(0).getSlowServers().stream()
        .map(SlowServer::serverId)
        .toList();
  }
}
