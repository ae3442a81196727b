package io.probekv.core.shard.locking;

import io.probekv.core.lock.LockTable;
import io.probekv.protocol.TxnId;

/**
 * Loads the state of one batch of a leader's transactions into the CPU's cache. It has no other
 * effect. Each pass follows one more reference.
 *
 * <p>An instance serves one batch. A reference that is stored in an older object would cost a
 * collector barrier, whose fence ends the overlap of the misses.
 */
public final class TransactionPrefetcher {
  private final ShardTransaction[] transactions;
  private int count;

  public TransactionPrefetcher(int maxCount) {
    transactions = new ShardTransaction[maxCount];
  }

  public void addTransaction(LockService locks, TxnId txnId) {
    ShardTransaction transaction = locks.getRegistry().peekTransaction(txnId);
    if (transaction != null) {
      transactions[count++] = transaction;
    }
  }

  /** Returns a meaningless sum of what it has read. */
  public int prefetchTransactions() {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      ShardTransaction transaction = transactions[i];
      sum +=
          (int)
              (transaction.getAge()
                  + transaction.readSerial
                  + transaction.getTxnId().sequence()
                  + transaction.charge.getBytes());
      sum += transaction.request == null ? 0 : transaction.request.waitId();
    }
    for (int i = 0; i < count; i++) {
      // A prepared transaction only releases its locks.
      sum += LockTable.prefetchHolds(transactions[i], transactions[i].prepare == null);
    }
    return sum;
  }
}
