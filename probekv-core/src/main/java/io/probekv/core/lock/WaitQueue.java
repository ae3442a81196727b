package io.probekv.core.lock;

import org.jspecify.annotations.Nullable;

/** The waiters of one contended lock, in grant order, with upgrades first. */
final class WaitQueue {
  @Nullable Waiter head;
  @Nullable Waiter tail;
  int length;
  // The head after the last grant pass, and the time and table serial at which it became the head.
  @Nullable Waiter blockedHead;
  long blockedSinceMs;
  long blockedSinceSerial;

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
    length++;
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
    length--;
  }
}
