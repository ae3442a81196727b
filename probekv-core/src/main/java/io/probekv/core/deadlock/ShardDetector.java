package io.probekv.core.deadlock;

import io.micrometer.core.instrument.Counter;
import io.probekv.core.lock.Hold;
import io.probekv.core.lock.Lock;
import io.probekv.core.lock.LockOwner;
import io.probekv.core.lock.LockOwner.Flag;
import io.probekv.core.lock.LockTable;
import io.probekv.core.lock.Waiter;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.LockIntent;
import io.probekv.protocol.peer.ProbeAttachment;
import io.probekv.protocol.peer.WaitEdge;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The shard leader's side of edge chasing: it tells holders that they block others, extends probes
 * from waiters to holders, and answers validation checks. It lives as long as its lock table.
 */
public final class ShardDetector {
  /** The leader that owns the lock table. */
  public interface Host {
    /** Returns the transaction's owner in the lock table, or null, in constant time. */
    @Nullable LockOwner findOwner(TxnId txnId);

    /**
     * Runs {@code onConfirmed} once a quorum has confirmed that no later leader existed at the time
     * of this call. It never runs on a deposed leader.
     */
    void confirmLeadership(Runnable onConfirmed);

    /**
     * Requests the locks of any call of {@code txnId} that admission has deferred. The transaction
     * blocks another, which may have the permit that it waits for.
     */
    default void admitDeferredCall(TxnId txnId) {}

    /** Ends the direct wait of {@code txnId}, which its client repeats through the coordinator. */
    default void cancelDirectWait(TxnId txnId) {}

    /** See {@link PairLimit#recordPairs}. */
    default void recordPairs(Collection<Waiter> waiters) {}

    /** See {@link PairLimit#recordConfirmedEdge}. */
    default void recordConfirmedEdge(Waiter waiter, TxnId victim) {}
  }

  private static final int MAX_UNCHARGED_WAITER_COUNT = 64;

  private final Loop loop;
  private final Host host;
  private final LockTable<?> table;
  private final LocalWaitGraph graph;
  private final ShortcutJoiner joiner;
  private final StalledLockMonitor monitor;
  private final ProbeBudget probeBudget;
  private final Counter reorderCounter;
  private final List<LockOwner> newHolders = new ArrayList<>();

  public ShardDetector(Loop loop, int shardId, LockTable<?> table, Host host) {
    this.loop = loop;
    this.host = host;
    this.table = table;
    this.graph = new LocalWaitGraph(loop.getServerId(), shardId, table, host::findOwner);
    this.probeBudget = new ProbeBudget(loop);
    this.joiner = new ShortcutJoiner(loop, graph.getTableId());
    this.monitor = new StalledLockMonitor(loop, table, graph, joiner, host);
    this.reorderCounter = loop.getMeters().counter("probekv.deadlock.reorders");
    table.setHandoverListener(this::recordHandover);
  }

  /**
   * Reports that at least one key of a request was queued, after all of its keys were requested.
   */
  public void onRequestQueued(LockOwner owner, int waitId, @Nullable ProbeAttachment probe) {
    List<Waiter> waiters = graph.listWaiters(owner.getTxnId(), waitId);
    if (probe != null) {
      extendProbe(waiters, probe, List.of());
    }
    Set<TxnId> upgraders = new HashSet<>();
    for (Waiter waiter : waiters) {
      Lock lock = waiter.getLock();
      List<WaitEdge> upgradeCycle = waiter.isUpgrade() ? graph.findUpgradeCycle(waiter) : List.of();
      if (!upgradeCycle.isEmpty()) {
        // One cycle with each other transaction is enough, however many keys both upgrade.
        if (upgraders.add(upgradeCycle.get(0).blocker())) {
          CycleResolver.resolveCycle(loop, upgradeCycle);
        }
      } else if (lock.getWaiterCount() <= 2 && mayNotifyHolders(waiter)) {
        // Holders that are granted after the first waiter arrived get a handover notice instead.
        // The second waiter notifies the first if that is an upgrade.
        notifyHolders(lock, owner);
      }
    }
    if (takeBlockingNotice(owner)) {
      sendNotice(owner, true);
    }
  }

