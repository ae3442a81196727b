package io.probekv.sim.fleet;

import io.probekv.bench.driver.Accounts;
import org.junit.jupiter.api.Test;

/** Audits the balances after slowdowns whose pauses are long enough to cause elections. */
class SlowMachineTest {
  @Test
  void balancesAreExactAfterAllMachinesWereTenTimesSlower() {
    SimFleet fleet = new SimFleet(1, 3, 1, new Accounts(100_000, 10_000, 1_000, 2_000));
    fleet.setPaymentRate(1000);
    fleet.servers.forEach(server -> server.machine.slowdown = 10);
    fleet.runForMs(15_000);
    fleet.servers.forEach(server -> server.machine.slowdown = 1);
    FleetAudit.stopAndAudit(fleet);
  }

  @Test
  void balancesAreExactAfterTheDominantLeaderWasTwentyTimesSlower() {
    SimFleet fleet = new SimFleet(1, 18, 1, new Accounts(100_000, 10_000, 1, 2_000));
    fleet.setPaymentRate(1800);
    fleet.runForMs(3_000);
    Machine machine = fleet.findHottestLeader().machine;
    machine.slowdown = 20;
    fleet.runForMs(10_000);
    machine.slowdown = 1;
    FleetAudit.stopAndAudit(fleet);
  }
}
