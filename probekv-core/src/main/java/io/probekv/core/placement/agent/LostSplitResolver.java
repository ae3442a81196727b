package io.probekv.core.placement.agent;

import io.probekv.core.placement.ActiveVersion;
import io.probekv.core.placement.map.MapRouter;
import io.probekv.core.replication.LossEpochs;
import io.probekv.core.replication.ReplicatedLog;
import io.probekv.core.replication.host.ReplicaHost;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.PlacementMessage.ChildQuery;
import io.probekv.protocol.peer.PlacementMessage.ChildReport;
import io.probekv.protocol.wire.ClusterVersions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a split that the map shows, and that an accepted loss has removed from the parent's log.
 * If the child has survived, its state is newer, and the parent discards those slots. If no member
 * of the child has a state, the parent forks it again.
 */
final class LostSplitResolver {
  /** The members of a child that have reported no state to one leader of its parent. */
  private record Poll(long parentTerm, int childId, Set<Integer> emptyMemberIds) {}

  private final Loop loop;
  private final ReplicaHost replicas;
  private final LocalShards shards;
  private final MapRouter router;
  private final ActiveVersion activeVersion;
  private final Map<Integer, Poll> pollsByParent = new HashMap<>();

  LostSplitResolver(
      Loop loop,
      ReplicaHost replicas,
      LocalShards shards,
      MapRouter router,
      ActiveVersion activeVersion) {
    this.loop = loop;
    this.replicas = replicas;
    this.shards = shards;
    this.router = router;
    this.activeVersion = activeVersion;
  }

  /** Returns whether the resolution depends on the current members of {@code parent}. */
  boolean isMembershipNeeded(ReplicaStatus parent) {
    return canForkWithoutPoll(parent)
        || LossEpochs.isAwaitingSecondVoter(parent.term(), parent.membership());
  }

  void repeatLostSplit(ReplicaStatus parent) {
    if (LossEpochs.isAwaitingSecondVoter(parent.term(), parent.membership())) {
      parent
          .membership()
          .learners()
          .forEach(id -> replicas.promoteLearner(parent.groupId(), id, 0));
    }
    ShardInfo child = findLostChild(parent);
    if (child == null) {
      pollsByParent.remove(parent.groupId());
    } else if (canForkWithoutPoll(parent)) {
      shards.requestSplit(parent.groupId(), child.firstSlot(), child.id());
    } else if (activeVersion.getClusterVersion() >= ClusterVersions.SECOND) {
      ChildQuery query = new ChildQuery(parent.groupId(), parent.term(), child.id());
      child.listMembers().forEach(serverId -> loop.send(serverId, query));
    }
  }

  /**
   * Returns whether {@code parent} has a lost child whose voters are all its own, in a cluster that
   * cannot poll them. A voter with a state of the child would have had the split.
   */
  private boolean canForkWithoutPoll(ReplicaStatus parent) {
    ShardInfo child = findLostChild(parent);
    return child != null
        && activeVersion.getClusterVersion() < ClusterVersions.SECOND
        && parent.membership().voters().containsAll(child.replicas());
  }

  /** Sends no report while the child's state is only on another server. */
  void handleQuery(int from, ChildQuery query) {
    LocalShards.SlotRange range = shards.findRange(query.childShardId());
    if (range != null || !replicas.hasFoundRemoteState(query.childShardId())) {
      loop.send(from, new ChildReport(query, range == null ? 0 : range.endSlot()));
    }
  }

  void handleReport(int from, ChildReport report) {
    ChildQuery query = report.query();
    ReplicaStatus parent = replicas.findStatus(query.parentShardId());
    ShardInfo child =
        parent == null || parent.term() != query.parentTerm() ? null : findLostChild(parent);
    LocalShards.SlotRange parentRange = shards.findRange(query.parentShardId());
    if (child == null || child.id() != query.childShardId() || parentRange == null) {
      return;
    }
    if (report.endSlot() >= parentRange.endSlot()) {
      shards.requestSplit(query.parentShardId(), child.firstSlot(), ReplicatedLog.NO_CHILD);
    } else if (report.endSlot() != 0) {
      // The last slots belong to a descendant of the child that this map lacks.
      router.refreshShard(child.id(), from);
    } else if (addEmptyMember(query, from).containsAll(child.listMembers())) {
      shards.requestSplit(query.parentShardId(), child.firstSlot(), child.id());
    }
  }

  /** Returns all members that have answered {@code query} without a state. */
  private Set<Integer> addEmptyMember(ChildQuery query, int serverId) {
    Poll poll = pollsByParent.get(query.parentShardId());
    if (poll == null
        || poll.parentTerm() != query.parentTerm()
        || poll.childId() != query.childShardId()) {
      poll = new Poll(query.parentTerm(), query.childShardId(), new HashSet<>());
      pollsByParent.put(query.parentShardId(), poll);
    }
    poll.emptyMemberIds().add(serverId);
    return poll.emptyMemberIds();
  }

  /** Returns the child with the highest slots, if {@code parent} leads and has lost its split. */
  private @Nullable ShardInfo findLostChild(ReplicaStatus parent) {
    if (parent.role() != ReplicaStatus.Role.LEADER || !LossEpochs.isAfterLoss(parent.term())) {
      return null;
    }
    LocalShards.SlotRange range = shards.findRange(parent.groupId());
    if (range == null) {
      return null;
    }
    ShardInfo child = router.getClusterMap().findShard(range.endSlot() - 1);
    return child.id() != parent.groupId() ? child : null;
  }
}
