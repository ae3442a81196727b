package io.probekv.core.lock;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The waiters of one contended lock: upgrades first, then FIFO apart from bounded promotions. */
final class WaitQueue {
  /** A promotion considers this many waiters. See journal/grant-order.md. */
  private static final int PROMOTION_WINDOW = 64;

  /** Promotions stop once this many handovers have passed the earliest waiter. 0 gives FIFO. */
  private static final int MAX_PASS_COUNT = 8;

  /** Below the default lock timeout, so that a request is refused at once instead of timing out. */
  private static final long MAX_EXPECTED_WAIT_MICROS = 8_000_000;

  private static final int HANDOVER_AVERAGE_WINDOW = 16;

  /**
   * Waiters that block others are largest. A waitId counts requests, so a larger one suggests more
   * held locks.
   */
  private static final Comparator<Waiter> BY_URGENCY =
      Comparator.comparing((Waiter waiter) -> waiter.owner.hasFlag(LockOwner.Flag.BLOCKS_OTHERS))
          .thenComparingInt(Waiter::getWaitId);

  final BypassLimit bypassLimit = new BypassLimit();
  @Nullable Waiter head;
  @Nullable Waiter tail;
  int length;

  /**
   * Until this time, after a victim has released the lock, no request joins the holders past an
   * older head.
   */
  long bypassClosedUntilMs = Long.MIN_VALUE;

  private int exclusiveCount;

  /**
   * The exclusive waiters that block others. The first is a candidate even outside the promotion
   * window.
   */
  private final Set<Waiter> blockers = new LinkedHashSet<>();

  // The head after the last grant pass, and the time and table serial at which it became the head.
  @Nullable Waiter blockedHead;
  long blockedSinceMs;
  long blockedSinceSerial;
  long lastHandoverMicros;
  private long meanHandoverIntervalMicros;

  void recordBlockedHead(long nowMs, long lastSerial) {
    if (blockedHead != head) {
      blockedHead = head;
      blockedSinceMs = nowMs;
      blockedSinceSerial = lastSerial;
    }
  }

  void recordHandover(long nowMicros) {
    // The limit on a sample keeps one stalled holder from changing the mean much.
    long intervalMicros =
        Math.min(nowMicros - lastHandoverMicros, 2 * meanHandoverIntervalMicros + 1000);
    meanHandoverIntervalMicros +=
        (intervalMicros - meanHandoverIntervalMicros) / HANDOVER_AVERAGE_WINDOW;
    lastHandoverMicros = nowMicros;
  }

  /**
   * Returns whether a new waiter is expected to time out. Compatible waiters are granted together,
   * so only exclusive ones count.
   */
  boolean isOverloaded() {
    return exclusiveCount * meanHandoverIntervalMicros > MAX_EXPECTED_WAIT_MICROS;
  }

  boolean hasNonExclusiveWaiters() {
    return length > exclusiveCount;
  }

  void addBlocker(Waiter waiter) {
    if (waiter.wasQueuedExclusive) {
      blockers.add(waiter);
    }
  }

  /** Moves the waiter whose grant frees the most other transactions to the front. */
  void promoteMostUrgentWaiter() {
    Waiter first = head;
    if (first == null || bypassLimit.getHandoverCount() >= MAX_PASS_COUNT) {
      return;
    }
    Waiter selected = first;
    Waiter waiter = first.next;
    for (int i = 1; i < PROMOTION_WINDOW && waiter != null; i++, waiter = waiter.next) {
      // Promoting one shared or add request would split a group that is granted together.
      if (waiter.wasQueuedExclusive && BY_URGENCY.compare(waiter, selected) > 0) {
        selected = waiter;
      }
    }
    if (!blockers.isEmpty() && !blockers.contains(selected)) {
      selected = blockers.iterator().next();
    }
    if (selected != first) {

      moveToFront(selected);
    }
  }

  /** Inserts {@code waiter} before {@code successor}, or at the tail if that is null. */
  void insertBefore(Waiter waiter, @Nullable Waiter successor) {
    Waiter predecessor = successor == null ? tail : successor.previous;
    waiter.previous = predecessor;
    waiter.next = successor;
    if (predecessor == null) {
      head = waiter;
    } else {
      predecessor.next = waiter;
    }
    if (successor == null) {
      tail = waiter;
    } else {
      successor.previous = waiter;
    }
    if (waiter.owner.hasFlag(LockOwner.Flag.BLOCKS_OTHERS)) {
      addBlocker(waiter);
    }
    length++;
    exclusiveCount += waiter.wasQueuedExclusive ? 1 : 0;
  }

  /**
   * Inserts {@code waiter} before the first waiter at or after {@code start} that is not an
   * upgrade.
   */
  void insertBehindUpgrades(Waiter waiter, @Nullable Waiter start) {
    Waiter successor = start;
    while (successor != null && successor.isUpgrade) {
      successor = successor.next;
    }
    insertBefore(waiter, successor);
  }

  void moveToFront(Waiter waiter) {
    remove(waiter);
    insertBehindUpgrades(waiter, head);
  }

  void remove(Waiter waiter) {
    if (waiter.previous == null) {
      head = waiter.next;
    } else {
      waiter.previous.next = waiter.next;
    }
    if (waiter.next == null) {
      tail = waiter.previous;
    } else {
      waiter.next.previous = waiter.previous;
    }
    blockers.remove(waiter);
    length--;
    exclusiveCount -= waiter.wasQueuedExclusive ? 1 : 0;
  }
}
