package io.probekv.sim.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.bench.driver.Accounts;
import io.probekv.bench.payments.PaymentType;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stall of a hot counter's three servers ends with its cause, for any number of coordinators. */
final class HotShardStallTest {
  private static final int PAYMENTS_PER_SECOND = 4000;

  @ParameterizedTest
  @ValueSource(ints = {12, 60})
  void loopsThatWereTwentyTimesSlowerKeepASmallBacklog(int serverCount) {
    FleetOptions options = new FleetOptions(serverCount);
    options.maxSlowdown = 1;
    options.disablesStripes = true;
    SimFleet fleet =
        new SimFleet(
            options,
            new Accounts(1_000_000, 10_000, 1, 4_000),
            Map.of(PaymentType.SETTLEMENT, 0.0, PaymentType.REFUND, 0.0));
    fleet.setPaymentRate(PAYMENTS_PER_SECOND);
    fleet.runForMs(1_000);
    List<FleetServer> hotServers =
        fleet.findHottestShard().replicas().stream().map(fleet::getServer).toList();

    FleetFault.SLOW_HOT_LOOPS.applyTo(fleet);
    for (int second = 0; second < 6; second++) {
      fleet.runForMs(1_000);
      assertThat(hotServers).allMatch(server -> server.countPrepares() < PAYMENTS_PER_SECOND);
    }
    FleetFault.RESTORE_LOOPS.applyTo(fleet);
    fleet.runForMs(4_000);

    ClientResults results = fleet.runForMs(1_000);
    assertThat(results.getCounts()).doesNotContainKey(ClientResults.FAILED);
    assertThat(results.getCommitCount()).isGreaterThan(PAYMENTS_PER_SECOND * 9 / 10);
    FleetAudit.stopAndAudit(fleet);
  }
}
