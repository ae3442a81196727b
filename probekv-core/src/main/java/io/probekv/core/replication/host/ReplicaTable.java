package io.probekv.core.replication.host;

import io.probekv.core.replication.KeyRanges;
import io.probekv.core.replication.LossEpochs;
import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.context.Timeouts;
import io.probekv.core.replication.format.HardState;
import io.probekv.core.replication.format.ReplicaRecord;
import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.LogStore;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import io.probekv.protocol.cluster.Inventory.Content;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.Incarnation;
import io.probekv.protocol.peer.LogPosition;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.RaftMessage.DiskState;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The replicas and tombstones of one loop: opens, creates and deletes replicas, and finds or
 * creates the one that a message is for.
 */
final class ReplicaTable {
  final HostContext context;
  private final Replica.ForkStarter forkStarter;
  private final Int2ObjectOpenHashMap<Replica> replicas = new Int2ObjectOpenHashMap<>();

  /** The hard states of removed replicas: at most one for each group of the cluster. */
  private final Int2ObjectOpenHashMap<HardState> tombstones = new Int2ObjectOpenHashMap<>();

  /**
   * The hard states found at the start, for replicas that had no state yet and are created again.
   */
  private final Int2ObjectOpenHashMap<HardState> storedHardStates = new Int2ObjectOpenHashMap<>();

  /**
   * Groups whose state is being written for the first time, or deleted. Their messages are dropped.
   */
  private final IntOpenHashSet busyGroups = new IntOpenHashSet();

  private boolean isStarted;

  ReplicaTable(HostContext context, Replica.ForkStarter forkStarter) {
    this.context = context;
    this.forkStarter = forkStarter;
  }

  @Nullable Replica findReplica(int groupId) {
    return replicas.get(groupId);
  }

  Collection<Replica> getReplicas() {
    return replicas.values();
  }

  void openStoredReplicas() {
    Map<Integer, LogStore.RecoveredLog> storedLogs =
        new TreeMap<>(context.logStore.takeRecoveredLogs());
    // The log store keeps these decisions of release 1.2.0, which needs them after a rollback.
    storedLogs.remove(RaftMessage.WitnessRequest.GROUP_ID);
    List<ReplicaRecord> records = ReplicaRecord.readAll(context.store);
    storedLogs.forEach(
        (groupId, storedLog) -> {
          HardState hardState = decodeHardState(storedLog);
          addStoredIncarnations(hardState);
          RaftMessage.Removed previousRemoval = hardState.getHistory().removal();
          if (hardState.tombstone() != null) {
            tombstones.put((int) groupId, hardState);
            if (hardState.continuityId() == context.logStore.getContinuityId()) {
              context.diskHistory.setForkLimits(
                  groupId,
                  hardState.getHistory().forkPoint(),
                  hardState.term(),
                  hardState.lostIndex(),
                  hardState.recoveredIndex());
            }
          } else if (previousRemoval != null && !hasState(records, groupId)) {
            tombstones.put((int) groupId, hardState.withTombstone(previousRemoval, 0));
          } else {
            storedHardStates.put((int) groupId, hardState);
          }
        });
    for (ReplicaRecord record : records) {
      if (record.groupId() % context.loop.getLoopCount() == context.loop.getLoopIndex()) {
        LogStore.RecoveredLog storedLog = storedLogs.remove(record.groupId());
        HardState hardState = decodeHardState(storedLog);
        Replica replica =
            discardTombstoneOfLostEpoch(record)
                ? openReplica(record, hardState.toInitialState(), null)
                : openReplica(record, hardState, storedLog);
        // A removal or a first snapshot was interrupted.
        if (tombstones.containsKey(record.groupId()) || record.isEmpty()) {
          deleteReplica(replica);
        }
      }
    }
    // Entries without a state are useless, and would pin the log's segments.
    storedLogs.forEach(
        (groupId, storedLog) -> {
          if (storedLog.terms().length > 0) {
            context.logStore.resetEntries(groupId, 1);
          }
        });
    quarantineLostLogs();
    context.logStore.acknowledgeLostWrites();
    isStarted = true;
  }

  private void addStoredIncarnations(HardState hardState) {
    hardState.getHistory().ownIncarnations().forEach(context.diskHistory::addStoredIncarnation);
    Incarnation own = hardState.findIncarnation(context.serverId);
    if (own != null) {
      context.diskHistory.addStoredIncarnation(own);
    }
  }

