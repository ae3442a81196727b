package io.probekv.core.deadlock;

import io.probekv.core.lock.Hold;
import io.probekv.core.lock.Lock;
import io.probekv.core.lock.LockOwner.Flag;
import io.probekv.core.lock.Waiter;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.ProbeAttachment;
import io.probekv.protocol.peer.WaitEdge;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Detection on a stalled key with many add holders, where an edge for each waiter and holder would
 * be quadratic.
 *
 * <p>The shard's owner checks find the holders that wait for a lock. Each of those gets a counter
 * probe, which passes holders of any age. If it returns to a waiter of the counter, one lookup
 * closes the cycle. See journal/hot-counter-detection.md.
 */
final class HotCounterMonitor {
  // A query finds a waiting holder sooner than an owner check, but costs two messages.
  private static final int MAX_QUERIES = 32;
  private static final int MAX_QUERIES_WITH_CONFLICTS = 256;

  /**
   * For each kind of message in one period. It leaves a quarter of a {@link MessageBudget} to other
   * locks.
   */
  private static final int MAX_MESSAGES = 3072;

  /** More waiting holders than this are probed in {@link #BATCH_COUNT} successive periods. */
  private static final int MIN_BATCH_SIZE = 256;

  private static final int BATCH_COUNT = 3;
  private static final int MAX_SOFT_SHORTCUTS = 256;

  /** What one refresh found. */
  private static final class Period {
    /** In grant order. */
    final List<Hold> waitingHolds;

    /** The waiters that may be on a hard cycle. */
    final List<Waiter> conflicts;

    final IntOpenHashSet sentRoundIds = new IntOpenHashSet();
    long lastProbedSerial;
    int forwardedProbeCount;

    Period(List<Hold> waitingHolds, List<Waiter> conflicts) {
      this.waitingHolds = waitingHolds;
      this.conflicts = conflicts;
    }

    /**
     * Rises with the logarithm of the number of waiting holders, so the counters on which
     * forwarding costs most forward least.
     */
    long getPriority() {
      return DetectorLimits.MIN_COUNTER_PRIORITY
          + Integer.SIZE
          - Integer.numberOfLeadingZeros(waitingHolds.size());
    }
  }

  private final Loop loop;
  private final LocalWaitGraph graph;
  private final PathRouter pathRouter;
  private final MessageBudget probeBudget;
  private final Map<Lock, Period> periodByLock = new HashMap<>();

  HotCounterMonitor(
      Loop loop, LocalWaitGraph graph, PathRouter pathRouter, MessageBudget probeBudget) {
    this.loop = loop;
    this.graph = graph;
    this.pathRouter = pathRouter;
    this.probeBudget = probeBudget;
  }

  /**
   * Returns whether {@code waiter} conflicts with the add holders, and its owner may hold other
   * locks.
   */
  static boolean mayBeOnHardCycle(Waiter waiter) {
    return waiter.getMode() != LockMode.ADD && waiter.getOwner().mayBlockOthers();
  }

  /**
   * Sends one period's probes and shortcuts, and returns the holds whose owners should be queried.
   */
  List<Hold> refreshCounter(Lock lock, List<Hold> stalledHolds) {
    stalledHolds.forEach(hold -> hold.getOwner().setFlag(Flag.STALLS_HOT_COUNTER));
    List<Waiter> sources = lock.listWaiters(StalledLockMonitor::mayBeOnCycle, Integer.MAX_VALUE);
    Period period =
        new Period(
            stalledHolds.stream()
                .filter(hold -> hold.getOwner().hasFlag(Flag.REPORTED_WAITING))
                .toList(),
            sources.stream().filter(waiter -> waiter.getMode() != LockMode.ADD).toList());
    Period previous = periodByLock.put(lock, period);
    if (!sources.isEmpty() && !period.waitingHolds.isEmpty()) {
      List<Hold> batch =
          selectBatch(period.waitingHolds, previous == null ? 0 : previous.lastProbedSerial);
      period.lastProbedSerial = batch.get(batch.size() - 1).getSerial();
      startRound(period, batch);
      // Shortcuts cover the cycles that are too long for a probe, or have a queue-order edge.
      sendShortcuts(period.conflicts, batch, MAX_MESSAGES);
      sendShortcuts(
          sources.stream().filter(waiter -> waiter.getMode() == LockMode.ADD).toList(),
          batch,
          MAX_SOFT_SHORTCUTS);
    }
    boolean hasConflicts = !lock.listWaiters(HotCounterMonitor::mayBeOnHardCycle, 1).isEmpty();
    return drawSample(stalledHolds, hasConflicts ? MAX_QUERIES_WITH_CONFLICTS : MAX_QUERIES);
  }

