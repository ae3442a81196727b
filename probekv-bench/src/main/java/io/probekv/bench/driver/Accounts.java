package io.probekv.bench.driver;

import io.probekv.protocol.Key;
import java.nio.charset.StandardCharsets;

/**
 * The size of the data set. An account id is a dense index over all kinds, in the order of {@link
 * AccountKind}; an account index counts within one kind. Each merchant has one payout account.
 */
public record Accounts(int customerCount, int merchantCount, int feeCount, int walletCount) {
  private static final AccountKind[] KINDS = AccountKind.values();

  /** The result of parsing a key that has another form. */
  public static final int NO_MATCH = -1;

  private static final String TAG_PREFIX = Namespace.BENCH.formatKey("{");
  private static final String BALANCE_SUFFIX = "}:b";
  private static final String RECORD_INFIX = "}:p:";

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
    return Key.of(formatKey(accountId, BALANCE_SUFFIX));
  }

  /** Returns the key of a payment record, which has the hash tag of its payer. */
  public Key getRecordKey(RecordId recordId) {
    return Key.of(formatRecordKey(recordId));
  }

  public String formatRecordKey(RecordId recordId) {
    return formatKey(recordId.payerId(), RECORD_INFIX + Long.toHexString(recordId.number()));
  }

  /** Returns the account id of a result of {@link #getBalanceKey}, or {@link #NO_MATCH}. */
  public int parseBalanceKey(Key key) {
    String text = new String(key.getBytes(), StandardCharsets.ISO_8859_1);
    if (text.endsWith(BALANCE_SUFFIX)) {
      for (AccountKind kind : KINDS) {
        if (text.startsWith(kind.getLabel(), TAG_PREFIX.length())) {
          int start = TAG_PREFIX.length() + kind.getLabel().length() + 1;
          int index = Integer.parseInt(text, start, text.length() - BALANCE_SUFFIX.length(), 10);
          return index < getCount(kind) ? getId(kind, index) : NO_MATCH;
        }
      }
    }
    return NO_MATCH;
  }

  /** Returns the record number of a result of {@link #getRecordKey}, or {@link #NO_MATCH}. */
  public static long parseRecordNumber(Key key) {
    String text = new String(key.getBytes(), StandardCharsets.ISO_8859_1);
    int infixIndex = text.indexOf(RECORD_INFIX);
    return infixIndex < 0
        ? NO_MATCH
        : Long.parseLong(text, infixIndex + RECORD_INFIX.length(), text.length(), 16);
  }

  private String formatKey(int accountId, String suffix) {
    return TAG_PREFIX + getKind(accountId).getLabel() + ":" + getIndex(accountId) + suffix;
  }
}
