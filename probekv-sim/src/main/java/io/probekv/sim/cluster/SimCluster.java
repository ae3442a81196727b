package io.probekv.sim.cluster;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.probekv.core.node.NodeSettings;
import io.probekv.core.placement.PlacementSettings;
import io.probekv.core.placement.map.InitialMap;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.sim.Envelope;
import io.probekv.sim.SimNetwork;
import io.probekv.sim.SimProcess;
import io.probekv.sim.Simulator;
import io.probekv.sim.disk.SimDisk;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of production nodes on one {@link Simulator}. Server ids start at 1, in zones a, b and
 * c round-robin.
 */
public final class SimCluster {
  /** The initial size of a cluster, and the settings of its nodes. */
  public record Settings(int serverCount, int shardCount, int loopCount, NodeSettings node) {
    public Settings(int serverCount, int shardCount) {
      this(serverCount, shardCount, 1, NodeSettings.DEFAULT);
    }

    /** Disables load balancing, whose leader transfers abort queued transactions. */
    public Settings withoutBalancing() {
      PlacementSettings placement = node.placement();
      return withPlacement(
          new PlacementSettings(
              placement.rebuildDelayMs(),
              placement.warmUpMs(),
              placement.balanceIntervalMs(),
              false));
    }

    /** Disables load balancing, and delays the rebuilding of lost replicas by an hour. */
    public Settings withStaticPlacement() {
      return withPlacement(new PlacementSettings(3_600_000, 0, 0, false));
    }

    private Settings withPlacement(PlacementSettings placement) {
      return new Settings(serverCount, shardCount, loopCount, node.withPlacement(placement));
    }
  }

  private static final long TIMEOUT_MS = 60_000;
  private static final long POLL_INTERVAL_MS = 50;
  private final Simulator simulator;
  private final SimNetwork network;
  private final RaftMessageInvariants raftInvariants = new RaftMessageInvariants();
  private final Settings settings;
  private final Map<Integer, SimServer> servers = new TreeMap<>();
  private List<SimProcess> excusedProcesses = List.of();
  private boolean allowsDiscardedStates;

  /** Initializes a cluster. Its groups elect leaders once the simulator runs. */
  public SimCluster(Simulator simulator, Settings settings) {
    this(simulator, settings, ClusterVersions.getNewestSupported());
  }

  /** Initializes a cluster that stays at {@code clusterVersion} until an upgrade is finalized. */
  public SimCluster(Simulator simulator, Settings settings, int clusterVersion) {
    this(
        simulator,
        settings,
        clusterVersion,
        InitialMap.build(
            simulator.getRandom().nextLong(),
            listMembers(settings.serverCount()),
            settings.shardCount()));
  }

  /** Initializes the servers and groups of {@code map}, which {@code init} need not allow. */
  public SimCluster(Simulator simulator, Settings settings, int clusterVersion, ClusterMap map) {
    this.simulator = simulator;
    this.settings = settings;
    this.network = new SimNetwork(simulator);
    network.addFilter(raftInvariants);
    network.addFilter(this::requireNoDiscardedState);
    for (ServerInfo member : map.servers()) {
      SimServer server = createServer(member, map);
      server.setSavedClusterVersion(clusterVersion);
      server.startProcess(true);
    }
  }

  /** Initializes a cluster and runs it until it is healthy. */
  public static SimCluster startCluster(long seed, Settings settings) {
    return startCluster(seed, settings, ClusterVersions.getNewestSupported());
  }

  public static SimCluster startCluster(long seed, Settings settings, int clusterVersion) {
    SimCluster cluster = new SimCluster(new Simulator(seed), settings, clusterVersion);
    cluster.waitUntilHealthy();
    return cluster;
  }

  public static List<ServerInfo> listMembers(int serverCount) {
    return IntStream.rangeClosed(1, serverCount)
        .mapToObj(
            id ->
                new ServerInfo(
                    id, List.of("a", "b", "c").get((id - 1) % 3), "server" + id + ":7400"))
        .toList();
  }

  public Simulator getSimulator() {
    return simulator;
  }

  public SimNetwork getNetwork() {
    return network;
  }

  public RaftMessageInvariants getRaftInvariants() {
    return raftInvariants;
  }

  /** Allows replicas to contradict their logs, which only an accepted loss justifies. */
  public void allowDiscardedStates() {
    allowsDiscardedStates = true;
  }

  /** Ends {@link #allowDiscardedStates}, except for the processes that have discarded one. */
  public void forbidFurtherDiscardedStates() {
    allowsDiscardedStates = false;
    excusedProcesses =
        servers.values().stream()
            .filter(SimServer::isRunning)
            .map(SimServer::getProcess)
            .filter(SimProcess::hasDiscardedState)
            .toList();
  }

  private boolean requireNoDiscardedState(Envelope envelope) {
    SimServer sender = servers.get(envelope.from());
    if (!allowsDiscardedStates
        && sender != null
        && sender.getProcess().hasDiscardedState()
        && !excusedProcesses.contains(sender.getProcess())) {
      throw new AssertionError("server " + envelope.from() + " applied two different outcomes");
    }
    return true;
  }

  public Settings getSettings() {
    return settings;
  }

