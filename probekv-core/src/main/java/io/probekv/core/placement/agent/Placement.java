package io.probekv.core.placement.agent;

import io.probekv.core.placement.ActiveVersion;
import io.probekv.core.placement.PlacementSettings;
import io.probekv.core.placement.group.PlacementGroup;
import io.probekv.core.placement.group.PlacementLeader;
import io.probekv.core.placement.map.IndexedMap;
import io.probekv.core.placement.map.MapRouter;
import io.probekv.core.placement.report.LoopMeter;
import io.probekv.core.replication.ClusterView;
import io.probekv.core.replication.EmptyGroup;
import io.probekv.core.replication.ReplicaListener;
import io.probekv.core.replication.ReplicatedLog;
import io.probekv.core.replication.StateMachine;
import io.probekv.core.replication.host.ReplicaHost;
import io.probekv.core.runtime.HybridClock;
import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreBatch;
import io.probekv.protocol.backup.BackupJob;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.cluster.SlowServer;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.protocol.peer.PlacementMessage.GroupReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One loop's entry point to placement: its router, and the link between its replicas and loop 0.
 */
public final class Placement implements ClusterView, ReplicaListener {
  private static final long TICK_MS = 250;

  private final Loop loop;
  private final ActiveVersion activeVersion;
  private final IntFunction<Placement> placementsByLoop;
  private final Consumer<ClusterMap> mapListener;
  private final BooleanSupplier isDiskFull;
  private final MapRouter router;
  private final LoopMeter meter;
  private @Nullable ServerPlacement server;
  private @Nullable ReplicaHost replicas;
  private @Nullable ReplicaAgent agent;
  private Set<Integer> ineligibleLeaderIds = Set.of();
  private int unscannedTickCount;
  private boolean isStartupPending = true;
  private boolean isScanScheduled;

  /**
   * Creates the placement of {@code loop}.
   *
   * @param placementsByLoop returns the instance of each loop of this server, once any has started
   * @param mapListener is called on loop 0 with each new map
   */
  public Placement(
      Loop loop,
      ClusterMap map,
      ActiveVersion activeVersion,
      IntFunction<Placement> placementsByLoop,
      Consumer<ClusterMap> mapListener,
      BooleanSupplier isDiskFull) {
    this.isDiskFull = isDiskFull;
    this.loop = loop;
    this.activeVersion = activeVersion;
    this.placementsByLoop = placementsByLoop;
    this.mapListener = mapListener;
    meter = new LoopMeter(loop);
    router =
        new MapRouter(
            loop,
            new IndexedMap(map),
            () -> runOnFirstLoop(first -> first.getClient().requestReport()));
  }

  public static StoreBatch createInitialState(ClusterMap map) {
    return PlacementGroup.createInitialState(map);
  }

  /** Returns whether this server is a member of {@code group}, and this loop hosts it. */
  public boolean isAssignedGroup(ShardInfo group) {
    return ReplicaAgent.isAssignedGroup(loop, group);
  }

  public ShardRouter getRouter() {
    return router;
  }

  /**
   * Returns the slow servers according to the placement leader's last answer, or none unless this
   * is loop 0.
   */
  public List<SlowServer> getSlowServers() {
    return server == null ? List.of() : server.getClient().getSlowServers();
  }

  /** Returns whether this is loop 0, and no placement leader answers its reports. */
  public boolean isCutOff() {
    return server != null && server.getClient().isCutOff();
  }

  /** Returns why this server cannot lead at full speed yet, or the empty string. For loop 0. */
  public String describeStartupWait() {
    return getServer().getClient().getStartup().describeWait();
  }

  /** Sets what compiles a leader's code, and then runs its argument on this loop. For loop 0. */
  public void setWarmUp(Consumer<Runnable> warmUp) {
    getServer().getClient().getStartup().setWarmUp(warmUp);
  }

  /** Makes this server ready at once, because it founds a cluster. For loop 0. */
  public void skipStartup() {
    getServer().getClient().getStartup().finish();
  }

  /** See {@link BackupJobTable#exchangeJobs}. Only the placement leader has jobs. For loop 0. */
  public List<BackupJob> exchangeBackupJobs(Map<Long, BackupJob.Status> statusesById) {
    PlacementLeader leader = getServer().findLeader();
    return leader == null ? List.of() : leader.getBackupJobs().exchangeJobs(statusesById);
  }

