package io.probekv.core.deadlock;

import io.micrometer.core.instrument.Counter;
import io.probekv.core.lock.AgeInheritance;
import io.probekv.core.lock.Hold;
import io.probekv.core.lock.Lock;
import io.probekv.core.lock.LockOwner.Flag;
import io.probekv.core.lock.LockTable;
import io.probekv.core.lock.Waiter;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.DetectorMessage.BlockingHold;
import io.probekv.protocol.peer.Shortcut;
import io.probekv.protocol.peer.Shortcut.LockId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The periodic part of detection, which finds every cycle that probes miss. Each lock on a cycle
 * keeps a holder, so it becomes stalled. Its stalled holds go through their coordinators to the
 * shards on which their transactions wait, where each becomes a {@link Shortcut} of one step.
 *
 * <p>A period costs one entry for each stalled hold and each of its transaction's waits, whatever
 * the number of waiters of its lock.
 */
final class StalledLockMonitor {
  /** A hold is stalled after one to two such intervals, which grow on a congested loop. */
  private static final long STALL_INTERVAL_MS = 50;

  private static final long MAX_STALL_INTERVAL_MS = 250;

  /** The further new waiters of a call are left to the next period, which omits redundant ones. */
  private static final int MAX_UNCLASSIFIED_WAITER_COUNT = 16;

  private final Loop loop;
  private final LockTable<?> table;
  private final LocalWaitGraph graph;
  private final Counter shortcutCounter;
  private final ShortcutJoiner joiner;
  private final RedundantLocks redundantLocks = new RedundantLocks();
  private final ShardDetector.Host host;

  // Holds up to stalledSerial are stalled, and those up to sampledSerial will be at nextSampleMs.
  private long stalledSerial;
  private long sampledSerial;
  private long nextSampleMs;
  private long nextRefreshMs;
  private long round;

  StalledLockMonitor(
      Loop loop,
      LockTable<?> table,
      LocalWaitGraph graph,
      ShortcutJoiner joiner,
      ShardDetector.Host host) {
    this.loop = loop;
    this.table = table;
    this.graph = graph;
    this.shortcutCounter = Shortcuts.getSentCounter(loop);
    this.joiner = joiner;
    this.host = host;
  }

  void tick() {
    long nowMs = loop.getMonotonicMs();
    if (nowMs >= nextSampleMs) {
      nextSampleMs =
          nowMs
              + Math.min(
                  MAX_STALL_INTERVAL_MS, STALL_INTERVAL_MS + loop.getTimeoutExtensionMs() / 2);
      stalledSerial = sampledSerial;
      sampledSerial = table.getLastSerial();
    }
    if (nowMs >= nextRefreshMs) {
      nextRefreshMs = nowMs + DetectorLimits.REFRESH_INTERVAL_MS;
      // Shards need not agree on the round. It only has to rise, and the clock keeps it close.
      round =
          Math.max(
              round + 1, loop.getWallClockMicros() / 1000 / DetectorLimits.REFRESH_INTERVAL_MS);
      table.expireInheritedAges(DetectorLimits.SHORTCUT_TTL_MS);
      sendStalledHolds(
          redundantLocks.selectLocks(
              table.listAwaitedLocks(), stalledSerial, table.getLastSerial()));
      host.recordPairs(redundantLocks.getRequiredWaiters());
    }
  }

  private void sendStalledHolds(List<Lock> locks) {
    Map<Long, List<BlockingHold>> holdsByCoordinator = new LinkedHashMap<>();
    for (Lock lock : locks) {
      if (!lock.isHeldSince(stalledSerial)) {
        continue;
      }
      graph
          .listUpgradeCycles(lock, loop.getRandom())
          .forEach(cycle -> CycleResolver.resolveCycle(loop, cycle));
      boolean mayBeOnCycle =
          lock.getWaitersAndIntents().stream().anyMatch(next -> next.getOwner().mayBlockOthers());
      LockId lockId = mayBeOnCycle ? graph.getLockId(lock) : null;
      AgeInheritance inheritance = new AgeInheritance(lock);
      for (Hold hold : lock.listHolds()) {
        if (hold.getSerial() <= stalledSerial) {
          var stalled =
              new Shortcut.StalledHold(
                  hold.getOwner().getTxnId(), hold.getSerial(), hold.getMode());
          holdsByCoordinator
              .computeIfAbsent(stalled.txnId().incarnation(), unused -> new ArrayList<>())
              .add(new BlockingHold(stalled, lockId, inheritance.getInheritedAge(hold)));
        }
      }
    }
    for (List<BlockingHold> holds : holdsByCoordinator.values()) {
      var message = new DetectorMessage.BlockingHolds(round, holds);
      loop.send(message.txnId().serverId(), message);
    }
  }

  /**
   * Passes the inherited age of {@code wait} to its waiters, and links each of its holds to each
   * stalled lock for which its call is still queued.
   */
  void addBlockingWait(long holdRound, DetectorMessage.BlockingWait wait) {
    graph
        .listWaiters(wait.txnId(), wait.waitId())
        .forEach(waiter -> table.inheritAge(waiter, wait.inheritedAge()));
    int unclassifiedCount = 0;
    for (Waiter waiter : graph.listWaitersAndIntents(wait.txnId(), wait.waitId())) {
      waiter.getOwner().setFlag(Flag.BLOCKS_OTHERS);
      if (waiter.getLock().isHeldSince(stalledSerial)
          && (redundantLocks.isUnclassified(waiter)
              ? unclassifiedCount++ < MAX_UNCLASSIFIED_WAITER_COUNT
              : redundantLocks.isRequired(waiter))) {
        wait.holds().forEach(hold -> addStep(holdRound, hold, waiter));
      }
    }
  }

  private void addStep(long holdRound, BlockingHold hold, Waiter waiter) {
    LockId source = hold.lock();
    LockId target = graph.getLockId(waiter.getLock());
    // The step of an upgrade would lead from its lock to itself.
    if (source != null
        && (source.serial() != target.serial() || source.epoch() != target.epoch())) {
      Shortcut.Step step =
          new Shortcut.Step(
              hold.hold(),
              waiter.getOwner().getAge(),
              waiter.getWaitId(),
              waiter.getSerial(),
              waiter.getMode(),
              waiter.conflictsWithHolders(),
              target);
      shortcutCounter.increment();
      joiner.addShortcut(new Shortcut(holdRound, source, List.of(step)));
    }
  }
}
