package io.probekv.core.deadlock;

import io.probekv.core.lock.Hold;
import io.probekv.core.lock.LockOwner;
import io.probekv.core.lock.LockTable;
import io.probekv.core.lock.Waiter;
import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.WaitEdge;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Translates between one lock table and the edges that messages carry. */
final class LocalWaitGraph {
  private final int serverId;
  private final int shardId;
  private final LockTable<?> table;

  LocalWaitGraph(int serverId, int shardId, LockTable<?> table) {
    this.serverId = serverId;
    this.shardId = shardId;
    this.table = table;
  }

  WaitEdge createHolderEdge(Waiter waiter, Hold hold) {
    WaitEdge.Kind kind =
        waiter.getMode().conflictsWith(hold.getMode()) ? WaitEdge.Kind.HARD : WaitEdge.Kind.SOFT;
    return createEdge(kind, waiter, hold.getOwner(), hold.getSerial());
  }

  WaitEdge createQueueOrderEdge(Waiter waiter, Waiter earlier) {
    return createEdge(WaitEdge.Kind.QUEUE_ORDER, waiter, earlier.getOwner(), earlier.getSerial());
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
   * Describes the conflict of {@code waiter} with the hold {@code holdSerial}, or returns null if
   * there is none.
   */
  DeadlockCycle.@Nullable Member describeConflict(Waiter waiter, long holdSerial) {
    for (Hold hold : waiter.getLock().listHolds()) {
      if (hold.getSerial() == holdSerial && waiter.getMode().conflictsWith(hold.getMode())) {
        LockOwner owner = waiter.getOwner();
        return new DeadlockCycle.Member(
            owner.getTxnId(),
            owner.getLabel(),
            waiter.getLock().getKey(),
            waiter.getMode(),
            hold.getMode(),
            shardId);
      }
    }
    return null;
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
