package io.probekv.core.placement.agent;

import io.probekv.core.placement.group.PlacementGroup;
import io.probekv.core.placement.map.MapRouter;
import io.probekv.core.placement.report.RateMeter;
import io.probekv.core.replication.EmptyGroup;
import io.probekv.core.replication.LossEpochs;
import io.probekv.core.replication.host.ReplicaHost;
import io.probekv.core.runtime.Interval;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.protocol.peer.PlacementMessage.GroupReport;
import io.probekv.protocol.peer.RaftMessage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Describes one loop's replicas for the map, and executes the placement leader's directives on
 * them.
 */
final class ReplicaAgent {
  /** A target that the placement leader stops repeating is abandoned. */
  private static final long TARGET_TIMEOUT_MS = 2_000;

  private static final long ORPHAN_CHECK_INTERVAL_MS = 2_000;

  /** A replica that has no state at two checks in a row is not about to be forked. */
  private static final long MISSING_CHECK_INTERVAL_MS = 1_000;

  private static final long LEARNER_TIMEOUT_MS = 30_000;
  private static final long DECLINE_PERIOD_MS = 30_000;

  private record Target(List<Integer> replicas, long deadlineMs) {}

  private final Loop loop;
  private final ReplicaHost replicas;
  private final LocalShards shards;
  private final MapRouter router;
  private final IntPredicate isIneligibleLeader;
  private final Map<Integer, Target> targets = new TreeMap<>();
  private final Map<Integer, RateMeter> rateMeters = new HashMap<>();
  private final Map<Integer, Long> orphanedSinceMs = new HashMap<>();
  private final Map<Integer, Long> firstDeclineMs = new HashMap<>();
  private final Interval missingCheckInterval = new Interval(MISSING_CHECK_INTERVAL_MS);
  private Set<Integer> missingGroupIds = Set.of();

  ReplicaAgent(
      Loop loop,
      ReplicaHost replicas,
      LocalShards shards,
      MapRouter router,
      IntPredicate isIneligibleLeader) {
    this.isIneligibleLeader = isIneligibleLeader;
    this.loop = loop;
    this.replicas = replicas;
    this.shards = shards;
    this.router = router;
  }

  /** Returns what a replica knows of its group, or null if it has no state yet. */
  @Nullable ShardInfo describeGroup(ReplicaStatus status) {
    LocalShards.SlotRange range =
        status.groupId() == ClusterMap.PLACEMENT_GROUP_ID
            ? new LocalShards.SlotRange(0, 0)
            : shards.findRange(status.groupId());
    Membership members = status.committedMembership();
    if (range == null || members.voters().isEmpty()) {
      return null;
    }
    boolean isLeaderKnown = status.leaderId() != 0;
    return new ShardInfo(
        status.groupId(),
        range.firstSlot(),
        range.endSlot(),
        members.voters(),
        isLeaderKnown ? status.leaderId() : members.voters().get(0),
        members.learners(),
        getConfigVersion(status),
        isLeaderKnown ? status.term() : status.term() - status.term() % LossEpochs.TERM_COUNT);
  }

  /** Only a leader's membership is certain to be from the epoch of its term. */
  private static long getConfigVersion(ReplicaStatus status) {
    return LossEpochs.encodeVersion(
        status.role() == ReplicaStatus.Role.LEADER ? status.term() : 0,
        status.committedMembership().index());
  }

  /**
   * Returns how long the loop's oldest checkpoint write or read of keys has waited for the store.
   */
  long getStoreStallMs() {
    return Math.max(replicas.getCheckpointWriteAgeMs(), shards.getReadAgeMs());
  }

  /** Returns the report of a group that this loop leads, or null for any other. */
  @Nullable GroupReport createReport(ReplicaStatus status, ShardInfo group) {
    if (status.role() != ReplicaStatus.Role.LEADER) {
      rateMeters.remove(group.id());
      return null;
    }
    long nowMs = loop.getMonotonicMs();
    LongSupplier commitCount = () -> shards.getCommitCount(group.id());
    RateMeter meter =
        rateMeters.computeIfAbsent(group.id(), id -> new RateMeter(nowMs, commitCount.getAsLong()));
    return new GroupReport(
        group,
        meter.measureRate(nowMs, commitCount),
        listCurrentVoters(status),
        listUnresponsiveLearners(status));
  }