  /**
   * Returns whether the reply to {@code owner} must report that it was granted a lock that has
   * waiters.
   */
  public boolean takeBlockingNotice(LockOwner owner) {
    return owner.clearFlag(Flag.HANDOVER_PENDING);
  }

  public void handleMessage(int from, DetectorMessage.ToShard message) {
    if (message instanceof DetectorMessage.WaiterProbe probe) {
      host.admitDeferredCall(probe.waiter());
      handleProbe(probe);
    } else if (message instanceof DetectorMessage.CheckEdges check) {
      answerCheck(from, check);
    } else if (message instanceof DetectorMessage.BlockingWaits blocking) {
      for (LockIntent.Announcement announcement : blocking.announcements()) {
        table.getIntents().putIntents(announcement, host.findOwner(announcement.txnId()));
      }
      for (DetectorMessage.BlockingWait wait : blocking.waits()) {
        host.admitDeferredCall(wait.txnId());
        monitor.addBlockingWait(blocking.round(), wait);
      }
    } else if (message instanceof DetectorMessage.Shortcuts shortcuts) {
      joiner.handleShortcuts(shortcuts);
    } else if (message instanceof DetectorMessage.DenseComponentPart part) {
      joiner.handleDenseComponentPart(part);
    } else if (message instanceof DetectorMessage.Reorder reorder) {
      reorderQueue(reorder.edge());
    }
  }

  /** Runs the timers of the detector and of the lock table. The shard calls it every 25 ms. */
  public void tick() {
    table.tick();
    monitor.tick();
    joiner.tick();
  }

  /** Drops unsent notices at the end of the leadership. */
  public void close() {
    newHolders.clear();
  }

  /**
   * A probe visits each of its transaction's waiters, so a wide transaction's is charged for them.
   */
  private void handleProbe(DetectorMessage.WaiterProbe probe) {
    LockOwner owner = table.findWaitingOwner(probe.waiter());
    if (owner != null
        && (owner.getWaiterCount() <= MAX_UNCHARGED_WAITER_COUNT
            || probeBudget.tryAcquire(1, owner.getWaiterCount()))) {
      extendProbe(graph.listWaiters(probe.waiter(), probe.waitId()), probe.header(), probe.path());
    }
  }

  /** Many holders are notified only if {@code waiter} may be on a cycle, and within the budget. */
  private boolean mayNotifyHolders(Waiter waiter) {
    Lock lock = waiter.getLock();
    return !lock.hasManyHolders()
        || (waiter.conflictsWithHolders()
            && waiter.getOwner().mayBlockOthers()
            && probeBudget.tryAcquire(lock.getHoldCount(), 0));
  }

  private void notifyHolders(Lock lock, LockOwner waitingOwner) {
    for (Hold hold : lock.listHolds()) {
      LockOwner holder = hold.getOwner();
      if (holder != waitingOwner && holder.setFlag(Flag.NOTICE_SENT)) {
        sendNotice(holder, false);
      }
    }
  }

  private void sendNotice(LockOwner holder, boolean isHandover) {
    loop.send(
        holder.getTxnId().serverId(),
        new DetectorMessage.BlockingNotice(holder.getTxnId(), isHandover));
  }

  /** A new holder that still waits here gets no reply that could carry its notice. */
  private void recordHandover(LockOwner holder) {
    holder.setFlag(Flag.NOTICE_SENT);
    if (holder.hasWaiters()) {
      if (newHolders.isEmpty()) {
        loop.runAtTurnEnd(this::sendHandoverNotices);
      }
      newHolders.add(holder);
    }
  }

  private void sendHandoverNotices() {
    for (LockOwner holder : newHolders) {
      if (holder.hasWaiters() && takeBlockingNotice(holder)) {
        sendNotice(holder, true);
      }
    }
    newHolders.clear();
  }

