package io.probekv.core.node;

import io.probekv.core.clock.ClusterClock;
import io.probekv.core.clock.LogSummarizer;
import io.probekv.core.flow.Costs;
import io.probekv.core.loss.PlanExecutor;
import io.probekv.core.placement.agent.Placement;
import io.probekv.core.placement.group.PlacementCopyEditor;
import io.probekv.core.replication.CopyEditor;
import io.probekv.core.replication.ReplicatedLog;
import io.probekv.core.replication.StateMachine;
import io.probekv.core.replication.host.ReplicaHost;
import io.probekv.core.runtime.HybridClock;
import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.core.shard.ShardHost;
import io.probekv.core.shard.locking.DirectLocker;
import io.probekv.core.storage.LogStore;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.stripe.StripeHints;
import io.probekv.core.txn.Coordinator;
import io.probekv.protocol.FailureReason;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.cluster.SlowServer;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.EpochMessage;
import io.probekv.protocol.peer.LivenessProbe;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.ShardMessage;
import java.util.List;
import java.util.function.Consumer;

/**
 * Everything that runs on one loop of a server. The server and the simulator both use this class.
 */
public final class Node {
  private final Loop loop;
  private final Store store;
  private final ServerContext context;
  private final Placement placement;
  private final ClusterClock clock;
  private final HybridClock placementClock;
  private final Coordinator coordinator;
  private final ShardHost shardHost;
  private final ReplicaHost replicaHost;
  private final ClusterRequestHandler requestHandler;
  private final PlanExecutor planExecutor;

  public Node(Loop loop, LogStore logStore, Store store, ServerContext context) {
    this.loop = loop;
    this.store = store;
    this.context = context;
    placement =
        new Placement(
            loop,
            context.startMap,
            context.activeVersion,
            index -> context.getNode(index).placement,
            context.mapListener,
            logStore::isDiskFull);
    clock =
        new ClusterClock(
            loop,
            placement.getRouter(),
            context.clockStore,
            context.settings.synchronizesClocks(),
            index -> context.getNode(index).clock);
    placementClock = createHybridClock();
    coordinator =
        new Coordinator(
            loop,
            placement.getRouter(),
            createHybridClock(),
            context.settings.txn(),
            context.settings.flow(),
            context.activeVersion::getClusterVersion,
            this::tryLock);
    shardHost =
        new ShardHost(
            loop,
            placement.getRouter(),
            createHybridClock(),
            store,
            logStore::isDiskFull,
            context.activeVersion::getClusterVersion,
            context.settings.cacheBytes(),
            context.settings.stripes(),
            context.settings.flow(),
            context.shutdownHolders);
    replicaHost =
        new ReplicaHost(
            loop,
            logStore,
            store,
            context.localReplicas,
            this::openStateMachine,
            placement,
            placement);
    // A deferred follower loses elections. Of three servers, one would inherit every leadership of
    // a failed one.
    replicaHost.restrictDeferredFollowers(
        () -> getRouter().getClusterMap().servers().size() > ClusterMap.REPLICATION_FACTOR);
    replicaHost.setCopyEditorFactory(this::openCopy);
    planExecutor =
        new PlanExecutor(
            loop, placement, replicaHost, context.activeVersion, StripeHints::computeLeaseMs);
    requestHandler = new ClusterRequestHandler(loop, context, placement, replicaHost);
    context.registerNode(loop.getLoopIndex(), this);
  }

  private void tryLock(TxnRequest.TryLock received, Consumer<Reply> onReply) {
    TxnRequest.TryLock request =
        context.settings.txn().lockTimeoutMs() < TxnRequest.TryLock.MIN_LOCK_TIMEOUT_MS
            ? received.withoutPermit()
            : received;
    int hostIndex = Math.floorMod(request.shardId(), loop.getLoopCount());
    if (hostIndex != loop.getLoopIndex()) {
      context.forwardRequest(
          loop, hostIndex, (host, onHostReply) -> host.tryLock(request, onHostReply), onReply);
    } else if (clock.isSet()) {
      shardHost.tryLock(request, onReply);
    } else {
      // A deferred delivery may be dropped, and clients do not resend this request.
      onReply.accept(DirectLocker.REFUSED);
    }
  }

  private HybridClock createHybridClock() {
    return context.settings.synchronizesClocks()
        ? clock.createHybridClock()
        : new HybridClock(loop::getWallClockMicros);
  }

  private CopyEditor openCopy(int groupId) {
    return groupId == ClusterMap.PLACEMENT_GROUP_ID
        ? new PlacementCopyEditor(store)
        : shardHost.openCopy(groupId);
  }

  private StateMachine openStateMachine(int groupId, ReplicatedLog log) {
    return groupId == ClusterMap.PLACEMENT_GROUP_ID
        ? placement.openGroup(store, log, context.settings.placement(), placementClock)
        : shardHost.openShard(groupId, log);
  }

