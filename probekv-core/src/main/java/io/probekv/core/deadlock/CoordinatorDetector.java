package io.probekv.core.deadlock;

import io.probekv.core.deadlock.TrackedTransaction.PendingWait;
import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.DeadlockReport;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.ProbeAttachment;
import io.probekv.protocol.peer.WaitEdge;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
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

    /**
     * Aborts {@code victim}, which is still in the wait {@code waitId}.
     *
     * @param successor the member of {@code cycle} that waits for the victim
     */
    void abortVictim(T victim, int waitId, DeadlockCycle cycle, TxnId successor);
  }

  private static final int MAX_REMEMBERED_VISITS = 8192;

  /**
   * Shortcuts repeat at every refresh and cost less on a long chain, so probes repeat at every
   * fourth.
   */
  private static final long MIN_PROBE_REPEAT_INTERVAL_MS =
      DetectorLimits.REFRESH_INTERVAL_MS * 7 / 2;

  private record ProbeVisit(long probeId, long txnSequence) {}

  private final Loop loop;
  private final ShardRouter router;
  private final Host<T> host;
  private final MessageBudget probeBudget;
  private final CycleValidator validator;
  private final ShortcutJoiner joiner;
  private final Set<ProbeVisit> recentVisits = new LinkedHashSet<>();
  // Waiting transactions that block another or have several waits, ordered by nextWaiterStatusMs.
  private final Set<TrackedTransaction> statusQueue = new LinkedHashSet<>();

  public CoordinatorDetector(Loop loop, ShardRouter router, Host<T> host) {
    this.loop = loop;
    this.router = router;
    this.host = host;
    this.probeBudget = MessageBudget.createForProbes(loop);
    this.joiner = new ShortcutJoiner(loop);
    this.validator = new CycleValidator(loop, this::abortIfWaiting);
  }

  /**
   * Records a lock request or prepare that is about to be sent, and returns the probe that it
   * carries.
   */
  public @Nullable ProbeAttachment onWaitStarted(TrackedTransaction txn, int waitId, int shardId) {
    if (txn.isDetectionEnded) {
      return null;
    }
    txn.addPendingWait(waitId, shardId);
    if (!txn.hasSentPrepares && (txn.isBlocker || txn.hasSeveralPendingWaits())) {
      scheduleStatus(txn);
    }
    return txn.isBlocker ? createProbe(txn.probePriority) : null;
  }

  /** Records that the later waits of {@code txn} are prepares. */
  public void onCommitStarted(TrackedTransaction txn) {
    txn.hasSentPrepares = true;
  }

  /** Records a shard's report that the call {@code waitId} is in a lock queue. */
  public void onWaitQueued(TrackedTransaction txn, int waitId) {
    PendingWait wait = txn.findPendingWait(waitId);
    if (wait != null && !wait.mayBeQueued) {
      wait.mayBeQueued = true;
      sendWaiterStatus(txn);
      scheduleStatus(txn);
    }
  }

  /**
   * Answers the owner check of a shard on which {@code txn} blocks a hot counter, unless it waits
   * for no lock.
   */
  public void answerWaitQuery(TrackedTransaction txn, int serverId, int shardId) {
    if (txn.mayBeQueued()) {
      if (markBlocker(txn)) {
        sendWaiterStatus(txn);
      }
      loop.send(
          serverId,
          new DetectorMessage.WaiterStatus(
              shardId, txn.getTxnId(), CoordinatorMessage.OwnerStatus.WAIT_QUERY_ID, true, true));
    }
  }

  /**
   * Records a reply; {@code blocksOthers} is the result of {@link
   * ShardDetector#takeBlockingNotice}.
   */
  public void onWaitEnded(TrackedTransaction txn, int waitId, boolean blocksOthers) {
    txn.removePendingWait(waitId);
    if (txn.firstPendingWait == null) {
      clearWaitState(txn);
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
    txn.firstPendingWait = null;
    clearWaitState(txn);
  }

  public void handleMessage(int from, DetectorMessage.ToCoordinator message) {
    TrackedTransaction txn = host.findTransaction(message.txnId());
    if (message instanceof DetectorMessage.CheckWaits check) {
      boolean isValid =
          check.waits().stream().allMatch(wait -> findWaiting(wait.txnId(), wait.waitId()) != null);
      loop.send(from, new DetectorMessage.CheckResult(check.checkId(), isValid));
    } else if (message instanceof DetectorMessage.CheckResult result) {
      validator.handleResult(result);
    } else if (message instanceof DetectorMessage.HolderQuery query) {
      handleQuery(from, txn, query);
    } else if (txn != null) {
      handleTransactionMessage(txn, message);
    }
  }

  /** Resends unanswered messages. The coordinator calls it every 25 ms. */
  public void tick() {
    validator.tick();
    long nowMs = loop.getMonotonicMs();
    while (!statusQueue.isEmpty()) {
      TrackedTransaction txn = statusQueue.iterator().next();
      if (txn.nextWaiterStatusMs > nowMs) {
        return;
      }
      sendWaiterStatus(txn);
      cancelStatus(txn);
      scheduleStatus(txn);
    }
  }

  /** Returns the last deadlocks whose victims this coordinator aborted, newest first. */
  public List<DeadlockReport> getRecentDeadlocks() {
    return validator.getRecentDeadlocks();
  }

  /** Returns the number of per-transaction entries, which is 0 when no transaction waits. */
  public int getRetainedEntryCount() {
    return statusQueue.size() + validator.getVictimCount() + joiner.getTransactionCount();
  }

  private void handleTransactionMessage(
      TrackedTransaction txn, DetectorMessage.ToCoordinator message) {
    boolean isWaiting = txn.firstPendingWait != null;
    if (message instanceof DetectorMessage.BlockingNotice notice) {
      handleNotice(txn, notice.isHandover());
    } else if (message instanceof DetectorMessage.HolderProbe probe) {
      handleProbe(txn, probe);
    } else if (message instanceof DetectorMessage.WaiterStatusAck ack) {
      handleStatusAck(txn, ack);
    } else if (message instanceof DetectorMessage.RestartProbe) {
      startProbe(txn, txn.probePriority);
    } else if (isWaiting && message instanceof DetectorMessage.Shortcut shortcut) {
      joiner.addSegment(txn.getTxnId(), shortcut.path());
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
    // A counter repeats its own probes.
    if (!DetectorLimits.isCounterProbe(probe.header())) {
      txn.probePriority = Math.max(txn.probePriority, probe.header().priority());
    }
    if (markBlocker(txn)) {
      startProbe(txn, txn.getAge());
    }
    if (txn.firstPendingWait != null
        && recentVisits.add(new ProbeVisit(probe.header().probeId(), txn.getTxnId().sequence()))) {
      if (recentVisits.size() > MAX_REMEMBERED_VISITS) {
        recentVisits.remove(recentVisits.iterator().next());
      }
      forwardProbe(txn, probe.header(), probe.path());
    }
  }

  private void handleQuery(
      int from, @Nullable TrackedTransaction txn, DetectorMessage.HolderQuery query) {
    boolean isWaiting = txn != null && txn.mayBeQueued();
    loop.send(
        from,
        new DetectorMessage.HolderReply(query.shardId(), query.key(), query.txnId(), isWaiting));
    if (txn == null) {
      return;
    }
    long nowMs = loop.getMonotonicMs();
    if (markBlocker(txn) || (query.startsProbe() && nowMs >= txn.nextRepeatedProbeMs)) {
      txn.nextRepeatedProbeMs = nowMs + MIN_PROBE_REPEAT_INTERVAL_MS;
      // Every member of a cycle is queried, the youngest too, so no inherited priority is needed.
      startProbe(txn, txn.getAge());
    }
  }

  /** Records that {@code txn} blocks another transaction, and returns whether that is new. */
  private boolean markBlocker(TrackedTransaction txn) {
    boolean isNew = !txn.isBlocker;
    txn.isBlocker = true;
    if (txn.mayBeQueued()) {
      scheduleStatus(txn);
    }
    return isNew;
  }

  private ProbeAttachment createProbe(long priority) {
    return new ProbeAttachment(
        loop.getRandom().nextLong(), priority, loop.getWallClockMicros() / 1000);
  }

  private void startProbe(TrackedTransaction txn, long priority) {
    if (txn.firstPendingWait != null) {
      forwardProbe(txn, createProbe(priority), List.of());
    }
  }

  private void forwardProbe(TrackedTransaction txn, ProbeAttachment header, List<WaitEdge> path) {
    for (PendingWait wait = txn.firstPendingWait; wait != null; wait = wait.next) {
      probeBudget.sendOrDrop(
          router.getLeader(wait.shardId),
          new DetectorMessage.WaiterProbe(wait.shardId, txn.getTxnId(), wait.waitId, header, path),
          path.size());
    }
  }

  private void sendWaiterStatus(TrackedTransaction txn) {
    boolean waitsElsewhere = txn.hasSeveralPendingWaits();
    for (PendingWait wait = txn.firstPendingWait; wait != null; wait = wait.next) {
      if ((txn.isBlocker && !wait.knowsBlocksOthers)
          || (waitsElsewhere && !wait.knowsWaitsElsewhere)) {
        int leaderId = router.getLeader(wait.shardId);
        if (leaderId != 0 && wait.mayBeQueued) {
          loop.send(
              leaderId,
              new DetectorMessage.WaiterStatus(
                  wait.shardId, txn.getTxnId(), wait.waitId, txn.isBlocker, waitsElsewhere));
        }
      }
    }
  }

  private static void handleStatusAck(TrackedTransaction txn, DetectorMessage.WaiterStatusAck ack) {
    PendingWait wait = txn.findPendingWait(ack.waitId());
    if (wait != null) {
      wait.knowsBlocksOthers |= ack.blocksOthers();
      wait.knowsWaitsElsewhere |= ack.waitsElsewhere();
    }
  }

  private void scheduleStatus(TrackedTransaction txn) {
    if (txn.nextWaiterStatusMs == 0) {
      txn.nextWaiterStatusMs = loop.getMonotonicMs() + DetectorLimits.REFRESH_INTERVAL_MS;
      statusQueue.add(txn);
    }
  }

  private void cancelStatus(TrackedTransaction txn) {
    if (txn.nextWaiterStatusMs != 0) {
      txn.nextWaiterStatusMs = 0;
      statusQueue.remove(txn);
    }
  }

  private void clearWaitState(TrackedTransaction txn) {
    cancelStatus(txn);
    validator.cancelValidations(txn.getTxnId());
    joiner.removeSegments(txn.getTxnId());
  }

  private @Nullable T findWaiting(TxnId txnId, int waitId) {
    T txn = host.findTransaction(txnId);
    return txn == null || txn.findPendingWait(waitId) == null ? null : txn;
  }

  private boolean abortIfWaiting(WaitEdge victimEdge, DeadlockCycle cycle, TxnId successor) {
    T victim = findWaiting(victimEdge.waiter(), victimEdge.waitId());
    if (victim == null) {
      return false;
    }
    onTransactionEnded(victim);
    host.abortVictim(victim, victimEdge.waitId(), cycle, successor);
    return true;
  }
}
