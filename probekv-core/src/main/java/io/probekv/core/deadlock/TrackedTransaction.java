package io.probekv.core.deadlock;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.InheritedAge;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.Shortcut.LockId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The detector's state for one transaction, at its coordinator. */
public class TrackedTransaction {
  private final TxnId txnId;
  private final long age;
  private final String label;
  private final WaitList<?> calls;

  /** Its intents and its direct wait, or null until it has had one. */
  private @Nullable WaitList<PendingWait> otherWaits;

  boolean isBlocker;
  boolean hasSentPrepares;
  boolean isDetectionEnded;
  private boolean isLarge;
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

  /** {@code calls} is the live list of its unanswered calls. */
  public TrackedTransaction(TxnId txnId, long age, String label, WaitList<?> calls) {
    this.calls = calls;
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

  /** Takes the number of keys of each locking read. */
  public final void recordReadSize(int keyCount) {
    isLarge |= keyCount >= ShardMessage.LockOptions.MIN_LARGE_KEY_COUNT;
  }

  /** Returns whether one of its locking reads had many keys. */
  public final boolean isLarge() {
    return isLarge;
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

  /** Counts its waits for locks. None counts once its detection has ended. */
  final int countPendingWaits() {
    return isDetectionEnded
        ? 0
        : calls.getLockWaitCount() + (otherWaits == null ? 0 : otherWaits.size());
  }

  final boolean isWaiting() {
    return countPendingWaits() > 0;
  }

  /** Returns a copy of the waits that {@link #countPendingWaits} counts, newest first. */
  final List<PendingWait> listPendingWaits() {
    List<PendingWait> waits = new ArrayList<>();
    if (!isDetectionEnded) {
      waits.addAll(otherWaits == null ? List.of() : otherWaits);
      for (int i = calls.size() - 1; i >= 0; i--) {
        if (calls.get(i).isLockWait) {
          waits.add(calls.get(i));
        }
      }
    }
    return waits;
  }

  final @Nullable PendingWait findPendingWait(int waitId) {
    PendingWait wait = calls.findWait(waitId);
    if (wait == null && otherWaits != null) {
      wait = otherWaits.findWait(waitId);
    }
    return isDetectionEnded || wait == null || !wait.isLockWait ? null : wait;
  }

  /** Records a wait that is no call, and replaces any with the same id. */
  final PendingWait putOtherWait(int waitId, int shardId) {
    removeOtherWait(waitId);
    PendingWait wait = new PendingWait(waitId, shardId, /* isLockWait= */ true);
    otherWaits = otherWaits == null ? new WaitList<>() : otherWaits;
    otherWaits.addWait(wait);
    return wait;
  }

  final void removeOtherWait(int waitId) {
    if (otherWaits != null) {
      PendingWait wait = otherWaits.findWait(waitId);
      if (wait != null) {
        otherWaits.removeWait(wait);
      }
    }
  }
}
