package io.probekv.core.deadlock;

import io.probekv.core.lock.Hold;
import io.probekv.core.lock.Lock;
import io.probekv.core.lock.LockOwner;
import io.probekv.core.lock.LockTable;
import io.probekv.core.lock.Waiter;
import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.Shortcut;
import io.probekv.protocol.peer.WaitEdge;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Translates between one lock table and the edges that messages carry. */
final class LocalWaitGraph {
  private static final Comparator<Waiter> BY_OWNER_AGE =
      Comparator.comparing(
          Waiter::getOwner,
          Comparator.comparingLong(LockOwner::getAge).thenComparing(LockOwner::getTxnId));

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
    LockOwner owner = waiter.getOwner();
    return new WaitEdge(
        WaitEdge.Kind.compareModes(waiter.getMode(), hold.getMode()),
        owner.getTxnId(),
        owner.getAge(),
        waiter.getWaitId(),
        hold.getOwner().getTxnId(),
        shardId,
        serverId,
        table.getEpoch(),
        waiter.getSerial(),
        hold.getSerial());
  }

  /** Returns an id with the table's rank, which names no lock. */
  Shortcut.LockId getTableId() {
    return new Shortcut.LockId(serverId, shardId, table.getEpoch(), 0, false);
  }

  Shortcut.LockId getLockId(Lock lock) {
    Lock.Vertex vertex = lock.getVertex();
    return new Shortcut.LockId(
        serverId, shardId, table.getEpoch(), vertex.serial(), vertex.hasManyHolders());
  }

  /**
   * Returns the cycles of each upgrade of {@code lock} with the oldest, which is no victim itself,
   * and with a random older one, so that no unreachable coordinator delays all of their
   * validations.
   */
  List<List<WaitEdge>> listUpgradeCycles(Lock lock, RandomGenerator random) {
    List<Waiter> upgrades =
        lock.getWaitersAndIntents().stream()
            .filter(Waiter::isUpgrade)
            // An intent can outlast its transaction's hold.
            .filter(upgrade -> findHold(lock, upgrade.getOwner().getTxnId()) != null)
            .sorted(BY_OWNER_AGE)
            .toList();
    return IntStream.range(1, upgrades.size())
        .boxed()
        .flatMap(
            i ->
                IntStream.of(0, random.nextInt(i))
                    .distinct()
                    .mapToObj(
                        olderIndex ->
                            createUpgradeCycle(upgrades.get(i), upgrades.get(olderIndex))))
        .filter(cycle -> !cycle.isEmpty())
        .toList();
  }

  /** Returns the cycle of {@code upgrade} and the oldest other upgrade of its lock, or nothing. */
  List<WaitEdge> findUpgradeCycle(Waiter upgrade) {
    List<Waiter> others =
        upgrade.getLock().listWaiters(next -> next.getOwner() != upgrade.getOwner(), 1);
    return others.isEmpty() || !others.get(0).isUpgrade()
        ? List.of()
        : createUpgradeCycle(upgrade, others.get(0));
  }

  private List<WaitEdge> createUpgradeCycle(Waiter first, Waiter second) {
    Lock lock = first.getLock();
    Hold firstHold = Objects.requireNonNull(findHold(lock, first.getOwner().getTxnId()));
    Hold secondHold = Objects.requireNonNull(findHold(lock, second.getOwner().getTxnId()));
    return firstHold.equals(secondHold)
        ? List.of()
        : List.of(createHolderEdge(first, secondHold), createHolderEdge(second, firstHold));
  }

  private @Nullable Hold findHold(Lock lock, TxnId txnId) {
    LockOwner owner = findOwner.apply(txnId);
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
    return owner == null ? new ArrayList<>() : owner.listWaiters(waitId);
  }

  /** Returns the queued requests and the intents of one wait. */
  List<Waiter> listWaitersAndIntents(TxnId txnId, int waitId) {
    List<Waiter> waiters = listWaiters(txnId, waitId);
    waiters.addAll(table.getIntents().listIntents(txnId, waitId));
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
    return listWaitersAndIntents(edge.waiter(), edge.waitId()).stream()
        .filter(waiter -> waiter.getSerial() == edge.waiterSerial())
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns the queued waiters that {@code edge} stands for, and whose locks its blocker holds; see
   * {@link RedundantLocks}.
   */
  List<Waiter> listParallelWaiters(WaitEdge edge) {
    LockOwner owner = table.findWaitingOwner(edge.waiter());
    List<Waiter> waiters =
        owner != null && RedundantLocks.mergesWaits(owner)
            ? owner.listWaiters()
            : listWaiters(edge.waiter(), edge.waitId());
    waiters.removeIf(waiter -> findHold(waiter.getLock(), edge.blocker()) == null);
    return waiters;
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
}