  public int getBusyPercent() {
    return meter.getBusyPercent();
  }

  @Override
  public boolean isIneligibleLeader(int serverId) {
    return ineligibleLeaderIds.contains(serverId);
  }

  /** Opens the placement group's state machine, on loop 0. */
  public StateMachine openGroup(
      Store store, ReplicatedLog log, PlacementSettings settings, HybridClock clock) {
    return getServer().openGroup(store, log, settings, clock);
  }

  /**
   * Starts the periodic work. {@code onRemoved} runs repeatedly once this server is being removed
   * and has no replica left. Until then, clients may know no other server for its shards.
   */
  public void start(ReplicaHost replicaHost, LocalShards shards, Runnable onRemoved) {
    replicas = replicaHost;
    agent = new ReplicaAgent(loop, replicaHost, shards, router, this::isIneligibleLeader);
    loop.setEpochId(router.getClusterMap().getEpochId());
    CatchUpMonitor monitor = new CatchUpMonitor(loop, replicaHost, shards);
    loop.schedule(loop.getRandom().nextLong(1, TICK_MS), () -> tick(monitor, onRemoved));
  }

  public void handleMessage(int from, PlacementMessage message) {
    if (message instanceof PlacementMessage.ChildQuery
        || message instanceof PlacementMessage.ChildReport) {
      return;
    }
    if (!(message instanceof PlacementMessage.Directive directive)) {
      getServer().handleMessage(from, message);
    } else if (agent != null) {
      agent.handleDirective(directive);
    }
  }

  /** Refreshes the map if {@code serverId} has joined since, because a reply needs its address. */
  public void recordSender(int serverId) {
    List<ServerInfo> servers = router.getClusterMap().servers();
    if (serverId > servers.get(servers.size() - 1).id()) {
      router.fetchMap(serverId);
    }
  }

  /** Merges {@code map} into the server's, on loop 0. A new epoch is saved when this returns. */
  public void mergeMap(ClusterMap map) {
    getServer().handleMessage(loop.getServerId(), new PlacementMessage.FullMap(map));
  }

  /** Has the placement leader execute {@code request}. {@code onReply} runs on this loop. */
  public void forwardRequest(ClusterRequest request, Consumer<Reply> onReply) {
    int loopIndex = loop.getLoopIndex();
    Loop firstLoop = placementsByLoop.apply(0).loop;
    runOnFirstLoop(
        first ->
            first
                .getForwarder()
                .forwardRequest(
                    request, reply -> firstLoop.runOnLoop(loopIndex, () -> onReply.accept(reply))));
  }

  /** Tells the placement leader to give this server no more leaders or replicas. */
  public void markStopping() {
    runOnFirstLoop(first -> first.getClient().markStopping());
  }

  @Override
  public void onLeaderChanged(int groupId, int leaderId, long term) {
    router.recordLeader(groupId, leaderId);
    scheduleScan();
  }

  @Override
  public void onMembershipCommitted(int groupId, Membership membership) {
    scheduleScan();
  }

  @Override
  public void onGroupForked(int parentGroupId, int childGroupId) {
    scheduleScan();
  }

  @Override
  public List<Integer> listKnownMembers(int groupId) {
    ShardInfo group = router.findGroup(groupId);
    return group == null ? List.of() : group.listMembers();
  }

  @Override
  public @Nullable ShardInfo findKnownGroup(int groupId) {
    return router.findGroup(groupId);
  }

  @Override
  public long findResumptionTerm(int groupId, int firstSlot) {
    return router.getClusterMap().findResumptionTerm(groupId, firstSlot);
  }

  @Override
  public int getClusterVersion() {
    return activeVersion.getClusterVersion();
  }

  @Override
  public List<Integer> listKnownServers() {
    return router.getClusterMap().servers().stream().map(ServerInfo::id).toList();
  }

  @Override
  public @Nullable EmptyGroup createEmptyGroup(int groupId) {
    return agent == null ? null : agent.createEmptyGroup(groupId);
  }

  @Override
  public void mergeMapOf(int serverId) {
    loop.send(serverId, new PlacementMessage.FetchMap(0));
  }

  @Override
  public void onReplicaRemoved(int groupId) {
    if (agent != null) {
      agent.forgetGroup(groupId);
    }
  }

  @Override
  public void onAppendAcknowledged(int peerId, long latencyMicros) {
    meter.recordLatency(peerId, latencyMicros);
  }

