package io.probekv.core.shard.locking;

import io.probekv.core.collection.HashIndex;
import io.probekv.core.collection.IdTable;
import io.probekv.protocol.TxnId;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.AbstractCollection;
import java.util.Iterator;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * A leader's transactions by id, in the order of their arrival. It allocates nothing for one, and
 * must not change during an iteration.
 */
final class TransactionIndex extends AbstractCollection<ShardTransaction> {
  private final HashIndex index = new HashIndex();
  private final IdTable<ShardTransaction> transactions = new IdTable<>();

  // A circular list of the entry ids, in which 0 precedes the oldest and follows the newest.
  private int[] previousIds = new int[1];
  private int[] nextIds = new int[1];

  @Nullable ShardTransaction findTransaction(TxnId txnId) {
    int hash = txnId.hashCode();
    for (int i = index.findFirst(hash); i >= 0; i = index.findNext(hash, i)) {
      ShardTransaction transaction = transactions.getObject(index.getId(i));
      if (transaction.getTxnId().equals(txnId)) {
        return transaction;
      }
    }
    return null;
  }

  /** No transaction with the same id may be present. */
  void addTransaction(ShardTransaction transaction) {
    int id = transactions.addObject(transaction);
    if (id == nextIds.length) {
      previousIds = IntArrays.grow(previousIds, id + 1);
      nextIds = IntArrays.grow(nextIds, id + 1);
    }
    linkEntries(previousIds[0], id);
    linkEntries(id, 0);
    index.addEntry(transaction.getTxnId().hashCode(), id);
    transaction.entryId = id;
  }

  /** Does nothing if {@code transaction} has been removed already. */
  void removeTransaction(ShardTransaction transaction) {
    int id = transaction.entryId;
    if (id != 0) {
      transaction.entryId = 0;
      index.removeEntry(transaction.getTxnId().hashCode(), id);
      linkEntries(previousIds[id], nextIds[id]);
      transactions.removeObject(id);
    }
  }

  void trimMemory() {
    index.trimEntries();
  }

  @Override
  public int size() {
    return index.size();
  }

  @Override
  public Iterator<ShardTransaction> iterator() {
    return new Iterator<>() {
      private int id = nextIds[0];

      @Override
      public boolean hasNext() {
        return id != 0;
      }

      @Override
      public ShardTransaction next() {
        if (id == 0) {
          throw new NoSuchElementException();
        }
        ShardTransaction transaction = transactions.getObject(id);
        id = nextIds[id];
        return transaction;
      }
    };
  }

  private void linkEntries(int previousId, int nextId) {
    nextIds[previousId] = nextId;
    previousIds[nextId] = previousId;
  }
}
