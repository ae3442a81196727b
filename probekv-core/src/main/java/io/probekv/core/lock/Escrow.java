package io.probekv.core.lock;

import org.jspecify.annotations.Nullable;

/**
 * Decides an add from the sums of the pending adds on its key.
 *
 * <p>Each holder's floor gives a <em>lower bound</em> for the committed value plus all pending
 * debits. It has a maximum of those bounds that may be too high, because a release does not lower
 * it. Only an add that would cross that maximum visits the holders.
 */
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
  private long maxLowerBound = Long.MIN_VALUE;

  /** All holds from {@code firstHold} on must be in {@code ADD} mode. */
  Decision evaluateAdd(@Nullable Hold firstHold, long committedValue, long delta, long floor) {
    try {
      long lowest = Math.addExact(committedValue, Math.addExact(debitSum, Math.min(delta, 0)));
      long highest = Math.addExact(committedValue, Math.addExact(creditSum, Math.max(delta, 0)));
      if (highest + Math.min(delta, 0) < floor) {
        return Decision.FAILS;
      }
      return lowest >= computeLowerBound(delta, floor) && keepsHeldFloors(firstHold, lowest)
          ? Decision.SAFE
          : Decision.UNDECIDED;
    } catch (ArithmeticException overflow) {
      return Decision.UNDECIDED;
    }
  }

  boolean hasSumBeyond(long magnitude) {
    return creditSum > magnitude || debitSum < -magnitude;
  }

  /**
   * {@code sign} is 1 for a new hold, and -1 for a removed one. {@code addCount} includes that
   * change.
   */
  void countAdd(Hold hold, int sign, int addCount) {
    debitSum += sign * Math.min(hold.delta, 0);
    creditSum += sign * Math.max(hold.delta, 0);
    if (sign > 0) {
      maxLowerBound =
          Math.max(
              addCount == 1 ? Long.MIN_VALUE : maxLowerBound,
              computeLowerBound(hold.delta, hold.floor));
    }
  }

  private boolean keepsHeldFloors(@Nullable Hold firstHold, long lowest) {
    if (lowest >= maxLowerBound) {
      return true;
    }
    long maxBound = Long.MIN_VALUE;
    for (Hold hold = firstHold; hold != null; hold = hold.next) {
      maxBound = Math.max(maxBound, computeLowerBound(hold.delta, hold.floor));
      if (lowest < maxBound) {
        return false;
      }
    }
    maxLowerBound = maxBound;
    return true;
  }

  /** A debit is part of the debit sum already; a credit counts toward its own floor only. */
  private static long computeLowerBound(long delta, long floor) {
    long bound = floor - Math.max(delta, 0);
    return bound > floor ? Long.MIN_VALUE : bound;
  }
}
