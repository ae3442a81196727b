package io.probekv.core.replication;

import io.probekv.core.runtime.Loop;
import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.LogStore;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreBatch;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.peer.Incarnation;
import io.probekv.protocol.peer.LogPosition;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.RaftMessage.DiskState;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of one loop: creates, finds and removes them, and drives their timers.
 *
 * <p>Only {@link #bootstrapGroup}, a fork and an accepted {@link TotalLoss} give a replica an
 * initial state. Any other new replica is empty and recovers from its group. The membership and
 * transfer methods act only on a leader, are safe to repeat, and return false if the change is not
 * possible now.
 */
public final class ReplicaHost {
  private static final int GAUGE_INTERVAL_MS = 1000;

  private final HostContext context;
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

  /** All hosts of a server must get the same {@code localReplicas}. */
  public ReplicaHost(
      Loop loop,
      LogStore logStore,
      Store store,
      LocalReplicas localReplicas,
      StateMachineFactory factory,
      ReplicaListener listener) {
    context = new HostContext(loop, logStore, store, localReplicas, factory, listener);
  }

  /**
   * Lets leaders defer a follower only while {@code isAllowed} holds; see {@link AppendScheduler}.
   */
  public void restrictDeferredFollowers(BooleanSupplier isAllowed) {
    context.allowsDeferredFollowers = isAllowed;
  }

  /** Sets how long a group waits after it has accepted a loss, so that its leases expire. */
  public void setLossDelay(LongSupplier getLossDelayMs) {
    context.getLossDelayMs = getLossDelayMs;
  }

  /** Opens the replicas found on disk. */
  public void start() {
    Map<Integer, LogStore.RecoveredLog> storedLogs =
        new TreeMap<>(context.logStore.takeRecoveredLogs());
    storedLogs.forEach(
        (groupId, storedLog) -> {
          HardState hardState = decodeHardState(storedLog);
          Incarnation own = hardState.findIncarnation(context.serverId);
          context.localReplicas.addStoredIncarnationNumber(own == null ? 0 : own.number());
          if (hardState.tombstone() != null) {
            tombstones.put((int) groupId, hardState);
          } else {
            storedHardStates.put((int) groupId, hardState);
          }
        });
    for (ReplicaRecord record : ReplicaRecord.readAll(context.store)) {
      if (record.groupId() % context.loop.getLoopCount() == context.loop.getLoopIndex()) {
        LogStore.RecoveredLog storedLog = storedLogs.remove(record.groupId());
        Replica replica = openReplica(record, decodeHardState(storedLog), storedLog);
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
    context.localReplicas.registerHost(context.loop, this);
    isStarted = true;
    context.loop.schedule(Timeouts.TICK_MS, this::tick);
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
    Replica replica = new Replica(context, record, hardState);
    replicas.put(record.groupId(), replica);
    if (tombstones.containsKey(record.groupId())) {
      // Only the state machine knows which ranges to delete.
      replica.state.openStateMachine();
    } else {
      replica.start(storedLog);
    }
    return replica;
  }

  private void tick() {
    context.nowMs += Timeouts.TICK_MS;
    context.loop.schedule(Timeouts.TICK_MS, this::tick);
    for (int groupId : replicas.keySet().toIntArray()) {
      Replica replica = replicas.get(groupId);
      if (replica != null) {
        replica.tick();
      }
    }
    if (context.nowMs % GAUGE_INTERVAL_MS == 0) {
      context.metrics.publishGauges(getStatuses());
    }
  }

  /**
   * Creates this server's replica of a group that has never run. Call it in the turn of {@link
   * #start}, with equal arguments on all {@code voters}. If the replica exists or was removed, it
   * only runs {@code onDurable}.
   */
  public void bootstrapGroup(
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
                  startFirstElection(
                      openReplica(record, HardState.INITIAL, null),
                      firstLeaderId == context.serverId);
                  onDurable.run();
                }));
  }

  private boolean isKnownGroup(int groupId) {
    return replicas.containsKey(groupId)
        || tombstones.containsKey(groupId)
        || busyGroups.contains(groupId);
  }

  private static void startFirstElection(Replica replica, boolean isFirstLeader) {
    if (isFirstLeader) {
      replica.elector.startPreVote();
    } else {
      replica.elector.delayCampaign();
    }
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
    Replica empty = replicas.get(groupId);
    if (empty != null) {
      empty.close();
      context.localReplicas.releaseClaim(empty.state);
    }
    Replica child = openReplica(record, hardState, null);
    if (tombstones.containsKey(groupId)) {
      deleteReplica(child);
    } else {
      startFirstElection(child, isFirstLeader);
      context.notifyListener(listener -> listener.onGroupForked(parentGroupId, groupId));
    }
    context.loop.runOnLoop(parentGroupId % context.loop.getLoopCount(), onStarted);
  }

  /**
   * Creates an empty replica that recovers through {@code memberHints}, unless one exists or was
   * removed.
   */
  public void createReplica(int groupId, List<Integer> memberHints) {
    Replica replica = isKnownGroup(groupId) ? replicas.get(groupId) : openEmptyReplica(groupId);
    if (replica != null && replica.getRecovery() != null) {
      memberHints.forEach(replica.getRecovery()::addHint);
    }
  }

  private Replica openEmptyReplica(int groupId) {
    HardState hardState = createHardState(groupId);
    tombstones.remove(groupId);
    return openReplica(ReplicaRecord.createEmpty(groupId), hardState, null);
  }

  /** Returns the hard state of a new replica, which succeeds any earlier one of its group. */
  private HardState createHardState(int groupId) {
    Replica previous = replicas.get(groupId);
    HardState hardState =
        previous != null
            ? previous.getHardState()
            : tombstones.getOrDefault(
                groupId, storedHardStates.getOrDefault(groupId, HardState.INITIAL));
    return hardState.toInitialState();
  }

  /**
   * Replaces the replica by a tombstone, if {@code committedMembership} excludes this server and is
   * not outdated.
   */
  public void removeReplica(int groupId, Membership committedMembership) {
    handleRemoval(
        new RaftMessage.Removed(groupId, committedMembership.index(), committedMembership));
  }

  private void handleRemoval(RaftMessage.Removed removal) {
    Replica replica = replicas.get(removal.groupId());
    if (replica != null
        && !removal.membership().isMember(context.serverId)
        && !replica.isMemberAfter(removal.commitIndex())) {
      tombstones.put(replica.groupId, replica.getHardState().withTombstone(removal));
      deleteReplica(replica);
      context.notifyListener(listener -> listener.onReplicaRemoved(replica.groupId));
    }
  }

  /** Makes any tombstone durable first, so that a restart finishes an interrupted deletion. */
  private void deleteReplica(Replica replica) {
    int groupId = replica.groupId;
    replicas.remove(groupId);
    busyGroups.add(groupId);
    replica.close();
    if (tombstones.containsKey(groupId)) {
      context.logStore.saveHardState(groupId, tombstones.get(groupId).encode());
    }
    context.logStore.resetEntries(groupId, 1);
    List<KeyRange> ranges = replica.state.getRanges();
    StoreBatch deletion =
        writer -> {
          ranges.forEach(writer::deleteRange);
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
                  context.localReplicas.releaseClaim(replica.state);
                  busyGroups.remove(groupId);
                }));
  }

  public void handleMessage(int from, RaftMessage message) {
    Replica replica = replicas.get(message.groupId());
    if (message instanceof RaftMessage.Removed removal) {
      handleRemoval(removal);
    } else if (message instanceof RaftMessage.CopyQuery query) {
      EmptyGroup group =
          context.findMissingGroup(query.groupId(), replica == null ? null : replica.state);
      context.loop.send(
          from,
          new RaftMessage.CopyReply(
              query.groupId(), query.nonce(), group == null ? null : group.info()));
    } else if (replica != null) {
      replica.handleMessage(from, message);
    } else if (isStarted && !busyGroups.contains(message.groupId())) {
      handleMessageWithoutReplica(from, message);
    }
  }

  private void handleMessageWithoutReplica(int from, RaftMessage message) {
    HardState hardState = tombstones.getOrDefault(message.groupId(), HardState.INITIAL);
    RaftMessage.Removed removal = hardState.tombstone();
    if (message instanceof RaftMessage.ToMember request
        && (removal == null || request.membershipIndex() > removal.commitIndex())) {
      openEmptyReplica(message.groupId()).handleMessage(from, message);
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
                false));
      }
      if (!removal.membership().isMember(from)) {
        context.loop.send(from, removal);
      }
    }
  }

  public boolean addLearner(int groupId, int serverId) {
    return runOnLeader(groupId, leadership -> leadership.addLearner(serverId));
  }

  /**
   * Makes a learner a voter, if it has caught up. It is meant to replace {@code outgoingId}, unless
   * that is 0.
   */
  public boolean promoteLearner(int groupId, int serverId, int outgoingId) {
    return runOnLeader(groupId, leadership -> leadership.promoteLearner(serverId, outgoingId));
  }

  /** Removes a member other than the leader, if the remaining voters have a healthy quorum. */
  public boolean removeMember(int groupId, int serverId) {
    return runOnLeader(groupId, leadership -> leadership.removeMember(serverId));
  }

  /**
   * Hands leadership to {@code targetId}, or to the most current voter if it is 0, provided that it
   * has caught up.
   */
  public boolean transferLeadership(int groupId, int targetId) {
    return runOnLeader(groupId, leadership -> leadership.startTransfer(targetId));
  }

  private boolean runOnLeader(int groupId, Predicate<Leadership> action) {
    Replica replica = replicas.get(groupId);
    return replica != null
        && replica.getLeadership() != null
        && action.test(replica.getLeadership());
  }

  /** From now on transfers every leadership away, and campaigns only if no other voter does. */
  public void startHandover() {
    context.isHandingOver = true;
  }

  /**
   * Lets the server's recovering replicas rejoin without hearing from every member, except those
   * whose disk is provably empty or old. They still catch up with the members that answer.
   */
  public void trustDisk(Consumer<? super ClusterReply.Resumed> onReply) {
    resumeRecoveries(groupId -> true, Recovery::tryTrustDisk, onReply);
  }

  /** Lets the server's replicas of {@code groupIds} resume although a quorum has lost its disks. */
  public void acceptLoss(List<Integer> groupIds, Consumer<? super ClusterReply.Resumed> onReply) {
    resumeRecoveries(Set.copyOf(groupIds)::contains, Recovery::tryAcceptLoss, onReply);
  }

  private void resumeRecoveries(
      IntPredicate isSelected,
      Predicate<Recovery> tryResume,
      Consumer<? super ClusterReply.Resumed> onReply) {
    Set<Integer> resumedIds = new TreeSet<>();
    Set<Integer> refusedIds = new TreeSet<>();
    visitReplicas(
        context.loop.getLoopCount(),
        replica -> {
          if (replica.getRecovery() != null && isSelected.test(replica.groupId)) {
            (tryResume.test(replica.getRecovery()) ? resumedIds : refusedIds).add(replica.groupId);
          }
        },
        () ->
            onReply.accept(
                new ClusterReply.Resumed(List.copyOf(resumedIds), List.copyOf(refusedIds))));
  }

  /** Visits the loops in turn, and runs {@code onDone} once it is back on the first. */
  private void visitReplicas(int remainingLoopCount, Consumer<Replica> visitor, Runnable onDone) {
    if (remainingLoopCount == 0) {
      onDone.run();
      return;
    }
    replicas.values().forEach(visitor);
    int nextLoopIndex = (context.loop.getLoopIndex() + 1) % context.loop.getLoopCount();
    context.loop.runOnLoop(
        nextLoopIndex,
        () ->
            Objects.requireNonNull(context.localReplicas.findHost(nextLoopIndex))
                .visitReplicas(remainingLoopCount - 1, visitor, onDone));
  }

  /** Returns the server that the local replica believes to lead, or 0. */
  public int getLeaderId(int groupId) {
    Replica replica = replicas.get(groupId);
    return replica == null ? 0 : replica.getLeaderId();
  }

  /** Returns the age of the oldest unfinished checkpoint write, or 0 without one. */
  public long getCheckpointWriteAgeMs() {
    return replicas.values().stream()
        .map(replica -> replica.state.getApplier())
        .filter(Objects::nonNull)
        .mapToLong(Applier::getCheckpointWriteAgeMs)
        .max()
        .orElse(0);
  }

  public int getLeadershipCount() {
    return (int)
        replicas.values().stream().filter(replica -> replica.getLeadership() != null).count();
  }

  public @Nullable ReplicaStatus findStatus(int groupId) {
    Replica replica = replicas.get(groupId);
    return replica == null ? null : replica.getStatus();
  }

  /** Returns the status of every replica, by group id. */
  public List<ReplicaStatus> getStatuses() {
    return replicas.values().stream()
        .map(Replica::getStatus)
        .sorted(Comparator.comparingInt(ReplicaStatus::groupId))
        .toList();
  }
}
