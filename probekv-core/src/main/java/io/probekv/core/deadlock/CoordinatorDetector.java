package io.probekv.core.deadlock;

import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.DeadlockReport;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.LockIntent;
import io.probekv.protocol.peer.ProbeAttachment;
import io.probekv.protocol.peer.WaitEdge;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's side of edge chasing: it starts probes and forwards them along its
 * transactions' waits.
 *
 * <p>No probe is stored. A transaction inherits the priority of each probe that reaches it, and its
 * next wait starts a probe with that priority, which passes every holder that the earlier one
 * would.
 */
public final class CoordinatorDetector<T extends TrackedTransaction> {
  /** The coordinator that owns the transactions. */
  public interface Host<T> {
    @Nullable T findTransaction(TxnId txnId);

    /** Aborts {@code victim}, which is the first member of {@code cycle}. */
    void abortVictim(T victim, DeadlockCycle cycle);
  }

  private final Loop loop;
  private final ShardRouter router;
  private final Host<T> host;
  private final ProbeBudget probeBudget;
  private final CycleValidator validator;
  private final HoldForwarder forwarder;
  private final IntentAnnouncer announcer;

  public CoordinatorDetector(Loop loop, ShardRouter router, Host<T> host) {
    this.loop = loop;
    this.router = router;
    this.host = host;
    this.probeBudget = new ProbeBudget(loop);
    this.forwarder = new HoldForwarder(loop, host::findTransaction, this::sendToShard);
    this.announcer = new IntentAnnouncer(loop, router, this::sendToShard);
    this.validator = new CycleValidator(loop, this::abortIfWaiting);
  }

  /** Returns the probe that the next lock request or prepare of {@code txn} carries, or null. */
  public @Nullable ProbeAttachment createAttachment(TrackedTransaction txn) {
    return txn.isBlocker && !txn.isDetectionEnded ? createProbe(txn.probePriority) : null;
  }

  /** Records a shard's report that a direct request of {@code txn} is in a lock queue. */
  public void onDirectWaitStarted(TrackedTransaction txn, int shardId) {
    txn.putOtherWait(WaitEdge.DIRECT_WAIT_ID, shardId);
    if (txn.isBlocker) {
      startProbe(txn, txn.probePriority);
    }
  }

  /** Like {@link #onWaitEnded}, for the direct wait of {@code txn}, if it has one. */
  public void onDirectWaitEnded(TrackedTransaction txn, boolean blocksOthers) {
    txn.removeOtherWait(WaitEdge.DIRECT_WAIT_ID);
    onWaitEnded(txn, blocksOthers);
  }

  /** Records that the later waits of {@code txn} are prepares. */
  public void onCommitStarted(TrackedTransaction txn) {
    txn.hasSentPrepares = true;
    txn.removeOtherWait(WaitEdge.DIRECT_WAIT_ID);
    retractIntents(txn);
  }

  /** Takes a lock holder with a pending request, in every tick. */
  public void announceIntents(TrackedTransaction txn, Supplier<List<LockIntent>> listIntents) {
    if (!txn.isDetectionEnded) {
      announcer.announceIfDue(txn, listIntents);
    }
  }

  /** Records that {@code txn} may no longer need the locks of its announced intents. */
  public void retractIntents(TrackedTransaction txn) {
    IntentAnnouncer.retractIntents(txn);
  }

  /** Returns whether {@code waitId} names intents of {@code txn} that are not retracted. */
  public boolean hasAnnouncedIntents(TrackedTransaction txn, int waitId) {
    return IntentAnnouncer.hasIntents(txn, waitId);
  }

  /** Records a shard's report that the call {@code waitId} is in a lock queue. */
  public void onWaitQueued(TrackedTransaction txn, int waitId) {
    PendingWait wait = txn.findPendingWait(waitId);
    if (wait != null) {
      wait.isReportedQueued = true;
    }
  }

  /**
   * Records the end of a wait, which has left the calls of {@code txn}; {@code blocksOthers} is the
   * result of {@link ShardDetector#takeBlockingNotice}.
   */
  public void onWaitEnded(TrackedTransaction txn, boolean blocksOthers) {
    if (!txn.isWaiting()) {
      validator.cancelValidations(txn.getTxnId());
    }
    if (blocksOthers) {
      handleNotice(txn, true);
    }
  }

  /**
   * Removes {@code txn} from the wait-for graph permanently, as soon as it ends or starts to abort.
   */
  public void onTransactionEnded(TrackedTransaction txn) {
    txn.isDetectionEnded = true;
    validator.cancelValidations(txn.getTxnId());
  }

