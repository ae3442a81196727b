package io.probekv.core.shard.locking;

import io.probekv.core.lock.HoldPrefetcher;
import io.probekv.protocol.TxnId;

/**
 * Loads the leaders' state of one batch of transactions into the CPU's cache. It has no other
 * effect. Each pass follows one more reference.
 */
public final class TransactionPrefetcher {
  private final LockService[] services;
  private final TxnId[] txnIds;
  private final ShardTransaction[] transactions;
  private int count;

  public TransactionPrefetcher(int maxCount) {
    services = new LockService[maxCount];
    txnIds = new TxnId[maxCount];
    transactions = new ShardTransaction[maxCount];
  }

  public void addTransaction(LockService locks, TxnId txnId) {
    services[count] = locks;
    txnIds[count++] = txnId;
  }

  /** Returns a meaningless sum of what it has read. */
  public int prefetchTransactions() {
    findTransactions();
    int sum = 0;
    for (int i = 0; i < count; i++) {
      ShardTransaction transaction = transactions[i];
      sum +=
          (int)
              (transaction.getAge()
                  + transaction.readSerial
                  + transaction.getTxnId().sequence()
                  + transaction.charge.getBytes());
    }
    HoldPrefetcher releasedHolds = new HoldPrefetcher(count);
    HoldPrefetcher keptHolds = new HoldPrefetcher(count);
    for (int i = 0; i < count; i++) {
      ShardTransaction transaction = transactions[i];
      (transaction.prepare == null ? keptHolds : releasedHolds)
          .addOwner(services[i].getTable(), transaction);
      sum +=
          transaction.request == null
              ? 0
              : transaction.request.waitId() + transaction.request.participants().length;
    }
    return sum + keptHolds.prefetchHolds(true) + releasedHolds.prefetchHolds(false);
  }

  /** Keeps only the transactions that exist. */
  private void findTransactions() {
    int foundCount = 0;
    for (int i = 0; i < count; i++) {
      ShardTransaction transaction = services[i].getRegistry().peekTransaction(txnIds[i]);
      if (transaction != null) {
        services[foundCount] = services[i];
        transactions[foundCount++] = transaction;
      }
    }
    count = foundCount;
  }
}
