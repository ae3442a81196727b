package io.probekv.protocol;

import java.util.List;

/** The holders and waiters of one key. The counts are exact; the lists may be truncated. */
public record LockReport(
    int shardId,
    Key key,
    int holderCount,
    int waiterCount,
    List<Entry> holders,
    List<Entry> waiters) {
  /** One holder or waiter. {@code waitedMs} is 0 for a holder. */
  public record Entry(TxnId txnId, String label, LockMode mode, long waitedMs) {}
}
