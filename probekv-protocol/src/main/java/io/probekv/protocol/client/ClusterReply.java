package io.probekv.protocol.client;

import io.probekv.protocol.cluster.BootstrapPlan;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.Inventory;
import io.probekv.protocol.feed.FeedReply;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Since;
import io.probekv.protocol.wire.Tag;
import java.util.List;

/** The result of a {@link ClusterRequest}. Tags 32 to 63. */
public sealed interface ClusterReply extends Reply {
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
}
