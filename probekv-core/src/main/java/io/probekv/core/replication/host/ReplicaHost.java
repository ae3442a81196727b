package io.probekv.core.replication.host;

import io.probekv.core.replication.ClusterView;
import io.probekv.core.replication.CopyEditor;
import io.probekv.core.replication.ReplicaListener;
import io.probekv.core.replication.StateMachineFactory;
import io.probekv.core.replication.apply.Applier;
import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.context.Timeouts;
import io.probekv.core.replication.raft.LeaderState;
import io.probekv.core.replication.recovery.Recovery;
import io.probekv.core.replication.state.StoredState;
import io.probekv.core.runtime.Loop;
import io.probekv.core.storage.LogStore;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreBatch;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.cluster.Inventory;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.cluster.Resumption;
import io.probekv.protocol.peer.Incarnation;
import io.probekv.protocol.peer.RaftMessage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The entry point to the replicas of one loop. It drives their timers, and executes the commands of
 * placement and of operators.
 *
 * <p>Only {@link #bootstrapGroup}, a fork and {@link #resumeGroup} give a replica an initial state.
 * Any other new replica is empty and recovers from its group. The membership and transfer methods
 * act only on a leader, are safe to repeat, and return false if the change is not possible now.
 */
public final class ReplicaHost {
  private static final int GAUGE_INTERVAL_MS = 1000;

  /** Quiescent replicas share these ticks, for their checkpoints and the release of their logs. */
  private static final int IDLE_TICKS_PER_HEARTBEAT = 256;

  private final HostContext context;
  private final LocalReplicas localReplicas;
  final ReplicaTable table;
  private final LossResumer lossResumer;

  /** All hosts of a server must get the same {@code localReplicas}. */
  public ReplicaHost(
      Loop loop,
      LogStore logStore,
      Store store,
      LocalReplicas localReplicas,
      StateMachineFactory factory,
      ClusterView cluster,
      ReplicaListener listener) {
    this.localReplicas = localReplicas;
    context =
        new HostContext(
            loop,
            logStore,
            store,
            localReplicas.rangeClaims,
            localReplicas.diskHistory,
            factory,
            cluster,
            listener);
    table = new ReplicaTable(context, localReplicas::startChildren);
    lossResumer = new LossResumer(table);
  }

  /**
   * Lets leaders defer a follower only while {@code isAllowed} holds; see {@code AppendScheduler}.
   */
  public void restrictDeferredFollowers(BooleanSupplier isAllowed) {
    context.restrictDeferredFollowers(isAllowed);
  }

  /** Without a {@code factory}, a replica that missed a split does not retain the child's keys. */
  public void setCopyEditorFactory(IntFunction<CopyEditor> factory) {
    context.setCopyEditorFactory(factory);
  }

  /** Keeps the elections of an in-memory cluster out of the server's log. */
  public void disableElectionLog() {
    context.logsElections = false;
  }

  /** Opens the replicas found on disk. */
  public void start() {
    table.openStoredReplicas();
    localReplicas.registerHost(context.loop, this);
    context.loop.schedule(Timeouts.TICK_MS, this::tick);
  }

  private void tick() {
    context.advanceTick();
    context.loop.schedule(Timeouts.TICK_MS, this::tick);
    context.peerLoops.tick();
    for (int groupId : context.tickSchedule.listActiveIds()) {
      Replica replica = table.findReplica(groupId);
      if (replica != null) {
        replica.tick();
        if (replica.isQuarantined()) {
          table.finishQuarantine(replica);
        }
      }
    }
    if (context.isHeartbeatTick()) {
      for (int groupId : context.tickSchedule.takeIdleIds(IDLE_TICKS_PER_HEARTBEAT)) {
        Objects.requireNonNull(table.findReplica(groupId)).tickWhileIdle();
      }
    }
    lossResumer.tick();
    if (context.getNowMs() % GAUGE_INTERVAL_MS == 0) {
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
    table.bootstrapGroup(groupId, voters, firstLeaderId, initialState, onDurable);
  }

  /**
   * Creates an empty replica that recovers through {@code memberHints}, unless one exists or was
   * removed after the map's entry.
   */
  public void createReplica(int groupId, List<Integer> memberHints) {
    table.createReplica(groupId, memberHints);
  }

  /** Returns whether the local replica recovers, and another server has reported a state to it. */
  public boolean hasFoundRemoteState(int groupId) {
    Replica replica = table.findReplica(groupId);
    return replica != null
        && replica.getRecovery() != null
        && replica.getRecovery().hasFoundRemoteState();
  }

  public void handleMessage(int from, RaftMessage message) {
    if (message instanceof RaftMessage.LoopHeartbeat heartbeat) {
      context.peerLoops.recordHeartbeat(heartbeat.loopId());
    } else {
      table.handleMessage(from, message);
    }
  }

  public boolean addLearner(int groupId, int serverId) {
    return runOnLeader(groupId, leader -> leader.getMembershipChanger().addLearner(serverId));
  }

  /**
   * Makes a learner a voter, if it has caught up. It is meant to replace {@code outgoingId}, unless
   * that is 0.
   */
  public boolean promoteLearner(int groupId, int serverId, int outgoingId) {
    return runOnLeader(
        groupId, leader -> leader.getMembershipChanger().promoteLearner(serverId, outgoingId));
  }

  /** Removes a member other than the leader, if the remaining voters have a healthy quorum. */
  public boolean removeMember(int groupId, int serverId) {
    return runOnLeader(groupId, leader -> leader.getMembershipChanger().removeMember(serverId));
  }

  /**
   * Hands leadership to {@code targetId}, or to the most current voter if it is 0, provided that it
   * has caught up.
   */
  public boolean transferLeadership(int groupId, int targetId) {
    return runOnLeader(groupId, leader -> leader.startTransfer(targetId));
  }

  private boolean runOnLeader(int groupId, Predicate<LeaderState> action) {
    Replica replica = table.findReplica(groupId);
    return replica != null
        && replica.getLeaderState() != null
        && action.test(replica.getLeaderState());
  }

  /** From now on transfers every leadership away, and campaigns only if no other voter does. */
  public void startHandover() {
    context.startHandover();
  }

  /**
   * Lets the server's recovering replicas rejoin without hearing from every member, except those
   * whose disk is provably empty or old, or that must revoke an exclusion record. They still catch
   * up with the members that answer.
   */
  public void trustDisk(Consumer<? super ClusterReply.Resumed> onReply) {
    Set<Integer> resumedIds = new TreeSet<>();
    Set<Integer> refusedIds = new TreeSet<>();
    localReplicas.visitHosts(
        context.loop,
        host -> {
          for (Replica replica : host.table.getReplicas()) {
            Recovery recovery = replica.getRecovery();
            if (recovery != null) {
              boolean resumes = recovery.tryTrustDisk();
              (resumes ? resumedIds : refusedIds).add(replica.groupId);
            }
          }
        },
        () ->
            onReply.accept(
                new ClusterReply.Resumed(List.copyOf(resumedIds), List.copyOf(refusedIds))));
  }

  /**
   * Describes the replicas of all loops, after the tasks that those have already received. It adds
   * the claimed keys that belong to none of them, so that it omits no copy.
   */
  public void collectInventory(Consumer<List<Inventory.Replica>> onCollected) {
    List<Inventory.Replica> entries = new ArrayList<>();
    Set<StoredState> describedStates = new HashSet<>();
    localReplicas.visitHosts(
        context.loop,
        host -> {
          for (Replica replica : host.table.getReplicas()) {
            entries.add(host.lossResumer.describeReplica(replica));
            describedStates.add(replica.storedState);
          }
        },
        () -> {
          context.rangeClaims.listClaimsExcept(describedStates).stream()
              .map(LossResumer::describeClaim)
              .forEach(entries::add);
          onCollected.accept(entries);
        });
  }

  /** Applies {@link ReplicaListener#findResumptionTerm} after it has changed. */
  public void quarantineLostLogs() {
    table.quarantineLostLogs();
  }

  /** Executes {@code resumption} on its group's loop. The source first waits {@code delayMs}. */
  public void resumeGroup(Resumption resumption, long delayMs) {
    localReplicas.runOnHost(
        context.loop,
        resumption.group().id() % context.loop.getLoopCount(),
        host -> host.lossResumer.addResumption(resumption, delayMs));
  }

  /** Returns the server that the local replica believes to lead, or 0. */
  public int getLeaderId(int groupId) {
    Replica replica = table.findReplica(groupId);
    return replica == null ? 0 : replica.getLeaderId();
  }

  /** Returns the age of the oldest unfinished checkpoint write, or 0 without one. */
  public long getCheckpointWriteAgeMs() {
    return table.getReplicas().stream()
        .map(replica -> replica.appliedState.getApplier())
        .filter(Objects::nonNull)
        .mapToLong(Applier::getCheckpointWriteAgeMs)
        .max()
        .orElse(0);
  }

  public List<LocalLog> listLogs() {
    return table.getReplicas().stream().map(LocalLog::new).toList();
  }

  public int getQuiescentCount() {
    return context.tickSchedule.getIdleCount();
  }

  public int getLeadershipCount() {
    return (int) table.getReplicas().stream().filter(Replica::isLeader).count();
  }

  public @Nullable ReplicaStatus findStatus(int groupId) {
    Replica replica = table.findReplica(groupId);
    return replica == null ? null : replica.getStatus();
  }

  /** Returns the incarnations that the local replica has recorded, or none without a replica. */
  public List<Incarnation> listIncarnations(int groupId) {
    Replica replica = table.findReplica(groupId);
    return replica == null ? List.of() : replica.state.fencing().getIncarnations();
  }

  /** Returns the status of every replica whose group is known to exist, by group id. */
  public List<ReplicaStatus> getStatuses() {
    return table.getReplicas().stream()
        .map(Replica::getStatus)
        .filter(this::isGroupKnown)
        .sorted(Comparator.comparingInt(ReplicaStatus::groupId))
        .toList();
  }

  /**
   * A message creates an empty replica even if every disk that had its group is then lost. That
   * replica never recovers, and must not keep the server unready.
   */
  private boolean isGroupKnown(ReplicaStatus status) {
    return !status.membership().voters().isEmpty()
        || context.cluster.findKnownGroup(status.groupId()) != null
        || hasFoundRemoteState(status.groupId());
  }
}