  /** Returns null for a server that has joined the map, but has not been started. */
  public @Nullable SimServer findServer(int serverId) {
    return servers.get(serverId);
  }

  public SimServer getServer(int serverId) {
    return requireNonNull(servers.get(serverId));
  }

  public List<SimServer> getServers() {
    return List.copyOf(servers.values());
  }

  /** Returns whether every server may use the features of the newest cluster version. */
  public boolean isFinalized() {
    return getServers().stream()
        .allMatch(server -> server.getSavedClusterVersion() >= ClusterVersions.THIRD);
  }

  public SimConnection openConnection(int serverId) {
    return getServer(serverId).openConnection(0);
  }

  /** Returns the merge of all servers' maps. */
  public ClusterMap getMap() {
    return servers.values().stream()
        .map(SimServer::getMap)
        .reduce(ClusterMap::mergeWith)
        .orElseThrow();
  }

  /** Returns the status of the running leader with the highest term, or null. */
  public @Nullable ReplicaStatus findLeaderStatus(int groupId) {
    return servers.values().stream()
        .map(server -> server.findStatus(groupId))
        .filter(status -> status != null && status.role() == ReplicaStatus.Role.LEADER)
        .max(Comparator.comparingLong(ReplicaStatus::term))
        .orElse(null);
  }

  /** Returns the server of {@link #findLeaderStatus}, or 0. */
  public int getLeaderId(int groupId) {
    ReplicaStatus leader = findLeaderStatus(groupId);
    return leader == null ? 0 : leader.serverId();
  }

  /** Returns the server of {@link #findLeaderStatus}, which must exist. */
  public SimServer getLeader(int groupId) {
    return getServer(getLeaderId(groupId));
  }

  /** Sums a counter over its tags and over the last process of each server. */
  public long sumCounters(String name) {
    return (long)
        servers.values().stream()
            .flatMap(server -> server.getProcess().getMeters().find(name).counters().stream())
            .mapToDouble(Counter::count)
            .sum();
  }

  /** Returns a key that starts with {@code name} and is on {@code shardId}. */
  public Key findKey(int shardId, String name) {
    ClusterMap map = getMap();
    return IntStream.range(0, 10_000_000)
        .mapToObj(index -> Key.of(name + ":" + index))
        .filter(key -> map.findShard(key.getSlot()).id() == shardId)
        .findFirst()
        .orElseThrow();
  }

  /** Starts an empty server with the identity that a {@link ClusterRequest.Join} returned. */
  public SimServer addServer(ClusterReply.Joined joined) {
    SimServer server =
        createServer(requireNonNull(joined.map().findServer(joined.serverId())), joined.map());
    // It learns the cluster's version from its peers.
    server.setSavedClusterVersion(ClusterVersions.getOldestSupported());
    server.start();
    return server;
  }

  /** Runs the simulator until {@code reply} completes, for at most 60 s of virtual time. */
  public Reply awaitReply(CompletableFuture<Reply> reply) {
    simulator.runUntil("a reply", TIMEOUT_MS, reply::isDone);
    return reply.join();
  }

  /** Runs the simulator until {@link #findHealthProblem} returns null. */
  public void waitUntilHealthy() {
    waitUntilResolved("unhealthy cluster", TIMEOUT_MS, this::findHealthProblem);
  }

  /**
   * Polls {@code findProblem} until it returns null, and throws with its last result at the
   * timeout.
   */
  public void waitUntilResolved(
      String category, long timeoutMs, Supplier<@Nullable String> findProblem) {
    simulator.pollUntilResolved(category, timeoutMs, POLL_INTERVAL_MS, findProblem);
  }

  /**
   * Returns null if every group has a leader and all of its voters run, have recovered and follow
   * it.
   */
  public @Nullable String findHealthProblem() {
    Map<Integer, List<ReplicaStatus>> replicasByGroup = new TreeMap<>();
    getMap().listGroups().forEach(group -> replicasByGroup.put(group.id(), new ArrayList<>()));
    for (SimServer server : servers.values()) {
      server
          .getStatuses()
          .forEach(
              status ->
                  replicasByGroup
                      .computeIfAbsent(status.groupId(), unused -> new ArrayList<>())
                      .add(status));
    }
    for (Map.Entry<Integer, List<ReplicaStatus>> group : replicasByGroup.entrySet()) {
      ReplicaStatus leader = findLeaderStatus(group.getKey());
      if (leader == null
          || group.getValue().stream().filter(status -> isFollowingVoter(status, leader)).count()
              < leader.membership().voters().size()) {
        return "group " + group.getKey() + " has " + group.getValue();
      }
    }
    return null;
  }

  private static boolean isFollowingVoter(ReplicaStatus status, ReplicaStatus leader) {
    return leader.membership().isVoter(status.serverId())
        && status.role() != ReplicaStatus.Role.RECOVERING
        && status.term() == leader.term()
        && status.leaderId() == leader.serverId();
  }

  private SimServer createServer(ServerInfo info, ClusterMap map) {
    SimServer server =
        new SimServer(
            network, info, map, settings.node(), settings.loopCount(), new SimDisk(simulator));
    if (servers.putIfAbsent(info.id(), server) != null) {
      throw new AssertionError("server id reused: " + info);
    }
    return server;
  }
}
