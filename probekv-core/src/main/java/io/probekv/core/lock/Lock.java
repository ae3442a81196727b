package io.probekv.core.lock;

import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The holders and waiters of one key. It exists only while it has either. */
public final class Lock {
  /**
   * Names a lock in the wait-for graph. It is constant for as long as the lock has waiters or
   * intents, because paths that name one lock differently are not joined.
   *
   * @param hasManyHolders the lock's state when the first of those arrived
   */
  public record Vertex(long serial, boolean hasManyHolders) {}

  private static final int MAX_FEW_HOLDERS = 8;

  /** A longer search for an owner's hold or waiter builds an index. */
  private static final int MAX_SEARCH_LENGTH = 16;

  final Key key;
  // Holds are linked in grant order.
  @Nullable Hold firstHold;
  private @Nullable Hold lastHold;
  private @Nullable Map<LockOwner, Hold> holdsByOwner;
  private int holdCount;
  private int sharedCount;
  private int addCount;

  /** The sum of its holders' hashes. Locks with the same holders have the same sum. */
  private long holderHash;

  private @Nullable Escrow escrow;
  @Nullable WaitQueue queue;

  /** Its entries in the {@link IntentTable}, or null without any. */
  @Nullable Set<Waiter> intents;

  private @Nullable Vertex vertex;

  Lock(Key key) {
    this.key = key;
  }

  public Key getKey() {
    return key;
  }

  public int getHoldCount() {
    return holdCount;
  }

  /** Returns whether it has too many holders to contact each for every waiter. */
  public boolean hasManyHolders() {
    return holdCount > MAX_FEW_HOLDERS;
  }