  private static List<Integer> listUnresponsiveLearners(ReplicaStatus status) {
    return status.followers().stream()
        .filter(follower -> follower.replyAgeMs() >= LEARNER_TIMEOUT_MS)
        .map(ReplicaStatus.Follower::serverId)
        .filter(status.membership()::isLearner)
        .toList();
  }

  private static List<Integer> listCurrentVoters(ReplicaStatus status) {
    List<Integer> voters = new ArrayList<>(List.of(status.serverId()));
    for (ReplicaStatus.Follower follower : status.followers()) {
      if (follower.isCaughtUp() && status.membership().isVoter(follower.serverId())) {
        voters.add(follower.serverId());
      }
    }
    return voters;
  }

  void handleDirective(PlacementMessage.Directive directive) {
    ReplicaStatus status = replicas.findStatus(directive.groupId());
    if (status == null || status.role() != ReplicaStatus.Role.LEADER) {
      return;
    }
    if (directive instanceof PlacementMessage.Reconfigure change
        && change.configVersion() == getConfigVersion(status)) {
      if (change.targetReplicas().stream()
          .anyMatch(id -> router.getClusterMap().findServer(id) == null)) {
        router.reportStaleMap();
        return;
      }
      targets.put(
          change.groupId(),
          new Target(change.targetReplicas(), loop.getMonotonicMs() + TARGET_TIMEOUT_MS));
      advanceReconfiguration(status);
    } else if (directive instanceof PlacementMessage.TransferLeader transfer
        && transfer.term() == status.term()
        && !shouldDeclineTransfer(transfer.groupId())) {
      replicas.transferLeadership(transfer.groupId(), transfer.targetServerId());
    } else if (directive instanceof PlacementMessage.SplitShard split) {
      shards.requestSplit(split.groupId(), split.splitSlot(), split.childShardId());
    }
  }

  /**
   * A large lock load can itself cause the transfer, which would abort its holders and only move
   * the load. The planner asks again. After each period of declines, one as long has none.
   */
  private boolean shouldDeclineTransfer(int groupId) {
    if (!shards.hasLargeLockLoad(groupId)) {
      return false;
    }
    long nowMs = loop.getMonotonicMs();
    long startMs =
        firstDeclineMs.merge(
            groupId, nowMs, (first, now) -> now - first < 2 * DECLINE_PERIOD_MS ? first : now);
    return nowMs - startMs < DECLINE_PERIOD_MS;
  }

  /**
   * Takes the next step toward the group's target, if it has one: add, promote, transfer, remove.
   */
  void advanceReconfiguration(ReplicaStatus status) {
    int groupId = status.groupId();
    Target target = targets.get(groupId);
    if (target == null
        || status.role() != ReplicaStatus.Role.LEADER
        || loop.getMonotonicMs() >= target.deadlineMs()) {
      targets.remove(groupId);
      return;
    }
    Membership members = status.membership();
    int surplusLearnerId = findFirstNotIn(members.learners(), target.replicas());
    int missingVoterId = findFirstNotIn(target.replicas(), members.voters());
    List<Integer> jointSuccessor = chooseJointSuccessor(status, target.replicas());
    int successorId = findFirstNotIn(listCurrentVoters(status), List.of(status.serverId()));
    if (successorId != 0 && listUnresponsiveLearners(status).contains(surplusLearnerId)) {
      // The successor removes the learner, and may reach it if the move is repeated.
      replicas.transferLeadership(groupId, successorId);
    } else if (surplusLearnerId != 0) {
      replicas.removeMember(groupId, surplusLearnerId);
    } else if (missingVoterId == 0) {
      removeSurplusVoter(status, target.replicas());
    } else if (!jointSuccessor.isEmpty()) {
      // A further promotion would pass through four voters that need three, of which two share a
      // zone.
      removeSurplusVoter(status, jointSuccessor);
    } else if (!router.getClusterMap().isActive(missingVoterId)) {
      // The drain command relies on this refusal. The map may also lack a drain's cancellation.
      router.reportStaleMap();
    } else if (members.isMember(missingVoterId)) {
      replicas.promoteLearner(
          groupId, missingVoterId, findFirstNotIn(members.voters(), target.replicas()));
    } else {
      replicas.addLearner(groupId, missingVoterId);
    }
  }

