package io.probekv.core.deadlock;

import io.micrometer.core.instrument.Counter;
import io.probekv.core.runtime.Interval;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.DetectorMessage.BlockingHold;
import io.probekv.protocol.peer.DetectorMessage.BlockingWait;
import io.probekv.protocol.peer.InheritedAge;
import io.probekv.protocol.peer.Shortcut;
import io.probekv.protocol.peer.Shortcut.LockId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Passes each stalled hold to the shards on which its transaction may be in a lock queue.
 *
 * <p>That costs a shortcut for each pair of a hold and a wait. So a high-degree transaction, which
 * has many stalled holds or waits on many shards, gets a vertex of its own: a virtual lock that it
 * both waits for and holds. Once a period, each stalled hold becomes a shortcut to that vertex, and
 * only the virtual hold is passed on. {@link Shortcuts#listEdges} omits the virtual wait and hold.
 */
final class HoldForwarder {
  /**
   * Each stalled hold of a low-degree transaction costs a shortcut for every key that it waits for.
   */
  private static final int MAX_LOW_DEGREE_HOLD_COUNT = 2;

  /** It also costs a message to every shard on which the transaction waits. */
  private static final int MAX_LOW_DEGREE_WAIT_COUNT = 8;

  private final Loop loop;
  private final Counter shortcutCounter;
  private final Function<TxnId, @Nullable TrackedTransaction> findTransaction;
  private final Consumer<DetectorMessage.ToShard> sendToShard;
  private final Interval flushInterval = new Interval(DetectorLimits.REFRESH_INTERVAL_MS);
  private final Map<TrackedTransaction, List<BlockingHold>> highDegreeHolds = new LinkedHashMap<>();
  private long highDegreeRound;

  HoldForwarder(
      Loop loop,
      Function<TxnId, @Nullable TrackedTransaction> findTransaction,
      Consumer<DetectorMessage.ToShard> sendToShard) {
    this.loop = loop;
    this.shortcutCounter = Shortcuts.getSentCounter(loop);
    this.findTransaction = findTransaction;
    this.sendToShard = sendToShard;
  }

  void handleHolds(DetectorMessage.BlockingHolds blocking) {
    Map<TrackedTransaction, List<BlockingHold>> lowDegreeHolds = new LinkedHashMap<>();
    long period = loop.getMonotonicMs() / DetectorLimits.REFRESH_INTERVAL_MS;
    for (BlockingHold hold : blocking.holds()) {
      TrackedTransaction txn = findTransaction.apply(hold.hold().txnId());
      if (txn != null) {
        txn.isBlocker = true;
        txn.isInWaitChain |= hold.lock() != null && hold.hold().mode() != LockMode.ADD;
        txn.recordInheritedAge(period, hold.inheritedAge());
        if (hold.lock() != null && txn.countStalledHold(period) > MAX_LOW_DEGREE_HOLD_COUNT) {
          txn.hasManyStalledHolds = true;
        }
        boolean hasHighDegree =
            txn.hasManyStalledHolds || txn.countPendingWaits() > MAX_LOW_DEGREE_WAIT_COUNT;
        (hasHighDegree ? highDegreeHolds : lowDegreeHolds)
            .computeIfAbsent(txn, unused -> new ArrayList<>(1))
            .add(hold);
      }
    }
    highDegreeRound = Math.max(highDegreeRound, blocking.round());
    sendHolds(lowDegreeHolds, blocking.round(), false);
  }

  void tick() {
    if (!highDegreeHolds.isEmpty() && flushInterval.tryStart(loop.getMonotonicMs())) {
      sendHolds(highDegreeHolds, highDegreeRound++, true);
      highDegreeHolds.clear();
    }
  }

  int getTransactionCount() {
    return highDegreeHolds.size();
  }

  private void sendHolds(
      Map<TrackedTransaction, List<BlockingHold>> holdsByTxn, long round, boolean haveHighDegree) {
    Map<Integer, List<BlockingWait>> waitsByShard = new LinkedHashMap<>();
    ShortcutOutbox outbox = new ShortcutOutbox(loop);
    holdsByTxn.forEach(
        (txn, holds) -> {
          List<PendingWait> waits = selectWaits(txn, holds);
          holds.removeIf(hold -> hold.lock() == null);
          List<BlockingHold> forwardedHolds =
              haveHighDegree && !holds.isEmpty() && !waits.isEmpty()
                  ? List.of(linkToVertex(txn, holds, round, outbox))
                  : holds;
          for (PendingWait wait : waits) {
            waitsByShard
                .computeIfAbsent(wait.shardId, unused -> new ArrayList<>())
                .add(
                    new BlockingWait(
                        txn.getTxnId(), wait.waitId, txn.getInheritedAge(), forwardedHolds));
          }
        });
    outbox.flushShortcuts();
    waitsByShard.forEach(
        (shardId, waits) ->
            sendToShard.accept(new DetectorMessage.BlockingWaits(shardId, round, waits)));
  }

  /** Returns the waits of {@code txn} that may be in a lock queue. */
  private static List<PendingWait> selectWaits(TrackedTransaction txn, List<BlockingHold> holds) {
    List<PendingWait> waits = txn.listPendingWaits();
    // Most of many calls are not queued, and the holders of a counter usually wait for replication.
    if (waits.size() > MAX_LOW_DEGREE_WAIT_COUNT
        || (txn.hasSentPrepares
            && holds.stream().allMatch(hold -> hold.hold().mode() == LockMode.ADD))) {
      waits.removeIf(wait -> !wait.isReportedQueued);
    }
    return waits;
  }

  /**
   * Adds a shortcut from the lock of each of {@code holds} to the vertex of {@code txn}, and
   * returns the virtual hold on that vertex.
   */
  private BlockingHold linkToVertex(
      TrackedTransaction txn, List<BlockingHold> holds, long round, ShortcutOutbox outbox) {
    LockId vertex = selectVertex(txn.vertex, holds);
    txn.vertex = vertex;
    for (BlockingHold hold : holds) {
      Shortcut.Step step =
          new Shortcut.Step(
              hold.hold(), txn.getAge(), 0, vertex.serial(), LockMode.EXCLUSIVE, true, vertex);
      outbox.addShortcut(new Shortcut(round, getLock(hold), List.of(step)));
    }
    shortcutCounter.increment(holds.size());
    return new BlockingHold(
        new Shortcut.StalledHold(txn.getTxnId(), vertex.serial(), LockMode.EXCLUSIVE),
        vertex,
        InheritedAge.NONE);
  }

  /**
   * Returns a vertex in a table that has just reported one of {@code holds}, so it is reachable.
   */
  private static LockId selectVertex(@Nullable LockId previous, List<BlockingHold> holds) {
    if (previous != null
        && holds.stream().anyMatch(hold -> getLock(hold).epoch() == previous.epoch())) {
      return previous;
    }
    return getLock(holds.get(0)).createTransactionVertex(holds.get(0).hold());
  }

  private static LockId getLock(BlockingHold hold) {
    return Objects.requireNonNull(hold.lock());
  }
}
