package io.probekv.core.node;

import io.probekv.core.placement.agent.Placement;
import io.probekv.core.replication.host.ReplicaHost;
import io.probekv.core.runtime.Loop;
import io.probekv.core.shard.ShardHost;
import io.probekv.core.txn.Coordinator;
import io.probekv.protocol.FailureReason;
import io.probekv.protocol.cluster.ReplicaStatus;

/**
 * Prepares one loop's shutdown: refuses new transactions, lets lock holders finish, and transfers
 * leaderships.
 */
final class Handover {
  private static final long HANDOVER_POLL_MS = 20;

  /**
   * How long a shutdown waits for earlier lock holders. The rest of its 5 s is for the transfers.
   */
  private static final long HOLDER_TIMEOUT_MS = 3_500;

  private final Loop loop;
  private final Coordinator coordinator;
  private final ShardHost shardHost;
  private final Placement placement;
  private final ReplicaHost replicaHost;
  private final Runnable onDone;

  Handover(
      Loop loop,
      Coordinator coordinator,
      ShardHost shardHost,
      Placement placement,
      ReplicaHost replicaHost,
      Runnable onDone) {
    this.loop = loop;
    this.coordinator = coordinator;
    this.shardHost = shardHost;
    this.placement = placement;
    this.replicaHost = replicaHost;
    this.onDone = onDone;
  }

  void start() {
    coordinator.startDraining(FailureReason.SHUTTING_DOWN, "is shutting down");
    awaitLockHolders(loop.getMonotonicMs());
  }

  /**
   * A transfer drops the locks of unprepared transactions, so it starts after those of {@code
   * startMs} have ended.
   */
  private void awaitLockHolders(long startMs) {
    if (loop.getMonotonicMs() - startMs < HOLDER_TIMEOUT_MS
        && shardHost.getShards().stream().anyMatch(shard -> shard.hasEarlierLockHolder(startMs))) {
      loop.schedule(HANDOVER_POLL_MS, () -> awaitLockHolders(startMs));
      return;
    }
    placement.markStopping();
    replicaHost.startHandover();
    pollHandover();
  }

  private void pollHandover() {
    boolean hasTransferableLeadership =
        replicaHost.getStatuses().stream()
            .anyMatch(
                status ->
                    status.role() == ReplicaStatus.Role.LEADER
                        && status.membership().voters().size() > 1);
    boolean isDone = !hasTransferableLeadership && coordinator.getOpenTransactionCount() == 0;
    loop.schedule(HANDOVER_POLL_MS, isDone ? onDone : this::pollHandover);
  }
}
