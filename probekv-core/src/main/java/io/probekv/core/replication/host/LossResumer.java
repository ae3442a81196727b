package io.probekv.core.replication.host;

import io.probekv.core.replication.EmptyGroup;
import io.probekv.core.replication.KeyRanges;
import io.probekv.core.replication.apply.AppliedState;
import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.recovery.Recovery;
import io.probekv.core.storage.KeyRange;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.Inventory;
import io.probekv.protocol.cluster.Inventory.Activity;
import io.probekv.protocol.cluster.Inventory.Content;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.cluster.Resumption;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.LogPosition;
import io.probekv.protocol.peer.RaftMessage.DiskState;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Executes the {@link Resumption}s of one loop. Every earlier log of such a group is quarantined.
 * The source turns its retained copy into the group's first state, and the voters recover from it.
 */
final class LossResumer {
  private static final Logger LOGGER = LoggerFactory.getLogger(LossResumer.class);

  private static final class Task {
    final Resumption resumption;
    final long startMs;
    boolean hasInstalledState;

    Task(Resumption resumption, long startMs) {
      this.resumption = resumption;
      this.startMs = startMs;
    }
  }

  private final ReplicaTable table;
  private final HostContext context;
  private final Map<Integer, Task> tasksByGroup = new TreeMap<>();

  LossResumer(ReplicaTable table) {
    this.table = table;
    context = table.context;
  }

  void addResumption(Resumption resumption, long delayMs) {
    tasksByGroup.put(resumption.group().id(), new Task(resumption, context.getNowMs() + delayMs));
  }

  void tick() {
    tasksByGroup.values().removeIf(task -> !tryAdvance(task));
  }

  /** Returns false once the task has ended. */
  private boolean tryAdvance(Task task) {
    Resumption resumption = task.resumption;
    ShardInfo group = resumption.group();
    if (context.cluster.findResumptionTerm(group.id(), group.firstSlot()) > group.term()
        || table.hasTombstone(group.id())) {
      return false;
    }
    table.createReplica(group.id(), List.of());
    Replica replica = table.findReplica(group.id());
    if (replica == null || replica.isQuarantined()) {
      return true;
    }
    Recovery recovery = replica.getRecovery();
    if (recovery == null) {
      return false;
    }
    LogPosition position = new LogPosition(group.term(), resumption.index());
    recovery.acceptLoss(position, resumption.sourceId());
    if (resumption.sourceId() == context.serverId
        && !task.hasInstalledState
        && context.getNowMs() >= task.startMs) {
      task.hasInstalledState = tryInstallState(replica.appliedState, resumption, position);
    }
    return true;
  }

  private boolean tryInstallState(AppliedState state, Resumption resumption, LogPosition position) {
    ShardInfo group = resumption.group();
    Membership membership = new Membership(position.index(), group.replicas(), List.of());
    if (resumption.isEmpty()) {
      EmptyGroup empty = context.cluster.createEmptyGroup(group.id());
      if (empty == null || !state.tryClearForSnapshot(empty.ranges(), () -> {})) {
        return false;
      }
      state.completeSnapshot(empty.state(), position, membership, () -> {});
    } else if (!state.tryRestoreCopy(group.endSlot(), position, membership)) {
      return false;
    }
    LOGGER.warn(
        "Server {} resumes group {} with voters {} {}",
        context.serverId,
        group.id(),
        group.replicas(),
        resumption.isEmpty() ? "and no data" : "from its copy");
    return true;
  }

  Inventory.Replica describeReplica(Replica replica) {
    Recovery recovery = replica.getRecovery();
    Content content = replica.appliedState.getContent();
    LogPosition lastPosition = replica.state.log().getLastPosition();
    return new Inventory.Replica(
        replica.groupId,
        context.cluster.findKnownGroup(replica.groupId),
        content,
        getActivity(replica),
        KeyRanges.getFirstSlot(replica.storedState.getRanges()),
        KeyRanges.getEndSlot(replica.storedState.getRanges()),
        replica.hardStateStore.getTerm(),
        lastPosition.term(),
        lastPosition.index(),
        replica.storedState.getRecord().getRetainedTimestamp(),
        List.copyOf(replica.state.log().getMembership().getMembers()),
        recovery == null ? List.of() : recovery.listLostQuorum());
  }

  /** Describes the keys of a replica that is being replaced, forked or deleted. */
  static Inventory.Replica describeClaim(List<KeyRange> ranges) {
    int endSlot = KeyRanges.getEndSlot(ranges);
    return new Inventory.Replica(
        endSlot == 0 ? ClusterMap.PLACEMENT_GROUP_ID : Inventory.UNKNOWN_SHARD_ID,
        null,
        Content.RETAINING,
        Activity.INTACT,
        KeyRanges.getFirstSlot(ranges),
        endSlot,
        0,
        0,
        0,
        0,
        List.of(),
        List.of());
  }

  private Activity getActivity(Replica replica) {
    Task task = tasksByGroup.get(replica.groupId);
    if (replica.isLeader()) {
      return Activity.LEADING;
    }
    if (task != null) {
      return task.resumption.sourceId() == context.serverId
          ? Activity.RESUMING_SOURCE
          : Activity.RESUMING;
    }
    return replica.state.recoveryStatus().getDiskState() == DiskState.INTACT
        ? Activity.INTACT
        : Activity.DISK_LOST;
  }
}
