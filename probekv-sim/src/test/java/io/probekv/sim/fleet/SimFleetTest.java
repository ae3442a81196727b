package io.probekv.sim.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.bench.driver.Accounts;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimFleetTest {
  private static final Accounts ACCOUNTS = new Accounts(100_000, 1_000, 4, 100);

  @Test
  void javaClientFailsNoPaymentThroughPowerLossAndZoneCuts() {
    SimFleet fleet = startFleet();
    ClientResults results = new ClientResults();
    for (FleetFault fault :
        List.of(
            FleetFault.POWER_LOSS,
            FleetFault.RESTART,
            FleetFault.CUT_ZONE,
            FleetFault.HEAL,
            FleetFault.CUT_PEERS,
            FleetFault.HEAL)) {
      fault.applyTo(fleet);
      results.addResults(fleet.runForMs(4000));
    }
    assertThat(results.getCounts())
        .containsKey("UNAVAILABLE")
        .doesNotContainKey(ClientResults.FAILED);
    assertThat(results.getPercentileMs(LockScenarios.CYCLE, 100)).isStrictlyBetween(0.0, 2000.0);
    assertThat(FleetAudit.stopAndAudit(fleet)).isZero();
  }

  @Test
  void seedDeterminesTheRunAlthoughMachinesRunInParallel() {
    assertThat(computeDigests()).isEqualTo(computeDigests());
  }

  private static List<Long> computeDigests() {
    SimFleet fleet = startFleet();
    FleetFault.CUT_ZONE.applyTo(fleet);
    fleet.runForMs(2000);
    return fleet.servers.stream().map(server -> server.machine.simulator.getEventDigest()).toList();
  }

  private static SimFleet startFleet() {
    SimFleet fleet = new SimFleet(1, 12, 1.7, ACCOUNTS);
    fleet.setPaymentRate(500);
    fleet.setCycleRate(10);
    fleet.runForMs(1000);
    return fleet;
  }
}
