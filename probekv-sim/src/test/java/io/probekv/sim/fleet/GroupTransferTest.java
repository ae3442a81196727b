package io.probekv.sim.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.bench.driver.Accounts;
import io.probekv.bench.payments.PaymentType;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Only group transfers, at 0.8 a second for each wallet as in the full {@code payments} load. */
class GroupTransferTest {
  private static final int WALLET_COUNT = 250;
  private static final int TRANSFERS_PER_SECOND = 200;

  private final SimFleet fleet = startFleet();

  @Test
  void spikeToTwiceTheRateFailsNoTransfer() {
    Supplier<ClientResults> spike = fleet.startPeriod();
    fleet.setPaymentRate(2 * TRANSFERS_PER_SECOND);
    fleet.runForMs(15_000);
    fleet.setPaymentRate(TRANSFERS_PER_SECOND);
    fleet.runForMs(5000);
    Supplier<ClientResults> after = fleet.startPeriod();
    fleet.runForMs(2000);

    assertThat(FleetAudit.stopAndAudit(fleet)).isZero();
    assertThat(spike.get().getCounts())
        .containsKey("ABORTED")
        .doesNotContainKey(ClientResults.FAILED);
    assertThat(after.get().getPercentileMs(ClientResults.PAYMENT, 99)).isLessThan(300);
  }

  @Test
  void balancesStayCorrectThroughFaultsUnderABacklog() {
    fleet.setPaymentRate(3 * TRANSFERS_PER_SECOND);
    fleet.runForMs(1000);
    for (FleetFault fault :
        List.of(FleetFault.POWER_LOSS, FleetFault.RESTART, FleetFault.CUT_ZONE, FleetFault.HEAL)) {
      fault.applyTo(fleet);
      fleet.runForMs(2000);
    }
    fleet.setPaymentRate(TRANSFERS_PER_SECOND);
    fleet.runForMs(10_000);
    ClientResults after = fleet.runForMs(2000);

    FleetAudit.stopAndAudit(fleet);
    assertThat(after.getCounts()).doesNotContainKey(ClientResults.FAILED);
    assertThat(after.getPercentileMs(ClientResults.PAYMENT, 99)).isLessThan(500);
  }

  private static SimFleet startFleet() {
    FleetOptions options = new FleetOptions(6);
    options.shardCount = 12;
    options.clientCount = 2;
    options.delayMs = 4;
    options.jitterMs = 2;
    Map<PaymentType, Double> shares = new EnumMap<>(PaymentType.class);
    for (PaymentType type : PaymentType.values()) {
      shares.put(type, type == PaymentType.GROUP_TRANSFER ? 1.0 : 0.0);
    }
    SimFleet fleet = new SimFleet(options, new Accounts(1000, 10, 1, WALLET_COUNT), shares);
    fleet.setPaymentRate(TRANSFERS_PER_SECOND);
    fleet.runForMs(3000);
    return fleet;
  }
}
