package io.probekv.core.deadlock;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.InheritedAge;
import io.probekv.protocol.peer.Shortcut.LockId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The detector's state for one transaction, at its coordinator. */
public class TrackedTransaction {
  /** One lock request or prepare that has not been answered, or the intents on one shard. */
  static final class PendingWait {
    final int waitId;
    int shardId;

    /** Whether an owner check of its shard has listed it in a lock queue. */
    boolean isReportedQueued;

    PendingWait(int waitId) {
      this.waitId = waitId;
    }
  }

  private final TxnId txnId;
  private final long age;
  private final String label;
  private final Map<Integer, PendingWait> pendingWaits = new LinkedHashMap<>();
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
    return pendingWaits.size() > count;
  }

  final boolean isWaiting() {
    return !pendingWaits.isEmpty();
  }

  /** Returns a copy, newest first. */
  final List<PendingWait> listPendingWaits() {
    List<PendingWait> waits = new ArrayList<>(pendingWaits.values());
    Collections.reverse(waits);
    return waits;
  }

  final @Nullable PendingWait findPendingWait(int waitId) {
    return pendingWaits.get(waitId);
  }

  /** Records a request, which may be a resent one. */
  final void addPendingWait(int waitId, int shardId) {
    pendingWaits.computeIfAbsent(waitId, PendingWait::new).shardId = shardId;
  }

  final void removePendingWait(int waitId) {
    pendingWaits.remove(waitId);
  }

  final void clearPendingWaits() {
    pendingWaits.clear();
  }
}
