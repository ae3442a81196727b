package io.probekv.bench.driver;

import io.probekv.protocol.Key;

/**
 * The size of the data set. An account id is a dense index over all kinds, in the order of {@link
 * AccountKind}; an account index counts within one kind. Each merchant has one payout account.
 */
public record Accounts(int customerCount, int merchantCount, int feeCount, int walletCount) {
  private static final AccountKind[] KINDS = AccountKind.values();

  public int getCount(AccountKind kind) {
    return switch (kind) {
      case CUSTOMER -> customerCount;
      case MERCHANT, PAYOUT -> merchantCount;
      case FEE -> feeCount;
      case WALLET -> walletCount;
    };
  }

  public int countAccounts() {
    return getId(AccountKind.WALLET, walletCount);
  }

  public int getId(AccountKind kind, int index) {
    int id = index;
    for (int i = 0; KINDS[i] != kind; i++) {
      id += getCount(KINDS[i]);
    }
    return id;
  }

  public AccountKind getKind(int accountId) {
    int remainder = accountId;
    for (AccountKind kind : KINDS) {
      remainder -= getCount(kind);
      if (remainder < 0) {
        return kind;
      }
    }
    throw new IllegalArgumentException(
        "accountId " + accountId + " is not below " + countAccounts());
  }

  public int getIndex(int accountId) {
    return accountId - getId(getKind(accountId), 0);
  }

  public Key getBalanceKey(int accountId) {
    return Namespace.BENCH.createKey(formatName(accountId, "b"));
  }

  /** Returns the key of a payment record, which has the hash tag of its payer. */
  public Key getRecordKey(RecordId recordId) {
    return Namespace.BENCH.createKey(
        formatName(recordId.payerId(), "p:" + Long.toHexString(recordId.number())));
  }

  /**
   * Returns the idempotency key of a one-shot payment, which also has the hash tag of its payer.
   */
  public String formatIdempotencyKey(RecordId recordId) {
    return Namespace.BENCH.formatKey(
        formatName(recordId.payerId(), "i:" + Long.toHexString(recordId.number())));
  }

  private String formatName(int accountId, String suffix) {
    return "{" + getKind(accountId).getLabel() + ":" + getIndex(accountId) + "}:" + suffix;
  }
}
