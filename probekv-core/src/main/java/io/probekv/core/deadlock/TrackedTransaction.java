package io.probekv.core.deadlock;

import io.probekv.protocol.TxnId;
import org.jspecify.annotations.Nullable;

/** The detector's state for one transaction, at its coordinator. */
public class TrackedTransaction {
  /** One lock request or prepare that has not been answered. */
  static final class PendingWait {
    final int waitId;
    int shardId;

    /**
     * False for a prepare, which usually waits only for replication, until its shard reports it
     * queued.
     */
    boolean mayBeQueued;

    // What the shard has acknowledged.
    boolean knowsBlocksOthers;
    boolean knowsWaitsElsewhere;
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
  long nextRepeatedProbeMs;
  long nextWaiterStatusMs;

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

  /** Returns whether a shard has reported a waiter for one of its locks. */
  public final boolean isBlocker() {
    return isBlocker;
  }

  final boolean hasSeveralPendingWaits() {
    return firstPendingWait != null && firstPendingWait.next != null;
  }

  final boolean mayBeQueued() {
    PendingWait wait = firstPendingWait;
    while (wait != null && !wait.mayBeQueued) {
      wait = wait.next;
    }
    return wait != null;
  }

  final @Nullable PendingWait findPendingWait(int waitId) {
    PendingWait wait = firstPendingWait;
    while (wait != null && wait.waitId != waitId) {
      wait = wait.next;
    }
    return wait;
  }

  /**
   * Records a request. A resent one may reach a new lock table, so its acknowledgements are reset.
   */
  final void addPendingWait(int waitId, int shardId) {
    PendingWait wait = findPendingWait(waitId);
    if (wait == null) {
      wait = new PendingWait(waitId, firstPendingWait);
      firstPendingWait = wait;
    }
    wait.shardId = shardId;
    wait.mayBeQueued |= !hasSentPrepares;
    wait.knowsBlocksOthers = false;
    wait.knowsWaitsElsewhere = false;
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
