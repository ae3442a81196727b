package io.probekv.core.collection;

import io.probekv.protocol.TxnId;
import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Transactions by id, in the order of their arrival. They are linked through their own fields, and
 * the consecutive ids of one coordinator share cache lines of the table. It must not change during
 * an iteration.
 */
public final class TransactionMap<T extends TransactionMap.Node> extends AbstractCollection<T> {
  /** The state of one transaction, which is in at most one map. */
  public abstract static class Node {
    private final TxnId txnId;
    private final int hash;
    private @Nullable Node nextInBucket;
    private @Nullable Node older;
    private @Nullable Node newer;

    protected Node(TxnId txnId) {
      this.txnId = txnId;
      hash = computeHash(txnId);
    }

    public final TxnId getTxnId() {
      return txnId;
    }
  }

  /** Passes each transaction once, oldest first, while the map changes. */
  public final class Cursor {
    private @Nullable Node lastPassed;

    private Cursor() {}

    /** Passes and returns the next transaction if there is one that {@code isDue}, or else null. */
    public @Nullable T pollIf(Predicate<T> isDue) {
      T next = castNode(lastPassed == null ? oldest : lastPassed.newer);
      if (next == null || !isDue.test(next)) {
        return null;
      }
      lastPassed = next;
      visitCount++;
      return next;
    }
  }

  private static final int MIN_CAPACITY = 16;
  private static final int RETAINED_CAPACITY = 8192;

  private final List<Cursor> cursors = new ArrayList<>(0);
  private @Nullable Node[] buckets = new Node[MIN_CAPACITY];
  private @Nullable Node oldest;
  private @Nullable Node newest;
  private int size;
  private int visitCount;

  public @Nullable T findTransaction(TxnId txnId) {
    int hash = computeHash(txnId);
    Node node = buckets[getBucketIndex(hash)];
    while (node != null && !(node.hash == hash && node.txnId.equals(txnId))) {
      node = node.nextInBucket;
    }
    return castNode(node);
  }

  /** Returns what is most likely the transaction {@code txnId}, for prefetching. */
  public @Nullable Node peekTransaction(TxnId txnId) {
    return buckets[getBucketIndex(computeHash(txnId))];
  }

  /** No transaction with the same id may be present. */
  public void addTransaction(T transaction) {
    // A collision costs a cache miss.
    if (++size > buckets.length / 8) {
      resizeBuckets(2 * buckets.length);
    }
    addToBucket(transaction);
    linkTransactions(newest, transaction);
    newest = transaction;
  }

  /** The map must contain {@code removed}. */
  public void removeTransaction(T removed) {
    Node transaction = removed;
    size--;
    int index = getBucketIndex(transaction.hash);
    if (buckets[index] == transaction) {
      buckets[index] = transaction.nextInBucket;
    } else {
      Node previous = Objects.requireNonNull(buckets[index]);
      while (previous.nextInBucket != transaction) {
        previous = Objects.requireNonNull(previous.nextInBucket);
      }
      previous.nextInBucket = transaction.nextInBucket;
    }
    for (int i = 0; i < cursors.size(); i++) {
      if (cursors.get(i).lastPassed == transaction) {
        cursors.get(i).lastPassed = transaction.older;
      }
    }
    linkTransactions(transaction.older, transaction.newer);
    // A dead object in the old generation would otherwise keep all later transactions alive.
    transaction.nextInBucket = null;
    transaction.older = null;
    transaction.newer = null;
  }

  /** Returns a cursor before the oldest transaction, which lives as long as the map. */
  public Cursor createCursor() {
    Cursor cursor = new Cursor();
    cursors.add(cursor);
    return cursor;
  }

  /** Frees the memory that only a past burst has needed. */
  public void trimMemory() {
    if (buckets.length > RETAINED_CAPACITY && size < buckets.length / 128) {
      resizeBuckets(buckets.length / 4);
    }
  }

  /** Returns how many transactions were visited by iterations since the previous call. */
  public int takeVisitCount() {
    int count = visitCount;
    visitCount = 0;
    return count;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public Iterator<T> iterator() {
    return new Iterator<>() {
      private @Nullable Node next = oldest;

      @Override
      public boolean hasNext() {
        return next != null;
      }

      @Override
      public T next() {
        T transaction = castNode(next);
        if (transaction == null) {
          throw new NoSuchElementException();
        }
        next = ((Node) transaction).newer;
        visitCount++;
        return transaction;
      }
    };
  }

  @Override
  public Spliterator<T> spliterator() {
    return Spliterators.spliterator(this, Spliterator.ORDERED);
  }

  /** Makes {@code newer} follow {@code older}. Null stands for the list's ends. */
  private void linkTransactions(@Nullable Node older, @Nullable Node newer) {
    if (older == null) {
      oldest = newer;
    } else {
      older.newer = newer;
    }
    if (newer == null) {
      newest = older;
    } else {
      newer.older = older;
    }
  }

  private void resizeBuckets(int capacity) {
    buckets = new Node[capacity];
    forEach(this::addToBucket);
  }

  private void addToBucket(Node transaction) {
    int index = getBucketIndex(transaction.hash);
    transaction.nextInBucket = buckets[index];
    buckets[index] = transaction;
  }

  private int getBucketIndex(int hash) {
    return hash & (buckets.length - 1);
  }

  private static int computeHash(TxnId txnId) {
    int hash = txnId.hashCode();
    return hash ^ (hash >>> 16);
  }

  @SuppressWarnings("unchecked") // Only addTransaction stores nodes.
  private @Nullable T castNode(@Nullable Node node) {
    return (T) node;
  }
}
