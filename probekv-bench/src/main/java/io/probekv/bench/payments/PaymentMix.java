package io.probekv.bench.payments;

import io.probekv.bench.driver.Accounts;
import java.util.Map;

/**
 * What a payment workload generates.
 *
 * @param shares relative weights; an absent type has weight 0
 * @param merchantSkew the Zipf exponent of merchants; 0 is uniform
 * @param locksAllAccounts replaces every add by an exclusive read and a write
 */
public record PaymentMix(
    Accounts accounts,
    Map<PaymentType, Double> shares,
    double merchantSkew,
    boolean locksAllAccounts,
    PaymentApi api) {
  /** The shares of the {@code payments} workload. */
  public static final Map<PaymentType, Double> DEFAULT_SHARES =
      Map.of(
          PaymentType.CHECKOUT,
          80.0,
          PaymentType.TRANSFER,
          9.0,
          PaymentType.REFUND,
          3.0,
          PaymentType.GROUP_TRANSFER,
          1.0,
          PaymentType.SETTLEMENT,
          1.0,
          PaymentType.BALANCE_READ,
          6.0);

  public PaymentMix(
      Accounts accounts,
      Map<PaymentType, Double> shares,
      double merchantSkew,
      boolean locksAllAccounts) {
    this(accounts, shares, merchantSkew, locksAllAccounts, PaymentApi.TRANSACTION);
  }

  public double getShare(PaymentType type) {
    return shares.getOrDefault(type, 0.0);
  }

  /** Returns the arrivals per payment, which exceeds 1 because reads are not payments. */
  public double computeArrivalsPerPayment() {
    double total = shares.values().stream().mapToDouble(Double::doubleValue).sum();
    return total / (total - getShare(PaymentType.BALANCE_READ));
  }

  /**
   * Returns whether all transactions lock in one global order, so that any {@code DEADLOCK} is
   * false.
   */
  public boolean locksInGlobalOrder() {
    return shares.keySet().stream()
        .allMatch(
            type ->
                getShare(type) == 0
                    || type == PaymentType.ORDERED_TRANSFER
                    || type == PaymentType.BALANCE_READ);
  }
}
