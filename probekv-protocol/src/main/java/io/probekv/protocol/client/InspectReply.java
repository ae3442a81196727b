package io.probekv.protocol.client;

import io.probekv.protocol.ContentionReport;
import io.probekv.protocol.DeadlockReport;
import io.probekv.protocol.LockReport;
import io.probekv.protocol.LockWaitReport;
import io.probekv.protocol.SlowAttempt;
import io.probekv.protocol.TransactionReport;
import io.probekv.protocol.cluster.ReleaseInfo;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.cluster.ShardSize;
import io.probekv.protocol.cluster.ShardStats;
import io.probekv.protocol.cluster.SlowServer;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Since;
import io.probekv.protocol.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of an {@link InspectRequest}. Tags 64 to 95. */
public sealed interface InspectReply extends Reply {
  /**
   * The health and load of one server. CPU time and message counts start at 0 with the process.
   *
   * @param mapVersion the oldest map version of its loops
   * @param isCutOffFromPlacement whether no placement leader answers its reports
   * @param startupWait why it cannot lead at full speed since its start, or the empty string
   * @param busyPercent the recent mean utilization of its loops, or of its CPUs if that is higher
   */
  @Tag(64)
  record Status(
      int serverId,
      Version version,
      long uptimeMs,
      long processCpuNanos,
      List<MessageCount> messageCounts,
      int openTransactionCount,
      boolean isDiskFull,
      List<SlowServer> slowServers,
      List<Replica> replicas,
      @Since(value = ClusterVersions.SECOND, ignorable = true) long mapVersion,
      @Since(value = ClusterVersions.SECOND, ignorable = true) boolean isCutOffFromPlacement,
      @Since(value = ClusterVersions.THIRD, ignorable = true) String startupWait,
      @Since(value = ClusterVersions.THIRD, ignorable = true) int busyPercent)
      implements InspectReply {}

  /** A server's binary, and the cluster version that it has saved, or 0 before it has joined. */
  @Tag(80)
  record Version(ReleaseInfo release, int clusterVersion) implements InspectReply {}

  /** Locks on the shards that the server leads, most waiters first. */
  @Tag(65)
  record Locks(List<LockReport> locks) implements InspectReply {}

  /** Recent deadlocks whose victims the server coordinated, newest first. */
  @Tag(66)
  record Deadlocks(List<DeadlockReport> deadlocks) implements InspectReply {}

  /** Transactions that the server coordinates, oldest first. */
  @Tag(67)
  record Transactions(List<TransactionReport> transactions) implements InspectReply {}

  /** Answers {@link InspectRequest.Kill}. */
  @Tag(68)
  record Killed(Result result) implements InspectReply {
    /**
     * What became of the transaction. Of the answers of several loops, the first in this order
     * counts.
     */
    public enum Result {
      KILLED,
      COMMITTING,
      NOT_OPEN
    }
  }

  /** The last hour's lock waiting on the shards that the server led, most waiting first. */
  @Tag(69)
  record Contention(List<ContentionReport> keys) implements InspectReply {}

  /** Slow attempts that the server coordinated, newest first. */
  @Tag(90)
  @Since(ClusterVersions.THIRD)
  record SlowAttempts(List<SlowAttempt> attempts) implements InspectReply {}

  /** Waits on the shards that the server led, longest first. */
  @Tag(91)
  @Since(ClusterVersions.THIRD)
  record LockWaits(List<LockWaitReport> waits) implements InspectReply {}

  /**
   * Messages sent to other servers. The family is raft, shard, coordinator, detector or placement.
   */
  record MessageCount(String family, long count) {}

  /**
   * One replica. {@code stats} and {@code size} are null for the placement group, and {@code size}
   * also until the shard is first measured.
   */
  record Replica(
      ReplicaStatus status,
      @Nullable ShardStats stats,
      int lockWaiterCount,
      @Nullable ShardSize size) {
    public ShardStats.@Nullable Blocker findOldestBlocker() {
      return stats == null ? null : stats.oldestBlocker();
    }
  }
}
