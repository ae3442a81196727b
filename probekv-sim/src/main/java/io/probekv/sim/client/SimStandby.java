package io.probekv.sim.client;

import io.probekv.client.ProbeKvClient;
import io.probekv.core.auth.KeyPatterns;
import io.probekv.core.node.Node;
import io.probekv.server.standby.StandbyAgent;
import io.probekv.sim.SimLoop;
import io.probekv.sim.SimProcess;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Runs the production workers of a standby in each process of one cluster. */
public final class SimStandby {
  /** Every other address reaches the primary, unless it is that of a stopped server. */
  public static final String UNREACHABLE_ADDRESS = "unreachable:7400";

  private static final long START_POLL_MS = 50;
  private static final long ONE_WAY_MICROS = 25_000;

  private final SimCluster primary;
  private final SimCluster standby;
  private final Simulator simulator;
  private final IdentityHashMap<SimProcess, StandbyAgent> agentsByProcess = new IdentityHashMap<>();
  private final Map<Integer, Long> outageEndMicrosByServer = new HashMap<>();
  private long outageEndMicros;
  private long bytesPerSecond;
  private KeyPatterns keyPatterns = KeyPatterns.ALL;

  /** The clusters must share their simulator. Their link has a round trip of 50 ms. */
  public SimStandby(SimCluster primary, SimCluster standby) {
    this.primary = primary;
    this.standby = standby;
    simulator = standby.getSimulator();
    startAgents();
  }

  /** Holds back all messages between the clusters for {@code durationMs}. */
  public void interruptLink(long durationMs) {
    outageEndMicros = Math.max(outageEndMicros, simulator.getNowMicros() + 1000 * durationMs);
  }

  /** Like {@link #interruptLink}, for the messages of one server of the standby. */
  public void interruptServerLink(int serverId, long durationMs) {
    outageEndMicrosByServer.merge(
        serverId, simulator.getNowMicros() + 1000 * durationMs, Math::max);
  }

  /** Runs the simulation until no message is held back by {@link #interruptServerLink}. */
  public void awaitServerLinks() {
    long endMicros = outageEndMicrosByServer.values().stream().reduce(0L, Math::max);
    simulator.runForMs(Math.max(0, endMicros - simulator.getNowMicros()) / 1000 + 100);
  }

  /** Limits what the primary sends on each connection. 0 means no limit. */
  public void setBandwidth(long newBytesPerSecond) {
    bytesPerSecond = newBytesPerSecond;
  }

  /** Gives the standby's user on the primary these key patterns. */
  public void setKeyPatterns(KeyPatterns patterns) {
    keyPatterns = patterns;
  }

  private boolean isReachable(String address) {
    return !address.equals(UNREACHABLE_ADDRESS)
        && primary.getServers().stream()
            .noneMatch(server -> server.getAddress().equals(address) && !server.isRunning());
  }

  private void startAgents() {
    simulator.scheduleMs(START_POLL_MS, this::startAgents);
    for (SimServer server : standby.getServers()) {
      if (server.isRunning()) {
        agentsByProcess.computeIfAbsent(server.getProcess(), process -> startAgent(server));
      }
    }
  }

  private StandbyAgent startAgent(SimServer server) {
    SimProcess process = server.getProcess();
    SimClusterClients sourceClients =
        new SimClusterClients(
            primary, process.getLoop(0), () -> computeDelayMicros(server.getId()));
    sourceClients.filterReplies(() -> keyPatterns);
    sourceClients.limitBandwidth(() -> bytesPerSecond);
    ProbeKvClient localClient =
        new SimClusterClients(standby, process.getLoop(0), () -> 0).createClient(server.getMap());
    StandbyAgent agent =
        new StandbyAgent(
            () -> CompletableFuture.completedFuture(localClient),
            (addresses, clusterId) ->
                Arrays.stream(addresses.split(",")).noneMatch(this::isReachable)
                    ? CompletableFuture.failedFuture(
                        new IllegalStateException("connection refused"))
                    : CompletableFuture.completedFuture(
                        sourceClients.createClient(primary.getMap())),
            process.getMeters());
    for (SimLoop loop : process.getLoops()) {
      Node node = server.getNode(loop.getLoopIndex());
      loop.submitTask(() -> agent.watchShards(loop, node));
    }
    return agent;
  }

  private long computeDelayMicros(int serverId) {
    long endMicros = Math.max(outageEndMicros, outageEndMicrosByServer.getOrDefault(serverId, 0L));
    return ONE_WAY_MICROS + Math.max(0, endMicros - simulator.getNowMicros());
  }
}
