package io.probekv.core.replication.recovery;

import io.probekv.core.replication.EmptyGroup;
import io.probekv.core.replication.LossEpochs;
import io.probekv.core.replication.apply.AppliedState;
import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.state.HardStateStore;
import io.probekv.core.replication.state.RaftLog;
import io.probekv.core.replication.state.RecoveryStatus;
import io.probekv.core.replication.state.ReplicaState;
import io.probekv.core.replication.stream.LogReceiver;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.cluster.PossibleLosses;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.LogPosition;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.RaftMessage.DiskState;
import io.probekv.protocol.peer.RaftMessage.RecoveryReply;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The part of a {@link Recovery} that detects that no member has a copy of the group and, once an
 * operator accepts that, recreates it from the newest retained copy, or else as an {@link
 * EmptyGroup}.
 *
 * <p>Only the map still describes such a group. All members must agree on its slots and voters, so
 * that exactly one of them creates the state. The others receive it as a snapshot. See
 * journal/decisions/accept-loss.md.
 */
final class TotalLoss {
  private static final Logger LOGGER = LoggerFactory.getLogger(TotalLoss.class);

  private final HostContext context;
  private final int groupId;
  private final RaftLog log;
  private final HardStateStore hardStateStore;
  private final RecoveryStatus recoveryStatus;
  private final AppliedState appliedState;
  private final LogReceiver receiver;
  private final CopySearch copySearch;

  /** A view of the recovery's replies. */
  private final Map<Integer, RecoveryReply> replies;

  /** The map entry of each member that has reported that it has no copy. */
  private final Map<Integer, ShardInfo> groupsByServer = new HashMap<>();

  private boolean isAccepted;
  private CopySearch.@Nullable Holder acceptedHolder;
  private boolean isInstalling;

  TotalLoss(
      ReplicaState state,
      AppliedState appliedState,
      LogReceiver receiver,
      CopySearch copySearch,
      Map<Integer, RecoveryReply> replies) {
    context = state.context();
    groupId = state.groupId();
    log = state.log();
    hardStateStore = state.hardStateStore();
    recoveryStatus = state.recoveryStatus();
    this.appliedState = appliedState;
    this.receiver = receiver;
    this.copySearch = copySearch;
    this.replies = replies;
  }

  /** Returns the group if neither this server nor the replica of any member has a copy. */
  private @Nullable EmptyGroup findSuspectedGroup() {
    if (recoveryStatus.getDiskState() == DiskState.INTACT || hasAnyReplyState()) {
      return null;
    }
    EmptyGroup group = appliedState.findMissingGroup();
    return group != null
            && group.info().replicas().contains(context.serverId)
            && replies.keySet().containsAll(listPeers(group.info()))
        ? group
        : null;
  }

  /** Returns the group if no member has a copy, in its replica or in a parent's. */
  private @Nullable EmptyGroup findLostGroup() {
    EmptyGroup group = findSuspectedGroup();
    return group != null
            && listPeers(group.info()).stream()
                .allMatch(serverId -> isSameLayout(group.info(), groupsByServer.get(serverId)))
        ? group
        : null;
  }

  boolean hasAnyReplyState() {
    return replies.values().stream().anyMatch(RecoveryReply::hasState);
  }

  private List<Integer> listPeers(ShardInfo group) {
    return group.listMembers().stream().filter(serverId -> serverId != context.serverId).toList();
  }

  private static boolean isSameLayout(ShardInfo own, @Nullable ShardInfo other) {
    return other != null
        && other.endSlot() == own.endSlot()
        && other.replicas().equals(own.replicas());
  }

  /**
   * Merges the members' maps while a total loss is suspected, and otherwise forgets their replies.
   */
  void reconcileMaps() {
    if (!hasAnyReplyState() && context.listener.listKnownMembers(groupId).isEmpty()) {
      // Only another member's map has the group, so a local parent would not repeat its split.
      replies.keySet().forEach(this::mergeMapOf);
    }
    EmptyGroup group = findSuspectedGroup();
    if (group == null) {
      groupsByServer.clear();
      isAccepted = false;
      isInstalling = false;
      return;
    }
    for (int serverId : listPeers(group.info())) {
      ShardInfo reported = groupsByServer.get(serverId);
      if (reported != null && !isSameLayout(group.info(), reported)) {
        mergeMapOf(serverId);
      }
    }
  }

