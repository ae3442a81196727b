package io.probekv.bench.postgres;

import io.probekv.bench.driver.AccountKind;
import io.probekv.bench.driver.Accounts;

/** Maps accounts to rows: one table per account kind, and one for payment records. */
record PostgresSchema(Accounts accounts) {
  static final String NAME = "probekv_bench";
  static final String RECORD_TABLE = NAME + ".payment";
  private static final int MAX_PADDED_ROWS = 20_000;

  /** Exceeds the rows of one page at fillfactor 50. */
  private static final int PADDED_STRIDE = 97;

  static String getTable(AccountKind kind) {
    return NAME + "." + kind.getLabel();
  }

  String getTable(int accountId) {
    return getTable(accounts.getKind(accountId));
  }

  /**
   * Returns the distance between accounts' row ids. Small tables have unused rows, so that hot rows
   * share no page.
   */
  int getStride(AccountKind kind) {
    return accounts.getCount(kind) <= MAX_PADDED_ROWS ? PADDED_STRIDE : 1;
  }

  int getRowId(int accountId) {
    return accounts.getIndex(accountId) * getStride(accounts.getKind(accountId));
  }
}
