package io.probekv.core.deadlock;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * The waits of one transaction, sorted by wait id. The coordinator matches responses with this
 * list, and the detector reads its edges from it, so a call that never blocks costs the detector
 * nothing.
 */
public final class WaitList<W extends PendingWait> extends AbstractList<W> implements RandomAccess {
  private @Nullable PendingWait[] waits = new PendingWait[2];
  private int waitCount;
  private int lockWaitCount;

  @Override
  public int size() {
    return waitCount;
  }

  @Override
  @SuppressWarnings({"unchecked", "NullAway"}) // The first waitCount elements have type W.
  public W get(int index) {
    return (W) waits[Objects.checkIndex(index, waitCount)];
  }

  public @Nullable W findWait(int waitId) {
    int index = findIndex(waitId);
    return index < waitCount && get(index).waitId == waitId ? get(index) : null;
  }

  /** Adds {@code wait}, whose id the list must not contain. */
  public void addWait(W wait) {
    if (waitCount == waits.length) {
      waits = Arrays.copyOf(waits, 2 * waitCount);
    }
    int index = findIndex(wait.waitId);
    if (index < waitCount) {
      System.arraycopy(waits, index, waits, index + 1, waitCount - index);
    }
    waits[index] = wait;
    waitCount++;
    lockWaitCount += wait.isLockWait ? 1 : 0;
  }

  /** Removes {@code wait}, which the list must contain. */
  public void removeWait(W wait) {
    int index = findIndex(wait.waitId);
    if (index < --waitCount) {
      System.arraycopy(waits, index + 1, waits, index, waitCount - index);
    }
    waits[waitCount] = null;
    lockWaitCount -= wait.isLockWait ? 1 : 0;
  }

  @Override
  public void clear() {
    Arrays.fill(waits, 0, waitCount, null);
    waitCount = 0;
    lockWaitCount = 0;
  }

  int getLockWaitCount() {
    return lockWaitCount;
  }

  /** Returns the index of the first wait whose id is at least {@code waitId}, or the size. */
  private int findIndex(int waitId) {
    int low = 0;
    int high = waitCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (get(middle).waitId < waitId) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
