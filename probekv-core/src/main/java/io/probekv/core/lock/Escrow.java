package io.probekv.core.lock;

import io.probekv.protocol.Write;
import it.unimi.dsi.fastutil.longs.Long2IntRBTreeMap;
import org.jspecify.annotations.Nullable;

/** The pending adds on one key, summarized so that a decision does not visit the holders. */
final class Escrow {
  /** What the outcomes of the pending adds imply for a new add. */
  enum Decision {
    /** Every floor holds and nothing overflows, under every outcome. */
    SAFE,
    /** The new add crosses its floor under every outcome. */
    FAILS,
    /** The result depends on the outcomes, so the add needs the exclusive lock. */
    UNDECIDED
  }

  private long debitSum;
  private long creditSum;
  // A multiset: for each holder with a floor, the least value of (committed + debitSum) that it
  // allows.
  private @Nullable Long2IntRBTreeMap lowerBounds;

  Decision evaluateAdd(long committedValue, long delta, long floor) {
    try {
      long lowest = Math.addExact(committedValue, Math.addExact(debitSum, Math.min(delta, 0)));
      long highest = Math.addExact(committedValue, Math.addExact(creditSum, Math.max(delta, 0)));
      if (highest + Math.min(delta, 0) < floor) {
        return Decision.FAILS;
      }
      boolean keepsOtherFloors =
          lowerBounds == null || lowerBounds.isEmpty() || lowest >= lowerBounds.lastLongKey();
      return keepsOtherFloors && lowest >= computeLowerBound(delta, floor)
          ? Decision.SAFE
          : Decision.UNDECIDED;
    } catch (ArithmeticException overflow) {
      return Decision.UNDECIDED;
    }
  }

  boolean hasSumBeyond(long magnitude) {
    return creditSum > magnitude || debitSum < -magnitude;
  }

  void addPending(long delta, long floor) {
    debitSum += Math.min(delta, 0);
    creditSum += Math.max(delta, 0);
    if (floor != Write.NO_FLOOR) {
      if (lowerBounds == null) {
        lowerBounds = new Long2IntRBTreeMap();
      }
      lowerBounds.addTo(computeLowerBound(delta, floor), 1);
    }
  }

  void removePending(long delta, long floor) {
    debitSum -= Math.min(delta, 0);
    creditSum -= Math.max(delta, 0);
    if (floor != Write.NO_FLOOR && lowerBounds != null) {
      long bound = computeLowerBound(delta, floor);
      if (lowerBounds.addTo(bound, -1) == 1) {
        lowerBounds.remove(bound);
      }
    }
  }

  /** A debit is part of debitSum already; a credit counts toward its own floor only. */
  private static long computeLowerBound(long delta, long floor) {
    long bound = floor - Math.max(delta, 0);
    return bound > floor ? Long.MIN_VALUE : bound;
  }
}
