package io.probekv.core.shard.locking;

import io.probekv.core.collection.TransactionMap;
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
  /** Storing into an array of a subclass would read each transaction's class. */
  private final Object[] transactions;

  private int count;

  public TransactionPrefetcher(int maxCount) {
    transactions = new Object[maxCount];
  }

  public void addTransaction(LockService locks, TxnId txnId) {
    TransactionMap.Node transaction = locks.getRegistry().peekTransaction(txnId);
    if (transaction != null) {
      transactions[count++] = transaction;
    }
  }

  /** Returns a meaningless sum of what it has read. */
  public int prefetchTransactions() {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      ShardTransaction transaction = (ShardTransaction) transactions[i];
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
      ShardTransaction transaction = (ShardTransaction) transactions[i];
      sum += LockTable.prefetchHolds(transaction, transaction.prepare == null);
    }
    return sum;
  }
}
