package io.probekv.bench.driver;

import java.util.Locale;

/** The classes of accounts. Each is a key prefix in probekv and a table in PostgreSQL. */
public enum AccountKind {
  CUSTOMER(1_000_000_000),
  /** Starts with about two refunds' worth, so that refunds reach the floor. */
  MERCHANT(1_000),
  PAYOUT(0),
  FEE(1_000_000_000),
  WALLET(1_000_000_000);

  private final long initialBalance;
  private final String label = name().toLowerCase(Locale.ROOT);

  AccountKind(long initialBalance) {
    this.initialBalance = initialBalance;
  }

  public long getInitialBalance() {
    return initialBalance;
  }

  public String getLabel() {
    return label;
  }
}