  /** The group has no leader whose reports would make the members' maps equal. */
  private void mergeMapOf(int serverId) {
    context.notifyListener(listener -> listener.mergeMapOf(serverId));
  }

  void handleReply(int from, RaftMessage.CopyReply reply) {
    if (reply.missingGroup() == null) {
      groupsByServer.remove(from);
    } else {
      groupsByServer.put(from, reply.missingGroup());
    }
  }

  boolean isSuspected() {
    return findSuspectedGroup() != null;
  }

  boolean isDetected() {
    return findLostGroup() != null;
  }

  /** An acceptance holds only while the group would resume from the same copy. */
  boolean isAccepted() {
    return isAccepted && Objects.equals(acceptedHolder, copySearch.findNewestHolder());
  }

  String describeLoss(boolean hasGrown) {
    CopySearch.Holder holder = copySearch.findNewestHolder();
    return holder == null
        ? ReplicaStatus.TOTAL_LOSS
        : PossibleLosses.formatLoss(
            "the only copy is an outdated one on server " + holder.serverId(),
            groupId == ClusterMap.PLACEMENT_GROUP_ID
                ? "map version " + holder.timestamp()
                : Instant.EPOCH.plus(holder.timestamp(), ChronoUnit.MICROS).toString(),
            hasGrown);
  }

  /**
   * Records the acceptance if a total loss is detected, and then returns the lost replicas' term.
   */
  OptionalLong acceptIfDetected() {
    EmptyGroup group = findLostGroup();
    if (group == null) {
      return OptionalLong.empty();
    }
    isAccepted = true;
    acceptedHolder = copySearch.findNewestHolder();
    return OptionalLong.of(mergeMapEntries(group.info()).term());
  }

  private ShardInfo mergeMapEntries(ShardInfo own) {
    return groupsByServer.values().stream().reduce(own, ShardInfo::mergeWith);
  }

  /** Creates the state if the loss is accepted, and this is the first voter with a lost disk. */
  void recreateIfAccepted() {
    EmptyGroup group = isAccepted() && !isInstalling ? findLostGroup() : null;
    if (group == null || findCreatorId(group.info()) != context.serverId) {
      return;
    }
    long index = findHighestKnownIndex(group.info()) + 1;
    LogPosition position =
        new LogPosition(LossEpochs.getFirstTerm(hardStateStore.getTerm()), index);
    Membership membership = new Membership(index, group.info().replicas(), group.info().learners());
    if (acceptedHolder == null) {
      isInstalling = tryInstallEmptyGroup(group, position, membership);
    } else if (context.isHeartbeatTick()) {
      context.loop.send(
          acceptedHolder.serverId(),
          new RaftMessage.CopyQuery(
              groupId, 0, List.of(), new RaftMessage.Restoration(position, membership), null));
    }
  }

  /** Starts to replace the incomplete state by {@code group}, as a snapshot would. */
  private boolean tryInstallEmptyGroup(
      EmptyGroup group, LogPosition position, Membership membership) {
    if (!appliedState.tryClearForSnapshot(group.ranges(), () -> {})) {
      return false;
    }
    LOGGER.warn(
        "Server {} recreates group {}, of which no copy is left", context.serverId, groupId);
    receiver.close();
    appliedState.completeSnapshot(group.state(), position, membership, () -> {});
    return true;
  }

  /** A voter with an intact disk may not be recovering, and then cannot accept a loss. */
  private int findCreatorId(ShardInfo group) {
    return group.replicas().stream()
        .filter(
            serverId -> {
              RecoveryReply reply = replies.get(serverId);
              return reply == null || reply.diskState() != DiskState.INTACT;
            })
        .findFirst()
        .orElseThrow();
  }

  /** A member whose snapshot was interrupted has a log, and refuses a state that precedes it. */
  private long findHighestKnownIndex(ShardInfo group) {
    long index =
        Math.max(
            log.getLastIndex(), LossEpochs.decodeIndex(mergeMapEntries(group).configVersion()));
    for (RecoveryReply reply : replies.values()) {
      index = Math.max(index, Math.max(reply.lastPosition().index(), reply.membership().index()));
    }
    return index;
  }
}