  /**
   * Returns a joint membership's voters without one that neither stays nor is in {@code
   * targetReplicas}, preferably one that does not keep up. Returns none if there is no such voter.
   */
  private static List<Integer> chooseJointSuccessor(
      ReplicaStatus status, List<Integer> targetReplicas) {
    Membership members = status.membership();
    return members.voters().stream()
        .filter(
            id ->
                members.isJoint()
                    && !members.stayingVoters().contains(id)
                    && !targetReplicas.contains(id))
        .min(Comparator.comparing(listCurrentVoters(status)::contains))
        .map(removedId -> members.voters().stream().filter(id -> !id.equals(removedId)).toList())
        .orElse(List.of());
  }

  private void removeSurplusVoter(ReplicaStatus status, List<Integer> targetReplicas) {
    int surplusVoterId = findFirstNotIn(status.membership().voters(), targetReplicas);
    List<Integer> currentTargets = new ArrayList<>(targetReplicas);
    currentTargets.retainAll(listCurrentVoters(status));
    if (surplusVoterId == 0 || currentTargets.size() <= targetReplicas.size() / 2) {
      return;
    }
    if (surplusVoterId == status.serverId()) {
      // The sort is stable, so the last of the fit voters succeeds.
      currentTargets.sort(Comparator.comparing(id -> !isIneligibleLeader.test(id)));
      replicas.transferLeadership(status.groupId(), currentTargets.get(currentTargets.size() - 1));
    } else {
      replicas.removeMember(status.groupId(), surplusVoterId);
    }
  }

  private static int findFirstNotIn(List<Integer> serverIds, List<Integer> excluded) {
    return serverIds.stream().filter(id -> !excluded.contains(id)).findFirst().orElse(0);
  }

  /**
   * Starts the recovery of each group that the map assigns to this loop, and that has no state
   * here. Usually a member's message does that first, but no member may have a replica left.
   */
  void createMissingReplicas() {
    if (!missingCheckInterval.tryStart(loop.getMonotonicMs())) {
      return;
    }
    Set<Integer> previousIds = missingGroupIds;
    missingGroupIds = new HashSet<>();
    for (ShardInfo group : router.getClusterMap().listGroups()) {
      if (isAssignedGroup(loop, group) && !hasState(group.id())) {
        missingGroupIds.add(group.id());
        if (previousIds.contains(group.id())) {
          replicas.createReplica(group.id(), group.listMembers());
        }
      }
    }
  }

  private boolean hasState(int groupId) {
    ReplicaStatus status = replicas.findStatus(groupId);
    return status != null && status.appliedIndex() > 0;
  }

  static boolean isAssignedGroup(Loop loop, ShardInfo group) {
    return group.id() % loop.getLoopCount() == loop.getLoopIndex()
        && group.hasMember(loop.getServerId());
  }

  @Nullable EmptyGroup createEmptyGroup(int groupId) {
    if (groupId == ClusterMap.PLACEMENT_GROUP_ID) {
      ClusterMap map = router.getClusterMap();
      return new EmptyGroup(PlacementGroup.KEY_RANGES, PlacementGroup.createInitialState(map));
    }
    ShardInfo shard = router.findGroup(groupId);
    return shard == null ? null : shards.createEmptyGroup(shard);
  }

  /**
   * Asks the map's members about a replica that may have missed its removal. The map proves neither
   * the removal nor that another copy exists, so only their answer deletes it.
   */
  void checkIfOrphaned(ReplicaStatus status) {
    ShardInfo group = router.findGroup(status.groupId());
    if (group == null || group.hasMember(status.serverId()) || status.leaderId() != 0) {
      orphanedSinceMs.remove(status.groupId());
    } else if (loop.getMonotonicMs()
            - orphanedSinceMs.computeIfAbsent(group.id(), id -> loop.getMonotonicMs())
        >= ORPHAN_CHECK_INTERVAL_MS) {
      orphanedSinceMs.remove(group.id());
      for (int serverId : group.listMembers()) {
        loop.send(serverId, new RaftMessage.MembershipCheck(group.id(), 0));
      }
    }
  }

  void forgetGroup(int groupId) {
    targets.remove(groupId);
    rateMeters.remove(groupId);
    firstDeclineMs.remove(groupId);
    orphanedSinceMs.remove(groupId);
  }
}
