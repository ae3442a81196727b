package io.probekv.sim.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.bench.driver.Accounts;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A loop that is a bottleneck gives up leaderships. */
class SheddingTest {
  private static final Accounts UNIFORM_ACCOUNTS = new Accounts(100_000, 10_000, 1_000, 2_000);
  private static final Accounts ONE_FEE_ACCOUNT = new Accounts(100_000, 10_000, 1, 2_000);

  @Test
  void successorOfADominantLeaderShedsItsOtherLeadershipsInTwoSeconds() {
    FleetOptions options = new FleetOptions(18);
    options.maxSlowdown = 1;
    // Stripes would spread the fee account's commits, and leave no shard dominant.
    options.disablesStripes = true;
    SimFleet fleet = new SimFleet(options, ONE_FEE_ACCOUNT, Map.of());
    fleet.setPaymentRate(1800);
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

  /** With stripes no shard is dominant, so this checks the latency that shedding would protect. */
  @Test
  void tailLatencyRecoversTwoSecondsAfterAStripedAccountLosesItsLeader() {
    SimFleet fleet = startFleet(18, ONE_FEE_ACCOUNT, 1800);
    fleet.runForMs(5_000);
    double normalMs = fleet.runForMs(3_000).getPercentileMs(ClientResults.PAYMENT, 99);
    FleetFault.POWER_LOSS.applyTo(fleet);
    fleet.runForMs(2_000);
    assertThat(fleet.runForMs(3_000).getPercentileMs(ClientResults.PAYMENT, 99))
        .isPositive()
        .isLessThan(1.25 * normalMs);
    FleetAudit.stopAndAudit(fleet);
  }

  /**
   * With one leadership, a slowdown of 10 is at the limit of a slow server, and 13 is beyond it.
   * See journal/decisions/slow-machines.md.
   */
  @ParameterizedTest
  @CsvSource({"10, 3", "13, 4"})
  void saturatedStragglerShedsLeadershipsInTwoSecondsAndDoesNotRegainThem(
      int loopSlowdown, int expectedTransferCount) {
    SimFleet fleet = startFleet(6, UNIFORM_ACCOUNTS, 1200);
    fleet.runForMs(3_000);
    FleetServer straggler = fleet.getServer(2);
    straggler.machine.loopSlowdown = loopSlowdown;
    fleet.runForMs(2_000);
    assertThat(straggler.countLeaderships()).isOne();
    fleet.runForMs(12_000);
    assertThat(straggler.countLeaderships()).isEqualTo(4 - expectedTransferCount);
    assertThat(countTransfers(fleet)).isEqualTo(expectedTransferCount);
    FleetAudit.stopAndAudit(fleet);
  }

  /** The servers report at different times, so one's saturation is known before the others'. */
  @Test
  void firstOfThreeSaturatedServersToReportShedsNothing() {
    for (int seed = 1; seed <= 16; seed++) {
      SimFleet fleet = new SimFleet(seed, 3, 1, UNIFORM_ACCOUNTS);
      fleet.setPaymentRate(1000);
      fleet.servers.forEach(server -> server.machine.slowdown = 7);
      fleet.runForMs(2_500);
      assertThat(countTransfers(fleet)).as("transfers with seed %d", seed).isZero();
    }
  }

  @Test
  void stragglerBelowSaturationLosesLeaderships() {
    SimFleet fleet = startFleet(6, UNIFORM_ACCOUNTS, 1200);
    FleetServer straggler = fleet.getServer(2);
    straggler.machine.loopSlowdown = 6;
    fleet.runForMs(16_000);
    int leadershipCount = straggler.countLeaderships();
    assertThat(leadershipCount).isBetween(1, 2);
    fleet.runForMs(12_000);
    assertThat(straggler.countLeaderships()).isLessThanOrEqualTo(leadershipCount);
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