  private static boolean hasState(List<ReplicaRecord> records, int groupId) {
    return records.stream().anyMatch(record -> record.groupId() == groupId && !record.isEmpty());
  }

  void startRecoveries() {
    for (Replica replica : replicas.values()) {
      if (replica.getRecovery() != null) {
        replica.getRecovery().start();
      }
    }
  }

  private static HardState decodeHardState(LogStore.@Nullable RecoveredLog storedLog) {
    return storedLog == null || storedLog.hardState() == null
        ? HardState.INITIAL
        : HardState.decode(storedLog.hardState());
  }

  private Replica openReplica(
      ReplicaRecord record, HardState hardState, LogStore.@Nullable RecoveredLog storedLog) {
    Replica replica = new Replica(context, record, hardState, forkStarter);
    replicas.put(record.groupId(), replica);
    context.tickSchedule.addGroup(record.groupId());
    if (tombstones.containsKey(record.groupId())) {
      // Only the state machine knows which ranges to delete.
      replica.appliedState.openStateMachine();
    } else {
      replica.start(storedLog);
    }
    return replica;
  }

  void bootstrapGroup(
      int groupId,
      List<Integer> voters,
      int firstLeaderId,
      StoreBatch initialState,
      Runnable onDurable) {
    if (!voters.contains(context.serverId)) {
      throw new IllegalArgumentException(
          "voters " + voters + " of group " + groupId + " exclude server " + context.serverId);
    }
    if (isKnownGroup(groupId)) {
      context.store.flush(onDurable);
      return;
    }

    ReplicaRecord record =
        ReplicaRecord.createInitial(
            groupId,
            1,
            new Membership(1, List.copyOf(voters), List.of()),
            context.logStore.getContinuityId());
    busyGroups.add(groupId);
    context.store.write(
        writer -> {
          initialState.writeTo(writer);
          record.writeTo(writer);
        },
        () -> {});
    // Flushing at the end of the turn lets all new groups share one flush.
    context.loop.runAtTurnEnd(
        () ->
            context.store.flush(
                () -> {
                  busyGroups.remove(groupId);
                  openReplica(record, HardState.INITIAL, null)
                      .startFirstElection(firstLeaderId == context.serverId);
                  onDurable.run();
                }));
  }

  private boolean isKnownGroup(int groupId) {
    return replicas.containsKey(groupId)
        || tombstones.containsKey(groupId)
        || busyGroups.contains(groupId);
  }

  /** Starts a child whose state is durable, then runs {@code onStarted} on the parent's loop. */
  void startForkedReplica(
      int parentGroupId, ReplicaRecord record, boolean isFirstLeader, Runnable onStarted) {
    int groupId = record.groupId();

    if (busyGroups.contains(groupId)) {
      context.loop.schedule(
          Timeouts.TICK_MS,
          () -> startForkedReplica(parentGroupId, record, isFirstLeader, onStarted));
      return;
    }
    // A replica that a faster member's message created is still empty: the parent had claimed its
    // range.
    HardState hardState = createHardState(groupId);
    discardTombstoneOfLostEpoch(record);
    Replica empty = replicas.get(groupId);
    if (empty != null) {
      empty.close();
      empty.storedState.releaseClaim();
    }
    Replica child = openReplica(record, hardState, null);
    if (tombstones.containsKey(groupId)) {
      deleteReplica(child);
    } else if (!tryQuarantine(child)) {
      child.startFirstElection(isFirstLeader);
      context.notifyListener(listener -> listener.onGroupForked(parentGroupId, groupId));
    }
    context.loop.runOnLoop(parentGroupId % context.loop.getLoopCount(), onStarted);
  }

  /**
   * Returns whether it did so, because {@code record} is a fork that a later loss has repeated, or
   * a retained copy from a parent.
   */
  private boolean discardTombstoneOfLostEpoch(ReplicaRecord record) {
    HardState tombstone = tombstones.get(record.groupId());
    boolean isFromParent = record.retainedCopy() != null && record.applied().index() == 0;
    if (tombstone == null
        || (!isFromParent
            && LossEpochs.getEpoch(record.applied().term()) <= getLossEpoch(tombstone))) {
      return false;
    }
    tombstones.remove(record.groupId());
    return true;
  }

  private static long getLossEpoch(HardState tombstone) {
    return Math.max(
        Objects.requireNonNull(tombstone.tombstone()).lossEpoch(),
        LossEpochs.getEpoch(tombstone.term()));
  }

