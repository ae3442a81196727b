package io.probekv.core.lock;

import io.probekv.core.collection.TransactionMap;
import io.probekv.protocol.Key;
import io.probekv.protocol.TxnId;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One transaction's holds and waits in one {@link LockTable}. */
public class LockOwner extends TransactionMap.Node {
  /** What the shard knows about the transaction's position in the wait-for graph. */
  public enum Flag {
    /** It was granted a lock that still has waiters, and its coordinator has not been told. */
    HANDOVER_PENDING(1),
    /** Its coordinator was sent a blocking notice. */
    NOTICE_SENT(2),
    /** It blocks another transaction, on any shard. */
    BLOCKS_OTHERS(4),
    /** One of its reads has many keys, on all shards together. */
    LARGE(8);

    private final int mask;

    Flag(int mask) {
      this.mask = mask;
    }
  }

  private final long age;
  private final String label;
  private int flags;
  private int waiterCount;
  private int startWaitId;
  boolean isFirstRequest;

  /** Distinguishes it from the other owners that have holds, while it has any. */
  long holderHash;

  @Nullable Hold firstHold;
  int holdCount;
  @Nullable Waiter firstWaiter;

  /**
   * The first waiter of each wait, whose others follow it in the list. It is null until two waits
   * have waiters at once.
   */
  private @Nullable Int2ObjectOpenHashMap<Waiter> firstWaitersByWaitId;

  public LockOwner(TxnId txnId, long age, String label) {
    super(txnId);
    this.age = age;
    this.label = label;
  }

  /** Returns the start time of the first attempt; smaller is older. */
  public final long getAge() {
    return age;
  }

  public final String getLabel() {
    return label;
  }

  public final boolean hasFlag(Flag flag) {
    return (flags & flag.mask) != 0;
  }

  /** Sets {@code flag} and returns whether it was clear. */
  public final boolean setFlag(Flag flag) {
    boolean wasClear = !hasFlag(flag);
    flags |= flag.mask;
    if (wasClear && flag == Flag.BLOCKS_OTHERS) {
      for (Waiter waiter = firstWaiter; waiter != null; waiter = waiter.nextOfOwner) {
        waiter.lock.requireQueue().updateGrantPriority(waiter);
      }
    }
    return wasClear;
  }

  /** Clears {@code flag} and returns whether it was set. */
  public final boolean clearFlag(Flag flag) {
    boolean wasSet = hasFlag(flag);
    flags &= ~flag.mask;
    return wasSet;
  }

  /** Records whether the transaction held no lock on any shard when it sent its latest request. */
  public final void setFirstRequest(boolean isFirstRequest) {
    this.isFirstRequest = isFirstRequest;
  }

  /**
   * Returns whether, as far as this shard knows, it may hold a lock that another transaction waits
   * for.
   */
  public final boolean mayBlockOthers() {
    return !isFirstRequest || hasFlag(Flag.BLOCKS_OTHERS) || hasSeveralWaiters();
  }

  /** Records that the call {@code waitId} is the transaction's first for a congested key. */
  public final void setStartWaitId(int waitId) {
    startWaitId = waitId;
  }

  /** Returns whether its wait {@code waitId} is that call, so that its other locks are private. */
  public final boolean isStarting(int waitId) {
    return startWaitId == waitId && !hasFlag(Flag.BLOCKS_OTHERS) && !hasSeveralWaiters();
  }

  public final boolean hasSeveralWaiters() {
    return firstWaiter != null && firstWaiter.nextOfOwner != null;
  }

  public final boolean hasHolds() {
    return holdCount > 0;
  }

  public final boolean hasHold(Predicate<Key> matchesKey) {
    for (Hold hold = firstHold; hold != null; hold = hold.nextOfOwner) {
      if (matchesKey.test(hold.lock.key)) {
        return true;
      }
    }
    return false;
  }

  public final int getWaiterCount() {
    return waiterCount;
  }

  public final boolean hasWaiters() {
    return firstWaiter != null;
  }

  /** Returns a copy of its queued requests, newest first. */
  public final List<Waiter> listWaiters() {
    List<Waiter> waiters = new ArrayList<>(2);
    for (Waiter waiter = firstWaiter; waiter != null; waiter = waiter.nextOfOwner) {
      waiters.add(waiter);
    }
    return waiters;
  }

  /** Returns a copy of the queued requests of one wait, newest first. */
  public final List<Waiter> listWaiters(int waitId) {
    List<Waiter> waiters = new ArrayList<>(2);
    for (Waiter waiter =
            firstWaitersByWaitId == null ? firstWaiter : firstWaitersByWaitId.get(waitId);
        waiter != null && waiter.waitId == waitId;
        waiter = waiter.nextOfOwner) {
      waiters.add(waiter);
    }
    return waiters;
  }

  /** Returns whether it has waiters of over {@code count} waits, which is at least 1. */
  public final boolean hasMoreWaits(int count) {
    return firstWaitersByWaitId != null && firstWaitersByWaitId.size() > count;
  }

  final void linkHold(Hold hold) {
    if (holdCount++ == 0) {
      holderHash = HashCommon.murmurHash3(hold.serial);
    }
    hold.nextOfOwner = firstHold;
    firstHold = hold;
  }

  final void unlinkHold(Hold hold) {
    holdCount--;
    if (firstHold == hold) {
      firstHold = hold.nextOfOwner;
      return;
    }
    Hold previous = Objects.requireNonNull(firstHold);
    while (previous.nextOfOwner != hold) {
      previous = Objects.requireNonNull(previous.nextOfOwner);
    }
    previous.nextOfOwner = hold.nextOfOwner;
  }

  final void linkWaiter(Waiter waiter) {
    waiterCount++;
    if (firstWaitersByWaitId == null
        && firstWaiter != null
        && firstWaiter.waitId != waiter.waitId) {
      firstWaitersByWaitId = new Int2ObjectOpenHashMap<>();
      firstWaitersByWaitId.put(firstWaiter.waitId, firstWaiter);
    }
    Waiter ofSameWait =
        firstWaitersByWaitId == null ? null : firstWaitersByWaitId.put(waiter.waitId, waiter);
    Waiter next = ofSameWait == null ? firstWaiter : ofSameWait;
    waiter.nextOfOwner = next;
    if (next != null) {
      waiter.previousOfOwner = next.previousOfOwner;
      next.previousOfOwner = waiter;
    }
    if (waiter.previousOfOwner == null) {
      firstWaiter = waiter;
    } else {
      waiter.previousOfOwner.nextOfOwner = waiter;
    }
  }

  final void unlinkWaiter(Waiter waiter) {
    waiterCount--;
    if (firstWaitersByWaitId != null && firstWaitersByWaitId.get(waiter.waitId) == waiter) {
      if (waiter.nextOfOwner != null && waiter.nextOfOwner.waitId == waiter.waitId) {
        firstWaitersByWaitId.put(waiter.waitId, waiter.nextOfOwner);
      } else {
        firstWaitersByWaitId.remove(waiter.waitId);
      }
    }
    if (waiter.previousOfOwner == null) {
      firstWaiter = waiter.nextOfOwner;
    } else {
      waiter.previousOfOwner.nextOfOwner = waiter.nextOfOwner;
    }
    if (waiter.nextOfOwner != null) {
      waiter.nextOfOwner.previousOfOwner = waiter.previousOfOwner;
    }
  }
}
