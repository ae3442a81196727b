package io.probekv.core.lock;

import static io.probekv.core.collection.RecordPool.NONE;
import static io.probekv.core.lock.LockSlots.ADD_COUNT;
import static io.probekv.core.lock.LockSlots.CREDIT_SUM;
import static io.probekv.core.lock.LockSlots.DEBIT_SUM;
import static io.probekv.core.lock.LockSlots.MAX_LOWER_BOUND;

import io.probekv.core.collection.RecordPool;

/**
 * Decides an add from the sums of the pending adds on its key, which the lock's slot has.
 *
 * <p>Each holder's floor gives a <em>lower bound</em> for the committed value plus all pending
 * debits. The slot has a maximum of those bounds that may be too high, because a release does not
 * lower it. Only an add that would cross that maximum visits the holders.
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

  private final RecordPool locks;
  private final HoldSlots holds;

  Escrow(RecordPool locks, HoldSlots holds) {
    this.locks = locks;
    this.holds = holds;
  }

  /** All holds of {@code lockId} must be in {@code ADD} mode. */
  Decision evaluateAdd(int lockId, long committedValue, long delta, long floor) {
    try {
      long debitSum = Math.addExact(locks.getLong(lockId, DEBIT_SUM), Math.min(delta, 0));
      long creditSum = Math.addExact(locks.getLong(lockId, CREDIT_SUM), Math.max(delta, 0));
      long lowest = Math.addExact(committedValue, debitSum);
      long highest = Math.addExact(committedValue, creditSum);
      if (highest + Math.min(delta, 0) < floor) {
        return Decision.FAILS;
      }
      return lowest >= computeLowerBound(delta, floor) && keepsHeldFloors(lockId, lowest)
          ? Decision.SAFE
          : Decision.UNDECIDED;
    } catch (ArithmeticException overflow) {
      return Decision.UNDECIDED;
    }
  }

  boolean hasSumBeyond(int lockId, long magnitude) {
    return locks.getLong(lockId, CREDIT_SUM) > magnitude
        || locks.getLong(lockId, DEBIT_SUM) < -magnitude;
  }

  /** {@code sign} is 1 for an add that the slot's count has just gained, and -1 for a removal. */
  void countAdd(int lockId, long delta, long floor, int sign) {
    locks.addLong(lockId, delta < 0 ? DEBIT_SUM : CREDIT_SUM, sign * delta);
    if (sign > 0) {
      boolean isOnlyAdd = locks.getInt(lockId, ADD_COUNT) == 1;
      long otherBound = isOnlyAdd ? Long.MIN_VALUE : locks.getLong(lockId, MAX_LOWER_BOUND);
      locks.setLong(lockId, MAX_LOWER_BOUND, Math.max(otherBound, computeLowerBound(delta, floor)));
    }
  }

  private boolean keepsHeldFloors(int lockId, long lowest) {
    if (lowest >= locks.getLong(lockId, MAX_LOWER_BOUND)) {
      return true;
    }
    long maxBound = Long.MIN_VALUE;
    for (int id = holds.getFirstHold(lockId); id != NONE; id = holds.getNext(id)) {
      maxBound = Math.max(maxBound, computeLowerBound(holds.getDelta(id), holds.getFloor(id)));
      if (lowest < maxBound) {
        return false;
      }
    }
    locks.setLong(lockId, MAX_LOWER_BOUND, maxBound);
    return true;
  }

  /** A debit is part of the debit sum already; a credit counts toward its own floor only. */
  private static long computeLowerBound(long delta, long floor) {
    long bound = floor - Math.max(delta, 0);
    return bound > floor ? Long.MIN_VALUE : bound;
  }
}
