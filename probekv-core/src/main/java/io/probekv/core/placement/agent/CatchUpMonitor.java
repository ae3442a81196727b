package io.probekv.core.placement.agent;

import io.probekv.core.placement.report.LoopMeter;
import io.probekv.core.replication.host.ReplicaHost;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ReplicaStatus;
import org.jspecify.annotations.Nullable;

/**
 * Finds when one loop's replicas have first caught up after a start, and how busy they then are.
 */
final class CatchUpMonitor {
  /** A shard whose leader is still unknown after this long is unavailable, and is not awaited. */
  private static final long LEADER_TIMEOUT_MS = 5_000;

  private static final long MAX_BACKLOG_ENTRIES = 1024;

  enum Progress {
    BEHIND,
    IDLE,
    BUSY
  }

  private final Loop loop;
  private final ReplicaHost replicas;
  private final LocalShards shards;
  private final long startMs;
  private boolean hasCaughtUp;
  private long sampleMs;
  private long sampleCommitCount;

  CatchUpMonitor(Loop loop, ReplicaHost replicas, LocalShards shards) {
    this.loop = loop;
    this.replicas = replicas;
    this.shards = shards;
    startMs = loop.getMonotonicMs();
  }

  /** The period in which the replicas catch up counts as behind, since its rate is not the load. */
  Progress measureProgress(ClusterMap map) {
    long commitCount =
        replicas.getStatuses().stream()
            .filter(status -> status.groupId() != ClusterMap.PLACEMENT_GROUP_ID)
            .mapToLong(status -> shards.getCommitCount(status.groupId()))
            .sum();
    boolean isBusy =
        1000 * (commitCount - sampleCommitCount)
            > LoopMeter.BUSY_COMMITS_PER_SECOND * (loop.getMonotonicMs() - sampleMs);
    sampleMs = loop.getMonotonicMs();
    sampleCommitCount = commitCount;
    if (hasCaughtUp) {
      return isBusy ? Progress.BUSY : Progress.IDLE;
    }
    hasCaughtUp =
        map.shards().stream()
            .filter(shard -> ReplicaAgent.isAssignedGroup(loop, shard))
            .noneMatch(shard -> isBehind(replicas.findStatus(shard.id())));
    return Progress.BEHIND;
  }

  private boolean isBehind(@Nullable ReplicaStatus status) {
    if (status == null || status.leaderId() == 0) {
      return loop.getMonotonicMs() - startMs < LEADER_TIMEOUT_MS;
    }
    return status.role() == ReplicaStatus.Role.RECOVERING
        || (status.role() == ReplicaStatus.Role.FOLLOWER
            && (!status.waitReason().isEmpty()
                || status.commitIndex() - status.appliedIndex() > MAX_BACKLOG_ENTRIES));
  }
}
