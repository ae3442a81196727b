package io.probekv.protocol.client;

import io.probekv.protocol.SnapshotInfo;
import io.probekv.protocol.backup.BackupJob;
import io.probekv.protocol.backup.RangeTask;
import io.probekv.protocol.cluster.BootstrapPlan;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.Inventory;
import io.probekv.protocol.control.ShardResult;
import io.probekv.protocol.feed.FeedReply;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Since;
import io.probekv.protocol.wire.Tag;
import java.util.List;

/** The result of a {@link ClusterRequest}. Tags 32 to 63. */
public sealed interface ClusterReply extends Reply {
  /** Returns the answer of a server that does not lead a shard. {@code leaderId} may be 0. */
  static Reply createRedirect(int leaderId) {
    return new Feed(new FeedReply.Redirect(leaderId));
  }

  /** Returns whether the request of {@code reply} will get another one. */
  static boolean isPartial(Reply reply) {
    return reply instanceof FeedPages push && !push.isLast();
  }

  /** Returns the size of the change feed's entries in {@code reply}. */
  static long computePageBytes(Reply reply) {
    if (reply instanceof FeedPages push) {
      return push.pages().stream().mapToLong(page -> page.reply().computePageBytes()).sum();
    }
    return reply instanceof Feed feed ? feed.reply().computePageBytes() : 0;
  }

  /** The cluster as the server {@code serverId} knows it. */
  @Tag(32)
  record CurrentMap(int serverId, ClusterMap map) implements ClusterReply {}

  /**
   * The server belongs to no cluster yet. See {@link BootstrapPlan} for {@code nonce}.
   *
   * @param unconfirmedSeeds the server's seeds, which may belong to a cluster
   */
  @Tag(33)
  record Unassigned(
      String zone,
      String address,
      @Fixed long nonce,
      List<String> unconfirmedSeeds,
      @Since(value = ClusterVersions.THIRD, ignorable = true) boolean isStandalone)
      implements ClusterReply {}

  /**
   * The server belongs to the cluster that {@code plan} initialized. {@code nonce} identifies its
   * process.
   */
  @Tag(34)
  record Assigned(BootstrapPlan plan, @Fixed long nonce) implements ClusterReply {}

  /** The joining server is the member {@code serverId} of {@code map}. */
  @Tag(35)
  record Joined(int serverId, ClusterMap map) implements ClusterReply {}

  /**
   * The replicas of {@code groupIds} stopped waiting. Those of {@code refusedGroupIds} still wait.
   */
  @Tag(36)
  record Resumed(List<Integer> groupIds, List<Integer> refusedGroupIds) implements ClusterReply {}

  @Tag(37)
  @Since(ClusterVersions.THIRD)
  record ServerInventory(Inventory inventory) implements ClusterReply {}

  /** The answer to a request about the change feed. */
  @Tag(48)
  record Feed(FeedReply reply) implements ClusterReply {}

  @Tag(49)
  @Since(ClusterVersions.THIRD)
  record FromShard(ShardResult result) implements ClusterReply {}

  /** A push of a {@link ClusterRequest.StreamFeed}. */
  @Tag(50)
  @Since(ClusterVersions.THIRD)
  record FeedPages(List<ShardPage> pages, boolean isLast) implements ClusterReply {
    /** The next result of the shard that starts at {@code firstSlot}. */
    public record ShardPage(int firstSlot, FeedReply reply) {
      /** Returns false if the stream has no further page of the shard. */
      public boolean continuesStream() {
        return reply instanceof FeedReply.Result result
            && result.page() != null
            && !result.isTruncated();
      }
    }
  }

  @Tag(56)
  @Since(ClusterVersions.THIRD)
  record Snapshots(List<SnapshotInfo> snapshots) implements ClusterReply {}

  @Tag(57)
  @Since(ClusterVersions.THIRD)
  record BackupJobs(List<BackupJob> jobs) implements ClusterReply {}

  /**
   * What one server has done for a task so far.
   *
   * @param delay why it has waited since the last reply, or empty
   */
  @Tag(58)
  @Since(ClusterVersions.THIRD)
  record RangeProgress(List<RangeTask.Result> results, long keyCount, String delay)
      implements ClusterReply {}
}
