package io.probekv.core.lock;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the grants that pass the earliest waiter of one lock, whichever rule reordered the queue.
 * Every waiter becomes the earliest in turn, and beyond the bound only older transactions pass it,
 * so none starves. See journal/starvation.md.
 */
final class BypassLimit {
  /** Above the limit of promotions, so that a victim's successor can still pass. */
  private static final int MAX_HANDOVER_COUNT = 16;

  /** One generation for the convoy rule, and one for the cycles that its holders form. */
  private static final int MAX_GENERATION_COUNT = 2;

  // The waiters in arrival order.
  private @Nullable Waiter earliest;
  private @Nullable Waiter latest;

  /** The grants of the free lock that have passed {@code earliest}. */
  private int handoverCount;

  // Requests that pass to join the holders form generations. A generation lasts while a hold
  // remains whose serial is at most generationStartSerial.
  private int generationCount;
  private long generationStartSerial;

  Waiter getEarliest() {
    return Objects.requireNonNull(earliest, "earliest is null: the lock has no waiters");
  }

  int getHandoverCount() {
    return handoverCount;
  }

  void addWaiter(Waiter waiter) {
    waiter.earlier = latest;
    if (latest == null) {
      earliest = waiter;
    } else {
      latest.later = waiter;
    }
    latest = waiter;
  }

  void removeWaiter(Waiter waiter) {
    if (waiter.earlier == null) {
      earliest = waiter.later;
      handoverCount = 0;
      generationCount = 0;
      generationStartSerial = 0;
    } else {
      waiter.earlier.later = waiter.later;
    }
    if (waiter.later == null) {
      latest = waiter.earlier;
    } else {
      waiter.later.earlier = waiter.earlier;
    }
  }

  /**
   * Returns whether another request may be granted first. {@code oldestHold} is null if the lock is
   * free.
   */
  boolean allowsBypass(@Nullable Hold oldestHold) {
    return oldestHold == null
        ? handoverCount < MAX_HANDOVER_COUNT
        : oldestHold.serial <= generationStartSerial || generationCount < MAX_GENERATION_COUNT;
  }

  /**
   * Returns whether the queued {@code waiter} may be granted first. One that is older than all
   * earlier waiters may always join the holders: the alternative is to abort it, and the oldest
   * transaction must make progress.
   */
  boolean allowsWaiter(Waiter waiter) {
    Hold oldestHold = waiter.lock.firstHold;
    return allowsBypass(oldestHold) || (oldestHold != null && isOlderThanEarlierWaiters(waiter));
  }

  private static boolean isOlderThanEarlierWaiters(Waiter waiter) {
    for (Waiter other = waiter.earlier; other != null; other = other.earlier) {
      if (other.owner != waiter.owner && other.owner.getAge() <= waiter.owner.getAge()) {
        return false;
      }
    }
    return true;
  }

  /** Records a grant that passes the earliest waiter, before its hold is added. */
  void recordBypass(@Nullable Hold oldestHold, long lastSerial) {
    if (oldestHold == null) {
      handoverCount++;
    } else if (oldestHold.serial > generationStartSerial) {
      generationCount++;
      generationStartSerial = lastSerial;
    }
  }
}
