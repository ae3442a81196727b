package io.probekv.core.flow;

/**
 * The number of large transactions that may run at once. Two of them conflict with a probability
 * that grows with the square of their size, so the number of keys says nothing about the limit. It
 * rises with each transaction that ends under a backlog, and falls with each shard's conflict.
 */
public final class LargePermitLimit implements PermitLimit {
  private static final double INCREASE = 0.1;
  private static final double DECREASE = 0.15;

  /** After this many ends without a conflict, each adds a whole permit. */
  private static final int MIN_CONFLICT_FREE_COUNT = 10;

  private double limit = 1;
  private int conflictFreeCount;

  @Override
  public int getLimit(int congestedKeyCount) {
    return (int) limit;
  }

  @Override
  public void adaptLimit(int conflictSample, boolean endsLease, boolean hasBacklog) {
    if (conflictSample > 0) {
      conflictFreeCount = 0;
      limit = Math.max(1, limit - DECREASE);
    } else if (endsLease && hasBacklog) {
      limit += conflictFreeCount++ < MIN_CONFLICT_FREE_COUNT ? INCREASE : 1;
    }
  }
}
