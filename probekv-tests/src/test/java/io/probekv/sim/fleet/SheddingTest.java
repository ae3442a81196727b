package io.probekv.sim.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.bench.driver.Accounts;
import org.junit.jupiter.api.Test;

class SheddingTest {
  private static final Accounts UNIFORM_ACCOUNTS = new Accounts(100_000, 10_000, 1_000, 2_000);
  private static final Accounts ONE_FEE_ACCOUNT = new Accounts(100_000, 10_000, 1, 2_000);

  @Test
  void successorOfADominantLeaderShedsItsOtherLeadershipsInTwoSeconds() {
    SimFleet fleet = startFleet(18, ONE_FEE_ACCOUNT, 1800);
    fleet.runForMs(8_000);
    assertThat(fleet.findHottestLeader().countLeaderships()).isOne();
    FleetFault.POWER_LOSS.applyTo(fleet);
    fleet.runForMs(2_000);
    FleetServer successor = fleet.findHottestLeader();
    for (int second = 0; second < 3; second++) {
      assertThat(fleet.findHottestLeader()).isSameAs(successor);
      assertThat(successor.countLeaderships()).isOne();
      fleet.runForMs(1_000);
    }
    FleetAudit.stopAndAudit(fleet);
  }

  @Test
  void saturatedStragglerShedsLeadershipsInTwoSecondsAndDoesNotRegainThem() {
    SimFleet fleet = startFleet(6, UNIFORM_ACCOUNTS, 1200);
    fleet.runForMs(3_000);
    FleetServer straggler = fleet.getServer(2);
    straggler.machine.loopSlowdown = 10;
    fleet.runForMs(2_000);
    assertThat(straggler.countLeaderships()).isOne();
    fleet.runForMs(12_000);
    assertThat(countTransfers(fleet)).isEqualTo(3);
    FleetAudit.stopAndAudit(fleet);
  }

  @Test
  void stragglerBelowSaturationLosesLeaderships() {
    SimFleet fleet = startFleet(6, UNIFORM_ACCOUNTS, 1200);
    FleetServer straggler = fleet.getServer(2);
    straggler.machine.loopSlowdown = 6;
    fleet.runForMs(16_000);
    assertThat(straggler.countLeaderships()).isBetween(1, 2);
    FleetAudit.stopAndAudit(fleet);
  }

  @Test
  void threeSaturatedServersKeepTheirLeaderships() {
    SimFleet fleet = startFleet(3, UNIFORM_ACCOUNTS, 1000);
    fleet.servers.forEach(server -> server.machine.loopSlowdown = 10);
    fleet.runForMs(3_000);
    long startBusyMs = fleet.getServer(1).machine.getBusyMs();
    fleet.runForMs(12_000);
    assertThat(fleet.getServer(1).machine.getBusyMs() - startBusyMs).isGreaterThan(11_400);
    assertThat(countTransfers(fleet)).isZero();
    FleetAudit.stopAndAudit(fleet);
  }

  private static SimFleet startFleet(int serverCount, Accounts accounts, int paymentsPerSecond) {
    SimFleet fleet = new SimFleet(1, serverCount, 1, accounts);
    fleet.setPaymentRate(paymentsPerSecond);
    return fleet;
  }

  private static long countTransfers(SimFleet fleet) {
    return (long)
        fleet.servers.stream()
            .mapToDouble(
                server ->
                    server
                        .getLoop()
                        .getMeters()
                        .counter("probekv.placement.leader.transfers")
                        .count())
            .sum();
  }
}
