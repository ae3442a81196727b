package io.probekv.sim.raft;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.replication.ClusterView;
import io.probekv.core.replication.ProcessReplacedException;
import io.probekv.core.replication.ReplicaListener;
import io.probekv.core.replication.ReplicatedLog;
import io.probekv.core.replication.host.LocalReplicas;
import io.probekv.core.replication.host.ReplicaHost;
import io.probekv.core.storage.Store;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.cluster.Inventory;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.cluster.Resumption;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.Incarnation;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.SimLoop;
import io.probekv.sim.SimProcess;
import io.probekv.sim.disk.SimDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** A simulated server that runs only replica hosts and {@link ListStateMachine}s. */
final class RaftServer implements ClusterView, ReplicaListener {
  final int id;
  final SimDisk disk;
  private final RaftCluster cluster;
  private final List<ReplicaHost> hosts = new ArrayList<>();
  private final Map<Integer, ListStateMachine> machines = new TreeMap<>();
  private @Nullable SimProcess process;
  int replacementCount;
  Runnable onReplaced = () -> {};

  RaftServer(RaftCluster cluster, int id) {
    this.cluster = cluster;
    this.id = id;
    disk = cluster.createDisk();
  }

  void startProcess() {
    process =
        cluster.network.startDuplicateProcess(id, 1 + cluster.simulator.getRandom().nextInt(3));
    disk.open(process);
    LocalReplicas localReplicas = new LocalReplicas();
    for (SimLoop loop : process.getLoops()) {
      Store store = disk.getStore(loop.getLoopIndex());
      ReplicaHost host =
          new ReplicaHost(
              loop,
              disk.getLogStore(loop.getLoopIndex()),
              store,
              localReplicas,
              (groupId, log) -> openMachine(groupId, log, store),
              this,
              this);
      loop.setMessageHandler(
          (from, message) -> {
            if (message instanceof RaftMessage toReplica) {
              handleMessage(host, from, toReplica);
            }
          });
      hosts.add(host);
      prepareForEpoch(loop.getLoopIndex());
      host.start();
    }
  }

  @Override
  public int getClusterVersion() {
    return cluster.clusterVersion;
  }

  @Override
  public int getMinQuiescentReplicaCount() {
    return cluster.minQuiescentReplicaCount;
  }

  @Override
  public List<Integer> listKnownServers() {
    return cluster.servers.stream().map(server -> server.id).toList();
  }

  @Override
  public @Nullable ShardInfo findKnownGroup(int groupId) {
    return cluster.resumedGroups.get(groupId);
  }

  @Override
  public long findResumptionTerm(int groupId, int firstSlot) {
    ShardInfo group = findKnownGroup(groupId);
    return group == null ? 0 : group.term();
  }

  private void prepareForEpoch(int loopIndex) {
    if (cluster.epochNumber > 0) {
      Store store = disk.getStore(loopIndex);
      getHost(loopIndex)
          .setCopyEditorFactory(
              id -> new ListCopyEditor(new ListStateMachine(id, null, store, new ListModel())));
      getProcess().getLoop(loopIndex).setEpochId(cluster.epochNumber);
    }
  }

  /** Enters the cluster's new epoch, and executes this server's part of {@code resumption}. */
  void startEpoch(Resumption resumption) {
    for (int loopIndex = 0; loopIndex < hosts.size(); loopIndex++) {
      prepareForEpoch(loopIndex);
      getHost(loopIndex).quarantineLostLogs();
    }
    if (id == resumption.sourceId() || resumption.group().hasMember(id)) {
      getHost().resumeGroup(resumption, 0);
    }
  }

  private void handleMessage(ReplicaHost host, int from, RaftMessage message) {
    try {
      host.handleMessage(from, message);
    } catch (ProcessReplacedException e) {
      cluster.simulator.traceEvent(e::getMessage);
      replacementCount++;
      killProcess();
      onReplaced.run();
    }
  }

  /** Returns the incarnation of a replica that has never recovered. */
  Incarnation getInitialIncarnation() {
    return new Incarnation(id, 0, disk.getLogStore(0).getContinuityId());
  }

  /** Returns whether {@code recorded} is another process's claim that supersedes this one's. */
  boolean isReplacedBy(int groupId, Incarnation recorded) {
    return recorded.continuityId() != disk.getLogStore(groupId % hosts.size()).getContinuityId()
        && getHost(groupId).listIncarnations(groupId).stream()
            .noneMatch(own -> own.serverId() == id && own.number() > recorded.number());
  }

  /**
   * Starts a second process with this id on another machine, from {@code image} unless it is null.
   */
  RaftServer startDuplicate(SimDisk.@Nullable Image image) {
    RaftServer duplicate = new RaftServer(cluster, id);
    if (image != null) {
      duplicate.disk.restoreImage(image);
    }
    cluster.servers.add(duplicate);
    duplicate.startProcess();
    return duplicate;
  }