  /**
   * Opens this loop's replicas, and creates them if this start initializes the cluster. Runs on the
   * loop.
   */
  public void start() {
    placement.start(
        replicaHost,
        new ShardHostAdapter(shardHost),
        // Clients of release 1.1.0 recognize the reason by the end of the text.
        () ->
            coordinator.startDraining(
                FailureReason.SHUTTING_DOWN, "was removed from the cluster, and is shutting down"));
    if (context.isBootstrapping && loop.getLoopIndex() == 0) {
      placement.skipStartup();
    }
    clock.start(
        new LogSummarizer(replicaHost, shardHost, getRouter(), this::isAssignedGroup),
        context.isBootstrapping);
    replicaHost.start();
    if (!context.isBootstrapping) {
      return;
    }
    for (ShardInfo group : context.startMap.listGroups()) {
      if (isAssignedGroup(group)) {
        StoreBatch state =
            group.id() == ClusterMap.PLACEMENT_GROUP_ID
                ? Placement.createInitialState(context.startMap)
                : ShardHost.createInitialState(group.id(), group.firstSlot(), group.endSlot());
        replicaHost.bootstrapGroup(
            group.id(), group.replicas(), group.leaderHint(), state, () -> {});
      }
    }
  }

  /** Returns whether this server is a member of {@code group}, and this loop hosts it. */
  public boolean isAssignedGroup(ShardInfo group) {
    return placement.isAssignedGroup(group);
  }

  ClusterClock getClock() {
    return clock;
  }

  PlanExecutor getPlanExecutor() {
    return planExecutor;
  }

  Loop getLoop() {
    return loop;
  }

  public Coordinator getCoordinator() {
    return coordinator;
  }

  public ShardHost getShardHost() {
    return shardHost;
  }

  public ReplicaHost getReplicaHost() {
    return replicaHost;
  }

  public ShardRouter getRouter() {
    return placement.getRouter();
  }

  /** Returns the version whose messages and formats may be written. Any thread may call it. */
  public int getClusterVersion() {
    return context.activeVersion.getClusterVersion();
  }

  public Placement getPlacement() {
    return placement;
  }

  /** See {@link Placement#getSlowServers}. */
  public List<SlowServer> getSlowServers() {
    return placement.getSlowServers();
  }

  /** See {@link Placement#isCutOff}. */
  public boolean isCutOffFromPlacement() {
    return placement.isCutOff();
  }

  /** Returns which servers the shards await before they serve requests, or the empty string. */
  public String describeClockWait() {
    return clock.describeWait();
  }

  /** Handles a message whose routing key selects this loop. */
  public void handleMessage(int from, PeerMessage message) {
    placement.recordSender(from);
    loop.getPeerMonitor().recordMessage(from);
    // See PeerMessage.isTransactionStep for why these five come first.
    if (message instanceof ShardMessage.Prepare prepare) {
      handleShardMessage(from, prepare);
    } else if (message instanceof CoordinatorMessage.Voted voted) {
      coordinator.handleMessage(from, voted);
    } else if (message instanceof ShardMessage.Acquire acquire) {
      handleShardMessage(from, acquire);
    } else if (message instanceof CoordinatorMessage.Granted granted) {
      coordinator.handleMessage(from, granted);
    } else if (message instanceof ShardMessage.Decide decide) {
      handleShardMessage(from, decide);
    } else if (message instanceof ShardMessage toShard) {
      handleShardMessage(from, toShard);
    } else if (message instanceof CoordinatorMessage toCoordinator) {
      coordinator.handleMessage(from, toCoordinator);
    } else if (message instanceof RaftMessage toReplica) {
      if (toReplica instanceof RaftMessage.VoteRequest) {
        clock.informCandidate(from);
      }
      replicaHost.handleMessage(from, toReplica);
    } else if (message instanceof DetectorMessage.ToShard toShard) {
      shardHost.handleDetectorMessage(from, toShard);
    } else if (message instanceof DetectorMessage.ToCoordinator toCoordinator) {
      coordinator.getDetector().handleMessage(from, toCoordinator);
    } else if (message instanceof EpochMessage toExecutor) {
      planExecutor.handleMessage(from, toExecutor);
    } else if (message instanceof LivenessProbe probe) {
      loop.getPeerMonitor().handleProbe(from, probe);
    } else if (message instanceof PlacementMessage.ClockReading reading) {
      clock.handleReading(from, reading);
    } else {
      placement.handleMessage(from, (PlacementMessage) message);
    }
  }

  private void handleShardMessage(int from, ShardMessage message) {
    if (clock.isSet()) {
      shardHost.handleMessage(from, message);
    } else {
      clock.deferDelivery(
          Costs.estimateMessage(message), () -> shardHost.handleMessage(from, message));
    }
  }

  /** Loads what the messages among {@code items} will access into the CPU's cache. */
  public void prefetchMessages(List<?> items) {
    shardHost.prefetchMessages(items);
    coordinator.prefetchMessages(items);
  }

  /**
   * Executes {@code request}. {@code onReply} runs once on this loop, possibly inside this call.
   */
  public void handleClusterRequest(ClusterRequest request, Consumer<Reply> onReply) {
    requestHandler.handleRequest(request, onReply);
  }

  /**
   * Prepares a shutdown. {@code onDone} runs when no transaction or leadership remains, which may
   * be never, so the caller applies a timeout.
   */
  public void handOver(Runnable onDone) {
    new Handover(loop, coordinator, shardHost, placement, replicaHost, onDone).start();
  }
}