  /**
   * Returns whether one of its first readers, other than {@code writer}, is wide and waits for a
   * lock in order to write.
   */
  public boolean hasBlockedWideReader(LockOwner writer) {
    Hold hold = sharedCount == 0 ? null : firstHold;
    for (int i = 0; i < MAX_FEW_HOLDERS && hold != null; i++, hold = hold.next) {
      LockOwner reader = hold.owner;
      Waiter waiter = reader.firstWaiter;
      if (reader != writer && waiter != null && waiter.mode != LockMode.SHARED && reader.isWide()) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether it has a hold whose serial is at most {@code serial}. */
  public boolean isHeldSince(long serial) {
    return firstHold != null && firstHold.serial <= serial;
  }

  /** The lock must have waiters or intents. */
  public Vertex getVertex() {
    return Objects.requireNonNull(vertex, "vertex is null: the lock has no waiters or intents");
  }

  /** Takes the serial of a waiter or intent that is about to be added. */
  void ensureVertex(long serial) {
    if (queue == null && intents == null) {
      vertex = new Vertex(serial, hasManyHolders());
    }
  }

  /** Returns the waiters in queue order, and then the intents that conflict with a hold. */
  public Collection<Waiter> getWaitersAndIntents() {
    return intents == null
        ? getWaiters()
        : Stream.concat(
                getWaiters().stream(), intents.stream().filter(Waiter::conflictsWithHolders))
            .toList();
  }

  /**
   * Returns whether the lock was handed to one of its waiters after the monotonic time {@code
   * startMicros}.
   */
  public boolean hasHandoverSince(long startMicros) {
    return queue != null && queue.lastHandoverMicros != 0 && queue.lastHandoverMicros > startMicros;
  }

  public int getWaiterCount() {
    return queue == null ? 0 : queue.waiters.size();
  }

  /** Returns a copy of the holds, in grant order. */
  public List<Hold> listHolds() {
    List<Hold> holds = new ArrayList<>(holdCount);
    for (Hold hold = firstHold; hold != null; hold = hold.next) {
      holds.add(hold);
    }
    return holds;
  }

  /** Returns the first {@code limit} waiters that match {@code filter}, in queue order. */
  public List<Waiter> listWaiters(Predicate<Waiter> filter, int limit) {
    List<Waiter> waiters = new ArrayList<>();
    for (Waiter waiter : getWaiters()) {
      if (waiters.size() == limit) {
        break;
      }
      if (filter.test(waiter)) {
        waiters.add(waiter);
      }
    }
    return waiters;
  }

  /** Returns a view of the waiters in queue order. */
  public Collection<Waiter> getWaiters() {
    return queue == null ? List.of() : Collections.unmodifiableCollection(queue.waiters);
  }

  public @Nullable Waiter getHead() {
    return queue == null ? null : queue.getHead();
  }

  WaitQueue requireQueue() {
    return Objects.requireNonNull(queue, "queue is null: the lock has no waiters");
  }

  /** Returns whether the pending credits or debits change the value by over {@code magnitude}. */
  public boolean hasPendingSumBeyond(long magnitude) {
    return escrow != null && escrow.hasSumBeyond(magnitude);
  }

  Escrow getEscrow() {
    if (escrow == null) {
      escrow = new Escrow();
    }
    return escrow;
  }

  /** Returns whether {@code mode} is compatible with every hold other than {@code ownHold}. */
  boolean isCompatible(LockMode mode, @Nullable Hold ownHold) {
    return switch (mode) {
      case SHARED -> sharedCount == holdCount;
      case ADD -> addCount == holdCount;
      case EXCLUSIVE -> holdCount == (ownHold == null ? 0 : 1);
    };
  }

  /** Walks the lock's and the owner's lists together, so the shorter one bounds the cost. */
  public @Nullable Hold findHold(LockOwner owner) {
    Hold ofLock = firstHold;
    Hold ofOwner = owner.firstHold;
    for (int length = 0; ofLock != null && ofOwner != null; length++) {
      if (holdsByOwner != null || length == MAX_SEARCH_LENGTH) {
        return getHoldsByOwner().get(owner);
      }
      if (ofLock.owner == owner) {
        return ofLock;
      }
      if (ofOwner.lock == this) {
        return ofOwner;
      }
      ofLock = ofLock.next;
      ofOwner = ofOwner.nextOfOwner;
    }
    return null;
  }

  private Map<LockOwner, Hold> getHoldsByOwner() {
    if (holdsByOwner == null) {
      holdsByOwner = new HashMap<>();
      for (Hold hold = firstHold; hold != null; hold = hold.next) {
        holdsByOwner.put(hold.owner, hold);
      }
    }
    return holdsByOwner;
  }

  /** Returns any waiter of {@code owner}, at the same cost as {@link #findHold}. */
  @Nullable Waiter findWaiter(LockOwner owner) {
    Waiter ofOwner = owner.firstWaiter;
    if (ofOwner == null
        || (Math.min(owner.getWaiterCount(), getWaiterCount()) > MAX_SEARCH_LENGTH
            && !requireQueue().containsOwner(owner))) {
      return null;
    }
    for (Waiter queued : getWaiters()) {
      if (ofOwner == null) {
        break;
      }
      if (queued.owner == owner) {
        return queued;
      }
      if (ofOwner.lock == this) {
        return ofOwner;
      }
      ofOwner = ofOwner.nextOfOwner;
    }
    return null;
  }

  void addHold(LockOwner owner, long serial, LockMode mode, long delta, long floor) {
    Hold hold = new Hold(owner, this, serial, mode);
    hold.nextOfOwner = owner.firstHold;
    owner.firstHold = hold;
    hold.previous = lastHold;
    if (lastHold == null) {
      firstHold = hold;
    } else {
      lastHold.next = hold;
    }
    lastHold = hold;
    if (holdsByOwner != null) {
      holdsByOwner.put(owner, hold);
    }
    holdCount++;
    holderHash += hashOwner(owner);
    if (mode == LockMode.SHARED) {
      sharedCount++;
    } else if (mode == LockMode.ADD) {
      addCount++;
      hold.delta = delta;
      hold.floor = floor;
      getEscrow().addPending(delta, floor);
    }
  }

  void upgradeHold(Hold hold) {
    subtractMode(hold);
    hold.mode = LockMode.EXCLUSIVE;
  }

  /** Unlinks {@code hold} from this lock, but not from its owner. */
  void removeHold(Hold hold) {
    if (hold.previous == null) {
      firstHold = hold.next;
    } else {
      hold.previous.next = hold.next;
    }
    if (hold.next == null) {
      lastHold = hold.previous;
    } else {
      hold.next.previous = hold.previous;
    }
    if (holdsByOwner != null) {
      holdsByOwner.remove(hold.owner);
    }
    holdCount--;
    holderHash -= hashOwner(hold.owner);
    subtractMode(hold);
  }

  long getHolderHash() {
    return holderHash;
  }

  private static long hashOwner(LockOwner owner) {
    return HashCommon.murmurHash3(owner.getTxnId().incarnation() + owner.getTxnId().sequence());
  }

  private void subtractMode(Hold hold) {
    if (hold.mode == LockMode.SHARED) {
      sharedCount--;
    } else if (hold.mode == LockMode.ADD) {
      addCount--;
      getEscrow().removePending(hold.delta, hold.floor);
    }
  }
}
