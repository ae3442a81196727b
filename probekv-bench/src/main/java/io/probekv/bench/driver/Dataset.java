package io.probekv.bench.driver;

import io.probekv.protocol.Decimals;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Bulk access to a target's data, for loading and auditing. Methods block. */
public interface Dataset {
  long MISSING_BALANCE = Long.MIN_VALUE;

  /**
   * Sets the accounts from {@code firstId} to {@code endId} (exclusive) to their initial balances,
   * and reports each batch's key count to {@code progress}.
   */
  void loadAccounts(int firstId, int endId, LongConsumer progress);

  /**
   * Writes {@code recordsPerCustomer} old payment records for each customer from {@code firstId} to
   * {@code endId} (exclusive).
   */
  void loadOldRecords(int firstId, int endId, int recordsPerCustomer, LongConsumer progress);

  /**
   * Returns the balances from {@code firstId} to {@code endId} (exclusive), with {@link
   * #MISSING_BALANCE} for a missing or malformed one.
   */
  long[] readBalances(int firstId, int endId);

  /** Returns how many of {@code recordIds} exist. */
  int countRecords(List<RecordId> recordIds);

  static long parseBalance(byte @Nullable [] value) {
    return value == null ? MISSING_BALANCE : Decimals.parseLong(value).orElse(MISSING_BALANCE);
  }
}
