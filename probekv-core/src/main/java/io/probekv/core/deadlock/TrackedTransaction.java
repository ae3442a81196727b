package io.probekv.core.deadlock;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.InheritedAge;
import io.probekv.protocol.peer.Shortcut.LockId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The detector's state for one transaction, at its coordinator. */
public class TrackedTransaction {
  /** One lock request or prepare that has not been answered, or the intents on one shard. */
  static final class PendingWait {
    final int waitId;
    int shardId;

    /** Whether an owner check of its shard has listed it in a lock queue. */
    boolean isReportedQueued;

    @Nullable PendingWait next;

    PendingWait(int waitId, @Nullable PendingWait next) {
      this.waitId = waitId;
      this.next = next;
    }
  }

  private final TxnId txnId;
  private final long age;
  private final String label;
  @Nullable PendingWait firstPendingWait;
  boolean isBlocker;
  boolean hasSentPrepares;
  boolean isDetectionEnded;
  // The largest of its own age and the priorities of the probes that have reached it.
  long probePriority;
  boolean hasManyStalledHolds;
  boolean isInWaitChain;
  @Nullable LockId vertex;
  IntentAnnouncer.@Nullable State intentState;
  private int stalledHoldCount;
  private long stalledHoldPeriod;
  // The least ages that its stalled holds inherited in inheritancePeriod, and in the one before.
  private InheritedAge inheritedAge = InheritedAge.NONE;
  private InheritedAge previousInheritedAge = InheritedAge.NONE;
  private long inheritancePeriod;

  public TrackedTransaction(TxnId txnId, long age, String label) {
    this.txnId = txnId;
    this.age = age;
    this.label = label;
    this.probePriority = age;
  }

  public final TxnId getTxnId() {
    return txnId;
  }

  /** Returns the start time of the first attempt; smaller is older. */
  public final long getAge() {
    return age;
  }

  public final String getLabel() {
    return label;
  }

  /**
   * Returns whether one of its holds other than an add has been stalled, with a waiter that may
   * block further transactions.
   */
  public final boolean isInWaitChain() {
    return isInWaitChain;
  }

  /** Returns whether a shard has reported that another transaction waited for one of its locks. */
  public final boolean hasBlockedOthers() {
    return isBlocker;
  }

  /** Counts a report of a stalled hold, and returns the number of those in {@code period}. */
  final int countStalledHold(long period) {
    if (period != stalledHoldPeriod) {
      stalledHoldPeriod = period;
      stalledHoldCount = 0;
    }
    return ++stalledHoldCount;
  }

  final void recordInheritedAge(long period, InheritedAge holdAge) {
    if (period != inheritancePeriod) {
      previousInheritedAge = period == inheritancePeriod + 1 ? inheritedAge : InheritedAge.NONE;
      inheritedAge = InheritedAge.NONE;
      inheritancePeriod = period;
    }
    inheritedAge = holdAge.selectOlder(inheritedAge);
  }

  /** Returns the least age that it has recently inherited. */
  final InheritedAge getInheritedAge() {
    return inheritedAge.selectOlder(previousInheritedAge);
  }

  final boolean hasMorePendingWaits(int count) {
    PendingWait wait = firstPendingWait;
    for (int i = 0; i < count && wait != null; i++) {
      wait = wait.next;
    }
    return wait != null;
  }

  final List<PendingWait> listPendingWaits() {
    List<PendingWait> waits = new ArrayList<>(4);
    for (PendingWait wait = firstPendingWait; wait != null; wait = wait.next) {
      waits.add(wait);
    }
    return waits;
  }

  final @Nullable PendingWait findPendingWait(int waitId) {
    PendingWait wait = firstPendingWait;
    while (wait != null && wait.waitId != waitId) {
      wait = wait.next;
    }
    return wait;
  }

  /** Records a request, which may be a resent one. */
  final void addPendingWait(int waitId, int shardId) {
    PendingWait wait = findPendingWait(waitId);
    if (wait == null) {
      wait = new PendingWait(waitId, firstPendingWait);
      firstPendingWait = wait;
    }
    wait.shardId = shardId;
  }

  final void removePendingWait(int waitId) {
    PendingWait previous = null;
    for (PendingWait wait = firstPendingWait; wait != null; wait = wait.next) {
      if (wait.waitId == waitId) {
        if (previous == null) {
          firstPendingWait = wait.next;
        } else {
          previous.next = wait.next;
        }
        return;
      }
      previous = wait;
    }
  }
}
