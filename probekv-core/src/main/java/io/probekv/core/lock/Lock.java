package io.probekv.core.lock;

import static io.probekv.core.collection.RecordPool.NONE;

import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The waiters of one key, and a view of its holders. An uncontended lock is only a slot of {@link
 * LockSlots}. Once the key has neither holders nor waiters, this object stays free for good.
 */
public final class Lock {
  /**
   * Names a lock in the wait-for graph. It is constant for as long as the lock has waiters or
   * intents, because paths that name one lock differently are not joined.
   *
   * @param hasManyHolders the lock's state when the first of those arrived
   */
  public record Vertex(long serial, boolean hasManyHolders) {}

  private static final int MAX_FEW_HOLDERS = 8;

  /** A longer search for an owner's waiter builds an index. */
  private static final int MAX_SEARCH_LENGTH = 16;

  final Key key;

  private final HoldSlots holds;

  /** The id of its slot, or {@code NONE} after the removal of that. */
  int id;

  @Nullable WaitQueue queue;

  /** Its entries in the {@link IntentTable}, or null without any. */
  @Nullable Set<Waiter> intents;

  private @Nullable Vertex vertex;

  Lock(HoldSlots holds, int id, Key key) {
    this.holds = holds;
    this.id = id;
    this.key = key;
  }

  public Key getKey() {
    return key;
  }

  public int getHoldCount() {
    return holds.getHoldCount(id);
  }

  boolean isHeld() {
    return getHoldCount() > 0;
  }

  /** Returns the oldest hold, or null. */
  public @Nullable Hold findFirstHold() {
    return copyHold(holds.getFirstHold(id));
  }

  /** Returns the oldest hold of another owner than {@code owner}, or null. */
  @Nullable Hold findFirstHoldOfOther(LockOwner owner) {
    int holdId = holds.getFirstHold(id);
    return copyHold(
        holdId != NONE && holds.getOwner(holdId) == owner ? holds.getNext(holdId) : holdId);
  }

  /** Returns whether it has too many holders to contact each for every waiter. */
  public boolean hasManyHolders() {
    return getHoldCount() > MAX_FEW_HOLDERS;
  }

  /**
   * Returns whether one of its first readers, other than {@code requester}, is large and waits for
   * a lock of this table.
   */
  public boolean hasBlockedLargeReader(LockOwner requester) {
    int holdId = holds.hasReaders(id) ? holds.getFirstHold(id) : NONE;
    for (int i = 0; i < MAX_FEW_HOLDERS && holdId != NONE; i++, holdId = holds.getNext(holdId)) {
      LockOwner reader = holds.getOwner(holdId);
      if (reader != requester && reader.hasWaiters() && reader.hasFlag(LockOwner.Flag.LARGE)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether it has a hold whose serial is at most {@code serial}. */
  public boolean isHeldSince(long serial) {
    return isHeld() && holds.getSerial(holds.getFirstHold(id)) <= serial;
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
    List<Hold> copies = new ArrayList<>(getHoldCount());
    for (int holdId = holds.getFirstHold(id); holdId != NONE; holdId = holds.getNext(holdId)) {
      copies.add(holds.copyHold(holdId));
    }
    return copies;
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

  /** Returns whether {@code mode} is compatible with every hold. */
  boolean isCompatible(LockMode mode) {
    return holds.isCompatible(id, mode, NONE);
  }

  public @Nullable Hold findHold(LockOwner owner) {
    return copyHold(holds.findHold(id, owner));
  }

  private @Nullable Hold copyHold(int holdId) {
    return holdId == NONE ? null : holds.copyHold(holdId);
  }

  /** Walks the lock's and the owner's lists together, so the shorter one bounds the cost. */
  @Nullable Waiter findWaiter(LockOwner owner) {
    Waiter ofOwner = owner.firstWaiter;
    if (ofOwner == null
        || getWaiterCount() == 0
        || (Math.min(owner.getWaiterCount(), getWaiterCount()) > MAX_SEARCH_LENGTH
            && !requireQueue().containsOwner(owner))) {
      return null;
    }
    for (Waiter queued : requireQueue().waiters) {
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
}
