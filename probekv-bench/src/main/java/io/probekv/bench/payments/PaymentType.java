package io.probekv.bench.payments;

import java.util.Locale;

/** The transactions of the payment workloads. */
public enum PaymentType {
  CHECKOUT,
  TRANSFER,
  REFUND,
  GROUP_TRANSFER,
  SETTLEMENT,
  BALANCE_READ,
  /**
   * A group transfer that locks in ascending order, with random rollbacks and short lock timeouts.
   */
  ORDERED_TRANSFER;

  private final String label = name().toLowerCase(Locale.ROOT);

  public String getLabel() {
    return label;
  }
}
