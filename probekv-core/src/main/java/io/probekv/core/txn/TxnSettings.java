package io.probekv.core.txn;

import io.probekv.protocol.client.TxnOptions;

/**
 * A coordinator's limits. All must be positive.
 *
 * @param lockTimeoutMs the limit of one lock wait, for transactions that set none
 * @param idleTimeoutMs how long a transaction may have no request pending
 * @param maxDurationMs how long a transaction that takes locks may stay open before it commits
 * @param commitTimeoutMs how long a participant may be silent before the outcome is reported as
 *     unknown; shards forget outcomes after 13 s, so a longer timeout gains nothing
 * @param maxOpenTransactions per loop; a transaction beyond it is refused with {@code OVERLOADED}
 */
public record TxnSettings(
    int lockTimeoutMs,
    int idleTimeoutMs,
    int maxDurationMs,
    int commitTimeoutMs,
    int maxOpenTransactions) {
  public static final TxnSettings DEFAULT =
      new TxnSettings(TxnOptions.DEFAULT_LOCK_TIMEOUT_MS, 30_000, 300_000, 10_000, 32_768);

  public TxnSettings {
    requirePositive("lockTimeoutMs", lockTimeoutMs);
    requirePositive("idleTimeoutMs", idleTimeoutMs);
    requirePositive("maxDurationMs", maxDurationMs);
    requirePositive("commitTimeoutMs", commitTimeoutMs);
    requirePositive("maxOpenTransactions", maxOpenTransactions);
  }

  private static void requirePositive(String name, int value) {
    if (value <= 0) {
      throw new IllegalArgumentException(name + " must be positive, but is " + value);
    }
  }
}