  void createReplica(int groupId, List<Integer> memberHints) {
    RaftMessage.Removed removal = tombstones.getOrDefault(groupId, HardState.INITIAL).tombstone();
    boolean isMissing =
        removal == null
            ? !isKnownGroup(groupId)
            : !busyGroups.contains(groupId) && isListedInMapAfter(removal);
    Replica replica = isMissing ? openEmptyReplica(groupId) : replicas.get(groupId);
    if (replica != null && replica.getRecovery() != null) {
      memberHints.forEach(replica.getRecovery()::addHint);
    }
  }

  /** A member that has missed this server's addition reports it as removed. */
  private boolean isListedInMapAfter(RaftMessage.Removed removal) {
    ShardInfo group = context.cluster.findKnownGroup(removal.groupId());
    return group != null
        && group.hasMember(context.serverId)
        && group.configVersion()
            > LossEpochs.encodeVersion(
                removal.lossEpoch() * LossEpochs.TERM_COUNT, removal.commitIndex());
  }

  private Replica openEmptyReplica(int groupId) {
    HardState hardState = createHardState(groupId);
    tombstones.remove(groupId);
    Replica replica = openReplica(ReplicaRecord.createEmpty(groupId), hardState, null);
    replica.observeTerm(findResumptionTerm(groupId, List.of()));
    return replica;
  }

  boolean hasTombstone(int groupId) {
    return tombstones.containsKey(groupId);
  }

  /**
   * Removes all that the map's epochs declare lost from this loop's groups. It is safe to repeat.
   */
  void quarantineLostLogs() {
    for (int groupId : tombstones.keySet().toIntArray()) {
      HardState tombstone = tombstones.get(groupId);
      if (getLossEpoch(tombstone) < LossEpochs.getEpoch(findResumptionTerm(groupId, List.of()))) {
        storedHardStates.put(groupId, tombstones.remove(groupId));
      }
    }
    for (Replica replica : List.copyOf(replicas.values())) {
      if (replica.storedState.getRanges().isEmpty()
          && context.cluster.findKnownGroup(replica.groupId) == null) {
        // It may wait for a lost child. A member of any other group creates it again.
        storedHardStates.put(replica.groupId, createHardState(replica.groupId));
        deleteReplica(replica);
      } else {
        tryQuarantine(replica);
      }
    }
  }

  private long findResumptionTerm(int groupId, List<KeyRange> ranges) {
    if (!ranges.isEmpty()) {
      return context.cluster.findResumptionTerm(groupId, KeyRanges.getFirstSlot(ranges));
    }
    ShardInfo group = context.cluster.findKnownGroup(groupId);
    return group == null ? 0 : context.cluster.findResumptionTerm(groupId, group.firstSlot());
  }

  /**
   * Returns whether {@code replica} is from before its slots resumed. Its copy then remains, in
   * case the resumed one is lost too, unless the resumed group needs the same keys.
   */
  private boolean tryQuarantine(Replica replica) {
    long term = findResumptionTerm(replica.groupId, replica.storedState.getRanges());
    LogPosition applied = replica.storedState.getRecord().applied();
    if (applied.index() > 0 ? applied.term() >= term : replica.hardStateStore.getTerm() >= term) {
      return false;
    }
    if (replica.appliedState.getContent() == Content.NONE
        || context.cluster.findKnownGroup(replica.groupId) == null) {
      storedHardStates.put(replica.groupId, createHardState(replica.groupId).withLostData());
      deleteReplica(replica);
    } else {
      replica.quarantineLog();
    }
    return true;
  }

  /** Replaces a quarantined replica whose log is applied by one that has only the retained copy. */
  void finishQuarantine(Replica replica) {
    if (replica.appliedState.getContent() != Content.RETAINED_COPY) {
      return;
    }
    int groupId = replica.groupId;
    ReplicaRecord.RetainedCopy copy =
        Objects.requireNonNull(replica.storedState.getRecord().retainedCopy());
    ReplicaRecord record =
        ReplicaRecord.createEmpty(groupId)
            .withPartialState(
                replica.storedState.getRanges(),
                new ReplicaRecord.RetainedCopy(0, copy.timestamp(), copy.splits()));
    HardState hardState = createHardState(groupId).withLostData();
    replicas.remove(groupId);
    context.tickSchedule.removeGroup(groupId);
    busyGroups.add(groupId);
    replica.close();
    context.store.write(record::writeTo, () -> {});
    context.store.flush(
        () -> {
          busyGroups.remove(groupId);
          long term = findResumptionTerm(groupId, replica.storedState.getRanges());
          openReplica(record, hardState.withVote(term, 0), null);
          replica.storedState.releaseClaim();
        });
  }

