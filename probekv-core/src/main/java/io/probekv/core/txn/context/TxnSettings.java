package io.probekv.core.txn.context;

import io.probekv.protocol.client.TxnOptions;

/**
 * A coordinator's limits. All must be positive.
 *
 * @param lockTimeoutMs the limit of one lock wait, for transactions that set none
 * @param idleTimeoutMs how long a transaction may have no request pending
 * @param maxDurationMs how long a transaction that takes locks may stay open before it commits
 * @param commitTimeoutMs how long a participant may be unresponsive before the outcome is reported
 *     as unknown; shards forget outcomes after 13 s, so a longer timeout gains nothing
 * @param maxOpenTransactions per loop; a transaction beyond it is refused with {@code OVERLOADED}
 * @param addWaitMs how long an attempt to commit waits for a lock while it holds an add. With
 *     {@code Integer.MAX_VALUE} every attempt waits like the last one; see {@code CommitSequence}
 * @param slowThresholdMs the duration of a call from which the slow log keeps its attempts
 */
public record TxnSettings(
    int lockTimeoutMs,
    int idleTimeoutMs,
    int maxDurationMs,
    int commitTimeoutMs,
    int maxOpenTransactions,
    int addWaitMs,
    int slowThresholdMs) {
  public static final TxnSettings DEFAULT =
      new TxnSettings(TxnOptions.DEFAULT_LOCK_TIMEOUT_MS, 30_000, 300_000, 10_000, 32_768, 20, 100);

  public TxnSettings {
    requirePositive("lockTimeoutMs", lockTimeoutMs);
    requirePositive("idleTimeoutMs", idleTimeoutMs);
    requirePositive("maxDurationMs", maxDurationMs);
    requirePositive("commitTimeoutMs", commitTimeoutMs);
    requirePositive("maxOpenTransactions", maxOpenTransactions);
    requirePositive("addWaitMs", addWaitMs);
  }

  public TxnSettings withAddWaitMs(int newAddWaitMs) {
    return new TxnSettings(
        lockTimeoutMs,
        idleTimeoutMs,
        maxDurationMs,
        commitTimeoutMs,
        maxOpenTransactions,
        newAddWaitMs,
        slowThresholdMs);
  }

  private static void requirePositive(String name, int value) {
    if (value <= 0) {
      throw new IllegalArgumentException(name + " must be positive, but is " + value);
    }
  }
}
