package io.probekv.core.placement.agent;

import io.probekv.core.placement.ActiveVersion;
import io.probekv.core.placement.map.MapRouter;
import io.probekv.core.replication.LossEpochs;
import io.probekv.core.replication.ReplicatedLog;
import io.probekv.core.replication.host.ReplicaHost;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.PlacementMessage.ChildQuery;
import io.probekv.protocol.peer.PlacementMessage.ChildReport;
import io.probekv.protocol.wire.ClusterVersions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a split that the map shows, and that an accepted loss has removed from the parent's log.
 * If the child has survived, its state is newer, and the parent discards those slots. If no member
 * of the child has a state, the parent forks it again.
 */
final class LostSplitResolver {
  /** The reports on a child to one leader of its parent. */
  private record Poll(long parentTerm, int childId, Map<Integer, ChildReport> reportsByServer) {}

  /** One poll in this many also asks the non-members, which may have missed their removal. */
  private static final int FULL_POLL_RATIO = 8;

  private final Loop loop;
  private final ReplicaHost replicas;
  private final LocalShards shards;
  private final MapRouter router;
  private final ActiveVersion activeVersion;
  private final Map<Integer, Poll> pollsByParent = new HashMap<>();

  /** Each local shard's last end slot in the map, by the loss epoch of its entry. */
  private final Map<Integer, TreeMap<Long, Integer>> mappedEndSlotsByShard = new HashMap<>();

  /** Each local shard's highest end slot in the map while this server led it, by loss epoch. */
  private final Map<Integer, Map<Long, Integer>> ledEndSlotsByShard = new HashMap<>();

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
    ShardInfo mapped = router.findGroup(parent.groupId());
    if (mapped != null) {
      mappedEndSlotsByShard
          .computeIfAbsent(mapped.id(), id -> new TreeMap<>())
          .put(LossEpochs.getEpoch(mapped.term()), mapped.endSlot());
      logServedSlots(parent, mapped.endSlot());
    }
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
      List<Integer> serverIds =
          loop.getRandom().nextInt(FULL_POLL_RATIO) == 0
              ? router.getClusterMap().servers().stream().map(ServerInfo::id).toList()
              : child.listMembers();
      serverIds.forEach(serverId -> loop.send(serverId, query));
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

  void handleQuery(int from, ChildQuery query) {
    int childId = query.childShardId();
    LocalShards.SlotRange range = shards.findRange(childId);
    ReplicaStatus status = replicas.findStatus(childId);
    loop.send(
        from,
        new ChildReport(
            query,
            range == null ? 0 : range.endSlot(),
            status == null ? 0 : status.term(),
            replicas.hasFoundRemoteState(childId)));
  }

  void handleReport(int from, ChildReport report) {
    ChildQuery query = report.query();
    ReplicaStatus parent = replicas.findStatus(query.parentShardId());
    ShardInfo child =
        parent == null || parent.term() != query.parentTerm() ? null : findLostChild(parent);
    LocalShards.SlotRange parentRange = shards.findRange(query.parentShardId());
    if (parent == null
        || child == null
        || child.id() != query.childShardId()
        || parentRange == null) {
      return;
    }
    Map<Integer, ChildReport> reports = addReport(from, report);
    if (report.endSlot() != 0 && report.endSlot() < parentRange.endSlot()) {
      // The last slots belong to a descendant of the child that this map lacks.
      router.refreshShard(child.id(), from);
    } else if (report.endSlot() != 0
        && findServedEndSlot(parent).orElse(Integer.MAX_VALUE) <= child.firstSlot()
        && !hasServedSince(parent, child, report)) {
      shards.requestSplit(query.parentShardId(), child.firstSlot(), ReplicatedLog.NO_CHILD);
    } else if (reports.keySet().containsAll(child.listMembers())
        && canForkAgain(parent, child, reports)) {
      shards.requestSplit(query.parentShardId(), child.firstSlot(), child.id());
    }
  }

  /**
   * Returns whether no state of {@code child} is newer than the parent's. A single one from before
   * the loss is not, if the parent has served its slots since: its commits were accepted as lost.
   */
  private boolean canForkAgain(
      ReplicaStatus parent, ShardInfo child, Map<Integer, ChildReport> reports) {
    List<ChildReport> states =
        reports.values().stream().filter(report -> report.endSlot() != 0).toList();
    return (states.isEmpty()
            && reports.values().stream().noneMatch(ChildReport::hasFoundRemoteState))
        || (states.size() == 1 && hasServedSince(parent, child, states.get(0)));
  }

  /** Returns whether {@code parent} had slots of {@code child} in an epoch after {@code state}. */
  private boolean hasServedSince(ReplicaStatus parent, ShardInfo child, ChildReport state) {
    long childEpoch = LossEpochs.getEpoch(state.term());
    return childEpoch < LossEpochs.getEpoch(parent.term())
        && Math.max(
                findServedEndSlot(parent).orElse(0),
                shards.findServedEndSlot(parent.groupId(), childEpoch + 1).orElse(0))
            > child.firstSlot();
  }

  /** The log passes this server's knowledge to later leaders, and keeps it across restarts. */
  private void logServedSlots(ReplicaStatus parent, int mappedEndSlot) {
    if (parent.role() != ReplicaStatus.Role.LEADER || !LossEpochs.isAfterLoss(parent.term())) {
      return;
    }
    long epoch = LossEpochs.getEpoch(parent.term());
    ledEndSlotsByShard
        .computeIfAbsent(parent.groupId(), id -> new HashMap<>())
        .merge(epoch, mappedEndSlot, Math::max);
    int endSlot = findServedEndSlot(parent).orElse(0);
    if (endSlot > shards.findServedEndSlot(parent.groupId(), epoch).orElse(0)) {
      shards.logServedSlots(parent.groupId(), epoch, endSlot);
    }
  }

  /** Returns the end of the slots that {@code parent} may have served since its loss, if known. */
  private Optional<Integer> findServedEndSlot(ReplicaStatus parent) {
    long epoch = LossEpochs.getEpoch(parent.term());
    OptionalInt logged = shards.findServedEndSlot(parent.groupId(), epoch);
    int ledEndSlot =
        ledEndSlotsByShard.getOrDefault(parent.groupId(), Map.of()).getOrDefault(epoch, 0);
    return (logged.isPresent() ? Optional.of(logged.getAsInt()) : getEndSlotAtResumption(parent))
        .map(endSlot -> Math.max(endSlot, ledEndSlot));
  }

  private Optional<Integer> getEndSlotAtResumption(ReplicaStatus parent) {
    return Optional.ofNullable(mappedEndSlotsByShard.get(parent.groupId()))
        .map(endSlots -> endSlots.lowerEntry(LossEpochs.getEpoch(parent.term())))
        .map(Map.Entry::getValue);
  }

  /** Returns the newest report of each server that has answered the same query. */
  private Map<Integer, ChildReport> addReport(int serverId, ChildReport report) {
    ChildQuery query = report.query();
    Poll poll = pollsByParent.get(query.parentShardId());
    if (poll == null
        || poll.parentTerm() != query.parentTerm()
        || poll.childId() != query.childShardId()) {
      poll = new Poll(query.parentTerm(), query.childShardId(), new HashMap<>());
      pollsByParent.put(query.parentShardId(), poll);
    }
    poll.reportsByServer().put(serverId, report);
    return poll.reportsByServer();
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
