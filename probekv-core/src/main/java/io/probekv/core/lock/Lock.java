package io.probekv.core.lock;

import io.probekv.protocol.Key;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The holders and the waiters of one key. Once the key has neither, this object stays free for
 * good.
 */
public final class Lock extends HoldList {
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

  final int keyHash;

  /** Its id in the {@link LockIndex}, or 0 after its removal. */
  int id;

  @Nullable WaitQueue queue;

  /** Its entries in the {@link IntentTable}, or null without any. */
  @Nullable Set<Waiter> intents;

  private @Nullable Vertex vertex;

  Lock(Key key) {
    this.key = key;
    keyHash = key.hashCode();
  }

  public Key getKey() {
    return key;
  }

  /** Returns the oldest hold of another owner than {@code owner}, or null. */
  @Nullable Hold findFirstHoldOfOther(LockOwner owner) {
    Hold hold = findFirstHold();
    return hold != null && hold.owner == owner ? hold.next : hold;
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
    Hold hold = hasReaders() ? findFirstHold() : null;
    for (int i = 0; i < MAX_FEW_HOLDERS && hold != null; i++, hold = hold.next) {
      LockOwner reader = hold.owner;
      if (reader != requester && reader.hasWaiters() && reader.hasFlag(LockOwner.Flag.LARGE)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether it has a hold whose serial is at most {@code serial}. */
  public boolean isHeldSince(long serial) {
    Hold hold = findFirstHold();
    return hold != null && hold.serial <= serial;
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

  /**
   * Returns up to {@code limit} waiters near the head whose owners may hold a contended lock. A hot
   * key can have thousands of others, and is asked at each handover.
   */
  public List<Waiter> listBlockedHolders(int limit) {
    List<Waiter> holders = new ArrayList<>(0);
    Iterator<Waiter> waiters = getWaiters().iterator();
    for (int i = 0; i < 2 * MAX_SEARCH_LENGTH && holders.size() < limit && waiters.hasNext(); i++) {
      Waiter waiter = waiters.next();
      if (waiter.owner.mayBlockOthers() && !waiter.owner.isStarting(waiter.waitId)) {
        holders.add(waiter);
      }
    }
    return holders;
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