  private void scheduleScan() {
    if (!isScanScheduled) {
      isScanScheduled = true;
      loop.schedule(
          1,
          () -> {
            isScanScheduled = false;
            scanReplicas();
          });
    }
  }

  private void tick(CatchUpMonitor monitor, Runnable onRemoved) {
    ClusterMap map = router.getClusterMap();
    if (map.isRemoved(loop.getServerId()) && !map.hasReplicaOn(loop.getServerId())) {
      onRemoved.run();
    }
    loop.schedule(TICK_MS, () -> tick(monitor, onRemoved));
    meter.tick();
    if (agent != null) {
      agent.createMissingReplicas();
    }
    if (++unscannedTickCount >= getScanIntervalTicks()) {
      unscannedTickCount = 0;
      scanReplicas();
    }
    if (isStartupPending) {
      reportProgress(monitor.measureProgress(map));
    }
    if (loop.getLoopIndex() == 0) {
      getServer().tick(isDiskFull.getAsBoolean());
      publishServerState(getServer().getClient());
    }
  }

  /**
   * A scan visits every replica, so thousands of quiescent ones make it rarer, down to 1 a second.
   */
  private int getScanIntervalTicks() {
    return replicas == null ? 1 : Math.min(4, 1 + replicas.getQuiescentCount() / 1000);
  }

  private void reportProgress(CatchUpMonitor.Progress progress) {
    int loopIndex = loop.getLoopIndex();
    runOnFirstLoop(first -> first.getClient().getStartup().recordProgress(loopIndex, progress));
  }

  /** Copies what only loop 0 learns to all loops, if it has changed. */
  private void publishServerState(PlacementClient client) {
    Set<Integer> serverIds = client.getIneligibleLeaderIds();
    boolean isPending = client.getStartup().needsProgress();
    if (serverIds.equals(ineligibleLeaderIds) && isPending == isStartupPending) {
      return;
    }
    for (int i = 0; i < loop.getLoopCount(); i++) {
      Placement sibling = placementsByLoop.apply(i);
      loop.runOnLoop(
          i,
          () -> {
            sibling.ineligibleLeaderIds = serverIds;
            sibling.isStartupPending = isPending;
          });
    }
  }

  private void scanReplicas() {
    if (replicas == null || agent == null) {
      return;
    }
    List<ShardInfo> observations = new ArrayList<>();
    List<GroupReport> ledGroups = new ArrayList<>();
    for (ReplicaStatus status : replicas.getStatuses()) {
      ShardInfo group = agent.describeGroup(status);
      if (group != null) {
        observations.add(group);
        GroupReport report = agent.createReport(status, group);
        if (report != null) {
          ledGroups.add(report);
        }
      }
      agent.advanceReconfiguration(status);
      agent.checkIfOrphaned(status);
    }
    int loopIndex = loop.getLoopIndex();
    PlacementMessage.LoopReport loopReport = meter.createReport(ledGroups, agent.getStoreStallMs());
    runOnFirstLoop(first -> first.recordLocalGroups(loopIndex, observations, loopReport));
  }

  private void runOnFirstLoop(Consumer<ServerPlacement> task) {
    loop.runOnLoop(0, () -> task.accept(placementsByLoop.apply(0).getServer()));
  }

  private ServerPlacement getServer() {
    if (server == null) {
      server = new ServerPlacement(loop, router, activeVersion, this::publishMap);
    }
    return server;
  }

  private void publishMap(ClusterMap map) {
    // A new server must be in the saved map before the placement group makes it a learner.
    mapListener.accept(map);
    IndexedMap indexedMap = new IndexedMap(map);
    boolean isNewEpoch = map.getEpochId() != router.getClusterMap().getEpochId();
    router.installMap(indexedMap);
    for (int i = 1; i < loop.getLoopCount(); i++) {
      Placement sibling = placementsByLoop.apply(i);
      loop.runOnLoop(i, () -> sibling.router.installMap(indexedMap));
    }
    for (int i = 0; isNewEpoch && i < loop.getLoopCount(); i++) {
      loop.runOnLoop(i, placementsByLoop.apply(i)::enterEpoch);
    }
  }

  /** No message of the new epoch is sent or received before the lost logs have stopped. */
  private void enterEpoch() {
    if (replicas != null) {
      replicas.quarantineLostLogs();
      loop.setEpochId(router.getClusterMap().getEpochId());
    }
  }
}
