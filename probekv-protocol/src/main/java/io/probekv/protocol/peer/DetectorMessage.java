package io.probekv.protocol.peer;

import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.Key;
import io.probekv.protocol.TxnId;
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
   * A blocking notice from a stalled lock, answered by {@link HolderReply}.
   *
   * @param startsProbe a waiter of the lock may be on a cycle, so the holder repeats its probe
   */
  @Tag(124)
  record HolderQuery(TxnId txnId, int shardId, Key key, boolean startsProbe)
      implements ToCoordinator {}

  /** Acknowledges a {@link HolderQuery}. Shortcuts are sent only toward a holder that waits. */
  @Tag(125)
  record HolderReply(int shardId, Key key, TxnId holder, boolean isWaiting) implements ToShard {}

  /**
   * Describes a transaction in a long wait. It is repeated until {@link WaiterStatusAck} arrives.
   */
  @Tag(126)
  record WaiterStatus(
      int shardId, TxnId waiter, int waitId, boolean blocksOthers, boolean waitsElsewhere)
      implements ToShard {}

  /** Echoes a {@link WaiterStatus} that found its wait queued. */
  @Tag(127)
  record WaiterStatusAck(TxnId txnId, int waitId, boolean blocksOthers, boolean waitsElsewhere)
      implements ToCoordinator {}

  /** A path segment, sent to its lower-ranked end {@code txnId}. */
  @Tag(128)
  record Shortcut(TxnId txnId, List<WaitEdge> path) implements ToCoordinator {}

  /** Asks that the waiter of {@code edge}, which is not hard, no longer wait for its blocker. */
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

  /** Asks whether {@code edge} still exists. */
  @Tag(131)
  record CheckEdge(CheckId checkId, WaitEdge edge) implements ToShard {
    @Override
    public int shardId() {
      return edge.shardId();
    }
  }

  /** Asks whether {@code txnId} is still active and in the wait {@code waitId}. */
  @Tag(132)
  record CheckWait(CheckId checkId, TxnId txnId, int waitId) implements ToCoordinator {}

  /**
   * Answers a check.
   *
   * @param member describes the edge after a successful {@link CheckEdge}
   * @param waitedMs how long that edge's waiter has been queued
   */
  @Tag(133)
  record CheckResult(
      CheckId checkId, boolean isValid, DeadlockCycle.@Nullable Member member, long waitedMs)
      implements ToCoordinator {
    @Override
    public TxnId txnId() {
      return checkId.victim();
    }
  }
}
