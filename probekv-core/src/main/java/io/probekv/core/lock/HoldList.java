package io.probekv.core.lock;

import io.probekv.protocol.LockMode;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The holds of one lock in grant order, and the rule for which of them can coexist. */
public abstract class HoldList {
  /** A longer search for an owner's hold builds an index. */
  private static final int MAX_SEARCH_LENGTH = 16;

  private @Nullable Hold firstHold;
  private @Nullable Hold lastHold;
  private int holdCount;
  private int sharedCount;
  private int addCount;
  private long holderHash;

  /** Null until the first add. */
  private @Nullable Escrow escrow;

  /** Null unless many owners with many holds have shared the lock. */
  private @Nullable IdentityHashMap<LockOwner, Hold> holdsByOwner;

  HoldList() {}

  public final int getHoldCount() {
    return holdCount;
  }

  final boolean isHeld() {
    return holdCount > 0;
  }

  final boolean hasReaders() {
    return sharedCount > 0;
  }

  /** Returns a sum that is equal for locks that have the same holders at the same moment. */
  final long getHolderHash() {
    return holderHash;
  }

  /** Returns the oldest hold, or null. */
  public final @Nullable Hold findFirstHold() {
    return firstHold;
  }

  /** Returns the oldest hold of another owner than {@code owner}, or null. */
  public final @Nullable Hold findFirstHoldExcept(@Nullable LockOwner owner) {
    return firstHold != null && firstHold.owner == owner ? firstHold.next : firstHold;
  }

  /** Returns a copy of the list. */
  public final List<Hold> listHolds() {
    List<Hold> holds = new ArrayList<>(holdCount);
    for (Hold hold = firstHold; hold != null; hold = hold.next) {
      holds.add(hold);
    }
    return holds;
  }

  /** Searches the shorter of the lock's and the owner's lists. */
  public final @Nullable Hold findHold(LockOwner owner) {
    if (Math.min(holdCount, owner.holdCount) > MAX_SEARCH_LENGTH) {
      return getOrBuildIndex().get(owner);
    }
    Hold hold;
    if (holdCount <= owner.holdCount) {
      hold = firstHold;
      while (hold != null && hold.owner != owner) {
        hold = hold.next;
      }
    } else {
      hold = owner.firstHold;
      while (hold != null && hold.lock != this) {
        hold = hold.nextOfOwner;
      }
    }
    return hold;
  }

  /** Returns whether {@code mode} is compatible with every hold. */
  final boolean isCompatible(LockMode mode) {
    return isCompatible(mode, null);
  }

  /** Returns whether {@code mode} is compatible with every hold other than {@code ownHold}. */
  final boolean isCompatible(LockMode mode, @Nullable Hold ownHold) {
    if (mode == LockMode.EXCLUSIVE) {
      return holdCount == (ownHold == null ? 0 : 1);
    }
    return holdCount == (mode == LockMode.SHARED ? sharedCount : addCount);
  }

  /** All holds must be in {@code ADD} mode. */
  final Escrow.Decision evaluateAdd(long committedValue, long delta, long floor) {
    return getOrCreateEscrow().evaluateAdd(firstHold, committedValue, delta, floor);
  }

  /** Returns whether the pending credits or debits exceed {@code magnitude}. */
  public final boolean hasPendingSumBeyond(long magnitude) {
    return escrow != null && escrow.hasSumBeyond(magnitude);
  }

  /** Adds {@code hold} to this list and to its owner's. */
  final void addHold(Hold hold) {
    hold.owner.linkHold(hold);
    linkHolds(lastHold, hold);
    lastHold = hold;
    countHolder(hold.owner, 1);
    countMode(hold, 1);
    if (holdsByOwner != null) {
      holdsByOwner.put(hold.owner, hold);
    }
  }

  final void upgradeHold(Hold hold) {
    countMode(hold, -1);
    hold.mode = LockMode.EXCLUSIVE;
  }

  /** Its cost is the number of its owner's later holds. */
  final void removeHold(Hold hold) {
    linkHolds(hold.previous, hold.next);
    // A dead object in the old generation would otherwise keep all later holds alive.
    hold.previous = null;
    hold.next = null;
    countHolder(hold.owner, -1);
    countMode(hold, -1);
    if (holdsByOwner != null) {
      holdsByOwner.remove(hold.owner);
    }
    hold.owner.unlinkHold(hold);
  }

  /** Makes {@code next} follow {@code previous}. Null stands for the list's ends. */
  private void linkHolds(@Nullable Hold previous, @Nullable Hold next) {
    if (previous == null) {
      firstHold = next;
    } else {
      previous.next = next;
    }
    if (next == null) {
      lastHold = previous;
    } else {
      next.previous = previous;
    }
  }

  /** {@code sign} is 1 for a hold that begins, and -1 for one that ends. */
  private void countHolder(LockOwner owner, int sign) {
    holdCount += sign;
    holderHash += sign * owner.holderHash;
  }

  private void countMode(Hold hold, int sign) {
    if (hold.mode == LockMode.SHARED) {
      sharedCount += sign;
    } else if (hold.mode == LockMode.ADD) {
      addCount += sign;
      getOrCreateEscrow().countAdd(hold, sign, addCount);
    }
  }

  private Escrow getOrCreateEscrow() {
    if (escrow == null) {
      escrow = new Escrow();
    }
    return escrow;
  }

  private IdentityHashMap<LockOwner, Hold> getOrBuildIndex() {
    if (holdsByOwner == null) {
      holdsByOwner = new IdentityHashMap<>();
      for (Hold hold = firstHold; hold != null; hold = hold.next) {
        holdsByOwner.put(hold.owner, hold);
      }
    }
    return holdsByOwner;
  }
}