  public void handleMessage(int from, DetectorMessage.ToCoordinator message) {
    TrackedTransaction txn = host.findTransaction(message.txnId());
    if (message instanceof DetectorMessage.CheckWaits check) {
      boolean isValid =
          check.waits().stream().allMatch(wait -> findWaiting(wait.txnId(), wait.waitId()) != null);
      loop.send(from, new DetectorMessage.CheckResult(check.checkId(), isValid));
    } else if (message instanceof DetectorMessage.CheckResult result) {
      validator.handleResult(result);
    } else if (message instanceof DetectorMessage.BlockingHolds blocking) {
      forwarder.handleHolds(blocking);
    } else if (txn != null) {
      handleTransactionMessage(txn, message);
    }
  }

  /** Resends unanswered messages. The coordinator calls it every 25 ms. */
  public void tick() {
    validator.tick();
    forwarder.tick();
  }

  /** Returns the last deadlocks whose victims this coordinator aborted, newest first. */
  public List<DeadlockReport> getRecentDeadlocks() {
    return validator.getRecentDeadlocks();
  }

  /** Returns the number of per-transaction entries, which is 0 when no transaction waits. */
  public int getRetainedEntryCount() {
    return validator.getVictimCount() + forwarder.getTransactionCount();
  }

  private void handleTransactionMessage(
      TrackedTransaction txn, DetectorMessage.ToCoordinator message) {
    boolean isWaiting = txn.isWaiting();
    if (message instanceof DetectorMessage.BlockingNotice notice) {
      handleNotice(txn, notice.isHandover());
    } else if (message instanceof DetectorMessage.HolderProbe probe) {
      handleProbe(txn, probe);
    } else if (message instanceof DetectorMessage.RestartProbe) {
      startProbe(txn, txn.probePriority);
    } else if (isWaiting && message instanceof DetectorMessage.Nomination nomination) {
      validator.startValidation(nomination.cycle());
    }
  }

  private void handleNotice(TrackedTransaction txn, boolean isHandover) {
    if (isHandover) {
      // The waiters' probes went to the previous holder, so their priorities are unknown.
      txn.probePriority = Long.MAX_VALUE;
    }
    if (markBlocker(txn) || isHandover) {
      startProbe(txn, txn.probePriority);
    }
  }

  private void handleProbe(TrackedTransaction txn, DetectorMessage.HolderProbe probe) {
    txn.probePriority = Math.max(txn.probePriority, probe.header().priority());
    if (markBlocker(txn)) {
      startProbe(txn, txn.getAge());
    }
    forwardProbe(txn, probe.header(), probe.path());
  }

  /** Records that {@code txn} blocks another transaction, and returns whether that is new. */
  private static boolean markBlocker(TrackedTransaction txn) {
    boolean isNew = !txn.isBlocker;
    txn.isBlocker = true;
    return isNew;
  }

  private ProbeAttachment createProbe(long priority) {
    return new ProbeAttachment(
        priority, DetectorLimits.PROBE_WIDTH, loop.getWallClockMicros() / 1000);
  }

  private void startProbe(TrackedTransaction txn, long priority) {
    if (txn.isWaiting()) {
      forwardProbe(txn, createProbe(priority), List.of());
    }
  }

  private void forwardProbe(TrackedTransaction txn, ProbeAttachment header, List<WaitEdge> path) {
    // Few calls of a large read are queued, so they must not end a probe. Each gets at least one
    // path
    // of its own probe. Another's may have none left, and still closes a cycle of two.
    boolean isLarge = txn.isLarge() && path.size() <= 1;
    if (txn.countPendingWaits()
        > (isLarge ? DetectorLimits.MAX_LARGE_WAIT_COUNT : header.width())) {
      return;
    }
    List<PendingWait> waits = txn.listPendingWaits();
    int pathCount = waits.size();
    if (pathCount == 0 || !probeBudget.tryAcquire(pathCount, path.size())) {
      return;
    }
    probeBudget.recordSent(pathCount);
    ProbeAttachment divided =
        header.divideWidth(path.isEmpty() ? Math.min(pathCount, header.width()) : pathCount);
    for (PendingWait wait : waits) {
      sendToShard(
          new DetectorMessage.WaiterProbe(
              wait.shardId, txn.getTxnId(), wait.waitId, divided, path));
    }
  }

  private void sendToShard(DetectorMessage.ToShard message) {
    int leaderId = router.getLeader(message.shardId());
    if (leaderId != 0) {
      loop.send(leaderId, message);
    }
  }

  private @Nullable T findWaiting(TxnId txnId, int waitId) {
    T txn = host.findTransaction(txnId);
    return txn == null || txn.findPendingWait(waitId) == null ? null : txn;
  }

  private boolean abortIfWaiting(WaitEdge victimEdge, DeadlockCycle cycle) {
    T victim = findWaiting(victimEdge.waiter(), victimEdge.waitId());
    if (victim == null) {
      return false;
    }
    onTransactionEnded(victim);
    host.abortVictim(victim, cycle);
    return true;
  }
}
