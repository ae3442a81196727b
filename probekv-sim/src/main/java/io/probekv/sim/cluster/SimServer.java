package io.probekv.sim.cluster;

import static java.util.Objects.requireNonNull;

import io.probekv.core.node.Node;
import io.probekv.core.node.NodeSettings;
import io.probekv.core.node.ServerContext;
import io.probekv.core.placement.ActiveVersion;
import io.probekv.core.shard.Shard;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ReleaseInfo;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.sim.CpuModel;
import io.probekv.sim.SimLoop;
import io.probekv.sim.SimNetwork;
import io.probekv.sim.SimProcess;
import io.probekv.sim.disk.SimDisk;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A machine of a {@link SimCluster}: a disk, a wall clock and, while it runs, one production {@link
 * Node} per loop.
 */
public final class SimServer {
  private final SimNetwork network;
  private final ServerInfo info;
  private final NodeSettings settings;
  private final SimDisk disk;
  private SimClockStore clockStore = new SimClockStore(0, 0);
  private final Set<SimConnection> connections = new LinkedHashSet<>();
  private ClusterMap map;
  private ReleaseInfo release = ReleaseInfo.getCurrent();
  private int savedClusterVersion = ClusterVersions.getNewestSupported();
  private @Nullable String exitReason;
  private int loopCount;
  private long clockSkewMs;
  private Supplier<CpuModel> cpuModels = () -> CpuModel.INFINITE;
  private @Nullable SimProcess process;
  private List<Node> nodes = List.of();

  public SimServer(
      SimNetwork network,
      ServerInfo info,
      ClusterMap map,
      NodeSettings settings,
      int loopCount,
      SimDisk disk) {
    this.network = network;
    this.info = info;
    this.map = map;
    this.settings = settings;
    this.loopCount = loopCount;
    this.disk = disk;
  }

  public int getId() {
    return info.id();
  }

  public String getAddress() {
    return info.address();
  }

  public String getZone() {
    return info.zone();
  }

  public SimDisk getDisk() {
    return disk;
  }

  /** Returns the current or, after a crash, the last process. */
  public SimProcess getProcess() {
    return requireNonNull(process);
  }

  public boolean isRunning() {
    return process != null && process.isRunning();
  }

  /** Returns the nodes by loop index; empty while the server is down. */
  public List<Node> getNodes() {
    return nodes;
  }

  /** Returns the node on whose loop {@code groupId} runs. */
  public Node getNode(int groupId) {
    return nodes.get(groupId % nodes.size());
  }

  /** Sets the map with which this server starts next. A wiped disk does not reset it. */
  public void setStartMap(ClusterMap startMap) {
    map = startMap;
  }

  /** Returns the newest map that this server has known. */
  public ClusterMap getMap() {
    return isRunning() ? nodes.get(0).getRouter().getClusterMap() : map;
  }

  public @Nullable Shard findShard(int shardId) {
    return isRunning() ? getNode(shardId).getShardHost().findShard(shardId) : null;
  }

  public Shard getShard(int shardId) {
    return requireNonNull(findShard(shardId));
  }

  public @Nullable ReplicaStatus findStatus(int groupId) {
    return isRunning() ? getNode(groupId).getReplicaHost().findStatus(groupId) : null;
  }

  public List<ReplicaStatus> getStatuses() {
    return nodes.stream().flatMap(node -> node.getReplicaHost().getStatuses().stream()).toList();
  }

  /** Gives each loop of this and every later process a model from {@code models}. */
  public void setCpuModels(Supplier<CpuModel> models) {
    cpuModels = models;
    getProcess().getLoops().forEach(loop -> loop.setCpuModel(models.get()));
  }

  /** Sets the number of loops for the next start. */
  public void setLoopCount(int loopCount) {
    this.loopCount = loopCount;
  }

  /** Installs the binary for the next start. */
  public void setRelease(ReleaseInfo release) {
    this.release = release;
  }

