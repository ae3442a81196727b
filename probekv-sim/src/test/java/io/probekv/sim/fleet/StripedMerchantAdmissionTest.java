package io.probekv.sim.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Gauge;
import io.probekv.bench.driver.Accounts;
import io.probekv.bench.payments.PaymentType;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Group transfers beside settlements of striped merchants. As at 150,000 payments a second, there
 * are over ten stripes for each wallet. See journal/bugs/stripes-inflated-the-pool.md.
 */
class StripedMerchantAdmissionTest {
  private static final int WALLET_COUNT = 100;
  private static final Map<PaymentType, Double> RATES =
      Map.of(
          PaymentType.CHECKOUT, 2400.0,
          PaymentType.SETTLEMENT, 10.0,
          PaymentType.GROUP_TRANSFER, 80.0,
          PaymentType.TRANSFER, 0.0,
          PaymentType.REFUND, 0.0,
          PaymentType.BALANCE_READ, 0.0);

  @Test
  void stripesAddNoPermitsAndGroupTransfersRecoverFromADelay() {
    SimFleet fleet = startFleet();
    fleet.runForMs(18_000);
    List<FleetServer> targets = List.of(fleet.getServer(2), fleet.getServer(3));
    FleetFault.DELAY.applyTo(fleet, targets);
    fleet.runForMs(8_000);
    FleetFault.RECOVER.applyTo(fleet, targets);
    fleet.runForMs(3_000);

    ClientResults after = fleet.runForMs(4_000);

    assertThat(after.getCounts()).doesNotContainKey(ClientResults.FAILED);
    assertThat(after.getPercentileMs(PaymentType.GROUP_TRANSFER.getLabel(), 90)).isLessThan(500);
    assertThat(countCongestedKeys(fleet)).isBetween(0.8 * WALLET_COUNT, 1.2 * WALLET_COUNT);
    FleetAudit.stopAndAudit(fleet);
  }

  private static double countCongestedKeys(SimFleet fleet) {
    return fleet.servers.stream()
        .flatMap(
            server -> server.getLoop().getMeters().find("probekv.permits.keys").gauges().stream())
        .mapToDouble(Gauge::value)
        .sum();
  }

  private static SimFleet startFleet() {
    FleetOptions options = new FleetOptions(6);
    options.shardCount = 48;
    options.clientCount = 2;
    options.merchantSkew = 0;
    options.minSlowdown = 0.3;
    options.maxSlowdown = 1;
    options.delayMs = 4;
    options.jitterMs = 4;
    SimFleet fleet = new SimFleet(options, new Accounts(100_000, 60, 4, WALLET_COUNT), RATES);
    fleet.setPaymentRate(RATES.values().stream().mapToInt(Double::intValue).sum());
    return fleet;
  }
}