  /** Returns the hard state of a new replica, which succeeds any earlier one of its group. */
  private HardState createHardState(int groupId) {
    Replica previous = replicas.get(groupId);
    HardState hardState =
        previous != null
            ? previous.hardStateStore.getHardState()
            : tombstones.getOrDefault(
                groupId, storedHardStates.getOrDefault(groupId, HardState.INITIAL));
    return hardState.toInitialState();
  }

  private void handleRemoval(int from, RaftMessage.Removed removal) {
    Replica replica = replicas.get(removal.groupId());
    if (replica != null
        && !removal.membership().isMember(context.serverId)
        && !isListedInMapAfter(removal)
        && !replica.membershipEvidence.isMemberAfter(removal)
        && replica.tryPrepareRemoval(from, removal)) {
      tombstones.put(replica.groupId, replica.createTombstone(removal.withoutConfirmation()));
      deleteReplica(replica);
      context.notifyListener(listener -> listener.onReplicaRemoved(replica.groupId));
    }
  }

  /** Makes any tombstone durable first, so that a restart finishes an interrupted deletion. */
  private void deleteReplica(Replica replica) {
    int groupId = replica.groupId;
    replicas.remove(groupId);
    context.tickSchedule.removeGroup(groupId);
    busyGroups.add(groupId);
    replica.close();
    if (tombstones.containsKey(groupId)) {
      context.logStore.saveHardState(groupId, tombstones.get(groupId).encode());
    }
    context.logStore.resetEntries(groupId, 1);
    List<KeyRange> ranges = replica.storedState.getRanges();
    StoreBatch deletion =
        writer -> {
          StoreKeys.listStoredRanges(ranges).forEach(writer::deleteRange);
          // A replica without ranges has written no record, but a local fork may be writing one.
          if (!ranges.isEmpty()) {
            writer.delete(ReplicaRecord.encodeKey(groupId));
          }
        };
    context.logStore.sync(
        () ->
            context.store.write(
                deletion,
                () -> {
                  replica.storedState.releaseClaim();
                  busyGroups.remove(groupId);
                }));
  }

  void handleMessage(int from, RaftMessage message) {
    Replica replica = replicas.get(message.groupId());
    if (replica != null && replica.isQuarantined()) {
      return;
    }
    if (message instanceof RaftMessage.Removed removal) {
      handleRemoval(from, removal);
    } else if (replica != null) {
      replica.dispatcher.handleMessage(from, message);
    } else if (isStarted && !busyGroups.contains(message.groupId())) {
      handleMessageWithoutReplica(from, message);
    }
  }

  /** Returns whether {@code message} has a later membership than that of {@code tombstone}. */
  private static boolean isAfterRemoval(RaftMessage.ToMember message, HardState tombstone) {
    RaftMessage.Removed removal = Objects.requireNonNull(tombstone.tombstone());
    long term = LossEpochs.getSenderTerm(message);
    // Indexes repeat after an accepted loss.
    long epoch = LossEpochs.getEpoch(term);
    return message.membershipIndex()
        > (epoch > getLossEpoch(tombstone) ? 0 : removal.commitIndex());
  }

  private void handleMessageWithoutReplica(int from, RaftMessage message) {
    HardState hardState = tombstones.getOrDefault(message.groupId(), HardState.INITIAL);
    RaftMessage.Removed removal = hardState.tombstone();
    if (message instanceof RaftMessage.ToMember request
        && (removal == null || isAfterRemoval(request, hardState))) {
      openEmptyReplica(message.groupId()).dispatcher.handleMessage(from, message);
    } else if (removal != null) {
      if (message instanceof RaftMessage.RecoveryRequest request) {
        context.loop.send(
            from,
            new RaftMessage.RecoveryReply(
                request.groupId(),
                null,
                request.nonce(),
                hardState.term(),
                LogPosition.EMPTY,
                false,
                DiskState.INTACT,
                hardState.incarnations(),
                null,
                removal.membership(),
                removal.membership(),
                false,
                hardState.getHistory().learnerVoteTerm(),
                List.of()));
      }
      if (!removal.membership().isMember(from)) {
        context.loop.send(from, removal.withoutConfirmation());
      }
    }
  }
}