  /**
   * Closes a cycle if a member of {@code path} blocks {@code waiters}, which have one owner.
   * Otherwise extends the path to each holder whose age is at most the probe's priority, unless
   * those exceed its width.
   */
  private void extendProbe(List<Waiter> waiters, ProbeAttachment header, List<WaitEdge> path) {
    if (waiters.isEmpty()) {
      return;
    }
    LockOwner owner = waiters.get(0).getOwner();
    owner.setFlag(Flag.BLOCKS_OTHERS);
    for (Waiter waiter : waiters) {
      WaitEdge closingEdge = graph.findClosingEdge(waiter, path);
      if (closingEdge != null) {
        CycleResolver.resolveCycle(loop, WaitPaths.concatenatePaths(path, List.of(closingEdge)));
        return;
      }
    }
    List<WaitEdge> edges = listProbeEdges(waiters, header);
    if (edges.isEmpty()
        || edges.size() > header.width()
        || path.size() + 1 >= getMaxEdgeCount(header)
        || !probeBudget.tryAcquire(edges.size(), path.size())) {
      return;
    }
    probeBudget.recordSent(edges.size());
    for (WaitEdge edge : edges) {
      Objects.requireNonNull(host.findOwner(edge.blocker())).setFlag(Flag.NOTICE_SENT);
      loop.send(
          edge.blocker().serverId(),
          new DetectorMessage.HolderProbe(
              edge.blocker(),
              header.divideWidth(edges.size()),
              WaitPaths.concatenatePaths(path, List.of(edge))));
    }
  }

  /**
   * Returns one edge to each eligible holder of a lock with few, up to the probe's width plus one.
   */
  private List<WaitEdge> listProbeEdges(List<Waiter> waiters, ProbeAttachment header) {
    Map<LockOwner, WaitEdge> edges = new LinkedHashMap<>();
    for (int i = 0; i < waiters.size() && edges.size() <= header.width(); i++) {
      Waiter waiter = waiters.get(i);
      Lock lock = waiter.getLock();
      for (Hold hold : lock.hasManyHolders() ? List.<Hold>of() : lock.listHolds()) {
        LockOwner holder = hold.getOwner();
        if (holder != waiter.getOwner()
            && holder.getAge() <= header.priority()
            && edges.size() <= header.width()) {
          edges.computeIfAbsent(holder, unused -> graph.createHolderEdge(waiter, hold));
        }
      }
    }
    return List.copyOf(edges.values());
  }

  private int getMaxEdgeCount(ProbeAttachment header) {
    long elapsedMs = loop.getWallClockMicros() / 1000 - header.startedAtMs();
    return elapsedMs < DetectorLimits.REFRESH_INTERVAL_MS
        ? DetectorLimits.MAX_PROBE_EDGES
        : DetectorLimits.MAX_SLOW_PROBE_EDGES;
  }

  private void answerCheck(int from, DetectorMessage.CheckEdges check) {
    DetectorMessage.CheckResult result = checkEdges(check);
    if (result.isValid()) {
      // The second check spares the victim of a cycle that ends during the confirmation.
      host.confirmLeadership(() -> loop.send(from, checkEdges(check)));
    } else {
      loop.send(from, result);
    }
  }

  private DetectorMessage.CheckResult checkEdges(DetectorMessage.CheckEdges check) {
    List<DeadlockCycle.Member> members = new ArrayList<>();
    long waitedMs = Long.MAX_VALUE;
    for (WaitEdge edge : check.edges()) {
      Waiter waiter = graph.findWaiter(edge);
      DeadlockCycle.Member member = waiter == null ? null : graph.describeConflict(waiter, edge);
      if (waiter == null || member == null) {
        return new DetectorMessage.CheckResult(check.checkId(), false);
      }
      members.add(member);
      host.recordConfirmedEdge(waiter, check.checkId().victim());
      waitedMs = Math.min(waitedMs, loop.getMonotonicMs() - waiter.getQueuedAtMs());
    }
    return new DetectorMessage.CheckResult(check.checkId(), true, members, waitedMs);
  }

  /**
   * Not validated: a reorder for a cycle that has ended costs fairness, or at the bypass limit one
   * retryable {@code ABORTED}.
   */
  private void reorderQueue(WaitEdge edge) {
    if (graph.findWaiter(edge) == null) {
      return;
    }
    if (edge.isDirect()) {
      host.cancelDirectWait(edge.waiter());
      return;
    }
    for (Waiter waiter : graph.listParallelWaiters(edge)) {
      if (table.reorderForCycle(waiter)) {
        reorderCounter.increment();
      }
    }
  }
}