  public int getSavedClusterVersion() {
    return savedClusterVersion;
  }

  /** Overwrites the saved cluster version, as restoring a data directory does. */
  public void setSavedClusterVersion(int clusterVersion) {
    savedClusterVersion = clusterVersion;
  }

  /** Returns why the last process ended by itself or refused to start, or null. */
  public @Nullable String getExitReason() {
    return exitReason;
  }

  public long getClockSkewMs() {
    return clockSkewMs;
  }

  /** Deletes the saved time of a stopped server, which a wipe of its {@link SimDisk} keeps. */
  public void deleteSavedTime() {
    clockStore = new SimClockStore(0, 0);
  }

  /**
   * Copies the disk, the saved time and the map. The returned task restores them on the stopped
   * server.
   */
  public Runnable copyDirectory() {
    SimDisk.Image image = disk.copyImage();
    SimClockStore savedClock = clockStore.copyDurableContent();
    ClusterMap savedMap = map;
    return () -> {
      disk.restoreImage(image);
      clockStore = savedClock.copyDurableContent();
      map = savedMap;
    };
  }

  /** Makes the wall clock jump. The skew outlives a restart. */
  public void setClockSkewMs(long skewMs) {
    clockSkewMs = skewMs;
    getProcess().setClockSkewMs(skewMs);
  }

  /** Starts the server from its disk, unless it is running. */
  public void start() {
    if (!isRunning()) {
      startProcess(false);
    }
  }

  /** Ends the process as SIGKILL does: the page cache survives. */
  public void kill() {
    crash(false);
  }

  /** Ends the process and drops or tears the unsynced writes. */
  public void cutPower() {
    crash(true);
  }

  /**
   * Opens a client connection to the coordinator of loop {@code loopIndex} modulo the loop count.
   */
  public SimConnection openConnection(int loopIndex) {
    SimConnection connection =
        new SimConnection(
            network.getSimulator(), network.getClientDelayMicros(), connections::remove);
    if (isRunning()) {
      connections.add(connection);
      connection.attachNode(getProcess().getLoop(loopIndex % nodes.size()), getNode(loopIndex));
    }
    return connection;
  }

  public void startProcess(boolean isBootstrapping) {
    exitReason = release.checkVersion(savedClusterVersion);
    if (exitReason != null) {
      return;
    }
    process = network.startProcess(getId(), loopCount);
    process.setClockSkewMs(clockSkewMs);
    process.getLoops().forEach(loop -> loop.setCpuModel(cpuModels.get()));
    disk.open(process);
    ActiveVersion activeVersion =
        new ActiveVersion(
            release, savedClusterVersion, this::setSavedClusterVersion, this::exitProcess);
    ServerContext context =
        new ServerContext(
            settings, map, activeVersion, clockStore, isBootstrapping, newMap -> map = newMap);
    nodes =
        process.getLoops().stream()
            .map(
                loop ->
                    new Node(
                        loop,
                        disk.getLogStore(loop.getLoopIndex()),
                        disk.getStore(loop.getLoopIndex()),
                        context))
            .toList();
    for (SimLoop loop : process.getLoops()) {
      Node node = nodes.get(loop.getLoopIndex());
      loop.submitTask(node::start);
      loop.setMessageHandler(
          (senderId, message) -> {
            node.prefetchMessages(List.of(message));
            node.handleMessage(senderId, message);
          });
    }
  }

  /** The current task cannot be interrupted, so the process ends directly after it. */
  private void exitProcess(String reason) {
    exitReason = reason;
    network.getSimulator().scheduleMs(0, this::kill);
  }

  private void crash(boolean isPowerLoss) {
    if (isRunning()) {
      getProcess().crash();
      disk.crash(isPowerLoss);
      if (!isPowerLoss) {
        network.refuseConnections(getId());
      }
      nodes = List.of();
      List.copyOf(connections).forEach(SimConnection::close);
    }
  }
}
