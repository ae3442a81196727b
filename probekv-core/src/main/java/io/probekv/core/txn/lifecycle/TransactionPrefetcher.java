package io.probekv.core.txn.lifecycle;

import io.probekv.core.txn.state.PendingRequest;
import org.jspecify.annotations.Nullable;

/**
 * Loads the coordinator's state of one batch of transactions into the CPU's cache. It has no other
 * effect. Each pass follows one more reference, so that the misses of different transactions
 * overlap.
 */
public final class TransactionPrefetcher {
  private final Transaction[] transactions;
  private int count;

  public TransactionPrefetcher(int maxCount) {
    transactions = new Transaction[maxCount];
  }

  public void addTransaction(@Nullable Transaction transaction) {
    if (transaction != null) {
      transactions[count++] = transaction;
    }
  }

  /** Returns a meaningless sum of what it has read. */
  public int prefetchTransactions() {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += transactions[i].prefetchFields();
    }
    for (int i = 0; i < count; i++) {
      Transaction transaction = transactions[i];
      sum += transaction.getLocks().getTokens().findToken(0) == 0 ? 0 : 1;
      sum += transaction.getCalls().isEmpty() ? 0 : transaction.getCalls().get(0).prefetchFields();
    }
    for (int i = 0; i < count; i++) {
      PendingRequest request = transactions[i].findOldestRequest();
      sum += request == null ? transactions[i].getLocks().prefetchKeys() : request.prefetchFields();
    }
    return sum;
  }
}
