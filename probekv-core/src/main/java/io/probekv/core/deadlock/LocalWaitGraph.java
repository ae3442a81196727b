package io.probekv.core.deadlock;

import io.probekv.core.lock.Hold;
import io.probekv.core.lock.Lock;
import io.probekv.core.lock.LockOwner;
import io.probekv.core.lock.LockTable;
import io.probekv.core.lock.Waiter;
import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.WaitEdge;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Translates between one lock table and the edges that messages carry. */
final class LocalWaitGraph {
  private final int serverId;
  private final int shardId;
  private final LockTable<?> table;
  private final Function<TxnId, @Nullable LockOwner> findOwner;

  LocalWaitGraph(
      int serverId,
      int shardId,
      LockTable<?> table,
      Function<TxnId, @Nullable LockOwner> findOwner) {
    this.serverId = serverId;
    this.shardId = shardId;
    this.table = table;
    this.findOwner = findOwner;
  }

  WaitEdge createHolderEdge(Waiter waiter, Hold hold) {
    WaitEdge.Kind kind =
        waiter.getMode().conflictsWith(hold.getMode()) ? WaitEdge.Kind.HARD : WaitEdge.Kind.SOFT;
    return createEdge(kind, waiter, hold.getOwner(), hold.getSerial());
  }

  WaitEdge createQueueOrderEdge(Waiter waiter, Waiter earlier) {
    return createEdge(WaitEdge.Kind.QUEUE_ORDER, waiter, earlier.getOwner(), earlier.getSerial());
  }

  @Nullable LockOwner findOwner(TxnId txnId) {
    return findOwner.apply(txnId);
  }

  @Nullable Hold findHold(Lock lock, TxnId txnId) {
    LockOwner owner = findOwner(txnId);
    return owner == null ? null : lock.findHold(owner);
  }

  /**
   * Returns the edge from {@code waiter} to the last waiter of {@code path} that holds its lock, or
   * null.
   */
  @Nullable WaitEdge findClosingEdge(Waiter waiter, List<WaitEdge> path) {
    for (int i = path.size() - 1; i >= 0; i--) {
      Hold hold = findHold(waiter.getLock(), path.get(i).waiter());
      if (hold != null && hold.getOwner() != waiter.getOwner()) {
        return createHolderEdge(waiter, hold);
      }
    }
    return null;
  }

  /** Returns the queued requests of one wait. */
  List<Waiter> listWaiters(TxnId txnId, int waitId) {
    LockOwner owner = table.findWaitingOwner(txnId);
    List<Waiter> waiters = owner == null ? new ArrayList<>() : owner.listWaiters();
    waiters.removeIf(waiter -> waiter.getWaitId() != waitId);
    return waiters;
  }

  /**
   * Returns the waiter of {@code edge}, or null if it has left the queue or belongs to another
   * table.
   */
  @Nullable Waiter findWaiter(WaitEdge edge) {
    if (edge.epoch() != table.getEpoch()) {
      return null;
    }
    return listWaiters(edge.waiter(), edge.waitId()).stream()
        .filter(waiter -> waiter.getSerial() == edge.waiterSerial())
        .findFirst()
        .orElse(null);
  }

  /**
   * Describes the conflict of {@code waiter} with the hold that {@code edge} names, or returns null
   * if there is none.
   */
  DeadlockCycle.@Nullable Member describeConflict(Waiter waiter, WaitEdge edge) {
    Hold hold = findHold(waiter.getLock(), edge.blocker());
    if (hold == null
        || hold.getSerial() != edge.blockerSerial()
        || !waiter.getMode().conflictsWith(hold.getMode())) {
      return null;
    }
    LockOwner owner = waiter.getOwner();
    return new DeadlockCycle.Member(
        owner.getTxnId(),
        owner.getLabel(),
        waiter.getLock().getKey(),
        waiter.getMode(),
        hold.getMode(),
        shardId);
  }

  private WaitEdge createEdge(
      WaitEdge.Kind kind, Waiter waiter, LockOwner blocker, long blockerSerial) {
    LockOwner owner = waiter.getOwner();
    return new WaitEdge(
        kind,
        owner.getTxnId(),
        owner.getAge(),
        waiter.getWaitId(),
        blocker.getTxnId(),
        shardId,
        serverId,
        table.getEpoch(),
        waiter.getSerial(),
        blockerSerial);
  }
}
