package io.probekv.protocol.peer;

import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Since;
import io.probekv.protocol.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message of the deadlock detector. Tags 120 to 159. */
public sealed interface DetectorMessage extends PeerMessage {
  /** A message for the leader of a shard. Any other replica drops it. */
  sealed interface ToShard extends DetectorMessage {
    int shardId();

    @Override
    default int getRoutingKey() {
      return shardId();
    }
  }

  /** A message for the coordinator of {@code txnId}. */
  sealed interface ToCoordinator extends DetectorMessage {
    TxnId txnId();

    @Override
    default int getRoutingKey() {
      return txnId().loopIndex();
    }
  }

  /**
   * Reports that {@code txnId} blocks another transaction.
   *
   * @param isHandover it was granted a lock that already had waiters, whose probes it has not seen
   */
  @Tag(120)
  record BlockingNotice(TxnId txnId, boolean isHandover) implements ToCoordinator {}

  /** A probe whose {@code path} leads from its initiator to {@code txnId}. */
  @Tag(121)
  record HolderProbe(TxnId txnId, ProbeAttachment header, List<WaitEdge> path)
      implements ToCoordinator {}

  /**
   * A probe for one wait of {@code waiter}. The path is empty if {@code waiter} is the initiator.
   */
  @Tag(122)
  record WaiterProbe(
      int shardId, TxnId waiter, int waitId, ProbeAttachment header, List<WaitEdge> path)
      implements ToShard {}

  /** Asks for a new probe, because the cycle that the last one found may have hidden another. */
  @Tag(123)
  record RestartProbe(TxnId txnId) implements ToCoordinator {}

  /**
   * A stalled hold on {@code lock}.
   *
   * @param lock null if no waiter of the lock can block another, so that it cannot be on a cycle
   * @param inheritedAge comes from the effectively oldest waiter that the hold blocks
   */
  record BlockingHold(
      Shortcut.StalledHold hold, Shortcut.@Nullable LockId lock, InheritedAge inheritedAge) {}

  /** One period's stalled holds on one shard, whose transactions have one coordinator. */
  @Tag(124)
  record BlockingHolds(long round, List<BlockingHold> holds) implements ToCoordinator {
    @Override
    public TxnId txnId() {
      return holds.get(0).hold().txnId();
    }
  }

  /**
   * The call {@code waitId} of a transaction that has {@code holds} and blocks others.
   *
   * @param inheritedAge the least age that its holds have recently inherited
   */
  record BlockingWait(
      TxnId txnId, int waitId, InheritedAge inheritedAge, List<BlockingHold> holds) {}

  /**
   * Forwards {@link BlockingHolds} to a shard on which their transactions wait, or announces waits
   * that are in none of its lock queues.
   */
  @Tag(126)
  record BlockingWaits(
      int shardId,
      long round,
      List<BlockingWait> waits,
      @Since(value = ClusterVersions.SECOND, ignorable = true)
          List<LockIntent.Announcement> announcements)
      implements ToShard {
    public BlockingWaits(int shardId, long round, List<BlockingWait> waits) {
      this(shardId, round, waits, List.of());
    }
  }

  /** Paths whose lower-ranked end is a lock of the shard. */
  @Tag(128)
  record Shortcuts(int shardId, List<Shortcut> shortcuts) implements ToShard {}

  /**
   * A part of a dense component: locks that have too many shortcuts to join each pair.
   *
   * @param sender any lock of the sending table
   * @param receiver any lock of the receiving table
   * @param collector any lock of the highest-ranked table that the sender knows in the dense
   *     component
   * @param collectorTtlMs how long that knowledge remains valid
   * @param timedOutEpoch a collector that the sender ignores after its own reply timeout, or 0
   * @param locks the receiver's locks at which shortcuts of the dense component end
   * @param shortcuts shortcuts for the collector, which replies with an empty part
   */
  @Tag(127)
  record DenseComponentPart(
      Shortcut.LockId sender,
      Shortcut.LockId receiver,
      Shortcut.LockId collector,
      int collectorTtlMs,
      @Fixed long timedOutEpoch,
      List<Shortcut.LockId> locks,
      List<Shortcut> shortcuts)
      implements ToShard {
    @Override
    public int shardId() {
      return receiver.shardId();
    }
  }

  /** Asks that the waiter of a soft {@code edge} join the holders, or that a direct wait end. */
  @Tag(129)
  record Reorder(WaitEdge edge) implements ToShard {
    @Override
    public int shardId() {
      return edge.shardId();
    }
  }

  /**
   * Nominates {@code txnId} as the victim of {@code cycle}, whose first waiter is the initiator.
   */
  @Tag(130)
  record Nomination(TxnId txnId, List<WaitEdge> cycle) implements ToCoordinator {}

  /** Identifies one check of one validation, which the coordinator of {@code victim} runs. */
  record CheckId(TxnId victim, long validationId, int index) {}

  /**
   * Asks whether all {@code edges}, which are in one lock table, still exist and its server still
   * leads the shard. A deposed leader does not answer.
   */
  @Tag(131)
  record CheckEdges(CheckId checkId, List<WaitEdge> edges) implements ToShard {
    @Override
    public int shardId() {
      return edges.get(0).shardId();
    }
  }

  /** One unanswered lock request or prepare. */
  record Wait(TxnId txnId, int waitId) {}

  /** Asks whether all {@code waits}, which have one coordinator, are still active. */
  @Tag(132)
  record CheckWaits(CheckId checkId, List<Wait> waits) implements ToCoordinator {
    @Override
    public TxnId txnId() {
      return waits.get(0).txnId();
    }
  }

  /**
   * Answers a check.
   *
   * @param members describes each edge after a successful {@link CheckEdges}, and is empty
   *     otherwise
   * @param waitedMs the shortest time for which one of {@code members} has been queued
   */
  @Tag(133)
  record CheckResult(
      CheckId checkId, boolean isValid, List<DeadlockCycle.Member> members, long waitedMs)
      implements ToCoordinator {
    public CheckResult(CheckId checkId, boolean isValid) {
      this(checkId, isValid, List.of(), 0);
    }

    @Override
    public TxnId txnId() {
      return checkId.victim();
    }
  }
}
