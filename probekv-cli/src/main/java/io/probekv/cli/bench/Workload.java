package io.probekv.cli.bench;

import io.probekv.bench.driver.Accounts;
import io.probekv.bench.payments.PaymentApi;
import io.probekv.bench.payments.PaymentMix;
import io.probekv.bench.payments.PaymentType;
import java.util.Locale;
import java.util.Map;

/** The values of {@code --workload}. Each is a set of defaults for the other options. */
enum Workload {
  PAYMENTS,
  PAYMENTS_LOCKING,
  PAYMENTS_ONE_SHOT,
  PAYMENTS_PRODUCTION,
  PAYMENTS_UNIFORM,
  HOT_KEY,
  ORDERED_LOCKING,
  THRASH,
  UPGRADE_STORM,
  CYCLES,
  HOT_COUNTER,
  INTERFACES;

  PaymentMix createDefaultMix() {
    Map<PaymentType, Double> shares = PaymentMix.DEFAULT_SHARES;
    return switch (this) {
      case PAYMENTS_UNIFORM ->
          new PaymentMix(new Accounts(1_000_000, 1_000_000, 100_000, 100_000), shares, 0, false);
      case ORDERED_LOCKING ->
          new PaymentMix(
              new Accounts(2, 1, 1, 64), Map.of(PaymentType.ORDERED_TRANSFER, 100.0), 0, false);
      case THRASH ->
          new PaymentMix(
              new Accounts(2, 1, 1, 400), Map.of(PaymentType.GROUP_TRANSFER, 100.0), 0, false);
      case HOT_COUNTER ->
          new PaymentMix(
              new Accounts(1_000_000, 1, 16, 200), Map.of(PaymentType.CHECKOUT, 100.0), 0, false);
      default ->
          new PaymentMix(
              new Accounts(1_000_000, 10_000, 16, 200),
              shares,
              0.99,
              this == PAYMENTS_LOCKING,
              switch (this) {
                case PAYMENTS_ONE_SHOT -> PaymentApi.ONE_SHOT;
                case PAYMENTS_PRODUCTION -> PaymentApi.IDEMPOTENT;
                default -> PaymentApi.TRANSACTION;
              });
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