  /** Forgets {@code lock}, which is not, or is no longer, a stalled hot counter. */
  void removeCounter(Lock lock) {
    periodByLock.remove(lock);
  }

  /** Sends the hard edges to {@code hold}, whose owner has first replied that it waits. */
  void onHolderWaiting(Lock lock, Hold hold) {
    Period period = periodByLock.get(lock);
    if (period != null) {
      sendShortcuts(period.conflicts, List.of(hold), MAX_MESSAGES / MAX_QUERIES_WITH_CONFLICTS);
    }
  }

  /**
   * Passes another counter's probe from {@code waiter} to the waiting holders, once for each round.
   * A cycle through several counters is found by the round with the highest priority.
   */
  void forwardProbe(Waiter waiter, ProbeAttachment header, List<WaitEdge> path) {
    Period period = periodByLock.get(waiter.getLock());
    if (period == null
        || header.priority() < period.getPriority()
        || !period.sentRoundIds.add((int) (header.probeId() >>> Integer.SIZE))) {
      return;
    }
    for (Hold hold : drawSample(period.waitingHolds, MAX_MESSAGES - period.forwardedProbeCount)) {
      period.forwardedProbeCount++;
      if (hold.getOwner() != waiter.getOwner()) {
        sendProbe(
            hold,
            header,
            WaitPaths.concatenatePaths(path, List.of(graph.createHolderEdge(waiter, hold))));
      }
    }
  }

  /**
   * The high half of a probe's id names its round. The low half differs, so that coordinators
   * forward each probe.
   */
  private void startRound(Period period, List<Hold> batch) {
    int roundId = loop.getRandom().nextInt();
    period.sentRoundIds.add(roundId);
    long probeId = (long) roundId << Integer.SIZE;
    for (Hold hold : batch) {
      sendProbe(
          hold,
          new ProbeAttachment(probeId++, period.getPriority(), loop.getWallClockMicros() / 1000),
          List.of());
    }
  }

  private void sendProbe(Hold hold, ProbeAttachment header, List<WaitEdge> path) {
    TxnId holder = hold.getOwner().getTxnId();
    probeBudget.sendOrDrop(
        holder.serverId(), new DetectorMessage.HolderProbe(holder, header, path), path.size());
  }

  /**
   * Sends every edge from {@code waiters} to {@code holds}, or a sample of at most {@code
   * maxCount}.
   */
  private void sendShortcuts(List<Waiter> waiters, List<Hold> holds, int maxCount) {
    if (waiters.isEmpty()) {
      return;
    }
    List<Waiter> sources = drawSample(waiters, maxCount);
    for (Hold hold : drawSample(holds, maxCount / sources.size())) {
      for (Waiter waiter : sources) {
        if (waiter.getOwner() != hold.getOwner()) {
          pathRouter.sendSegment(List.of(graph.createHolderEdge(waiter, hold)));
        }
      }
    }
  }

  /** Returns the next of {@code holds} in round-robin order, starting after {@code lastSerial}. */
  private static List<Hold> selectBatch(List<Hold> holds, long lastSerial) {
    int size =
        Math.min(
            MAX_MESSAGES, Math.max(MIN_BATCH_SIZE, (holds.size() + BATCH_COUNT - 1) / BATCH_COUNT));
    return Stream.concat(
            holds.stream().filter(hold -> hold.getSerial() > lastSerial),
            holds.stream().filter(hold -> hold.getSerial() <= lastSerial))
        .limit(size)
        .toList();
  }

  private <T> List<T> drawSample(List<T> elements, int maxSize) {
    return elements.size() <= maxSize
        ? elements
        : loop.getRandom()
            .ints(0, elements.size())
            .distinct()
            .limit(maxSize)
            .mapToObj(elements::get)
            .toList();
  }
}
