package io.probekv.protocol.client;

import io.probekv.protocol.Limits;
import io.probekv.protocol.backup.BackupJob;
import io.probekv.protocol.backup.RangeTask;
import io.probekv.protocol.cluster.BootstrapPlan;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ReleaseInfo;
import io.probekv.protocol.cluster.Resumption;
import io.probekv.protocol.cluster.ServerState;
import io.probekv.protocol.control.ShardRequest;
import io.probekv.protocol.feed.FeedRequest;
import io.probekv.protocol.snapshot.SnapshotCatalog;
import io.probekv.protocol.snapshot.SnapshotReference;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Since;
import io.probekv.protocol.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request about membership or placement. Each is idempotent. Tags 32 to 63. */
public sealed interface ClusterRequest extends Request {
  /** Asks for the server's view of the cluster. The reply is {@link ClusterReply.CurrentMap}. */
  @Tag(32)
  record GetMap() implements ClusterRequest {}

  /** The reply is {@link ClusterReply.Unassigned} or {@link ClusterReply.Assigned}. */
  @Tag(33)
  record GetIdentity() implements ClusterRequest {}

  /** Gives an unassigned server its identity. The reply is {@link ClusterReply.Assigned}. */
  @Tag(34)
  record Initialize(BootstrapPlan plan, int clusterVersion) implements ClusterRequest {}

  // Tag 35 was the join of releases before 1.0.0, and must not be reused.

  /**
   * Adds a server, or finds the member that has {@code address}. The reply is {@link
   * ClusterReply.Joined}.
   */
  @Tag(40)
  record Join(String zone, String address, ReleaseInfo release) implements ClusterRequest {
    public Join(String zone, String address) {
      this(zone, address, ReleaseInfo.getCurrent());
    }
  }

  /** Starts or cancels a drain, or starts a removal. The reply is {@link Reply.Ok}. */
  @Tag(36)
  record SetServerState(int serverId, ServerState state) implements ClusterRequest {}

  /** Makes {@code slot} the first slot of a shard. The reply is {@link Reply.Ok} once it is. */
  @Tag(37)
  record Split(int slot) implements ClusterRequest {}

  /**
   * Declares that the disk of {@code serverId}, which must be the receiver, is current. The reply
   * is {@link ClusterReply.Resumed}.
   */
  @Tag(38)
  record TrustDisk(int serverId) implements ClusterRequest {}

  /** The {@code accept-loss} of releases before 1.2.0, which is refused. */
  @Tag(39)
  record AcceptLoss(
      List<Integer> groupIds,
      @Since(value = ClusterVersions.SECOND, section = 3, ignorable = true) List<String> lossIds)
      implements ClusterRequest {}

  /**
   * A request of {@code accept-loss}. It is read before {@code upgrade finalize} too, because that
   * needs the placement group, which may be the lost one.
   */
  sealed interface LossRequest extends ClusterRequest {}

  /** The reply is {@link ClusterReply.ServerInventory}. */
  @Tag(42)
  @Since(ClusterVersions.THIRD)
  record GetInventory() implements LossRequest {}

  /**
   * Makes the receiver enter the last epoch of {@code map}, which finalizes the upgrade, and
   * execute its part of {@code resumptions}. The reply is {@link Reply.Ok} once the epoch is saved.
   */
  @Tag(43)
  @Since(ClusterVersions.THIRD)
  record StartEpoch(ClusterMap map, List<Resumption> resumptions) implements LossRequest {}

  /**
   * Raises the cluster version if every member supports {@code clusterVersion}. The reply is {@link
   * Reply.Ok} once it is at least that.
   */
  @Tag(41)
  record FinalizeUpgrade(int clusterVersion) implements ClusterRequest {}

  /** Makes a voter the leader of {@code groupId}. The reply is {@link Reply.Ok} once it is. */
  @Tag(47)
  @Since(ClusterVersions.THIRD)
  record TransferLeader(int groupId, int serverId) implements ClusterRequest {}