  /** Makes this process the receiver of all messages to its server id. */
  void takeOverLinks() {
    cluster.servers.forEach(peer -> cluster.network.routeLink(peer.id, getProcess()));
  }

  /** Delivers what a member answers if {@code committed} excludes this server. */
  void deliverRemoval(int groupId, Membership committed) {
    var allKeys = new RaftMessage.SnapshotRange(new byte[0], new byte[] {(byte) 0xFF});
    getHost(groupId)
        .handleMessage(
            id,
            new RaftMessage.Removed(groupId, committed.index(), committed, 0, List.of(allKeys)));
  }

  ClusterReply.Resumed trustDisk() {
    return awaitReply(getHost()::trustDisk);
  }

  List<Inventory.Replica> collectInventory() {
    return awaitReply(getHost()::collectInventory);
  }

  private <R> R awaitReply(Consumer<Consumer<R>> request) {
    CompletableFuture<R> reply = new CompletableFuture<>();
    request.accept(reply::complete);
    cluster.waitUntil("the reply of server " + id, reply::isDone);
    return reply.join();
  }

  private ListStateMachine openMachine(int groupId, ReplicatedLog log, Store store) {
    ListStateMachine machine = new ListStateMachine(groupId, log, store, cluster.model);
    for (int slot = machine.firstSlot; machine.ownsSlot(slot); slot++) {
      assertThat(findOwner(slot)).as("second owner of slot %d on server %d", slot, id).isNull();
    }
    machines.put(groupId, machine);
    return machine;
  }

  /** Kills the process. The disk stays provably current. */
  void killProcess() {
    disk.crash(false);
    hosts.clear();
    machines.clear();
  }

  void startHandover() {
    hosts.forEach(ReplicaHost::startHandover);
  }

  void losePower() {
    killProcess();
    disk.crash(true);
  }

  void restartWithEmptyDisk() {
    killProcess();
    disk.wipe();
    startProcess();
  }

  void restartWithImage(SimDisk.Image image) {
    killProcess();
    disk.restoreImage(image);
    startProcess();
  }

  /** Returns the current or, after a crash, the last process. */
  SimProcess getProcess() {
    return requireNonNull(process);
  }

  boolean isActive() {
    return getProcess().isRunning() && !getProcess().isPaused();
  }

  ReplicaHost getHost(int groupId) {
    return hosts.get(groupId % hosts.size());
  }

  @Nullable ReplicaStatus findStatus(int groupId) {
    return hosts.isEmpty() ? null : getHost(groupId).findStatus(groupId);
  }

  int countQuiescentReplicas() {
    return hosts.stream().mapToInt(ReplicaHost::getQuiescentCount).sum();
  }

  ReplicaHost getHost() {
    return getHost(RaftCluster.GROUP_ID);
  }

  @Nullable ReplicaStatus findStatus() {
    return findStatus(RaftCluster.GROUP_ID);
  }

  boolean hasRole(ReplicaStatus.Role role) {
    ReplicaStatus status = findStatus();
    return status != null && status.role() == role;
  }

  @Nullable ListStateMachine findOwner(int slot) {
    for (ListStateMachine machine : machines.values()) {
      if (machine.ownsSlot(slot)) {
        return machine;
      }
    }
    return null;
  }

  ListStateMachine getOwner(int slot) {
    return requireNonNull(findOwner(slot));
  }

  /** Returns the status of the replica that owns {@code slot}. */
  ReplicaStatus getOwnerStatus(int slot) {
    return requireNonNull(findStatus(getOwner(slot).groupId));
  }

  boolean leadsSlot(int slot) {
    ListStateMachine owner = findOwner(slot);
    return isActive() && owner != null && owner.isLeader();
  }

  /** Proposes a new value for {@code slot}, which this server must lead, and returns the value. */
  long proposeValue(int slot, int paddingBytes) {
    long value = cluster.drawValue();
    getOwner(slot)
        .proposeCommand(new ListStateMachine.Command(slot, value, 0, new byte[paddingBytes]));
    return value;
  }

  long proposeValue() {
    return proposeValue(0, 0);
  }

  void proposeSplit(int slot, int childGroupId) {
    getOwner(slot).proposeCommand(new ListStateMachine.Command(slot, 0, childGroupId, new byte[0]));
  }

  /** Starts a linearizable read, which fails the simulation if it misses an earlier commit. */
  CompletableFuture<Integer> readLength(int slot) {
    CompletableFuture<Integer> result = new CompletableFuture<>();
    startRead(slot, result::complete);
    return result;
  }

  void startRead(int slot, IntConsumer onRead) {
    ListStateMachine owner = getOwner(slot);
    int committedLength = cluster.model.getLength(slot);
    owner
        .getLog()
        .confirmLeadership(
            () -> {
              if (owner.ownsSlot(slot) && owner.getLength(slot) < committedLength) {
                throw new AssertionError("stale read of slot " + slot + " on server " + id);
              }
              onRead.accept(owner.getLength(slot));
            });
  }
}
