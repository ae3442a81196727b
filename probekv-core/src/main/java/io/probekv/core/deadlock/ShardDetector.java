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
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.ProbeAttachment;
import io.probekv.protocol.peer.WaitEdge;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
     * blocks another, and a deferred call has no edges.
     */
    default void admitDeferredCall(TxnId txnId) {}
  }

  /**
   * In one period, notices and ordinary probes visit this many holds of hot counters. Counter
   * probes cover the rest.
   */
  private static final int MAX_COUNTER_HOLD_VISITS = 2048;

  private final Loop loop;
  private final Host host;
  private final LockTable<?> table;
  private final LocalWaitGraph graph;
  private final PathRouter pathRouter;
  private final StalledLockMonitor monitor;
  private final HotCounterMonitor hotCounters;
  private final MessageBudget probeBudget;
  private final Counter reorderCounter;
  private final List<LockOwner> newHolders = new ArrayList<>();
  private int counterHoldVisitCount;
  private long counterHoldVisitsExpireAtMs;

  public ShardDetector(Loop loop, int shardId, LockTable<?> table, Host host) {
    this.loop = loop;
    this.host = host;
    this.table = table;
    this.graph = new LocalWaitGraph(loop.getServerId(), shardId, table, host::findOwner);
    this.pathRouter = new PathRouter(loop);
    this.probeBudget = MessageBudget.createForProbes(loop);
    this.hotCounters = new HotCounterMonitor(loop, graph, pathRouter, probeBudget);
    this.monitor = new StalledLockMonitor(loop, shardId, table, graph, pathRouter, hotCounters);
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
    for (Waiter waiter : waiters) {
      Lock lock = waiter.getLock();
      monitor.monitorLock(lock);
      // Holders that are granted after the first waiter arrived get a handover notice instead.
      // The second waiter notifies the first if that is an upgrade.
      if (lock.getWaiterCount() <= 2 && tryVisitHolders(waiter)) {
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
      extendProbe(graph.listWaiters(probe.waiter(), probe.waitId()), probe.header(), probe.path());
    } else if (message instanceof DetectorMessage.CheckEdges check) {
      answerCheck(from, check);
    } else if (message instanceof DetectorMessage.HolderReply reply) {
      monitor.handleReply(reply);
    } else if (message instanceof DetectorMessage.WaiterStatus status) {
      host.admitDeferredCall(status.waiter());
      handleStatus(from, status);
    } else if (message instanceof DetectorMessage.Reorder reorder) {
      reorderQueue(reorder.edge());
    }
  }

  /** Runs the timers of the detector and of the lock table. The shard calls it every 25 ms. */
  public void tick() {
    table.tick();
    monitor.tick();
  }

  /** Drops unsent notices at the end of the leadership. */
  public void close() {
    newHolders.clear();
  }

  /**
   * Returns whether the edges from {@code waiter} to all holders are followed now, and counts those
   * of a hot counter.
   */
  private boolean tryVisitHolders(Waiter waiter) {
    Lock lock = waiter.getLock();
    if (!lock.hasManyAddHolders()) {
      return true;
    }
    long nowMs = loop.getMonotonicMs();
    if (nowMs >= counterHoldVisitsExpireAtMs) {
      counterHoldVisitCount = 0;
      counterHoldVisitsExpireAtMs = nowMs + DetectorLimits.REFRESH_INTERVAL_MS;
    }
    if (!HotCounterMonitor.mayBeOnHardCycle(waiter)
        || counterHoldVisitCount + lock.getHoldCount() > MAX_COUNTER_HOLD_VISITS) {
      return false;
    }
    counterHoldVisitCount += lock.getHoldCount();
    return true;
  }

  /**
   * Returns whether {@code waiter} is queued on a hot counter that has closed or forwarded the
   * probe.
   */
  private boolean tryHandleAtCounter(Waiter waiter, ProbeAttachment header, List<WaitEdge> path) {
    if (!waiter.getLock().hasManyAddHolders()) {
      return false;
    }
    WaitEdge edge = graph.findClosingEdge(waiter, path);
    if (edge == null) {
      boolean isCounterProbe = DetectorLimits.isCounterProbe(header);
      if (isCounterProbe && path.size() + 1 < getMaxEdgeCount(header)) {
        hotCounters.forwardProbe(waiter, header, path);
      }
      return isCounterProbe;
    }
    if (edge.kind() == WaitEdge.Kind.SOFT) {
      // The cycles of one round share their earlier soft edges, so only this one breaks each of
      // them.
      pathRouter.sendReorder(edge);
    } else {
      closeCycle(path, edge);
    }
    return true;
  }

  private void closeCycle(List<WaitEdge> path, WaitEdge lastEdge) {
    pathRouter.resolveCycle(
        Objects.requireNonNull(
            WaitPaths.findCycle(WaitPaths.concatenatePaths(path, List.of(lastEdge)))));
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
   * Extends {@code path} by one edge to each eligible holder that blocks {@code waiters}, which
   * have one owner.
   */
  private void extendProbe(List<Waiter> waiters, ProbeAttachment header, List<WaitEdge> path) {
    if (waiters.isEmpty()) {
      return;
    }
    LockOwner owner = waiters.get(0).getOwner();
    owner.setFlag(Flag.BLOCKS_OTHERS);
    TxnId initiator = path.isEmpty() ? owner.getTxnId() : WaitPaths.getSource(path);
    collectEdges(waiters, header, path)
        .forEach(
            (holder, edge) -> {
              if (edge.blocker().equals(initiator)) {
                closeCycle(path, edge);
              } else if (path.size() + 1 < getMaxEdgeCount(header)) {
                List<WaitEdge> extended = WaitPaths.concatenatePaths(path, List.of(edge));
                holder.setFlag(Flag.NOTICE_SENT);
                probeBudget.sendOrDrop(
                    edge.blocker().serverId(),
                    new DetectorMessage.HolderProbe(edge.blocker(), header, extended),
                    extended.size());
              }
            });
  }

  /**
   * Returns one edge per holder whose age is at most the probe's priority: a hard one if there is
   * one.
   */
  private Map<LockOwner, WaitEdge> collectEdges(
      List<Waiter> waiters, ProbeAttachment header, List<WaitEdge> path) {
    Map<LockOwner, WaitEdge> edges = new LinkedHashMap<>();
    for (Waiter waiter : waiters) {
      if (tryHandleAtCounter(waiter, header, path) || !tryVisitHolders(waiter)) {
        continue;
      }
      for (Hold hold : waiter.getLock().listHolds()) {
        if (hold.getOwner() != waiter.getOwner() && hold.getOwner().getAge() <= header.priority()) {
          edges.merge(
              hold.getOwner(),
              graph.createHolderEdge(waiter, hold),
              (first, second) -> first.kind() == WaitEdge.Kind.HARD ? first : second);
        }
      }
    }
    return edges;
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
      waitedMs = Math.min(waitedMs, loop.getMonotonicMs() - waiter.getQueuedAtMs());
    }
    return new DetectorMessage.CheckResult(check.checkId(), true, members, waitedMs);
  }

  private void handleStatus(int from, DetectorMessage.WaiterStatus status) {
    if (status.waitId() == CoordinatorMessage.OwnerStatus.WAIT_QUERY_ID) {
      LockOwner holder = graph.findOwner(status.waiter());
      if (holder != null) {
        holder.setFlag(Flag.REPORTED_WAITING);
      }
      return;
    }
    List<Waiter> waiters = graph.listWaiters(status.waiter(), status.waitId());
    if (waiters.isEmpty()) {
      return;
    }
    LockOwner owner = waiters.get(0).getOwner();
    if (status.blocksOthers()) {
      owner.setFlag(Flag.BLOCKS_OTHERS);
    }
    if (status.waitsElsewhere()) {
      owner.setFlag(Flag.WAITS_ELSEWHERE);
    }
    loop.send(
        from,
        new DetectorMessage.WaiterStatusAck(
            status.waiter(), status.waitId(), status.blocksOthers(), status.waitsElsewhere()));
  }

  /**
   * Not validated: a reorder for a cycle that has ended costs fairness, or at the bypass limit one
   * retryable {@code UNAVAILABLE}.
   */
  private void reorderQueue(WaitEdge edge) {
    Waiter waiter = graph.findWaiter(edge);
    if (waiter == null) {
      return;
    }
    boolean isSoft = edge.kind() == WaitEdge.Kind.SOFT;
    if (isSoft ? table.grantOutOfOrder(waiter) : table.moveBefore(waiter, edge.blockerSerial())) {
      reorderCounter.increment();
    } else if (isSoft) {
      // The edge has become hard, for example because escrow made the add exclusive.
      extendProbe(
          List.of(waiter),
          new ProbeAttachment(
              loop.getRandom().nextLong(), Long.MAX_VALUE, loop.getWallClockMicros() / 1000),
          List.of());
    }
  }
}