  /**
   * Addresses the change feed of the shard that starts at {@code firstSlot}. The reply is {@link
   * ClusterReply.Feed}.
   */
  @Tag(48)
  record Feed(int firstSlot, FeedRequest request) implements ClusterRequest {
    /** Returns whether it changes the operator's settings. */
    public boolean isAdministration() {
      return request instanceof FeedRequest.SetRetention;
    }
  }

  /**
   * Addresses the leader of the shard that starts at {@code firstSlot}. The reply is {@link
   * ClusterReply.FromShard}, or a {@link ClusterReply.Feed} that redirects.
   */
  @Tag(49)
  @Since(ClusterVersions.THIRD)
  record ToShard(int firstSlot, ShardRequest request) implements ClusterRequest {}

  /**
   * Starts a stream: the server repeats each read from the end of its last page, and pushes the
   * results as {@link ClusterReply.FeedPages}. A read's {@code maxBytes} is the credit for all its
   * pages. The stream ends after {@link #DURATION_MS}, or once a shard has used half of its credit.
   * So the server keeps nothing for a consumer that stops.
   */
  @Tag(50)
  @Since(ClusterVersions.THIRD)
  record StreamFeed(List<ShardRead> reads) implements ClusterRequest {
    public static final long DURATION_MS = 1000;
    public static final int MAX_SHARD_COUNT = 1024;

    /** A read of the shard that starts at {@code firstSlot}. */
    public record ShardRead(int firstSlot, FeedRequest.Read read) {}
  }

  /** A request about named snapshots, which the placement leader answers. */
  sealed interface SnapshotRequest extends ClusterRequest {}

  /**
   * Takes a snapshot at {@code timestamp}, or as soon as possible if that is 0. The reply is {@link
   * ClusterReply.Snapshots} with that one, once every shard has it.
   *
   * @param requestId random, and the same in every repeat
   */
  @Tag(56)
  @Since(ClusterVersions.THIRD)
  record CreateSnapshot(String name, @Fixed long requestId, long timestamp, long keepMs)
      implements SnapshotRequest {
    /** Returns a message that names an invalid component, or null. */
    public @Nullable String findProblem() {
      String problem = SnapshotReference.checkName(name);
      problem =
          problem != null
              ? problem
              : Limits.checkRange(
                  "keepMs", keepMs, SnapshotCatalog.MIN_KEEP_MS, SnapshotCatalog.MAX_KEEP_MS);
      return problem != null
          ? problem
          : Limits.checkRange("timestamp", timestamp, 0, Limits.MAX_EXPIRY_MS * 1000);
    }
  }

  /** The reply is {@link Reply.Ok} once no snapshot has both {@code name} and {@code timestamp}. */
  @Tag(57)
  @Since(ClusterVersions.THIRD)
  record DeleteSnapshot(String name, long timestamp) implements SnapshotRequest {}

  /** The reply is {@link ClusterReply.Snapshots}, oldest first. */
  @Tag(58)
  @Since(ClusterVersions.THIRD)
  record ListSnapshots() implements SnapshotRequest {}

  /**
   * A request about the servers' backup jobs. The placement leader answers with {@link
   * ClusterReply.BackupJobs}, which lists all of them except after a start.
   */
  sealed interface BackupJobRequest extends ClusterRequest {}

  /** The reply lists the job {@code id}, or an earlier one that has the same result. */
  @Tag(59)
  @Since(ClusterVersions.THIRD)
  record StartBackupJob(@Fixed long id, BackupJob.Spec spec) implements BackupJobRequest {}

  @Tag(60)
  @Since(ClusterVersions.THIRD)
  record ListBackupJobs() implements BackupJobRequest {}

  @Tag(61)
  @Since(ClusterVersions.THIRD)
  record StopBackupJob(@Fixed long id) implements BackupJobRequest {}

  /**
   * Has the receiver process those of {@code rangeIndexes} that it has not begun, or end {@code
   * task} if there are none. The reply is {@link ClusterReply.RangeProgress}. The task also ends
   * unless this is repeated.
   */
  @Tag(63)
  @Since(ClusterVersions.THIRD)
  record ProcessRanges(RangeTask task, int[] rangeIndexes) implements ClusterRequest {}
}
